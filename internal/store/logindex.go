package store

import (
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// logIndex finds one chain's entries in the log that all chains share.
type logIndex struct {
	mu         sync.Mutex
	generation uint64
	base       view.Seq // the entry before the first of places
	places     []place  // in the order of the log's segments too
}

// reset starts an empty log after the checkpoint.
func (x *logIndex) reset(at checkpoint) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.generation, x.base, x.places = at.generation, at.Seq, nil
}

// span returns the log's generation, and that it holds the entries in (base, last].
func (x *logIndex) span() (generation uint64, base, last view.Seq) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.generation, x.base, x.base + view.Seq(len(x.places))
}

// add makes the record the last of the log, unless that would leave a gap.
func (x *logIndex) add(r *record, at place) (ok bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if r.generation != x.generation {
		return r.generation < x.generation
	}
	before := r.entry.Seq - 1
	if before > x.base+view.Seq(len(x.places)) {
		return false
	}
	x.base = min(x.base, before)
	x.places = append(x.places[:before-x.base], at)
	return true
}

// lastIn returns the last entry in the segments up to this one, and whether there is any.
func (x *logIndex) lastIn(segment uint32) (view.Seq, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := x.countIn(segment)
	return x.base + view.Seq(n), n > 0
}

// trim forgets the entries in the segments up to this one.
func (x *logIndex) trim(segment uint32) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := x.countIn(segment)
	if x.base, x.places = x.base+view.Seq(n), x.places[n:]; len(x.places) == 0 {
		x.places = nil
	}
}

func (x *logIndex) countIn(segment uint32) int {
	return sort.Search(len(x.places), func(i int) bool { return x.places[i].segment.number > segment })
}

// find returns the places of the entries in [from, to], within maxBytes but at
// least one, or none if the log does not have from.
func (x *logIndex) find(from, to view.Seq, maxBytes int) []place {
	x.mu.Lock()
	defer x.mu.Unlock()
	if to = min(to, x.base+view.Seq(len(x.places))); from <= x.base || from > to {
		return nil
	}
	found := x.places[from-x.base-1 : to-x.base]
	for i, p := range found {
		if maxBytes -= int(p.size); maxBytes < 0 && i > 0 {
			return slices.Clone(found[:i])
		}
	}
	return slices.Clone(found)
}

// readLog returns the entries that find finds. It holds no lock while it reads,
// so a segment may be recycled under it; the index has moved on by then, which
// tells that apart from damage.
func (c *Chain) readLog(from, to view.Seq, maxBytes int) ([]kv.Entry, error) {
	for {
		places := c.log.find(from, to, maxBytes)
		entries, err := readRecords(c.store.opts, places)
		if err == nil {
			return entries, nil
		}
		failed := from + view.Seq(len(entries))
		if now := c.log.find(failed, failed, 0); len(now) > 0 && now[0] == places[len(entries)] {
			return nil, err
		}
	}
}

// readRecords returns the entries before the first that it cannot read.
func readRecords(o Options, places []place) (entries []kv.Entry, err error) {
	var file vfs.File
	for i, p := range places {
		if i == 0 || p.segment != places[i-1].segment {
			if file, err = o.FS.Open(o.segmentPath(p.segment)); err != nil {
				return entries, err
			}
			defer file.Close()
		}
		data := make([]byte, p.size)
		if _, err := file.ReadAt(data, int64(p.offset)); err != nil && err != io.EOF {
			return entries, err
		}
		r, ok := parseRecord(data, p.segment, int(p.offset))
		if !ok {
			return entries, damaged("log %v has a bad record at offset %d", p.segment, p.offset)
		}
		entries = append(entries, r.entry)
	}
	return entries, nil
}
