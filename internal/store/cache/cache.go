// Package cache is a map from a chain's keys to small values, in a fixed amount of memory
// that Go's collector never sees. A node keeps tens of millions of keys here. As objects on
// the heap, each collection of them took seconds of CPU, and needed room for their garbage.
//
// Values are copied in and out, so the cache is free to move them. It uses that freedom to have
// no fragmentation: the items of each size lie in one dense array, and the last item fills the hole
// that a removed one leaves. The arrays, and the hash table, are made of pages from one pool, so
// memory passes from one size to another as the data changes.
package cache

import (
	"math/bits"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// MaxBytes is the most that a key and its value may take together.
const MaxBytes = 1<<16 - 1 - headerBytes

const (
	// A small cache serves as many requests as a large one, and so needs as many locks (journal/small-cache.md).
	// But a shard must hold several of the largest items.
	maxShards     = 64
	minShardBytes = 512 << 10
	// Each shard has a page partly filled for each size. With so many pages, that wastes at most about 6%.
	minShardPages = 1024
)

// Cache is safe for concurrent use.
type Cache struct {
	arena  *arena
	shards []shard // a power of two of them
	// tables has each shard's list of its table's pages, by which a slot can be asked for with no lock.
	tables [maxShards]sharedTable
}

// New reserves the memory. The system supplies it as it is first used.
func New(bytes int64) (*Cache, error) {
	count := 1 << (bits.Len64(uint64(min(max(bytes/minShardBytes, 1), maxShards))) - 1)
	shardBytes := int(bytes) / count
	size := pageSize(bits.Len(uint(min(max(shardBytes/minShardPages, minPageBytes), maxPageBytes))) - 1)
	pagesEach := max(shardBytes/size.bytes(), 1)
	arena, err := newArena(count*pagesEach, size)
	if err != nil {
		return nil, err
	}
	c := &Cache{arena: arena, shards: make([]shard, count)}
	for i := range c.shards {
		c.shards[i].pool = pool{arena: arena, left: pagesEach}
		c.shards[i].published = &c.tables[i]
		c.shards[i].tickBytes = pagesEach * size.bytes() / ticksPerFill
	}
	return c, nil
}

// Close gives the memory back. The cache must not be used again.
func (c *Cache) Close() error { return c.arena.close() }

// Result is what a lookup found.
type Result int

const (
	Found Result = iota
	// Absent means that the key was never put, or has been deleted since.
	Absent
	// MaybeEvicted means that the key is not here, but that the cache has run out of room before.
	MaybeEvicted
)

func (c *Cache) locate(chain view.ChainID, key []byte) (*shard, name) {
	shard, hash := c.hash(chain, key)
	return &c.shards[shard], name{chain, key, hash}
}

func (c *Cache) hash(chain view.ChainID, key []byte) (shard int, hash uint32) {
	const golden = 0x9e3779b97f4a7c15 // spreads the chain over all bits
	both := hashOf(key) + uint64(chain)*golden
	return int(both) & (len(c.shards) - 1), uint32(both >> 32)
}

// Get returns a copy of the value, for which it appends to the buffer. A key that is read is evicted later.
func (c *Cache) Get(buffer *[]byte, chain view.ChainID, key []byte) ([]byte, Result) {
	var p Probe
	p.shard, p.name = c.locate(chain, key)
	start := len(*buffer)
	var it Item
	result := p.View(&it, buffer)
	defer p.Done()
	if result != Found {
		return nil, result
	}
	value, ok := it.Whole()
	if !ok {
		return nil, MaybeEvicted
	}
	*buffer = append((*buffer)[:start], value...)
	return slices.Clip((*buffer)[start:]), Found
}

// Put sets the key's value, and evicts others if there is no room.
func (c *Cache) Put(chain view.ChainID, key, value []byte) {
	s, name := c.locate(chain, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.put(name, value)
}

// Delete removes the key, if it is there.
func (c *Cache) Delete(chain view.ChainID, key []byte) {
	s, name := c.locate(chain, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.locate(name); at >= 0 {
		s.remove(at)
	}
}

// DeleteChain removes all of a chain's keys. It looks through the whole cache, one shard at a time.
func (c *Cache) DeleteChain(chain view.ChainID) {
	for i := range c.shards {
		c.shards[i].deleteChain(chain)
	}
}

// Usage says how full a cache is.
type Usage struct {
	Keys, Bytes, Capacity int64
	Evictions             uint64
	full                  bool
}

// Full reports whether some shards are evicting keys, or are about to.
func (u Usage) Full() bool { return u.full }

// Usage adds up all the shards.
func (c *Cache) Usage() Usage {
	u := Usage{Capacity: int64(len(c.arena.memory))}
	u.Bytes = u.Capacity
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.RLock()
		u.Keys += int64(s.keys)
		free := int64(s.pool.left * c.arena.pageSize.bytes())
		u.Bytes -= free
		u.full = u.full || free <= u.Capacity/int64(len(c.shards))/32
		u.Evictions += s.evictions
		s.mu.RUnlock()
	}
	return u
}
