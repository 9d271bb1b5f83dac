package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// index finds one chain's entries in the log that all chains share.
type index struct {
	mu         sync.Mutex
	generation atomic.Uint64
	base       view.Seq // the entry before the first of places
	places     []place  // in the order of the log's segments too
	tip        view.Position
	// doubted is the last entry that a record lost to damage may have replaced. Read shows none up to it.
	doubted view.Seq
}

// reset starts an empty log after a position.
func (x *index) reset(generation uint64, after view.Position) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.generation.Store(generation)
	x.base, x.places, x.tip, x.doubted = after.Seq, nil, after, 0
}

// span says that the log holds the entries in (base, last].
func (x *index) span() (base, last view.Seq) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.base, x.base + view.Seq(len(x.places))
}

// prefetchEnd asks for the memory that add will write.
func (x *index) prefetchEnd() {
	x.mu.Lock()
	defer x.mu.Unlock()
	prefetch.Slice(x.places[len(x.places):min(len(x.places)+1, cap(x.places))])
}

// add makes the record the last of the log, unless that would leave a gap.
func (x *index) add(r *record, at place) (ok bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if generation := x.generation.Load(); r.generation != generation {
		return r.generation < generation
	}
	before := r.entry.Seq - 1
	if before > x.base+view.Seq(len(x.places)) {
		return false
	}
	x.base, x.doubted, x.tip = min(x.base, before), min(x.doubted, before), r.entry.Position
	x.places = append(x.places[:before-x.base], at)
	return true
}

// endAt cuts the log back to a position, or fills it up to there with gaps that count as in the segment.
func (x *index) endAt(tip tip, segment segmentID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if tip.generation != x.generation.Load() {
		return
	}
	if len(x.places) == 0 || tip.Seq < x.base {
		x.base = tip.Seq
	}
	n := int(tip.Seq - x.base)
	for len(x.places) < n {
		x.places = append(x.places, place{segment: segment})
	}
	x.places, x.tip, x.doubted = x.places[:n], tip.Position, min(x.doubted, tip.Seq)
}

// lastBeforeGap returns the last entry that is not a gap, or 0.
func (x *index) lastBeforeGap() view.Seq {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i, p := range slices.Backward(x.places) {
		if !p.isGap() {
			return x.base + view.Seq(i) + 1
		}
	}
	return 0
}

func (p place) isGap() bool { return p.size == 0 }

// doubt raises doubted, and returns it.
func (x *index) doubt(seq view.Seq) view.Seq {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.doubted = max(x.doubted, seq)
	return x.doubted
}

// hasAllAfter reports whether Read can find every entry after seq, which must be in or before the log.
func (x *index) hasAllAfter(seq view.Seq) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return max(x.base, x.doubted) <= seq && !slices.ContainsFunc(x.places[seq-x.base:], place.isGap)
}

// lose makes a gap of an entry whose record has turned out to be damaged.
func (x *index) lose(seq view.Seq, at place) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if i := int(seq) - int(x.base) - 1; i >= 0 && i < len(x.places) && x.places[i] == at {
		x.places[i].size = 0
	}
}

// placeOf returns the place of one entry, doubted or not, or none.
func (x *index) placeOf(seq view.Seq) []place {
	x.mu.Lock()
	defer x.mu.Unlock()
	if seq <= x.base || seq > x.base+view.Seq(len(x.places)) || x.places[seq-x.base-1].isGap() {
		return nil
	}
	return []place{x.places[seq-x.base-1]}
}

// lastIn returns the last entry in the segments up to this one, and whether there is any.
func (x *index) lastIn(segment uint32) (view.Seq, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := x.countIn(segment)
	return x.base + view.Seq(n), n > 0
}

// trim forgets the entries in the segments up to this one.
func (x *index) trim(segment uint32) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := x.countIn(segment)
	if x.base, x.places = x.base+view.Seq(n), x.places[n:]; len(x.places) == 0 {
		x.places = nil
	}
}

func (x *index) countIn(segment uint32) int {
	return sort.Search(len(x.places), func(i int) bool { return x.places[i].segment.number > segment })
}

// find returns the places of the entries in [from, to], up to any gap, within maxBytes
// but at least one, or none if the log does not have from.
func (x *index) find(from, to view.Seq, maxBytes int) []place {
	x.mu.Lock()
	defer x.mu.Unlock()
	if to = min(to, x.base+view.Seq(len(x.places))); from <= max(x.base, x.doubted) || from > to {
		return nil
	}
	found := x.places[from-x.base-1 : to-x.base]
	for i, p := range found {
		if maxBytes -= int(p.size); maxBytes < 0 && i > 0 || p.isGap() {
			return slices.Clone(found[:i])
		}
	}
	return slices.Clone(found)
}

// Read returns the entries in [from, to], within maxBytes but at least one, or none
// if the log does not have from. It stops before one that is damaged. It holds no lock while it reads,
// so a segment may be recycled under it; the index has moved on by then, which
// tells that apart from damage.
func (c *Chain) Read(from, to view.Seq, maxBytes int) ([]kv.Entry, error) {
	for {
		places := c.index.find(from, to, maxBytes)
		entries, err := readRecords(c.log.opts, places)
		if err == nil {
			return entries, nil
		}
		failed := from + view.Seq(len(entries))
		if now := c.index.find(failed, failed, 0); len(now) == 0 || now[0] != places[len(entries)] {
			continue
		}
		if !errors.Is(err, disk.ErrDamaged) {
			return nil, err
		}
		c.index.lose(failed, places[len(entries)])
		c.log.opts.Damaged(err)
		return entries, nil
	}
}

// readRecords returns the entries before the first that it cannot read.
func readRecords(o Options, places []place) (entries []kv.Entry, err error) {
	var file vfs.File
	for i, p := range places {
		if i == 0 || p.segment != places[i-1].segment {
			if file, err = o.FS.Open(o.segmentPath(p.segment)); errors.Is(err, fs.ErrNotExist) {
				return entries, disk.Damaged("log %v is missing", p.segment)
			} else if err != nil {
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
			return entries, disk.Damaged("log %v has a bad record at offset %d", p.segment, p.offset)
		}
		entries = append(entries, r.entry)
	}
	return entries, nil
}
