package wal

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// recovery rebuilds the chains' indexes from the log's files.
//
// It passes over damage, and keeps every record that is still good. What was lost shows in what follows it:
// each entry names the one before, and each frame has the tips of the chains that the last one wrote to.
// A chain is left with gaps, which matter only if the tables lack those entries' effects.
type recovery struct {
	*Log
	flushed map[view.ChainID]disk.Checkpoint

	frame     frame
	lastFrame uint64
	lastPlace place
	// suspect is the frame after lastFrame, if it has a good header and is not whole.
	// It was torn by a crash, unless a frame with a higher number follows.
	suspect       place
	suspectNumber uint64
	// syncedFrame is set if the log ended later than its last whole frame.
	syncedFrame uint64
}

func (l *Log) recover() error {
	o, r := l.opts, &recovery{Log: l, flushed: l.opts.Tables.Flushed()}
	for id, at := range r.flushed {
		l.Chain(id).Reset(at)
	}
	if err := disk.MakeDir(o.FS, o.Dir); err != nil {
		return err
	}
	if err := removeFree(o); err != nil {
		return err
	}
	segments, err := listSegments(o)
	if err != nil {
		return err
	}
	if err := eachSegment(o, segments, r.scanSegment); err != nil {
		return err
	}
	var last segmentID
	if len(segments) > 0 {
		last = segments[len(segments)-1].segmentID
	}
	if err := r.heedSynced(last); err != nil {
		return err
	}
	if r.suspectNumber != 0 {
		o.Logger.Warn("the log has a write that a crash cut short; it is ignored", "segment", r.suspect.segment.String(), "frame", r.suspectNumber)
	}
	for id, c := range l.chains {
		c.review(r.flushed[id])
	}
	if err := r.syncWhatWasFound(); err != nil {
		return err
	}
	return r.startWriter(segments)
}

// startWriter goes on in a new segment, so that a torn frame is never written over.
func (r *recovery) startWriter(segments []segment) (err error) {
	o, w, number := r.opts, r.writer, uint32(1)
	if len(segments) > 0 {
		number = segments[len(segments)-1].number + 1
	}
	// The suspect's segment stays too: that frame may be all that shows that the one before it was synced.
	last := max(r.lastPlace.segment.number, r.suspect.segment.number)
	used := slices.IndexFunc(segments, func(s segment) bool { return s.number == last }) + 1
	w.full, w.frame.number = segments[:used:used], max(r.lastFrame, r.syncedFrame)
	w.checkpoints.flushed.Store(&r.flushed)
	if w.current, err = w.recycle(number, segments[used:]); err != nil {
		return err
	}
	<-w.removed
	if err := w.current.growTo(o.segmentSizeAfter(0), func() bool { return true }); err != nil {
		return errors.Join(err, w.current.file.Close())
	}
	if used > 0 || r.syncedFrame > 0 {
		w.addTips(r.allChains())
		if err := w.commit(); err != nil {
			return errors.Join(err, w.current.file.Close())
		}
	}
	w.noteOldestFull()
	w.prepareSpare(nil, lastSegment{})
	return nil
}

func (r *recovery) scanSegment(data []byte, id segmentID) error {
	end := 0 // of the last frame that had a good header
	for offset := 0; offset < len(data); {
		number, size, ok := parseFrameHeader(data, id, offset)
		if !ok {
			offset += pageSize
			continue
		}
		if err := r.settleWhatCameBefore(number, place{id, uint32(end), uint32(offset - end)}); err != nil {
			return err
		}
		at := place{id, uint32(offset), uint32(min(roundToPage(size), len(data)-offset))}
		whole := r.frame.parse(data[offset:min(offset+size, len(data))], at) && offset+size <= len(data)
		if whole {
			r.lastFrame, r.lastPlace = number, at
		} else {
			// Its tips are true even if it is torn, since they tell of what was synced before it.
			r.suspect, r.suspectNumber, r.frame.records = at, number, r.frame.records[:0]
		}
		if err := r.indexFrame(id); err != nil {
			return err
		}
		offset += roundToPage(size)
		end = offset
	}
	return nil
}

// settleWhatCameBefore deals with all that is bad between the last whole frame and the one with this number.
// skipped is the part of that frame's segment, just before it, in which there is no good header.
func (r *recovery) settleWhatCameBefore(number uint64, skipped place) error {
	suspect, suspectNumber := r.suspect, r.suspectNumber
	r.suspect, r.suspectNumber = place{}, 0
	// The process that follows a crash gives the torn frame's number to its own first.
	if suspectNumber != 0 && number > suspectNumber {
		r.lastFrame, r.lastPlace = suspectNumber, suspect
		if err := r.salvage(suspect); err != nil {
			return err
		}
	}
	if skipped.size > 0 {
		return r.salvage(skipped)
	}
	if r.lastFrame != 0 && number > r.lastFrame+1 {
		r.opts.Damaged(disk.Damaged("log %v goes on with frame %d after frame %d", skipped.segment, number, r.lastFrame))
	}
	return nil
}

// salvage indexes the good records in a damaged part of a segment.
func (r *recovery) salvage(at place) error {
	r.opts.Damaged(disk.Damaged("log %v has a bad frame at offset %d", at.segment, at.offset))
	data := make([]byte, at.size)
	if err := readFile(r.opts.FS, r.opts.segmentPath(at.segment), data, at.offset); err != nil {
		return err
	}
	r.frame.salvage(data, at)
	return r.indexFrame(at.segment)
}

func (r *recovery) indexFrame(segment segmentID) error {
	for _, t := range r.frame.tips {
		if _, err := r.continueFrom(t, segment); err != nil {
			return err
		}
	}
	for _, m := range r.frame.marks {
		if m.generation == r.flushed[m.chain].Generation {
			c := r.Chain(m.chain)
			c.SetApplied(max(c.Applied(), m.applied))
		}
	}
	for i := range r.frame.records {
		rec := &r.frame.records[i]
		c, err := r.continueFrom(rec.before(), segment)
		if err != nil {
			return err
		} else if c != nil {
			c.SetApplied(max(c.Applied(), rec.applied))
			c.index.add(rec, r.frame.places[i])
		}
	}
	return nil
}

// continueFrom makes a chain's log end where it did when the tip was written. It returns nil if the tip is void.
func (r *recovery) continueFrom(t tip, segment segmentID) (*Chain, error) {
	if flushed := r.flushed[t.chain]; t.generation < flushed.Generation {
		return nil, nil
	} else if t.generation > flushed.Generation {
		return nil, disk.Damaged("the log has entries of a newer copy of chain %d than the tables have", t.chain)
	}
	c := r.Chain(t.chain)
	if c.Tip() == t.Position {
		return c, nil
	}
	c.index.endAt(t, segment)
	// A lost record may have replaced earlier ones. It did not if they are of the tip's view, since a view has one head.
	if seq := c.index.lastBeforeGap(); seq > 0 {
		if e, found := c.Find(seq); !found || e.View != t.View {
			c.index.doubt(seq)
		}
	}
	return c, nil
}

// review finds out whether the log has all that follows the chain's checkpoint.
func (c *Chain) review(flushed disk.Checkpoint) {
	tip := c.Tip()
	if tip.Seq <= flushed.Seq && tip != flushed.Position { // The end of the log is gone, but the tables have it all.
		c.Reset(flushed)
		tip = flushed.Position
	}
	c.SetApplied(max(min(c.Applied(), tip.Seq), flushed.Committed))
	whole := tip.Seq >= flushed.Committed
	if tip.Seq > flushed.Seq {
		first, _ := c.Find(flushed.Seq + 1)
		whole = whole && c.index.hasAllAfter(flushed.Seq) && first.Prev() == flushed.Position
	}
	if !whole {
		c.committed = c.Applied()
		c.SetApplied(flushed.Seq)
		c.lacking.Store(true)
	}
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
