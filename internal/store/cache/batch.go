package cache

import (
	"math/rand/v2"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Batch gathers keys of one chain, to put them a shard at a time. That spares
// each key two of Put's waits for memory: for its slot, and again to let go of the lock.
type Batch struct {
	cache   *Cache
	chain   view.ChainID
	copies  []byte
	byShard [][]item
}

type item struct {
	name
	value []byte
}

// NewBatch returns an empty Batch, which is for one goroutine.
func (c *Cache) NewBatch(chain view.ChainID) *Batch {
	return &Batch{cache: c, chain: chain, byShard: make([][]item, len(c.shards))}
}

// Add copies a key and its value into the batch.
func (b *Batch) Add(key, value []byte) {
	b.copies = append(append(b.copies, key...), value...)
	both := b.copies[len(b.copies)-len(key)-len(value):]
	shard, hash := b.cache.hash(b.chain, both[:len(key)])
	b.byShard[shard] = append(b.byShard[shard], item{name{b.chain, both[:len(key)], hash}, both[len(key):]})
}

// Bytes is the size of the keys and values that have been added.
func (b *Batch) Bytes() int { return len(b.copies) }

// Put empties the batch into the cache, but for the keys that skip returns true for. That may use the cache.
func (b *Batch) Put(skip func(key, value []byte) bool) {
	first := rand.N(len(b.byShard)) // so that two batches do not follow each other from lock to lock
	for i := range b.byShard {
		shard := (first + i) % len(b.byShard)
		items := slices.DeleteFunc(b.byShard[shard], func(it item) bool { return skip(it.key, it.value) })
		b.cache.shards[shard].putAll(items)
		b.byShard[shard] = items[:0]
	}
	b.copies = b.copies[:0]
}

func (s *shard) putAll(items []item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Looking at all their slots first lets the processor fetch those side by side.
	for _, it := range items {
		s.prefetchSlot(it.hash)
	}
	for _, it := range items {
		s.put(it.name, it.value)
	}
}
