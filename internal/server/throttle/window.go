// Package throttle shares the disks' bandwidth among a node's clients, by bounding the writes that they have under way.
package throttle

import (
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// WriteWindow is the usual size of a Window by default. It may become windowRange times larger, or smaller.
	WriteWindow = 512 << 10
	windowRange = 8
	// Between regions, one more usual window is on its way for each lateAfter that a write travels, up to so many.
	mostInFlight = 24
	// A write that is all that its client has asked for is late after lateAfter. Any write is very late after ten times that.
	lateAfter = 25 * time.Millisecond

	// lightWrite is the largest write that a client with none under way may always send, and the largest share.
	lightWrite = 16 << 10
	// A window that has given no turn for windowStuck is full of a stalled chain's writes, and lets one write of each client pass.
	windowStuck = 100 * time.Millisecond
	// Writes that log more than they send pass only while that excess is under so many usual windows, or if others
	// of their client's may be waiting behind them. The memory for requests bounds all other writes.
	mostUnsent = 16
)

// Window bounds the bytes of writes that a node's clients have under way, at its own heads or forwarded.
//
// Entries keep their order, so a purchase waits for all that were let in before it. But the more are
// let in, the more share each sync and packet. So the window is as large as purchases can afford:
// as in TCP, it grows slowly while it is well used, and halves when a write is late.
//
// A slow disk makes writes late too, so that takes it no lower than its usual size. It goes lower only
// for a slow head, whose queue must stay shorter than its clients' patience: that is, while all writes are very late
// to be run here, or any that was forwarded is very late to come back, since many nodes may be feeding that head.
//
// While commits are slow, the same traffic needs a larger window, and a stall leaves a backlog that should go in one
// commit. So the window always has room for the ordinary flow of writes, twice over. A flood is no part of that flow.
//
// Small and large writes each have the window's size to themselves, so a purchase never queues for a turn behind saves.
type Window struct {
	lines   [classes]line
	usual   int
	writers atomic.Int64 // the clients that have a write under way
	unsent  atomic.Int64 // the sum of Cost.Unsent under way

	// It changes once in each period of lateAfter.
	size, lastUsual, periodEnd      atomic.Int64
	sawLate, sawTimely, sawSlowHead atomic.Bool
	flow                            flow
}

// class tells the writes of up to lightWrite bytes from the rest.
type class uint8

const (
	small class = iota
	large
	classes
)

// line is where the writes of one class take turns.
type line struct {
	*wait.Semaphore
	movedAt atomic.Int64 // the uptime at which a client last had a turn
}

// Cost is what a write adds to the window.
type Cost struct {
	Bytes  int
	Unsent int // the part of those that it logs without its client having sent them, as a patch of a large value does
}

func (c Cost) class() class {
	if c.Bytes <= lightWrite {
		return small
	}
	return large
}

// NewWindow returns a window of its usual size.
func NewWindow(usual int) *Window {
	w := &Window{usual: usual}
	for i := range w.lines {
		w.lines[i].Semaphore = wait.NewSemaphore(usual)
	}
	w.size.Store(int64(usual))
	return w
}

// Size returns how many bytes the window has now, free or not.
func (w *Window) Size() int { return int(w.size.Load()) }

// Free returns the size less what both classes have taken, which may be negative.
func (w *Window) Free() int { return w.lines[small].Free() + w.lines[large].Free() - w.Size() }

// share is how many bytes a client may have under way without a turn, and how many it gets at each turn.
// It shrinks as more clients write, so that neither the head's queue nor a round of turns grows with their number.
func (w *Window) share() int { return min(lightWrite, w.Size()/int(w.writers.Load()+1)) }

// Write is a write that has ended.
type Write struct {
	Cost
	// Took is how long it took in all. Queued leaves out its wait for the commit, where that is known.
	Took, Queued time.Duration
	Alone        bool // it is light, and was all that its client had asked for
	Forwarded    bool
	Timing       view.Timing
}

func (w *Window) note(write Write) {
	// Neither the way between regions nor a packet lost on it says anything of the disks.
	travel := write.Timing.Write() + write.Timing.Resend()
	write.Took, write.Queued = write.Took-travel, write.Queued-travel
	w.flow.note(write.Bytes, write.Took-write.Queued)
	if write.Took > 10*lateAfter || write.Took > lateAfter && (write.Alone || w.crowdedOut(write)) {
		w.sawLate.Store(true)
	}
	if write.Queued <= 10*lateAfter {
		w.sawTimely.Store(true)
	} else if write.Forwarded {
		w.sawSlowHead.Store(true)
	}
}

// crowdedOut reports whether a write is small, and large ones have most of their line. Those then are what has made it late.
func (w *Window) crowdedOut(write Write) bool {
	return write.class() == small && w.lines[large].Free() < w.Size()/2
}

// adapt resizes the window if a period has ended.
func (w *Window) adapt(timing view.Timing, now time.Duration) {
	end := w.periodEnd.Load()
	if int64(now) <= end || !w.periodEnd.CompareAndSwap(end, int64(now+lateAfter)) {
		return
	}
	size, late, timely := w.Size(), w.sawLate.Swap(false), w.sawTimely.Swap(false)
	slowHead := w.sawSlowHead.Swap(false) || !timely
	usual := w.usual * (1 + int(min(timing.Write()/lateAfter, mostInFlight)))
	// It moves by a sixteenth toward a size that leaves most of it free.
	used, largest := size-w.Free(), usual+w.usual*(windowRange-1)
	goal := min(max(4*used, usual), largest)
	if slowHead {
		goal = w.usual / windowRange
	}
	next := min(max(goal, size-size/16), size+size/16)
	if late || slowHead {
		next = min(next, max(size/2, usual))
	}
	if needed := w.flow.needs(now-time.Duration(end)+lateAfter, float64(used)/float64(usual), used >= size); !slowHead {
		next = max(next, min(needed, largest))
	}
	if int64(usual) > w.lastUsual.Swap(int64(usual)) && usual > w.usual { // Growing into a new distance by sixteenths would take seconds.
		next = max(next, usual)
	}
	if w.size.CompareAndSwap(int64(size), int64(next)) {
		for i := range w.lines {
			w.lines[i].Grow(next - size)
		}
	}
}
