package wal

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
)

// recovery rebuilds the chains' indexes from the log's files.
type recovery struct {
	*Log
	flushed map[view.ChainID]disk.Checkpoint
	logged  map[view.ChainID]bool // whether the log has a record of flushed's generation

	frame     frame
	lastFrame uint64
	lastPlace place
}

func (l *Log) recover() error {
	o, r := l.opts, &recovery{Log: l, flushed: l.opts.Tables.Flushed(), logged: map[view.ChainID]bool{}}
	for id, at := range r.flushed {
		l.Chain(id).Reset(at)
	}
	if err := disk.MakeDir(o.FS, o.Dir); err != nil {
		return err
	}
	segments, err := listSegments(o)
	if err != nil {
		return err
	}
	used, err := r.scanLog(segments)
	if err != nil {
		return err
	}
	for id, c := range l.chains {
		if base, last := c.index.span(); base > r.flushed[id].Seq || last < c.Applied() {
			return disk.Damaged("chain %d is flushed up to %v and applied up to %d, but its log runs from %d to %d",
				id, r.flushed[id].Position, c.Applied(), base+1, last)
		}
	}
	if err := r.syncWhatWasFound(); err != nil {
		return err
	}

	// The log goes on in a new segment, so that a torn frame is never written over.
	w, number := l.writer, uint32(1)
	if len(segments) > 0 {
		number = segments[len(segments)-1].number + 1
	}
	w.full, w.frame.number = segments[:used:used], r.lastFrame
	if w.current, err = prepareSegment(o, number, o.segmentSizeAfter(0), segments[used:], true); err != nil {
		return err
	}
	w.noteOldestFull()
	w.prepareSpare(nil, false)
	return nil
}

// scanLog indexes every frame, and returns how many segments it takes to hold them.
func (r *recovery) scanLog(segments []segment) (used int, err error) {
	var data []byte
	for i, s := range segments {
		data = slices.Grow(data[:0], s.size)[:s.size]
		if err := readFile(r.opts.FS, r.opts.segmentPath(s.segmentID), data, 0); err != nil {
			return 0, err
		}
		end, err := r.scanSegment(data, s.segmentID)
		if err != nil {
			return 0, err
		} else if end > 0 && used < i {
			return 0, disk.Damaged("log %v has no good frame, but later segments do", segments[used].segmentID)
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
			return 0, disk.Damaged("log %v goes on with frame %d after frame %d", id, r.frame.number, r.lastFrame)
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
			return 0, disk.Damaged("log %v has a bad frame at offset %d, before the good frame %d", id, end, number)
		} else if ok {
			r.opts.Logger.Warn("the log has a write that a crash cut short; it is ignored", "segment", id.String(), "frame", number)
		}
	}
	return end, nil
}

func (r *recovery) index(rec *record, at place) error {
	c := r.Chain(rec.chain)
	if rec.generation == r.flushed[c.id].Generation {
		c.SetApplied(max(c.Applied(), rec.applied))
		if !r.logged[c.id] {
			// The oldest record that is left may be ahead of entries that were carried forward.
			r.logged[c.id] = true
			c.index.reset(rec.generation, rec.entry.Seq-1)
		}
	}
	if !c.index.add(rec, at) {
		return disk.Damaged("log %v has entry %v of chain %d, but not what leads to it", at.segment, rec.entry.Position, rec.chain)
	}
	return nil
}

// syncWhatWasFound makes sure of what the last process wrote but may not have
// synced. The last frame is written again: after a failed sync, the kernel may
// go on showing pages that it will never write.
func (r *recovery) syncWhatWasFound() error {
	o := r.opts
	if r.lastFrame != 0 {
		path, data := o.segmentPath(r.lastPlace.segment), make([]byte, r.lastPlace.size)
		if err := readFile(o.FS, path, data, r.lastPlace.offset); err != nil {
			return err
		}
		if err := rewrite(o.FS, path, data, r.lastPlace.offset); err != nil {
			return err
		}
	}
	return disk.SyncDir(o.FS, o.Dir)
}

func readFile(fs vfs.FS, path string, data []byte, offset uint32) error {
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(f, int64(offset), int64(len(data))), data)
	return errors.Join(err, f.Close())
}

func rewrite(fs vfs.FS, path string, data []byte, offset uint32) error {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(f, data, int(offset)), f.Close())
}
