package cache

import (
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Probe is a lookup in three steps: Aim, Fetch and View.
//
// A lookup waits for memory twice, for the slot and then for the item, and that is most of what it costs.
// A caller with several keys takes each step for all of them in turn, so that they wait side by side.
type Probe struct {
	shard *shard
	name
}

// Once it has seen so much of an item read, the processor fetches the rest by itself.
const maxPrefetchedBytes = 2 << 10

// Aim hashes the key, which it keeps, and asks for its slot.
func (c *Cache) Aim(p *Probe, chain view.ChainID, key []byte) {
	shard, name := c.hash(chain, key)
	p.shard, p.chain, p.key, p.hash = &c.shards[shard], chain, key, name.hash
	prefetch.Line(p.shard)
	if t := c.tables[shard].Load(); t != nil {
		at := int(uint64(p.hash)*uint64(len(*t)*c.arena.pageSize.bytes()/slotBytes)>>32) * slotBytes
		slots := c.arena.at(*t, at)
		prefetch.Bytes(slots[:min(len(slots), 3*slotBytes)]) // A probe nearly always ends in these.
	}
}

// Fetch asks for the key's item.
func (p *Probe) Fetch() {
	if s := p.shard; s.mu.TryRLock() { // A hint is not worth a wait.
		s.prefetchItem(p.hash)
		s.mu.RUnlock()
	}
}

// View is Get with no copy: it appends to spare only if the item straddles pages. Done must follow soon,
// whatever the result. Until then the value is valid, writers to its shard wait, and the caller must not use the cache.
func (p *Probe) View(spare *[]byte) ([]byte, Result) {
	s := p.shard
	s.mu.RLock()
	switch at, value := s.find(spare, p.name); {
	case at >= 0:
		s.noteUse(s.slot(at))
		return value, Found
	case s.evictions > 0 || s.spoiled.Load():
		return nil, MaybeEvicted
	}
	return nil, Absent
}

// Done ends a View.
func (p *Probe) Done() { p.shard.mu.RUnlock() }

// FetchLonger is Fetch, and reports whether the key seems to have a value of more than so many bytes.
// It checks neither the key nor the checksum, so it waits for the item only if the item's class does not tell.
func (p *Probe) FetchLonger(bytes int) bool {
	s := p.shard
	s.mu.RLock()
	defer s.mu.RUnlock()
	for at := s.home(p.hash); s.slots > 0 && !s.slot(at).free(); at = s.after(at) {
		if slot := s.slot(at); slot.hash == p.hash && slot.chain() == p.chain {
			item := s.inFirstPage(slot)
			prefetch.Bytes(item[:min(len(item), maxPrefetchedBytes)])
			return slot.class() > classOf(headerBytes+len(p.key)+bytes) || int(le.Uint16(item[2:])) > bytes
		}
	}
	return false
}

func (s *shard) prefetchSlot(hash uint32) {
	if s.slots > 0 {
		prefetch.Line(s.slot(s.home(hash)))
	}
}

func (s *shard) prefetchItem(hash uint32) {
	for at := s.home(hash); s.slots > 0; at = s.after(at) {
		slot := s.slot(at)
		if slot.free() {
			return
		} else if slot.hash == hash {
			item := s.inFirstPage(slot)
			prefetch.Bytes(item[:min(len(item), maxPrefetchedBytes)])
			return
		}
	}
}
