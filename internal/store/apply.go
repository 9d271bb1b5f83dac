package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
)

// maxEdits is the most changes that one entry makes to cached blocks. Each copies
// its block, so a larger entry evicts its keys instead.
const maxEdits = 32

// edit is a key as the cache will have it next. With no block, it is evicted.
type edit struct {
	hash uint64
	cached
}

// Apply makes entries part of what Read shows. They must be committed, synced,
// and the next in order. It changes only memory, and leaves Pebble's share
// pending. Calls for one chain must not overlap.
func (c *Chain) Apply(entries []kv.Entry) {
	for _, e := range entries {
		c.apply(e)
		if c.pauses.any.Load() {
			c.pauses.take()
		}
	}
	c.store.spiller.notice(c)
}

func (c *Chain) apply(e kv.Entry) {
	if at := c.Applied(); e.Seq != at+1 {
		panic(fmt.Sprintf("store: chain %d applies entry %d after %d", c.id, e.Seq, at))
	}
	cache, owner, p := c.store.cache, c.owner(), &c.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	edits := 0
	for op := range e.Effects.Ops() {
		hash := cache.hash(owner, op.Key)
		if op.Kind == kv.Forget {
			hash = anyTimedKey
		} else if op.Key[0] == kv.SpaceTimed {
			c.timedCeiling.Store(max(c.timedCeiling.Load(), timedRank(op.Key)))
		} else if cacheable(op.Key) {
			edits++
			c.edit(owner, hash, op, edits > maxEdits)
		}
		p.touch(hash)
	}
	// Only now, so that a key shows all of the entry or none of it.
	for _, edit := range c.edits {
		cache.set(edit.hash, edit.cached)
	}
	clear(c.edits)
	c.edits = c.edits[:0]

	p.add(e)
	c.store.pendingBytes.Add(int64(e.Size()))
	c.applied.Store(uint64(e.Seq))
}

func (c *Chain) edit(o owner, hash uint64, op kv.Op, evict bool) {
	cache := c.store.cache
	i := slices.IndexFunc(c.edits, func(e edit) bool { return e.hash == hash })
	var key cached
	if i >= 0 {
		key = c.edits[i].cached
	} else if key.block = cache.peek(hash); key.block != nil && key.huge() {
		key.pages = cache.pagesOf(hash, key.block)
	}
	switch {
	case !key.is(o, op.Key), key.huge() && len(key.pages) == 0 && op.Kind != kv.Clear:
		return
	case evict:
		key = cached{}
	case op.Kind == kv.Clear:
		key = cached{block: key.emptied()}
	case key.huge():
		key = cached{key.asHuge(), key.pages.with(op.Field, op.Value, op.Kind == kv.Put)}
	default:
		key.block = key.with(op.Field, op.Value, op.Kind == kv.Put)
	}
	switch {
	case i >= 0:
		c.edits[i].cached = key
	case evict:
		cache.set(hash, key) // A reader that misses it waits for the whole entry.
	default:
		c.edits = append(c.edits, edit{hash, key})
	}
}

func cacheable(key []byte) bool {
	return (key[0] == kv.SpaceData || key[0] == kv.SpaceChain) && len(key) <= maxBlockKeyBytes
}

// timedRank is a number that never falls as keys of SpaceTimed rise. It is above 0.
func timedRank(key []byte) uint64 {
	var first [8]byte
	copy(first[:], key[1:])
	return max(binary.BigEndian.Uint64(first[:]), 1)
}
