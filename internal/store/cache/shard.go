package cache

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// shard is a hash table with linear probing, whose slots point to items.
type shard struct {
	mu    briefLock
	now   use // the present tick
	pool  pool
	table array
	slots int
	keys  int

	admitted, tickBytes int // A tick ends once so many bytes have come in.

	evictions      uint64
	spoiled        atomic.Bool // an item has failed its checksum, and is as good as evicted
	classes        [classCount]class
	scratch, index []byte
	published      *sharedTable // see Cache.tables
}

// name is a key that is being looked for.
type name struct {
	chain view.ChainID
	key   []byte
	hash  uint32
}

var le = binary.LittleEndian

// class holds the items whose size rounds up to the same number, with no gap between them.
type class struct {
	items array
	count int
}

// Sizes go in steps of 8 bytes up to 256, and from there in 16 steps for each doubling.
// So rounding up wastes 2% or so. Class 0 is not used.
const classCount = 32 + 16*8 + 1

func classOf(size int) uint8 {
	shift := max(bits.Len(uint(size-1))-5, 3)
	return uint8(16*(shift-3) + (size-1)>>shift + 1)
}

func sizeOf(class uint8) int {
	shift := max((int(class)-1)/16+2, 3)
	return (int(class) - 16*(shift-3)) << shift
}

// slot lies in the arena, and so must hold no pointer.
type slot struct {
	hash  uint32
	index uint32 // of the item in its class
	page  page   // in which the item starts, which spares a read two waits for memory
	// meta is the chain (16 bits), the class (8) and the use (8), or 0 if the slot is free.
	// Readers change the use under the shared lock.
	meta uint32
}

const slotBytes = int(unsafe.Sizeof(slot{}))

func (s *slot) chain() view.ChainID { return view.ChainID(atomic.LoadUint32(&s.meta) >> 16) }
func (s *slot) class() uint8        { return uint8(atomic.LoadUint32(&s.meta) >> 8) }
func (s *slot) free() bool          { return s.class() == 0 }

func (s *shard) slot(at int) *slot {
	return (*slot)(unsafe.Pointer(&s.pool.arena.at(s.table, at*slotBytes)[0]))
}

// home is the slot at which the probe for a hash starts.
func (s *shard) home(hash uint32) int { return int(uint64(hash) * uint64(s.slots) >> 32) }

func (s *shard) after(at int) int {
	if at+1 == s.slots {
		return 0
	}
	return at + 1
}

// steps is how far a probe goes from one slot to another.
func (s *shard) steps(from, to int) int { return (to - from + s.slots) % s.slots }

// inFirstPage returns a slot's item as far as the end of its first page, which in a large cache is nearly always all of it.
func (s *shard) inFirstPage(slot *slot) []byte {
	size := sizeOf(slot.class())
	_, start := s.pool.arena.pageSize.split(int(slot.index) * size)
	rest := s.pool.arena.from(slot.page, start)
	return rest[:min(size, len(rest))]
}

// find returns the key's slot or -1, and sets its item. It appends to spare an item that straddles pages.
func (s *shard) find(it *Item, spare *[]byte, n name) (at int) {
	for at := s.home(n.hash); s.slots > 0; at = s.after(at) {
		if slot := s.slot(at); slot.free() {
			break
		} else if slot.hash == n.hash && s.open(it, spare, slot, &n) {
			return at
		}
	}
	return -1
}

// open sets the item of a slot that is in use, and reports whether that is the key's, with a sound head.
func (s *shard) open(it *Item, spare *[]byte, slot *slot, n *name) bool {
	if slot.chain() != n.chain {
		return false
	}
	item, size := s.inFirstPage(slot), sizeOf(slot.class())
	it.shard, it.slot, it.copied = s, slot, len(item) < size
	if it.copied {
		*spare = slices.Grow(*spare, size)[:len(*spare)+size]
		item = (*spare)[len(*spare)-size:]
		it.bytes = item
		it.load(0, headerBytes)
	}
	key, ok := it.parse(item[:size:size])
	if ok && it.copied {
		it.load(headerBytes, it.valueAt())
		it.load(it.valueAt(), it.headEnd())
	}
	if !ok || it.headSum() != le.Uint32(item) {
		s.spoiled.Store(true)
		return false
	}
	return bytes.Equal(key, n.key)
}

// locate is find for a caller that has the lock to itself, and no use for the value.
func (s *shard) locate(n name) int {
	s.scratch = s.scratch[:0]
	return s.find(new(Item), &s.scratch, n)
}

func (s *shard) put(n name, value []byte) { s.putAt(s.locate(n), n, value) }

// putAt takes the key's slot, or -1 if it has none.
func (s *shard) putAt(at int, n name, value []byte) {
	if len(n.key)+len(value) > MaxBytes {
		panic("cache: an item is too large")
	}
	if s.index = appendIndex(s.index[:0], value); len(n.key)+len(s.index)+len(value) > MaxBytes {
		s.index = s.index[:0]
	}
	class := classOf(headerBytes + len(n.key) + len(s.index) + len(value))
	if at < 0 || s.slot(at).class() != class {
		var used use
		if at >= 0 {
			used = s.slot(at).use()
			s.remove(at)
		} else {
			used = s.admit(class)
		}
		if !s.makeRoom(class) {
			s.evictions++
			return
		}
		c := &s.classes[class]
		s.pool.resize(&c.items, (c.count+1)*sizeOf(class))
		at = s.insert(slot{hash: n.hash, meta: uint32(n.chain)<<16 | uint32(class)<<8 | uint32(used)})
		s.point(s.slot(at), uint32(c.count))
		s.keys++
		c.count++
	}
	item := s.inFirstPage(s.slot(at))
	straddles := len(item) < sizeOf(class)
	if straddles {
		s.scratch = slices.Grow(s.scratch[:0], sizeOf(class))
		item = s.scratch[:sizeOf(class)]
	}
	le.PutUint16(item[lengthsAt:], uint16(len(n.key)))
	le.PutUint16(item[lengthsAt+2:], uint16(len(value)))
	le.PutUint32(item[hashAt:], n.hash)
	item[countAt] = byte(len(s.index) / entryBytes)
	var it Item
	key, _ := it.parse(item)
	copy(key, n.key)
	copy(it.index, s.index)
	copy(it.value, value)
	it.seal()
	if straddles {
		s.pool.write(s.classes[class].items, int(s.slot(at).index)*sizeOf(class), item)
	}
}

// point gives a slot its item.
func (s *shard) point(slot *slot, index uint32) {
	first, _ := s.pool.arena.pageSize.split(int(index) * sizeOf(slot.class()))
	slot.index, slot.page = index, s.classes[slot.class()].items[first]
}

func (s *shard) insert(new slot) (at int) {
	for at = s.home(new.hash); !s.slot(at).free(); {
		at = s.after(at)
	}
	*s.slot(at) = new
	return at
}

// makeRoom sees to a slot and to memory for one more item. It fails if even an empty shard has too little.
func (s *shard) makeRoom(class uint8) bool {
	for c := &s.classes[class]; ; s.evictOne() {
		tableFull := s.keys >= s.slots/4*3
		if tableFull && s.growTable() {
			tableFull = false
		}
		if !tableFull && s.pool.arena.pageSize.pagesFor((c.count+1)*sizeOf(class))-len(c.items) <= s.pool.left {
			return true
		} else if s.keys == 0 {
			return false
		}
	}
}

// growTable adds up to half as many pages again, and reports whether it got any.
func (s *shard) growTable() bool {
	pages := len(s.table) + min(len(s.table)/2+1, s.pool.left/4)
	if pages == len(s.table) {
		return false
	}
	oldPages, oldSlots, pageBytes := len(s.table), s.slots, s.pool.arena.pageSize.bytes()
	s.pool.resize(&s.table, pages*pageBytes)
	s.slots = pages * pageBytes / slotBytes
	for page := oldPages; page < pages; page++ {
		clear(s.pool.arena.at(s.table, page*pageBytes))
	}
	s.spread(oldSlots)
	s.published.store(s.table)
	return true
}

// spread moves the slots of a table that has grown to their new places. It needs no copy of them,
// which could take hundreds of megabytes, since all shards grow at about the same time.
//
// Every home has moved up. So it goes from the top down, and has only moved slots above it.
// The few whose probes would pass over the others wait until the end.
func (s *shard) spread(oldSlots int) {
	var waiting []slot
	for at := oldSlots - 1; at >= 0; at-- {
		moving := *s.slot(at)
		if moving.free() {
			continue
		}
		*s.slot(at) = slot{}
		to := s.home(moving.hash)
		for at <= to && to < s.slots && !s.slot(to).free() {
			to++
		}
		if at <= to && to < s.slots {
			*s.slot(to) = moving
		} else {
			waiting = append(waiting, moving)
		}
	}
	for _, slot := range waiting {
		s.insert(slot)
	}
}

func (s *shard) remove(at int) {
	s.removeItem(s.slot(at).class(), s.slot(at).index)
	// The slots that follow move back where they may, so that no probe ends early at the hole.
	for next := s.after(at); !s.slot(next).free(); next = s.after(next) {
		if s.steps(s.home(s.slot(next).hash), next) >= s.steps(at, next) {
			*s.slot(at), at = *s.slot(next), next
		}
	}
	*s.slot(at) = slot{}
	s.keys--
}

// removeItem puts the last item of the class in this one's place.
func (s *shard) removeItem(class uint8, index uint32) {
	c, size := &s.classes[class], sizeOf(class)
	if c.count--; int(index) != c.count {
		s.scratch = s.pool.read(s.scratch[:0], c.items, c.count*size, size)
		s.pool.write(c.items, int(index)*size, s.scratch)
		at := s.home(le.Uint32(s.scratch[hashAt:]))
		for s.slot(at).class() != class || int(s.slot(at).index) != c.count {
			at = s.after(at)
		}
		s.point(s.slot(at), index)
	}
	s.pool.resize(&c.items, c.count*size)
}

func (s *shard) deleteChain(chain view.ChainID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for at := range s.slots {
		for !s.slot(at).free() && s.slot(at).chain() == chain {
			s.remove(at)
		}
	}
}
