package store

import (
	"iter"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// prefetchKeys is more than a core can wait for at once, and little of its own cache.
	prefetchKeys = 32
	// Beyond prefetchBytes of a block, a search skips most lines and a copy needs no help.
	prefetchBytes = 1 << 10
	cacheLine     = 64
)

// Prefetch brings the first keys' blocks into the core's cache, just ahead of their use.
// A lookup waits for memory three times or more, one after the other. Here many
// keys share each of those waits.
func (s *Store) Prefetch(keys iter.Seq2[view.ChainID, []byte]) {
	hashes := make([]uint64, 0, prefetchKeys)
	for id, key := range keys {
		if hashes = append(hashes, s.cache.hash(id, key)); len(hashes) == prefetchKeys {
			break
		}
	}
	s.cache.touch(hashes)
}

// prefetch does the same for an entry's keys. It runs too often to pay for an iterator on the heap.
func (c *Chain) prefetch(e kv.Entry) {
	cache, hashes := c.store.cache, make([]uint64, 0, prefetchKeys)
	for op := range e.Effects.Ops() {
		if len(hashes) == prefetchKeys {
			break
		} else if cacheable(op.Key) {
			hashes = append(hashes, cache.hash(c.id, op.Key))
		}
	}
	cache.touch(hashes)
}

// touch reads in short loops whose turns do not depend on each other, so that the
// core overlaps them. Go has no prefetch instruction, and would drop a read that is not used.
//
//go:noinline
func (c *cache) touch(hashes []uint64) (unused byte) {
	for _, hash := range hashes {
		unused += byte(c.table(hash).bucket(tagOf(hash))[0].tag.Load())
	}
	var firsts [prefetchKeys]*byte
	for i, hash := range hashes {
		if slot := c.table(hash).find(hash); slot != nil {
			firsts[i] = slot.first.Load()
		}
	}
	for _, first := range firsts[:len(hashes)] {
		if first != nil {
			unused += *first
		}
	}
	for _, first := range firsts[:len(hashes)] {
		b := blockAt(first)
		for at := min(len(b), prefetchBytes) - 1; at > 0; at -= cacheLine {
			unused += b[at]
		}
	}
	return unused
}
