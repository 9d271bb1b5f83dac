package record

import (
	"bytes"
	"sort"
)

// indexStride is how many fields a lookup walks through after it has used the index.
const indexStride = 16

// Indexed is a record in which fields can be looked up. With only its Record set, a lookup
// walks from the start, which is quickest for a small record that is looked into once.
type Indexed struct {
	Record
	offsets []uint32 // of every indexStride'th field, but the first
}

// Index prepares a record for many lookups.
func Index(r Record) Indexed {
	x := Indexed{Record: r}
	for c, i := r.Fields(), 1; c.Next() && len(c.rest) > 0; i++ {
		if i%indexStride == 0 {
			x.offsets = append(x.offsets, uint32(len(r)-len(c.rest)))
		}
	}
	return x
}

// HasIndex reports whether lookups skip part of the walk.
func (x *Indexed) HasIndex() bool { return x.offsets != nil }

// From returns a cursor that stands before the first field whose name is at least this one.
func (x *Indexed) From(name []byte) Cursor {
	fields := x.Fields().rest
	if i := sort.Search(len(x.offsets), func(i int) bool {
		c := Cursor{rest: x.Record[x.offsets[i]:]}
		return c.Next() && bytes.Compare(c.Name, name) > 0
	}); i > 0 {
		fields = x.Record[x.offsets[i-1]:]
	}
	return Cursor{rest: skipBelow(fields, name)}
}

// Find returns a cursor that stands on the field, which may be a tombstone.
func (x *Indexed) Find(name []byte) (c Cursor, found bool) {
	c = x.From(name)
	return c, c.Next() && bytes.Equal(c.Name, name)
}
