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
type Window struct {
	*wait.Semaphore
	usual   int
	writers atomic.Int64 // the clients that have a write under way
	movedAt atomic.Int64 // the uptime at which a client last had a turn

	// It changes once in each period of lateAfter.
	size, lastUsual, periodEnd      atomic.Int64
	sawLate, sawTimely, sawSlowHead atomic.Bool
	flow                            flow
}

// NewWindow returns a window of its usual size.
func NewWindow(usual int) *Window {
	w := &Window{Semaphore: wait.NewSemaphore(usual), usual: usual}
	w.size.Store(int64(usual))
	return w
}

// Size returns how many bytes the window has now, free or not.
func (w *Window) Size() int { return int(w.size.Load()) }

// share is how many bytes a client may have under way without a turn, and how many it gets at each turn.
// It shrinks as more clients write, so that neither the head's queue nor a round of turns grows with their number.
func (w *Window) share() int { return min(lightWrite, w.Size()/int(w.writers.Load()+1)) }

// Write is a write that has ended.
type Write struct {
	Bytes int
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
	if write.Took > 10*lateAfter || write.Alone && write.Took > lateAfter {
		w.sawLate.Store(true)
	}
	if write.Queued <= 10*lateAfter {
		w.sawTimely.Store(true)
	} else if write.Forwarded {
		w.sawSlowHead.Store(true)
	}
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
		w.Grow(next - size)
	}
}

// Writer is one client's part of a window. It is not safe for concurrent use.
type Writer struct {
	window  *Window
	writing int         // the bytes of the writes under way
	claim   *wait.Claim // covers them all, once they are more than a share
}

// NewWriter returns a writer that calls wake when its turn has come.
func (w *Window) NewWriter(wake func()) Writer { return Writer{window: w, claim: w.NewClaim(wake)} }

// IsLight reports whether a write of this size would need no turn.
func (w *Writer) IsLight(bytes int) bool { return w.writing == 0 && bytes <= lightWrite }

// Begin counts a write as under way, if it may be. Otherwise the client has joined the window's queue,
// and should try again when it is woken, or at retryAt if that is not 0.
//
// A write that is first in its client's reply queue cannot count on the others to end, since those may be waiting to be first.
func (w *Writer) Begin(bytes int, first bool, now time.Duration) (ok bool, retryAt time.Duration) {
	if !w.IsLight(bytes) && !w.cover(w.writing+bytes, now) {
		if w.writing > 0 && !first {
			return false, 0
		}
		if stuckAt := time.Duration(w.window.movedAt.Load()) + windowStuck; now < stuckAt {
			return false, stuckAt
		}
	}
	if w.writing == 0 {
		w.window.writers.Add(1)
	}
	w.writing += bytes
	return true, 0
}

// cover reports whether the client's share, or a turn that it has had or now gets, comes to so many bytes.
func (w *Writer) cover(bytes int, now time.Duration) bool {
	share, held := w.window.share(), w.claim.Held()
	if bytes <= max(share, held) {
		return true
	}
	turn := w.claim.Take(max(bytes-held, share))
	if turn {
		w.window.movedAt.Store(int64(now))
	}
	return turn
}

// End must follow each write that has begun.
func (w *Writer) End(write Write, now time.Duration) {
	w.window.note(write)
	w.window.adapt(write.Timing, now)
	w.writing -= write.Bytes
	if w.writing == 0 {
		w.window.writers.Add(-1)
	}
	w.claim.Keep(w.writing)
}

// Withdraw leaves the window's queue.
func (w *Writer) Withdraw() { w.claim.Withdraw() }
