package store

import (
	"hash/maphash"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	cacheShards = 64
	// slotBytes is about what a block takes of the table.
	slotBytes = 48
	// rowsPerMiss is how many rows Pebble scans in the time that it takes to find one.
	rowsPerMiss = 64
)

// cache holds whole keys as blocks. It knows nothing of their order in time:
// a chain's pending.mu keeps a fill from crossing an Apply.
type cache struct {
	seed   maphash.Seed
	shards [cacheShards]shard
	// maxPagesBytes keeps one key from taking over its shard.
	maxPagesBytes int
}

// cached is all that the cache has of a key: a block, and behind a huge mark perhaps its pages.
type cached struct {
	block
	pages pages
}

type shard struct {
	table atomic.Pointer[table]

	mu     sync.Mutex      // for all changes
	free   int             // bytes
	count  int             // blocks
	hand   int             // the bucket that eviction visits next
	misses []miss          // the latest, by hash
	pages  map[*byte]pages // by the first byte of their mark, which no other pages ever have
}

type miss struct{ tag, count uint16 }

func newCache(size int64) *cache {
	c := &cache{seed: maphash.MakeSeed(), maxPagesBytes: int(size / cacheShards / 2)}
	for i := range c.shards {
		s := &c.shards[i]
		s.free = int(size / cacheShards)
		s.misses = make([]miss, 1+s.free>>14)
		s.pages = map[*byte]pages{}
		s.table.Store(&table{bucket{}})
	}
	return c
}

func (c *cache) hash(o owner, key []byte) uint64 {
	const golden = 0x9e3779b97f4a7c15 // spreads the owner over all bits
	return maphash.Bytes(c.seed, key) + uint64(o)*golden
}

func (c *cache) shard(hash uint64) *shard { return &c.shards[hash%cacheShards] }

// peek returns the block under this hash, which may be another key's, or nil.
func (c *cache) peek(hash uint64) block {
	if slot := c.shard(hash).table.Load().find(hash); slot != nil {
		return slot.block()
	}
	return nil
}

// get is peek for a reader, whose interest keeps the block in the cache.
func (c *cache) get(hash uint64) block {
	slot := c.shard(hash).table.Load().find(hash)
	if slot == nil {
		return nil
	}
	if uses := slot.uses.Load(); uses < maxUses {
		slot.uses.Store(uses + 1)
	}
	return slot.block()
}

// pagesOf returns the pages behind a huge mark, if it has any and is still in the cache.
func (c *cache) pagesOf(hash uint64, mark block) pages {
	s := c.shard(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pages[&mark[0]]
}

// hasRoom reports whether a block with this hash would push no other out.
func (c *cache) hasRoom(hash uint64) bool {
	s := c.shard(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasRoom()
}

func (s *shard) hasRoom() bool { return s.free > 2*maxBlockBytes }

// missed counts a miss, and returns how many rows it is worth reading to cache
// the key. A full cache spends on a key about what its recent misses have cost,
// so that neither cold keys nor large ones make it worse than no cache.
func (c *cache) missed(hash uint64) (rows int) {
	s := c.shard(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasRoom() {
		return math.MaxInt
	}
	m, tag := &s.misses[uint32(hash/cacheShards)%uint32(len(s.misses))], uint16(hash>>48)
	if m.tag != tag {
		*m = miss{tag: tag}
	}
	if m.count = m.count%128 + 1; m.count == 1 || bits.OnesCount16(m.count) > 1 {
		return 0
	}
	return int(m.count) * rowsPerMiss
}

// set stores a key and makes room for it, or with no block removes one.
func (c *cache) set(hash uint64, key cached) {
	s, b, pagesCost := c.shard(hash), key.block, key.pages.cost()
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.table.Load()
	slot := t.find(hash)
	if slot == nil {
		if b == nil {
			return
		}
		if s.count >= len(*t)*blocksPerBucket {
			t = t.doubled()
			s.table.Store(t)
		}
		slot = t.claim(hash)
	}
	s.put(slot, b)
	if 0 < pagesCost && pagesCost <= c.maxPagesBytes {
		s.pages[&b[0]], s.free = key.pages, s.free-pagesCost
	}
	for ; s.free < 0; s.hand = (s.hand + 1) % len(*t) {
		for i := range (*t)[s.hand] {
			if slot := &(*t)[s.hand][i]; slot.uses.Load() > 0 {
				slot.uses.Add(^uint32(0))
			} else {
				s.put(slot, nil)
			}
		}
	}
}

func (s *shard) put(slot *slot, b block) {
	if old := slot.block(); old != nil {
		s.free, s.count = s.free+cost(old), s.count-1
		if old.huge() {
			s.free += s.pages[&old[0]].cost()
			delete(s.pages, &old[0])
		}
	}
	if b != nil {
		s.free, s.count = s.free-cost(b), s.count+1
	}
	slot.store(b)
}

func cost(b block) int { return len(b) + len(b)/16 + slotBytes } // the allocator rounds up
