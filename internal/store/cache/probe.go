package cache

import (
	"sync/atomic"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Probe is a lookup in steps: Aim; Fetch, or FetchHead and FetchNear; and View.
//
// A lookup waits for memory for the slot, then for the item, and in a long record for a field's part. That is most of what it
// costs. A caller with several keys takes each step for all of them in turn, so that they wait side by side.
//
// The steps before View are hints, and take no lock. What they read may be changing, and only decides what is asked for.
type Probe struct {
	shard *shard
	name
	arena *arena
	slots []slot // from its home to the end of that page of the table
	slot  *slot  // that most likely is its own
	item  []byte // as far as its first page goes
}

const (
	// Once it has seen so much of an item read, the processor fetches the rest by itself.
	maxPrefetchedBytes = 2 << 10
	// usualHeadBytes have a head, but for a long index.
	usualHeadBytes = 128
)

// sharedTable is the list of a table's pages, for readers with no lock. A table only grows, and the pages
// that it has never change. So a count holds for the list that was stored before it, and for all later ones.
type sharedTable struct {
	first atomic.Pointer[page]
	count atomic.Int32
}

func (t *sharedTable) store(pages array) {
	t.first.Store(&pages[0])
	t.count.Store(int32(len(pages)))
}

func (t *sharedTable) load() array {
	count := t.count.Load()
	return unsafe.Slice(t.first.Load(), count)
}

// Aim hashes the key, which it keeps, and asks for its slot.
func (c *Cache) Aim(p *Probe, chain view.ChainID, key []byte) {
	shard, hash := c.hash(chain, key)
	p.shard, p.chain, p.key, p.hash = &c.shards[shard], chain, key, hash
	p.arena, p.slots, p.slot, p.item = c.arena, nil, nil, nil
	prefetch.Line(p.shard)
	if t := c.tables[shard].load(); len(t) > 0 {
		at := int(uint64(p.hash)*uint64(len(t)*c.arena.pageSize.bytes()/slotBytes)>>32) * slotBytes
		bytes := c.arena.at(t, at)
		p.slots = unsafe.Slice((*slot)(unsafe.Pointer(&bytes[0])), len(bytes)/slotBytes)
		prefetch.Bytes(bytes[:min(len(bytes), 3*slotBytes)]) // A probe nearly always ends in these.
	}
}

// Chain returns the one that it is aimed at.
func (p *Probe) Chain() view.ChainID { return p.chain }

// guess sets the slot and the item that the key most likely has, if any, and returns that item's size.
func (p *Probe) guess() (size int) {
	for i := range p.slots {
		s := &p.slots[i]
		if class := s.class(); class == 0 {
			break
		} else if atomic.LoadUint32(&s.hash) == p.hash {
			p.slot, size = s, sizeOf(class)
			_, start := p.arena.pageSize.split(int(atomic.LoadUint32(&s.index)) * size)
			p.item = p.arena.from(page(atomic.LoadUint32((*uint32)(&s.page))), start)
			p.item = p.item[:min(size, len(p.item))]
			return size
		}
	}
	return 0
}

// Fetch asks for the key's item.
func (p *Probe) Fetch() {
	if p.guess() > 0 {
		prefetch.Bytes(p.item[:min(len(p.item), maxPrefetchedBytes)])
	}
}

// FetchHead asks for the key's item if that is short, and otherwise for its head.
func (p *Probe) FetchHead() {
	const longKey = 128
	switch size := p.guess(); {
	case size == 0:
	case size < minIndexed+longKey || len(p.item) < usualHeadBytes:
		prefetch.Bytes(p.item)
		p.item = nil
	default:
		prefetch.Bytes(p.item[:min(len(p.item), usualHeadBytes+min(size/32, usualParts*entryBytes))])
	}
}

// FetchNear follows FetchHead, and asks for the part that has a field.
func (p *Probe) FetchNear(field []byte) {
	if p.item == nil {
		return
	}
	var it Item
	if _, ok := it.parse(p.item); ok { // It fails for one that straddles pages.
		part := it.partOf(field)
		end := it.end(part)
		start := min(it.start(part), end)
		prefetch.Bytes(it.value[start:min(end, start+maxPrefetchedBytes)])
	}
}

// View finds the key's item, and appends it to spare only if it straddles pages. Done must follow soon,
// whatever the result. Until then the item is valid, writers to its shard wait, and the caller must not use the cache.
func (p *Probe) View(it *Item, spare *[]byte) Result {
	s := p.shard
	s.mu.RLock()
	switch {
	case p.slot != nil && !p.slot.free() && p.slot.hash == p.hash && s.open(it, spare, p.slot, &p.name), s.find(it, spare, p.name) >= 0:
		s.noteUse(it.slot)
		return Found
	case s.evictions > 0 || s.spoiled.Load():
		return MaybeEvicted
	}
	return Absent
}

// Done ends a View.
func (p *Probe) Done() { p.shard.mu.RUnlock() }

// SeemsLonger reports whether the key seems to have a value of more than so many bytes.
// It checks neither the key nor the checksum, so it waits for the item only if the item's class does not tell.
func (p *Probe) SeemsLonger(bytes int) bool {
	s := p.shard
	s.mu.RLock()
	defer s.mu.RUnlock()
	for at := s.home(p.hash); s.slots > 0 && !s.slot(at).free(); at = s.after(at) {
		if slot := s.slot(at); slot.hash == p.hash && slot.chain() == p.chain {
			return slot.class() > classOf(headerBytes+len(p.key)+bytes) || int(le.Uint16(s.inFirstPage(slot)[lengthsAt+2:])) > bytes
		}
	}
	return false
}

func (s *shard) prefetchSlot(hash uint32) {
	if s.slots > 0 {
		prefetch.Line(s.slot(s.home(hash)))
	}
}
