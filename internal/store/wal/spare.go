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

// zeros says how a spare gets the blocks that it lacks.
type zeros struct {
	spread time.Duration // over which they are written, since the log's syncs would queue behind a burst
	flood  bool          // they are left to the frames
}

func (w *writer) zerosAfter(old *openSegment) zeros {
	if old.used < old.size { // The rotation was asked for, and another may follow at once.
		return zeros{}
	}
	lasted := time.Since(w.spareBegan)
	return zeros{spread: min(lasted/2, longestSpread), flood: float64(old.used) > floodRate*lasted.Seconds()}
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
func (w *writer) prepareSpare(retired []segment, z zeros) {
	o, number, size := w.log.opts, w.current.number+1, w.log.opts.segmentSizeAfter(w.current.size)
	unneeded, need := context.WithCancel(context.Background())
	w.spareBegan, w.needSpare = time.Now(), need
	goOn := func() bool {
		return !z.flood && wait.Sleep(unneeded, z.spread*disk.SyncBytes/time.Duration(size)) && unneeded.Err() == nil
	}
	// Segments go in order, since a hole in their row is damage.
	earlier, removed := w.removed, w.removed
	var recycled []segment
	if len(retired) > 0 {
		removed = make(chan struct{})
		if isClosed(earlier) && retired[0].number > w.unrecycled.Load() {
			recycled = retired[:1]
		}
	}
	w.removed = removed
	remove := func() {
		<-earlier
		o.Check(removeSegments(o, retired[len(recycled):]))
		w.gone.Store(retired[len(retired)-1].number)
		close(removed)
	}
	go func() {
		next, err := startSegment(o, number, recycled)
		o.Check(err)
		if len(retired) > len(recycled) {
			go remove()
		} else if len(retired) > 0 {
			remove()
		}
		if err := next.growTo(size, goOn); err != nil {
			o.Check(errors.Join(err, next.file.Close()))
		}
		w.spare <- next
	}()
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
