package store

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/kv"
)

// warmRows is about how many rows share an iterator. A spill meanwhile wastes the rest of them.
const warmRows = 2048

// Warm caches the keys that have only small values, until the cache is full or ctx
// ends. In one pass a key costs a small part of what a miss does, and a node that
// has just started would miss on its whole share of the reads at once.
func (s *Store) Warm(ctx context.Context) {
	for _, id := range s.Chains() {
		for next := spaceStart(id, kv.SpaceData); next != nil && ctx.Err() == nil; {
			var full bool
			if next, full = s.Chain(id).warm(next); full {
				return
			}
		}
	}
}

// warm caches some keys from a row on, and returns where the first that it left out begins, if any.
func (c *Chain) warm(from []byte) (next []byte, full bool) {
	s, owner, spills := c.store, c.owner(), c.spill()
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: spaceStart(c.id, kv.SpaceData+1)})
	s.check(err)
	defer func() { s.check(it.Close()) }()

	var key, end []byte
	var f fields
	it.First()
	for rows := 0; it.Valid(); rows += 1 + f.len() {
		key, _ = splitRow(key[:0], it.Key())
		if rows >= warmRows {
			return appendRow(nil, c.id, key, nil), false // The key may have a lower field by then.
		}
		end = appendKeyEnd(end[:0], c.id, key)
		hash := s.cache.hash(owner, key)
		if !s.cache.hasRoom(hash) {
			return nil, true
		}
		if s.loadSmall(it, end, &f) && cacheable(key) {
			c.fill(hash, cached{block: newBlock(owner, key, &f)}, spills)
		}
	}
	return nil, false
}

// loadSmall reads the rows below end into f, unless they are large. It leaves it past them.
func (s *Store) loadSmall(it *pebble.Iterator, end []byte, f *fields) (small bool) {
	f.reset()
	for ; it.Valid() && bytes.Compare(it.Key(), end) < 0; it.Next() {
		if value := it.LazyValue(); value.Len() >= separateFrom || !f.add(it.Key()[len(end):], s.value(it)) {
			it.SeekGE(end)
			return false
		}
	}
	return it.Error() == nil
}
