package store

import (
	"sync/atomic"
	"unsafe"
)

// table is a hash table of blocks that readers search without a lock. A lookup
// here waits for memory once; in a map behind a lock it waited three times, and
// that was most of a read's cost. Blocks never move within a table: when a bucket
// is full, the least used of its blocks gives way.
type table []bucket

type bucket [8]slot

const (
	// blocksPerBucket is the average at which a table doubles. Few buckets fill before it.
	blocksPerBucket = 3
	// maxUses is how many turns of eviction a block outlives after its last read.
	maxUses = 3
)

// slot may change under a reader, who must therefore check whose block it got.
type slot struct {
	tag   atomic.Uint32 // of the hash; 0 if the slot is empty
	uses  atomic.Uint32
	first atomic.Pointer[byte] // of the block, which knows its own length
}

func tagOf(hash uint64) uint32 { return max(uint32(hash>>32), 1) }

func (s *slot) block() block {
	first := s.first.Load()
	if first == nil {
		return nil
	}
	return unsafe.Slice(first, block(unsafe.Slice(first, blockHeaderLen)).size())
}

func (s *slot) store(b block) {
	if s.first.Store(unsafe.SliceData(b)); b == nil {
		s.tag.Store(0)
	}
}

func (t table) bucket(tag uint32) *bucket { return &t[tag&uint32(len(t)-1)] }

func (t table) find(hash uint64) *slot {
	tag := tagOf(hash)
	b := t.bucket(tag)
	for i := range b {
		if b[i].tag.Load() == tag {
			return &b[i]
		}
	}
	return nil
}

// claim gives the hash a slot, which may still hold another block.
func (t table) claim(hash uint64) *slot {
	b := t.bucket(tagOf(hash))
	best := &b[0]
	for i := range b {
		if b[i].tag.Load() == 0 {
			best = &b[i]
			break
		} else if b[i].uses.Load() < best.uses.Load() {
			best = &b[i]
		}
	}
	best.tag.Store(tagOf(hash))
	best.uses.Store(1)
	return best
}

func (t table) doubled() *table {
	next := make(table, 2*len(t))
	for i := range t {
		for j := range t[i] {
			old := &t[i][j]
			slot := &next.bucket(old.tag.Load())[j]
			if old.tag.Load() != 0 {
				slot.tag.Store(old.tag.Load())
				slot.uses.Store(old.uses.Load())
				slot.first.Store(old.first.Load())
			}
		}
	}
	return &next
}
