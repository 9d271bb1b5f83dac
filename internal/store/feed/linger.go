package feed

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A new reader starts at the entry that is next to expire, and its first page may have to wait for another chain's (F6).
// So expired blocks linger for a moment: Oldest has passed them, but a reader that is among them can still go on.

// maxLoadedBytes bounds the memory that one trim takes for lingering blocks. Readers fall off the rest.
const maxLoadedBytes = 8 << 20

// linger is two trims, since a block may expire a whole trim late.
func (o Options) linger() time.Duration { return 2 * o.trimEvery() }

// stillLingering returns the last of some expired blocks.
func (o Options) stillLingering(expired []*block, now time.Duration) []*block {
	for i, b := range slices.Backward(expired) {
		if !b.mayLinger || now-b.stored >= o.Retention+o.linger() {
			return slices.Delete(expired, 0, i+1)
		}
	}
	return expired
}

// loadLingering reads the lingering blocks of the files that have nothing stored after since, and are about to go.
// The caller holds writing.
func (s *Store) loadLingering(since time.Duration) {
	room := maxLoadedBytes
	for _, c := range s.allChains() {
		c.mu.Lock()
		lingering := slices.Clone(c.lingering)
		c.mu.Unlock()
		for _, b := range lingering {
			if i, found := s.files.search(b.place.file); room <= 0 || b.entries != nil || !found || s.files.all[i].stored > since {
				continue
			}
			if entries, err := s.files.tryRead(b); err == nil {
				c.mu.Lock()
				b.entries = entries
				c.mu.Unlock()
				room -= kv.SizeOf(entries)
			}
		}
	}
}

// EntriesOrLingering is Entries for the feed's readers.
func (c *Chain) EntriesOrLingering(from view.Seq) []kv.Entry {
	if entries := c.Entries(from); len(entries) > 0 {
		return entries
	}
	b, found := c.findLingering(from)
	if !found {
		return nil
	}
	entries := b.entries
	if entries == nil {
		entries = c.store.files.read(&b)
	}
	if len(entries) == 0 {
		return nil
	}
	return slices.Clip(entries[from-entries[0].Seq:])
}

func (c *Chain) findLingering(seq view.Seq) (_ block, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := search(c.lingering, seq); i < len(c.lingering) && c.lingering[i].prev.Seq < seq {
		return *c.lingering[i], true
	}
	return block{}, false
}
