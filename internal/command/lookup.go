package command

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Lookup is a read as far as its first key. If the read is one of the rows, a Lookup can answer it with no Request and
// no execution. Whatever is unusual it declines, and a Request then starts from the words.
// The zero Lookup is ready for Parse, and reusing one saves every allocation.
type Lookup struct {
	spec  *spec
	slot  view.Slot
	keys  [1][]byte // the kv key
	field []byte    // the kv field of the member that it names, if it is a row of one member
	whole bool      // it may look at any of the key's fields
}

// Stored is one key where it lies in memory.
type Stored interface {
	// Value returns a field's, and its size, which is -1 if there is no such field.
	// Of a value that lies apart from its key, it returns only the first byte.
	Value(field []byte) (start []byte, size int)
	// CopyLater has the latest Value, which lies apart, copied before the reading ends. It leaves so many of the first bytes alone.
	CopyLater(to []byte, skip int)
	packedReader
}

// Parse reports whether the words are those of a read whose first argument is a key.
func (l *Lookup) Parse(words [][]byte) bool {
	s := lookup(words[0])
	if s == nil || s.write || s.wholeTag || len(words) < 2 || s.args[0] != 'k' || len(words[1]) > MaxKey {
		return false
	}
	slot, tag := view.SlotAndTagOf(words[1])
	l.spec, l.slot, l.keys[0], l.field = s, slot, appendTaggedKey(l.keys[0][:0], slot, tag, words[1]), l.field[:0]
	r := s.row
	l.whole = r == nil || r.of == typeString || r.fetch > oneMember
	if !l.whole && len(words) > 2 && len(words[2]) <= MaxKey {
		l.field = appendMember(l.field, r.of, words[2])
	}
	return true
}

// Name returns the command's, in lower case.
func (l *Lookup) Name() string { return l.spec.name }

// Slot returns the key's.
func (l *Lookup) Slot() view.Slot { return l.slot }

// Keys returns the one kv key, as a list.
func (l *Lookup) Keys() [][]byte { return l.keys[:] }

// Needs says what the read will look at beside its key's own field: all of the key, or one field, or neither.
func (l *Lookup) Needs() (whole bool, field []byte) { return l.whole, l.field }

// IsRow reports whether the words are a well-formed row, which a user may run who has these rights and keys.
func (l *Lookup) IsRow(words [][]byte, rights Rights, keys *acl.Keys) bool {
	r := l.spec.row
	if r == nil || rights&r.bit == 0 || len(words) != 1+len(l.spec.args) && !l.spec.takes(len(words)-1) {
		return false
	}
	for _, name := range words[2:] {
		if len(name) > MaxKey {
			return false
		}
	}
	return keys == nil || keys.Allow(words[1], r.access)
}

// Answer appends the reply to a row, unless that may have to wait for expiry (E3), or is over so many bytes.
// If it declines, what it has appended must be thrown away.
func (l *Lookup) Answer(words [][]byte, key Stored, clock kv.Clock, p Protocol, most int, out []byte) (_ []byte, ok bool) {
	r, start := l.spec.row, len(out)
	stored, size := key.Value(nil)
	h := parseHeader(stored, size >= 0)
	if h.timed && mayBeDue(key, clock) {
		return out, false
	} else if h.exists() && h.keyType != r.of {
		return AppendError(out, errWrongType.Error()), true
	}
	switch r.fetch {
	case theBody:
		if len(stored) < size {
			return l.appendApart(out, key, size, 1, most)
		}
		out = r.form.show(h.body, h.exists()).encode(out, p)
	case oneMember:
		if stored, size = key.Value(l.field); len(stored) < size {
			return l.appendApart(out, key, size, 0, most)
		}
		out = r.form.show(stored, size >= 0).encode(out, p)
	case eachMember:
		out = AppendArray(out, len(words)-2)
		for _, name := range words[2:] {
			l.field = appendMember(l.field[:0], r.of, name)
			if stored, size = key.Value(l.field); len(stored) < size {
				return out, false
			}
			out = r.form.show(stored, size >= 0).encode(out, p)
		}
	case allMembers:
		l.field = append(l.field[:0], byte(r.of))
		fields, packed := key.Packed(l.keys[0], l.field)
		if !packed {
			return out, false
		}
		out = r.parts.appendPacked(r.list(out, p, h.count()), fields, r.of)
	}
	return out, len(out)-start <= most
}

// mayBeDue reports whether the key's alarm, which none of its deadlines comes before, may have passed.
func mayBeDue(key Stored, clock kv.Clock) bool {
	rough, ok := clock.(kv.RoughClock)
	if !ok {
		return true
	}
	now := rough.RoughTimeOfDay()
	alarm, size := key.Value(alarmField)
	return now == 0 || size >= 0 && parseTime(alarm) <= now
}

// appendApart appends a value that lies apart, less so many bytes at its start. It goes from its file straight to its place.
func (l *Lookup) appendApart(out []byte, key Stored, size, skip, most int) (_ []byte, ok bool) {
	const framing = len("$1234567\r\n\r\n")
	switch f := l.spec.row.form; {
	case size+framing > most || f != asText && f != asLength:
		return out, false
	case f == asLength: // It is read all the same, so that damage shows as it does to a Request.
		l.field = slices.Grow(l.field, size) // The copy goes behind the field, which a second Answer needs.
		key.CopyLater(l.field[len(l.field):][:size], 0)
		return AppendInt(out, int64(size-skip)), true
	}
	out = slices.Grow(appendNumber(out, '$', int64(size-skip)), size+len("\r\n"))
	place := out[len(out)-skip:][:size]
	key.CopyLater(place, skip)
	return append(out[:len(out)-skip+size], "\r\n"...), true
}
