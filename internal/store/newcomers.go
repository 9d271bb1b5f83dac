package store

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
)

const (
	// A login's reads come within a visit, and fewer than maxVisitReads of them reach one member.
	visit         = time.Second
	maxVisitReads = 15
	visitTick     = visit / 4
	// bytesPerNewcomer has the list remember about half as many players as the cache holds. One who stays away
	// for longer than that would soon be evicted again.
	bytesPerNewcomer = 4 << 10
)

// newcomers remembers the groups that have lately been missed and not fetched. It is only a hint, and races do no harm.
// An entry is a part of the group's hash (14 bits), the tick of its first miss (14), and a count of its misses (4).
type newcomers []atomic.Uint32

func newNewcomers(cacheBytes int64) newcomers {
	return make(newcomers, max(cacheBytes/bytesPerNewcomer, 1))
}

// note counts a miss, and reports whether that belongs to the group's first visit.
func (n newcomers) note(now time.Duration, chain view.ChainID, g kv.Group) bool {
	const tickMask = 1<<14 - 1
	hash := maphash.Bytes(rosterSeed, g[:]) + uint64(chain)
	entry, mark, tick := &n[hash%uint64(len(n))], uint32(hash>>50), uint32(now/visitTick)&tickMask
	known := entry.Load()
	switch misses, age := known&15, (tick-known>>4)&tickMask; {
	case known>>18 != mark || misses == 0:
		entry.Store(mark<<18 | tick<<4 | 1)
	case misses < maxVisitReads && age <= uint32(visit/visitTick):
		entry.Store(known + 1)
	default:
		return false
	}
	return true
}

// IsNewcomer reports whether the keys are not in memory, and are those of a player who has not asked this node before,
// except just now. It counts as such a request.
func (c *Chain) IsNewcomer(keys [][]byte) bool {
	return len(keys) > 0 && hasGroup(keys[0]) && !c.Holds(keys[:1]) &&
		c.store.newcomers.note(time.Since(processStart), c.id, kv.GroupOf(keys[0]))
}

// readBlob starts the fetches of the values that are wanted next before it counts as waiting.
// Those reads then find their pages, and no other reader need be woken for them.
func (s *Store) readBlob(dst []byte, ref blob.Ref) error {
	s.blobs.FetchWanted()
	defer s.waits.End(s.waits.Begin())
	return s.blobs.Read(dst, ref)
}

// WatchDiskWaits has began called whenever a read of a table or a value is about to wait for the disk.
// It returns a function that counts the reads which are waiting.
func (s *Store) WatchDiskWaits(began func()) (waiting func() int) {
	s.waits.Watch(began)
	return s.waits.Count
}
