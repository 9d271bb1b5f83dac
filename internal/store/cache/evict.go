package cache

import (
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Eviction is a segmented LRU, by sampling. A key is proven once it has been read twice, a while
// apart. Proven keys go only when they take most of the cache. So a flood of keys that are
// each used for a moment, as by an export or by logins, replaces only itself.
//
// A shard's time is counted in ticks, which pass as new keys come in. So a read writes to its slot at most once a tick.
const (
	ticksPerFill = 32
	// Of so many keys in a row, an unproven one goes if there are at least minUnproven.
	sampleKeys  = 32
	minUnproven = 2
	// Ticks wrap around, so eviction holds the keys that it passes over at this age.
	maxAge = 48
)

// use is the lowest byte of a slot's meta: the tick at which its key was last read or came in (6 bits), and its rank (2).
type use uint8

const (
	unread use = iota
	read
	proven

	oneTick use = 1 << 2
)

func (u use) rank() use { return u % oneTick }
func (u use) tick() use { return u - u.rank() }

func (s *slot) use() use     { return use(atomic.LoadUint32(&s.meta)) }
func (s *slot) setUse(u use) { atomic.StoreUint32(&s.meta, atomic.LoadUint32(&s.meta)&^0xff|uint32(u)) }

// noteUse needs only the shared lock. Readers that race differ in nothing but the use.
func (s *shard) noteUse(slot *slot) {
	if u := slot.use(); u.tick() != s.now || u.rank() == unread {
		slot.setUse(s.now | min(u.rank()+1, proven))
	}
}

// IsProven reports whether the key is there and proven. That does not count as a read.
func (c *Cache) IsProven(chain view.ChainID, key []byte) bool {
	s, name := c.locate(chain, key)
	s.mu.RLock()
	defer s.mu.RUnlock()
	at := s.find(new(Item), new([]byte), name)
	return at >= 0 && s.slot(at).use().rank() == proven
}

// Prove makes the key proven, if it is there.
func (c *Cache) Prove(chain view.ChainID, key []byte) {
	s, name := c.locate(chain, key)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if at := s.find(new(Item), new([]byte), name); at >= 0 {
		s.slot(at).setUse(s.now | proven)
	}
}

// admit returns the use of a key that comes in, which is unread.
func (s *shard) admit(class uint8) use {
	s.admitted += sizeOf(class) + slotBytes
	if s.admitted >= s.tickBytes {
		s.now, s.admitted = s.now+oneTick, 0
	}
	return s.now
}

// evictOne takes its sample from slots in a row, which costs few waits for memory. Their keys have nothing in common.
func (s *shard) evictOne() {
	type choice struct{ at, age int }
	oldest, oldestUnproven, unproven := choice{age: -1}, choice{age: -1}, 0
	var run []slot // from at to the end of its page
	for at, left := rand.N(s.slots), min(sampleKeys, s.keys); left > 0; at, run = s.after(at), run[1:] {
		if len(run) == 0 {
			memory := s.pool.arena.at(s.table, at*slotBytes)
			prefetch.Bytes(memory[:min(len(memory), 2*sampleKeys*slotBytes)])
			run = unsafe.Slice(s.slot(at), len(memory)/slotBytes)
		}
		slot := &run[0]
		if slot.free() {
			continue
		}
		left--
		u := slot.use()
		age := int((s.now - u.tick()) / oneTick)
		if age > maxAge {
			slot.setUse((s.now - maxAge*oneTick) | u.rank())
		}
		if age > oldest.age {
			oldest = choice{at, age}
		}
		if u.rank() != proven {
			unproven++
			if age > oldestUnproven.age {
				oldestUnproven = choice{at, age}
			}
		}
	}
	if unproven >= minUnproven {
		oldest = oldestUnproven
	}
	s.evictions++
	s.remove(oldest.at)
}

// UsedPrefixBytes is how much of each key Used shows.
const UsedPrefixBytes = 8

// Used yields the start of each key that has been read since it came in, of the chains that are wanted.
// It may repeat or miss a key that moves meanwhile, and tests no checksum. Neither function may use the cache.
func (c *Cache) Used(wanted func(view.ChainID) bool, yield func(chain view.ChainID, prefix []byte)) {
	for i := range c.shards {
		for from, more := 0, true; more; from += usedStepSlots {
			more = c.shards[i].used(from, wanted, yield)
		}
	}
}

// usedStepSlots take some tens of microseconds, for which writers wait.
const usedStepSlots = 256

func (s *shard) used(from int, wanted func(view.ChainID) bool, yield func(view.ChainID, []byte)) (more bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var item []byte
	for at := from; at < min(from+usedStepSlots, s.slots); at++ {
		if slot := s.slot(at); !slot.free() && slot.use().rank() != unread && wanted(slot.chain()) {
			size := sizeOf(slot.class())
			item = s.pool.read(item[:0], s.classes[slot.class()].items, int(slot.index)*size, min(size, headerBytes+UsedPrefixBytes))
			yield(slot.chain(), item[headerBytes:min(len(item), headerBytes+int(le.Uint16(item[lengthsAt:])))])
		}
	}
	return from+usedStepSlots < s.slots
}
