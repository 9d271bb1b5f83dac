package record

import (
	"bytes"
	"encoding/binary"
)

// Prefix is the first four bytes of a field's name, with zeros for those that it lacks. Prefixes are in the order of names.
// That of a member has its type and its hash, so a record can be cut into parts between nearly any two members.
type Prefix uint32

// PrefixOf takes a field's name.
func PrefixOf(name []byte) Prefix {
	if len(name) >= 4 {
		return Prefix(binary.BigEndian.Uint32(name))
	}
	var prefix Prefix
	for i, b := range name {
		prefix |= Prefix(b) << (24 - 8*i)
	}
	return prefix
}

// CutAfter finds the first field that starts at least so many bytes in, and whose prefix is above that of the one before.
// The offset is 0 if there is none. The bytes need not be well formed.
func (p Packed) CutAfter(least int) (offset int, first Prefix) {
	before := 0 // where the field before starts
	for at := 0; at+2 <= len(p); {
		size := 1 + int(p[at]) + int(p[at+1])
		if p[at]|p[at+1] >= 0x80 || at >= least {
			name, ok := p[at:].firstName(&size)
			if !ok {
				break
			}
			if at >= least {
				if last, _ := p[before:].firstName(new(int)); PrefixOf(name) > PrefixOf(last) {
					return at, PrefixOf(name)
				}
			}
		}
		before, at = at, at+size
	}
	return 0, 0
}

// firstName also sets the field's size. It checks that the bytes have a whole field, which is no tombstone.
func (p Packed) firstName(size *int) (name []byte, ok bool) {
	nameLen, first := binary.Uvarint(p)
	if first <= 0 || nameLen > uint64(len(p)) {
		return nil, false
	}
	valueLen, second := binary.Uvarint(p[first:])
	if second <= 0 || valueLen-1 > uint64(len(p)) {
		return nil, false
	}
	if *size = first + second + int(nameLen+valueLen-1); *size > len(p) {
		return nil, false
	}
	return p[first+second:][:nameLen], true
}

// From returns the fields whose names are at least this one.
func (p Packed) From(name []byte) Packed { return skipBelow(p, name) }

// Unnamed returns the value of the field whose name is empty, which comes first.
func (p Packed) Unnamed() (value []byte, found bool) {
	if len(p) == 0 || p[0] != 0 {
		return nil, false
	}
	_, start, end, _ := split(p)
	return p[start:end:end], true
}

// Value returns that of a field.
func (p Packed) Value(name []byte) ([]byte, bool) {
	if p = skipBelow(p, name); len(p) > 0 {
		if first, start, end, _ := split(p); bytes.Equal(p[first:start], name) {
			return p[start:end:end], true
		}
	}
	return nil, false
}

// Place returns where a field lies, or else where it would, with a size of 0.
func (p Packed) Place(name []byte) (offset, size int) {
	rest := skipBelow(p, name)
	if len(rest) > 0 {
		if first, start, end, _ := split(rest); bytes.Equal(rest[first:start], name) {
			size = end
		}
	}
	return len(p) - len(rest), size
}

// CutChange splits the first field off a delta's. It returns the bytes that a whole record has for it, which are none for a tombstone.
func (p Packed) CutChange() (name, field []byte, rest Packed) {
	first, start, end, deleted := split(p)
	if !deleted {
		field = p[:end]
	}
	return p[first:start], field, p[end:]
}

// All yields the names and values.
func (p Packed) All(yield func(name, value []byte) bool) { Cursor{rest: p}.Rest()(yield) }
