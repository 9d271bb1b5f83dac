package pipeline

import (
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	// WriteWindow is the usual size of a Window by default. It may become windowRange times larger, or smaller.
	WriteWindow = 512 << 10
	windowRange = 8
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
// A slow disk or a distant member makes writes late too, so that takes it no lower than its usual size. It goes lower only
// for a slow head, whose queue must stay shorter than its clients' patience: that is, while all writes are very late
// to be run here, or any that was forwarded is very late to come back, since many nodes may be feeding that head.
type Window struct {
	*wait.Semaphore
	usual   int
	writers atomic.Int64 // the clients that have a write under way
	movedAt atomic.Int64 // the uptime at which a client last had a turn

	// It changes once in each period of lateAfter.
	size, periodEnd                 atomic.Int64
	sawLate, sawTimely, sawSlowHead atomic.Bool
}

func newWindow(usual int) *Window {
	w := &Window{Semaphore: wait.NewSemaphore(usual), usual: usual}
	w.size.Store(int64(usual))
	return w
}

// Size returns how many bytes the window has now, free or not.
func (w *Window) Size() int { return int(w.size.Load()) }

// share is how many bytes a client may have under way without a turn, and how many it gets at each turn.
// It shrinks as more clients write, so that neither the head's queue nor a round of turns grows with their number.
func (w *Window) share() int { return min(lightWrite, w.Size()/int(w.writers.Load()+1)) }

// note follows each write.
func (w *Window) note(c *call, now time.Duration, alone bool) {
	if took := now - c.started; took > 10*lateAfter || alone && took > lateAfter {
		w.sawLate.Store(true)
	}
	queuedUntil, forwarded := now, c.lane.link != nil
	if c.stage == reported && c.ran { // here, so its wait for the commit can be left out
		queuedUntil = c.ranAt
	}
	if queuedUntil-c.started <= 10*lateAfter {
		w.sawTimely.Store(true)
	} else if forwarded {
		w.sawSlowHead.Store(true)
	}
}

// adapt resizes the window if a period has ended.
func (w *Window) adapt(now time.Duration) {
	if end := w.periodEnd.Load(); int64(now) <= end || !w.periodEnd.CompareAndSwap(end, int64(now+lateAfter)) {
		return
	}
	size, late, timely := w.Size(), w.sawLate.Swap(false), w.sawTimely.Swap(false)
	slowHead := w.sawSlowHead.Swap(false) || !timely
	// It moves by a sixteenth toward a size that leaves most of it free.
	goal := min(max(4*(size-w.Free()), w.usual), w.usual*windowRange)
	if slowHead {
		goal = w.usual / windowRange
	}
	next := min(max(goal, size-size/16), size+size/16)
	if late || slowHead {
		next = min(next, max(size/2, w.usual))
	}
	if w.size.CompareAndSwap(int64(size), int64(next)) {
		w.Grow(next - size)
	}
}

// writer is a pipeline's part of the window.
type writer struct {
	writing   int         // the bytes of the writes under way
	window    *wait.Claim // covers them all, once they are more than a share
	wantsTurn bool        // in this run of the task
}

// takeTurn counts a write as under way, or else blocks its lane and returns false.
func (p *Pipeline) takeTurn(c *call) bool {
	if c.cost > 0 || p.conn.FromNode {
		return true
	}
	cost := c.requestSize()
	light := p.writing == 0 && cost <= lightWrite
	if !light && !p.coverWrites(p.writing+cost, c == p.front) {
		p.wantsTurn = true
		p.block(c.lane)
		return false
	}
	if p.writing == 0 {
		p.shared.Window.writers.Add(1)
	}
	c.cost, c.alone = cost, light && c == p.front
	p.writing += cost
	return true
}

// coverWrites reports whether the client may have so many bytes under way. If not, it has joined the window's queue.
// A write that is first in the reply queue cannot count on its client's others to end, since those may be waiting to be first.
func (p *Pipeline) coverWrites(bytes int, first bool) bool {
	w := p.shared.Window
	share, held := w.share(), p.window.Held()
	if bytes <= max(share, held) {
		return true
	}
	if p.window.Take(max(bytes-held, share)) {
		w.movedAt.Store(int64(p.now))
		return true
	}
	if p.writing > 0 && !first {
		return false
	}
	stuckAt := time.Duration(w.movedAt.Load()) + windowStuck
	if p.now < stuckAt {
		p.wakeBy(stuckAt)
	}
	return p.now >= stuckAt
}

func (p *Pipeline) endTurn(c *call) {
	if c.cost == 0 {
		return
	}
	w := p.shared.Window
	w.note(c, p.now, c.alone && c == p.back)
	w.adapt(p.now)
	if p.writing -= c.cost; p.writing == 0 {
		w.writers.Add(-1)
	}
	p.window.Keep(p.writing)
}
