package store

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// block is a whole key with all its fields, in order:
//
//	owner (8), key's length (2), number of fields (2), size (2), key,
//	where each field and each value ends (2 each), the fields and values
//
// It never changes, so readers share it without a lock or a copy, and it holds
// no pointer, so the collector does not look inside. A key that does not exist
// is a block with no fields.
type block []byte

// owner is a chain and its generation. The blocks of a replaced chain match no lookup, and age out.
type owner uint64

const (
	blockHeaderLen   = 14
	maxBlockKeyBytes = 4 << 10
	// maxBlockBytes is where copying a block for a write costs about as much as one Pebble lookup.
	maxBlockBytes = 48 << 10
	// hugeCount marks a block that says only that its key is too large for one. See pages.
	hugeCount = 0xffff
)

var le = binary.LittleEndian

func appendBlockHeader(dst []byte, o owner, key []byte, count int) block {
	dst = le.AppendUint16(le.AppendUint16(le.AppendUint64(dst, uint64(o)), uint16(len(key))), uint16(count))
	return append(le.AppendUint16(dst, uint16(blockHeaderLen+len(key))), key...)
}

// joinBlock puts a block together from parts, of which the first has the header.
func joinBlock(count int, parts ...[]byte) block {
	b := bytes.Join(parts, nil)
	le.PutUint16(b[10:], uint16(count))
	le.PutUint16(b[12:], uint16(len(b)))
	return b
}

func (b block) owner() owner { return owner(le.Uint64(b)) }
func (b block) key() []byte  { return b[blockHeaderLen:][:le.Uint16(b[8:])] }
func (b block) count() int   { return int(le.Uint16(b[10:])) }
func (b block) size() int    { return int(le.Uint16(b[12:])) }
func (b block) huge() bool   { return b.count() == hugeCount }

func (b block) is(o owner, key []byte) bool {
	return b != nil && b.owner() == o && bytes.Equal(b.key(), key)
}

func (b block) emptied() block { return appendBlockHeader(nil, b.owner(), b.key(), 0) }
func (b block) asHuge() block  { return hugeMark(b.owner(), b.key()) }

func hugeMark(o owner, key []byte) block { return appendBlockHeader(nil, o, key, hugeCount) }

// fields is the part of a block after its key.
type fields struct{ ends, data []byte }

func (b block) fields() fields {
	rest, n := b[blockHeaderLen+len(b.key()):], 4*b.count()
	return fields{rest[:n], rest[n:]}
}

func (f *fields) len() int { return len(f.ends) / 4 }

func (f *fields) reset() { f.ends, f.data = f.ends[:0], f.data[:0] }

func (f *fields) start(i int) uint16 {
	if i == 0 {
		return 0
	}
	return le.Uint16(f.ends[4*i-2:])
}

func (f *fields) at(i int) (field, value []byte) {
	middle, end := le.Uint16(f.ends[4*i:]), le.Uint16(f.ends[4*i+2:])
	return f.data[f.start(i):middle:middle], f.data[middle:end:end]
}

// search returns the index of the first field that is at least this one.
func (f *fields) search(field []byte) (i int, found bool) {
	if len(field) == 0 {
		return 0, f.len() > 0 && le.Uint16(f.ends) == 0
	}
	return sort.Find(f.len(), func(i int) int {
		other, _ := f.at(i)
		return bytes.Compare(field, other)
	})
}

func (f *fields) get(field []byte) (value []byte, ok bool) {
	i, ok := f.search(field)
	if ok {
		_, value = f.at(i)
	}
	return value, ok
}

// each yields the fields from this one on, and reports whether yield wanted them all.
func (f *fields) each(from []byte, yield func(field, value []byte) bool) bool {
	for i, _ := f.search(from); i < f.len(); i++ {
		if !yield(f.at(i)) {
			return false
		}
	}
	return true
}

// add appends a field, unless that would make too large a block.
func (f *fields) add(field, value []byte) (ok bool) {
	if len(f.ends)+len(f.data)+len(field)+len(value) > maxBlockBytes {
		return false
	}
	f.data = append(f.data, field...)
	f.ends = le.AppendUint16(f.ends, uint16(len(f.data)))
	f.data = append(f.data, value...)
	f.ends = le.AppendUint16(f.ends, uint16(len(f.data)))
	return true
}

func newBlock(o owner, key []byte, f *fields) block {
	var header [blockHeaderLen + 64]byte
	return joinBlock(f.len(), appendBlockHeader(header[:0], o, key, 0), f.ends, f.data)
}

// with returns the block after a Put of the field, or if not put, after a Delete.
func (b block) with(field, value []byte, put bool) block {
	f := b.fields()
	i, found := f.search(field)
	next, size := i, 0 // the old fields in [i, next) give way to size bytes
	if found {
		next++
	}
	var ends []byte
	from, to := f.start(i), f.start(next)
	if put {
		size = len(field) + len(value)
		ends = le.AppendUint16(le.AppendUint16(make([]byte, 0, 4), from+uint16(len(field))), from+uint16(size))
	} else {
		field, value = nil, nil
	}
	growth := size - int(to-from)
	if len(f.ends)+len(f.data)+growth > maxBlockBytes {
		return b.asHuge()
	}

	head, later := b[:len(b)-len(f.data)-len(f.ends)+4*i], f.ends[4*next:]
	out := joinBlock(i+(len(ends)+len(later))/4, head, ends, later, f.data[:from], field, value, f.data[to:])
	for rest := out[len(head)+len(ends):][:len(later)]; growth != 0 && len(rest) > 0; rest = rest[2:] {
		le.PutUint16(rest, le.Uint16(rest)+uint16(growth))
	}
	return out
}
