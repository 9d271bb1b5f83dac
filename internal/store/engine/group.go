package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
)

// Group yields the records whose keys start with the group, and reports whether it came to their end.
// Damage stops it, but does not set Err: the key that the caller is after may well be sound.
//
// It reads only the blocks that have the group, by the directory if it can. Pebble's bloom filters are no help to a range,
// which would otherwise cost a block of every level, and of every sublevel of L0.
func (r *Reader) Group(g kv.Group, yield func(key []byte, stored record.Record) bool) bool {
	if r.engine.directories.noteMiss(); r.directGroup(g) {
		return r.group.each(yield)
	}
	// Pebble appends a filter of its own.
	filters := append(make([]pebble.BlockPropertyFilter, 0, 2), signOf(g))
	r.it.SetOptions(&pebble.IterOptions{UseL6Filters: true, PointKeyFilters: filters})
	defer r.it.SetOptions(&pebble.IterOptions{UseL6Filters: true})
	return r.NextGroup(g, yield)
}

// NextGroup is Group for a caller that reads many in ascending order. They share the blocks of the upper levels.
func (r *Reader) NextGroup(g kv.Group, yield func(key []byte, stored record.Record) bool) bool {
	more := true
	sound := r.Try(func() {
		r.records(groupSpan(g), func(key []byte, stored record.Record) bool {
			more = yield(key, stored)
			return more
		})
	})
	return sound && more
}

// Try is for reading more than the caller needs. It reports whether read met no damage, and leaves Err as it was.
func (r *Reader) Try(read func()) (sound bool) {
	if r.err != nil {
		return false
	}
	read()
	sound, r.err = r.err == nil, nil
	return sound
}

func groupSpan(g kv.Group) Span {
	end := slices.Clone(g[:])
	for end[len(end)-1] == 0xff { // Its first byte is a space, which is lower.
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Span{g[:], end}
}

// groupsName is a property of each block of records: the signs of its groups, one after another. It lies in the
// table's index. A table may lack it, and is then read without its help. This is part of the disk format.
const groupsName = "picket.groups"

// sign is the part of a group that is a hash of its tag. It is also the filter for the blocks that have it.
type sign [2]byte

func signOf(g kv.Group) sign { return sign(g[len(g)-len(sign{}):]) }

func (sign) Name() string { return groupsName }

func (s sign) Intersects(signs []byte) (bool, error) {
	for other := range slices.Chunk(signs, len(s)) {
		if bytes.Equal(other, s[:]) {
			return true, nil
		}
	}
	return len(signs) == 0, nil // Whole tables, and the blocks of an index, list none.
}

func (s sign) SyntheticSuffixIntersects(signs, _ []byte) (bool, error) { return s.Intersects(signs) }

// signCollector makes the property. It sees deletions too, so a block that deletes a key is never passed over.
type signCollector struct{ signs []byte }

func newSignCollector() pebble.BlockPropertyCollector { return new(signCollector) }

func (c *signCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	if len(key.UserKey) > prefixLen && key.UserKey[0] == sectionRecords {
		if s := signOf(kv.GroupOf(key.UserKey[prefixLen:])); !bytes.HasSuffix(c.signs, s[:]) {
			c.signs = append(c.signs, s[:]...)
		}
	}
	return nil
}

func (c *signCollector) FinishDataBlock(out []byte) ([]byte, error) {
	out, c.signs = append(out, c.signs...), c.signs[:0]
	return out, nil
}

func (*signCollector) Name() string                                { return groupsName }
func (*signCollector) AddRangeKeys(sstable.Span) error             { return nil }
func (*signCollector) SupportsSuffixReplacement() bool             { return false }
func (*signCollector) AddPrevDataBlockToIndexBlock()               {}
func (*signCollector) FinishIndexBlock(out []byte) ([]byte, error) { return out, nil }
func (*signCollector) FinishTable(out []byte) ([]byte, error)      { return out, nil }

func (*signCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
