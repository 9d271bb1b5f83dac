package wal

import (
	"context"
	"errors"
	"time"

	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// The spare is the next segment. It is made in the background, out of a retired one or else of zeros, so that every block
// of it has been written before. Its syncs then carry no metadata, and need not wait for the file system's journal.
// No write waits for that gain: the zeros end when the segment is needed, and until it is ready the present one grows.

const (
	// longestSpread is enough to make the zeros of the largest segment a trickle.
	longestSpread = 2 * time.Second
	// A log that takes floodRate bytes a second gets no zeros. Its frames dwarf their metadata, and the disk is short of bandwidth.
	floodRate = 64 << 20
)

// lastSegment is what the spare goes by, of the segment that has just ended.
type lastSegment struct {
	spread time.Duration // over which to write the zeros, since the log's syncs would queue behind a burst
	flood  bool
}

func (w *writer) lastSegment() lastSegment {
	s := w.current
	if s.used < s.size { // The rotation was asked for, and another may follow at once.
		return lastSegment{}
	}
	lasted := time.Since(w.spareBegan)
	return lastSegment{spread: min(lasted/2, longestSpread), flood: float64(s.used) > floodRate*lasted.Seconds()}
}

// rotationDue reports whether the segment is full, and either the spare is ready or the segment has grown by half for lack of it.
func (w *writer) rotationDue() bool {
	s := w.current
	return s.used >= s.size && len(w.spare) > 0 || s.used >= s.size+s.size/2/disk.SyncBytes*disk.SyncBytes
}

func (w *writer) takeSpare() *openSegment {
	w.needSpare()
	return <-w.spare
}

// prepareSpare also disposes of the retired segments.
func (w *writer) prepareSpare(retired []segment, last lastSegment) {
	o, number, size := w.log.opts, w.current.number+1, w.log.opts.segmentSizeAfter(w.current.size)
	unneeded, need := context.WithCancel(context.Background())
	w.spareBegan, w.needSpare = time.Now(), need
	goOn := func() bool {
		return !last.flood && wait.Sleep(unneeded, last.spread*disk.SyncBytes/time.Duration(size)) && unneeded.Err() == nil
	}
	go func() {
		next, err := w.recycle(number, retired)
		o.Check(err)
		if err := next.growTo(size, goOn); err != nil {
			o.Check(errors.Join(err, next.file.Close()))
		}
		spare := Spare{Path: o.segmentPath(next.segmentID), Number: number, Size: next.size, Logged: w.logged.Swap(0), Flood: last.flood}
		if o.Sharing != nil && !w.cut.Load() && o.Sharing.Share(spare) {
			next.private = false
			usePageCache(next.file) // Its values are about to be read.
		}
		w.spare <- next
	}()
}

// recycle starts a segment out of the first of the retired ones, or else a free file, or else a new one.
// The other retired ones are removed in the background. All go in order, since a hole in their row is damage.
func (w *writer) recycle(number uint32, retired []segment) (next *openSegment, err error) {
	o, earlier, rest := w.log.opts, w.removed, retired
	var old oldFile
	if len(retired) > 0 && isClosed(earlier) && retired[0].number > w.unrecycled.Load() {
		if ok, err := o.mayWriteOver(o.fileOf(retired[0])); err != nil {
			return nil, err
		} else if ok {
			old, rest = o.fileOf(retired[0]), retired[1:]
		}
	}
	if old.path == "" {
		if old, err = w.takeFree(); err != nil {
			return nil, err
		}
	}
	if next, err = startSegment(o, number, old); err != nil || len(retired) == 0 {
		return next, err
	}
	removed := make(chan struct{})
	w.removed = removed
	remove := func() {
		<-earlier
		o.Check(removeSegments(o, rest))
		w.gone.Store(retired[len(retired)-1].number)
		close(removed)
	}
	if len(rest) == 0 {
		remove()
	} else {
		go remove()
	}
	return next, nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
