package engine

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Every table above the last level lies across many groups that it lacks, and to search its index for one costs
// as much as to find it. So each such table has a filter of its groups in memory, by which a miss passes it over.
// Filters are made from the tables' lists of keys, and only once misses ask for them.
const (
	// maxFilterBytes cover twenty million groups, in the upper levels first.
	maxFilterBytes = 32 << 20
	// filterRest follows each round of making filters.
	filterRest = 100 * time.Millisecond
)

// bitFilter is a bloom filter that keeps each hash within one word. If it is empty, it may have any.
type bitFilter []uint64

// hashesPerWord let about one in eighty of the other hashes through.
const hashesPerWord = 5

func newBitFilter(hashes int) bitFilter { return make(bitFilter, hashes/hashesPerWord+1) }

func (f bitFilter) place(hash uint64) (word *uint64, bits uint64) {
	bits = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
	return &f[hash>>32*uint64(len(f))>>32], bits
}

func (f bitFilter) add(hash uint64) {
	word, bits := f.place(hash)
	atomic.OrUint64(word, bits)
}

func (f bitFilter) mayHave(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, bits := f.place(hash)
	return atomic.LoadUint64(word)&bits == bits
}

func groupHash(chain view.ChainID, g kv.Group) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash := (uint64(chain)<<40 | uint64(g[0])<<32 | uint64(binary.BigEndian.Uint32(g[1:]))) * golden
	hash = (hash ^ hash>>32) * golden
	return hash ^ hash>>29
}

// groupFilters has the filters by their tables' marks.
type groupFilters struct {
	byMark atomic.Pointer[map[string]bitFilter]
	wanted wait.Signal
}

// tablesWith has an iterator pass over the keys of the tables that lack a group. Their deletions of ranges still count.
type tablesWith struct {
	hash    uint64
	filters *groupFilters
}

func (*tablesWith) Name() string { return markName }

func (w *tablesWith) Intersects(mark []byte) (bool, error) {
	if len(mark) == 0 { // It is a block.
		return true, nil
	}
	filter, known := (*w.filters.byMark.Load())[string(mark)]
	if !known {
		w.filters.wanted.Wake()
	}
	return filter.mayHave(w.hash), nil
}

func (w *tablesWith) SyntheticSuffixIntersects(mark, _ []byte) (bool, error) { return w.Intersects(mark) }

func (e *Engine) filterWhenWanted(ctx context.Context) {
	marks := map[string]string{}
	for wait.Sleep(ctx, filterRest) {
		select {
		case <-e.filters.wanted:
			marks = e.makeFilters(ctx, marks)
		case <-ctx.Done():
		}
	}
}

// makeFilters brings the filters up to date with the tables. It takes and returns the tables' marks, by their paths.
func (e *Engine) makeFilters(ctx context.Context, oldMarks map[string]string) (marks map[string]string) {
	levels, err := e.db.SSTables()
	e.check(err)
	old, filters, room := *e.filters.byMark.Load(), map[string]bitFilter{}, maxFilterBytes
	marks = map[string]string{}
	for level, tables := range levels {
		for _, t := range tables {
			if t.Smallest.UserKey[0] != sectionRecords || ctx.Err() != nil {
				continue
			}
			path := e.tablePath(t)
			mark, known := oldMarks[path]
			if !known {
				_ = e.withTable(path, func(table *sstable.Reader, _ sstable.ReadableFile) error { // If it fails, so will the miss.
					mark = markOf(table)
					return nil
				})
			}
			filter, known := old[mark]
			if level == len(levels)-1 || room <= 0 || mark == "" {
				filter = nil
			} else if !known {
				filter = filterOf(e.readKeyList(path), mark)
			}
			marks[path], filters[mark] = mark, filter
			room -= 8 * len(filter)
		}
	}
	e.filters.byMark.Store(&filters)
	return marks
}

func filterOf(list keyList, mark string) bitFilter {
	if list.mark != mark {
		return nil
	}
	var hashes []uint64
	for key := range list.all {
		if key[0] != sectionRecords || len(key) <= prefixLen {
			continue
		}
		hash := groupHash(view.ChainID(binary.BigEndian.Uint16(key[1:])), kv.GroupOf(key[prefixLen:]))
		if len(hashes) == 0 || hash != hashes[len(hashes)-1] {
			hashes = append(hashes, hash)
		}
	}
	filter := newBitFilter(len(hashes))
	for _, hash := range hashes {
		filter.add(hash)
	}
	return filter
}
