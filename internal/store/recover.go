package store

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// Recover returns what the disk holds: the position that Read shows, and the
// entries after it, which may or may not be committed. Call it while the chain is at rest.
func (c *Chain) Recover() (applied view.Position, unapplied []kv.Entry) {
	c.spill()
	at, err := c.checkpointIn(c.store.db)
	c.store.check(err)
	unapplied, err = c.readAfter(at.Position, math.MaxUint64, math.MaxInt)
	c.store.check(err)
	return at.Position, unapplied
}

// readAfter reads entries, and checks that they continue the log that ends at a position.
func (c *Chain) readAfter(at view.Position, to view.Seq, maxBytes int) ([]kv.Entry, error) {
	entries, err := c.readLog(at.Seq+1, to, maxBytes)
	for _, e := range entries {
		if e.Prev() != at {
			return nil, damaged("chain %d: entry %v does not follow %v", c.id, e.Position, at)
		}
		at = e.Position
	}
	return entries, err
}

// recovery rebuilds what the store keeps in memory, and what Pebble had not flushed.
type recovery struct {
	store  *Store
	chains map[view.ChainID]*recoveredChain

	frame     frame
	lastFrame uint64
	lastPlace place
}

type recoveredChain struct {
	*Chain
	flushed   checkpoint
	logged    bool // whether the log has a record of flushed's generation
	committed view.Seq
}

func (s *Store) recover() error {
	r := &recovery{store: s, chains: map[view.ChainID]*recoveredChain{}}
	if err := r.loadCheckpoints(); err != nil {
		return err
	}
	segments, err := listSegments(s.opts)
	if err != nil {
		return err
	}
	used, err := r.scanLog(segments)
	if err != nil {
		return err
	}
	if err := r.syncWhatWasFound(); err != nil {
		return err
	}
	for _, c := range r.chains {
		if err := c.replay(); err != nil {
			return err
		}
	}
	if err := s.throttle.hurry(s.db.Flush); err != nil { // so that the next start need not replay it all again
		return err
	}

	// The log goes on in a new segment, so that a torn frame is never written over.
	w, number := s.log, uint32(1)
	if len(segments) > 0 {
		number = segments[len(segments)-1].number + 1
	}
	w.full, w.frame.number = segments[:used:used], r.lastFrame
	if w.current, err = prepareSegment(s.opts, number, s.opts.segmentSizeAfter(0), segments[used:]); err != nil {
		return err
	}
	w.prepareSpare(nil, false)
	return nil
}

func (r *recovery) chain(id view.ChainID) *recoveredChain {
	if r.chains[id] == nil {
		r.chains[id] = &recoveredChain{Chain: r.store.Chain(id)}
	}
	return r.chains[id]
}

func (r *recovery) loadCheckpoints() error {
	it, err := r.store.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer it.Close()
	for found := it.First(); found; {
		c := r.chain(view.ChainID(it.Key()[0])<<8 | view.ChainID(it.Key()[1]))
		if c.flushed, err = checkpointIn(it, c.id); err != nil {
			return err
		}
		if err := c.startAt(c.flushed); err != nil {
			return err
		}
		found = it.SeekGE(prefix(c.id, tagEnd))
	}
	return it.Error()
}

// scanLog indexes every frame, and returns how many segments it takes to hold them.
func (r *recovery) scanLog(segments []segment) (used int, err error) {
	var data []byte
	for i, s := range segments {
		data = slices.Grow(data[:0], s.size)[:s.size]
		if err := readFile(r.store.opts.FS, r.store.opts.segmentPath(s.segmentID), data, 0); err != nil {
			return 0, err
		}
		end, err := r.scanSegment(data, s.segmentID)
		if err != nil {
			return 0, err
		} else if end > 0 && used < i {
			return 0, damaged("log %v has no good frame, but later segments do", segments[used].segmentID)
		} else if end > 0 {
			used = i + 1
		}
	}
	return used, nil
}

func (r *recovery) scanSegment(data []byte, id segmentID) (end int, err error) {
	for {
		next, ok := r.frame.parse(data, id, end)
		if !ok {
			break
		}
		if r.lastFrame != 0 && r.frame.number != r.lastFrame+1 {
			return 0, damaged("log %v goes on with frame %d after frame %d", id, r.frame.number, r.lastFrame)
		}
		for i := range r.frame.records {
			if err := r.index(&r.frame.records[i], r.frame.places[i]); err != nil {
				return 0, err
			}
		}
		r.lastFrame, r.lastPlace, end = r.frame.number, place{id, uint32(end), uint32(min(next, len(data)) - end)}, next
	}
	for offset := end; offset < len(data); offset += pageSize {
		if number, _, ok := parseFrameHeader(data, id, offset); ok && offset > end {
			return 0, damaged("log %v has a bad frame at offset %d, before the good frame %d", id, end, number)
		} else if ok {
			r.store.opts.Logger.Warn("the log has a write that a crash cut short; it is ignored", "segment", id.String(), "frame", number)
		}
	}
	return end, nil
}

func (r *recovery) index(rec *record, at place) error {
	c := r.chain(rec.chain)
	if rec.generation == c.flushed.generation {
		c.committed = max(c.committed, rec.applied)
		if !c.logged {
			// The oldest record that is left may be ahead of entries that were carried forward.
			c.logged = true
			c.log.reset(checkpoint{rec.entry.Prev(), rec.generation})
		}
	}
	if !c.log.add(rec, at) {
		return damaged("log %v has entry %v of chain %d, but not what leads to it", at.segment, rec.entry.Position, rec.chain)
	}
	return nil
}

// syncWhatWasFound makes sure of what the last process wrote but may not have
// synced. The last frame is written again: after a failed sync, the kernel may
// go on showing pages that it will never write.
func (r *recovery) syncWhatWasFound() error {
	o := r.store.opts
	if r.lastFrame != 0 {
		path, data := o.segmentPath(r.lastPlace.segment), make([]byte, r.lastPlace.size)
		if err := readFile(o.FS, path, data, r.lastPlace.offset); err != nil {
			return err
		}
		if err := rewrite(o.FS, path, data, r.lastPlace.offset); err != nil {
			return err
		}
	}
	return syncDir(o.FS, o.path(dataDir, logDir))
}

// syncManifests makes sure of a flush or an Install that the last process had
// not finished syncing. Pebble would take it for durable.
func syncManifests(o Options) error {
	names, err := o.FS.List(o.path(dataDir, stateDir))
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			err = errors.Join(err, syncFile(o.FS, o.path(dataDir, stateDir, name)))
		}
	}
	return err
}

// replay applies again the entries that are known to have been applied.
func (c *recoveredChain) replay() error {
	at := c.flushed.Position
	if _, base, last := c.log.span(); base > at.Seq || last < max(at.Seq, c.committed) {
		return damaged("chain %d is applied up to %v, but its log runs from %d to %d", c.id, at, base+1, last)
	}
	for at.Seq < c.committed {
		entries, err := c.readAfter(at, c.committed, maxChainPendingBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			c.apply(e)
		}
		c.spill()
		at = entries[len(entries)-1].Position
	}
	_, err := c.readAfter(at, math.MaxUint64, math.MaxInt)
	return err
}
