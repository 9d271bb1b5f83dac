package cache

import (
	"runtime"

	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// maxPrefetchedKeys are about as many as a processor can wait for at once.
	maxPrefetchedKeys = 8
	// Once it has seen so much of a run of bytes read, the processor fetches the rest by itself.
	maxPrefetchedBytes = 2 << 10
	lineBytes          = 64
)

// Prefetch brings the first few keys into the processor's cache, for a caller that is about
// to use them one by one. It fetches along with them any other memory that the caller will need.
//
// A lookup waits for memory twice, for the slot and then for the item, and that is most of what it costs. The processor
// could wait for several keys at once, but not past the locks between two lookups. So this takes all the locks first.
func (c *Cache) Prefetch(chain view.ChainID, keys [][]byte, other []byte) {
	type lookup struct {
		*shard
		hash uint32
	}
	locked := make([]lookup, 0, maxPrefetchedKeys)
	for _, key := range keys[:min(len(keys), maxPrefetchedKeys)] {
		s, name := c.locate(chain, key)
		if s.mu.TryRLock() { // Whoever holds one shard's lock must not wait for another's.
			locked = append(locked, lookup{s, name.hash})
		}
	}
	for _, l := range locked {
		l.prefetchSlot(l.hash)
	}
	prefetch(other)
	for _, l := range locked {
		l.prefetchItem(l.hash)
	}
	for _, l := range locked {
		l.mu.RUnlock()
	}
}

func (s *shard) prefetchSlot(hash uint32) {
	if s.slots > 0 {
		s.slot(s.home(hash)).free() // That read is atomic, so the compiler keeps it.
	}
}

func (s *shard) prefetchItem(hash uint32) {
	for at := s.home(hash); s.slots > 0 && !s.slot(at).free(); at = s.after(at) {
		if slot := s.slot(at); slot.hash == hash {
			prefetch(s.inFirstPage(slot))
			return
		}
	}
}

// prefetch reads a byte of each line. Go has no way to ask for a line without reading it.
func prefetch(memory []byte) {
	if memory = memory[:min(len(memory), maxPrefetchedBytes)]; len(memory) == 0 {
		return
	}
	sum := memory[len(memory)-1]
	for i := 0; i < len(memory); i += lineBytes {
		sum += memory[i]
	}
	runtime.KeepAlive(sum) // or the compiler would drop the reads
}
