package store

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
)

const (
	maxPendingBytes = 32 << 20 // of all chains
	// One chain's share is small enough for a reader to wait while it spills.
	maxChainPendingBytes = 1 << 20
	maxChainPendingKeys  = 2048

	// anyTimedKey stands among the hashes for the keys that a Forget may remove.
	anyTimedKey = 0
)

// pending holds a chain's entries that are applied but not yet in Pebble.
//
// Rows cost Pebble several times less in a sorted run than one by one, and a hot
// row is then written once for many changes. So entries gather here for a second
// or two, while the cache shows their effects and the log keeps them safe. A
// reader that needs Pebble for a key that they touch spills them first.
type pending struct {
	// spilling is held through a spill, so that Pebble gets entries in order.
	spilling sync.Mutex

	// mu is never held during I/O. It also covers changes to the chain's blocks in the cache.
	mu      sync.Mutex
	entries []kv.Entry
	keys    []uint64 // hashes of the keys that entries touch
	bytes   int
	spills  uint64 // how many have ended
}

func (p *pending) touch(hash uint64) { p.keys = append(p.keys, hash) }

func (p *pending) add(e kv.Entry) { p.entries, p.bytes = append(p.entries, e), p.bytes+e.Size() }

// full reports whether the chain holds its share.
func (p *pending) full() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes >= maxChainPendingBytes || len(p.keys) >= maxChainPendingKeys
}

// settle makes sure that Pebble shows everything applied so far to one key.
// It returns what fill needs to tell whether that is still so.
func (c *Chain) settle(key []byte, hash uint64) (spills uint64) {
	p := &c.pending
	p.mu.Lock()
	touched := slices.Contains(p.keys, hash) || key[0] == kv.SpaceTimed && slices.Contains(p.keys, anyTimedKey)
	spills = p.spills
	p.mu.Unlock()
	if touched {
		return c.spill()
	}
	return spills
}

// fill caches a key that was read from Pebble after settle, unless it may
// have changed since: such a change is either still pending, or has been spilled.
func (c *Chain) fill(hash uint64, key cached, spills uint64) {
	p := &c.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.spills == spills && !slices.Contains(p.keys, hash) {
		c.store.cache.set(hash, key)
	}
}

// spill moves the entries that are pending into Pebble, and returns the count of spills.
func (c *Chain) spill() (spills uint64) {
	p := &c.pending
	p.spilling.Lock()
	defer p.spilling.Unlock()
	p.mu.Lock()
	entries, keys, bytes, spills := p.entries, len(p.keys), p.bytes, p.spills
	p.mu.Unlock()
	if len(entries) == 0 {
		return spills
	}

	c.store.throttle.noteRows(time.Now(), bytes)
	c.store.check(c.writeRows(entries))

	p.mu.Lock()
	defer p.mu.Unlock()
	p.entries, p.keys = dropFirst(p.entries, len(entries)), dropFirst(p.keys, keys)
	p.bytes -= bytes
	c.store.pendingBytes.Add(-int64(bytes))
	p.spills++
	return p.spills
}

// dropFirst reuses the slice, unless a burst has made it large.
func dropFirst[T any](s []T, n int) []T {
	if cap(s) > 2*maxChainPendingKeys {
		return append([]T(nil), s[n:]...)
	}
	return slices.Delete(s, 0, n)
}

// flush gets everything that is applied into Pebble's tables.
func (s *Store) flush() error {
	for _, c := range s.allChains() {
		c.spill()
	}
	return s.throttle.hurry(s.db.Flush)
}
