// Package record packs all the fields of one key into one run of bytes.
//
// The store holds a key in that one form wherever it is: in memory, on disk, and as a
// change on its way from the one to the other. So one operation, Merge, serves to apply a
// write to the cache, to fold two changes into one, and to compact them on disk.
package record

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// Record is a byte that gives its kind, and then fields in ascending order. A field is
// the length of its name, the length of its value plus one, the name, and the value.
// The lengths are uvarints. A second length of zero is a tombstone, which has no value.
//
// This is part of the disk format. A nil Record is a delta that changes nothing.
type Record []byte

const (
	// A whole record has every field of its key, and no tombstone.
	kindWhole = 'w'
	// A delta has only the fields that have changed.
	kindDelta = 'd'
	kindStub  = 's'
)

var (
	// Empty is the whole record of a key that does not exist.
	Empty = Record{kindWhole}
	// Stub stands in for a key that is not Small. That key's fields are stored one by one, as rows.
	Stub = Record{kindStub}
)

// MaxSmallBytes is the limit of a small key. Reading one copies it, so it must be quick to copy.
const MaxSmallBytes = 32 << 10

// IsWhole reports whether the record needs no older one to be understood.
func (r Record) IsWhole() bool { return len(r) > 0 && r[0] == kindWhole }

// IsStub reports whether the record is Stub.
func (r Record) IsStub() bool { return len(r) > 0 && r[0] == kindStub }

// IsEmpty reports whether the record is Empty.
func (r Record) IsEmpty() bool { return len(r) == 1 && r[0] == kindWhole }

// IsSmall reports whether the record is within MaxSmallBytes.
func (r Record) IsSmall() bool { return len(r) <= MaxSmallBytes }

// NewDelta starts a delta. Add gives it fields.
func NewDelta() Record { return Record{kindDelta} }

// NewWhole starts a whole record in the buffer's place. Add gives it fields.
func NewWhole(buffer []byte) Record { return append(buffer[:0], kindWhole) }

// Add appends a field, whose name must be above all that the record has.
func (r Record) Add(name, value []byte) Record {
	r = binary.AppendUvarint(binary.AppendUvarint(r, uint64(len(name))), uint64(len(value)+1))
	return append(append(r, name...), value...)
}

func (r Record) addTombstone(name []byte) Record {
	return append(append(binary.AppendUvarint(r, uint64(len(name))), 0), name...)
}

// Cursor steps through a record's fields. Its slices point into the record.
type Cursor struct {
	Name, Value []byte
	Deleted     bool

	rest []byte
}

// Fields returns a cursor that stands before the first field.
func (r Record) Fields() Cursor { return Cursor{rest: r[min(1, len(r)):]} }

// Next moves to the next field, and reports whether there is one.
func (c *Cursor) Next() bool {
	if len(c.rest) == 0 {
		return false
	}
	name, value, end, deleted := split(c.rest)
	c.Name, c.Value, c.Deleted, c.rest = c.rest[name:value:value], c.rest[value:end:end], deleted, c.rest[end:]
	return true
}

// Rest yields the names and values that Next would come to, in a whole record. It is quicker, since it stores nothing.
func (c Cursor) Rest() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for rest := c.rest; len(rest) > 0; {
			name, value, end, _ := split(rest)
			if !yield(rest[name:value:value], rest[value:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// split returns where the first field's name and value start, and where it ends.
func split(fields []byte) (name, value, end int, deleted bool) {
	nameLen, valueLen, name := uint64(fields[0]), uint64(fields[1]), 2
	if nameLen|valueLen >= 0x80 {
		var n int
		nameLen, name = binary.Uvarint(fields)
		valueLen, n = binary.Uvarint(fields[name:])
		name += n
	}
	value = name + int(nameLen)
	return name, value, value + int(max(valueLen, 1)-1), valueLen == 0
}

// skipBelow returns the fields whose names are at least this one. Most reads spend their time
// here, so it compares eight bytes at once where it can, which nearly always settles the order.
// The bytes behind a shorter name can only make it seem higher, and it is then compared in full.
func skipBelow(fields, target []byte) []byte {
	var padded [8]byte
	copy(padded[:], target)
	start := binary.BigEndian.Uint64(padded[:])
	for len(fields) > 0 {
		if n, v := int(fields[0]), int(fields[1]); len(fields) >= 2+8 && n|v < 0x80 && binary.BigEndian.Uint64(fields[2:]) < start {
			fields = fields[1+n+max(v, 1):]
			continue
		}
		name, value, end, _ := split(fields)
		if bytes.Compare(fields[name:value], target) >= 0 {
			break
		}
		fields = fields[end:]
	}
	return fields
}

// Merge returns older with the changes of newer, in the buffer's place. It is whole if either of them is.
// Merging the same change twice does no harm, since a change says what its fields end up as.
func Merge(buffer []byte, older, newer Record) Record {
	if newer.IsWhole() || len(older) == 0 {
		return append(buffer[:0], newer...)
	}
	merged, kept := append(buffer[:0], older[0]), []byte(older[1:])
	for c := newer.Fields(); len(c.rest) > 0; {
		changes := c.rest
		c.Next()
		later := skipBelow(kept, c.Name)
		merged, kept = append(merged, kept[:len(kept)-len(later)]...), later
		if old := (Cursor{rest: kept}); old.Next() && bytes.Equal(old.Name, c.Name) {
			kept = old.rest
		}
		if !c.Deleted || !older.IsWhole() {
			merged = append(merged, changes[:len(changes)-len(c.rest)]...)
		}
	}
	return append(merged, kept...)
}

// maxShifts is how often Patch moves the rest of a record, before one pass over it costs less.
const maxShifts = 4

// Patch is Merge into the whole record's own place, up to its capacity. If that does not do,
// the result is in the buffer's place, and the record may have got some of the changes.
func Patch(buffer *Record, whole, delta Record) Record {
	at, shifts := 1, 0
	for c := delta.Fields(); !delta.IsWhole(); {
		field := c.rest
		if !c.Next() {
			return whole
		}
		if field = field[:len(field)-len(c.rest)]; c.Deleted {
			field = nil
		}
		at = len(whole) - len(skipBelow(whole[at:], c.Name))
		rest := []byte(whole[at:])
		if old := (Cursor{rest: rest}); old.Next() && bytes.Equal(old.Name, c.Name) {
			rest = old.rest
		}
		if size := at + len(field) + len(rest); size != len(whole) {
			if shifts++; size > cap(whole) || shifts > maxShifts {
				break
			}
			whole = whole[:size]
			copy(whole[at+len(field):], rest)
		}
		at += copy(whole[at:], field)
	}
	*buffer = Merge(*buffer, whole, delta)
	return *buffer
}

// Merged is Merge into new memory. It may return newer or older itself.
func Merged(older, newer Record) Record {
	switch {
	case len(newer) == 0:
		return older
	case len(older) == 0 || newer.IsWhole():
		return newer
	}
	return Merge(make([]byte, 0, len(older)+len(newer)), older, newer)
}

// Shorter chooses how to write a change to a key: as its delta, or as the whole record that results.
// That is worth some more bytes, since it leaves nothing to merge. A key that is new or gone is always whole.
func Shorter(whole, delta Record) Record {
	if len(whole) <= 2*len(delta) {
		return whole
	}
	return delta
}
