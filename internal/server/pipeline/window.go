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

	// lightWrites is the most that a client may have under way without a turn at the window.
	lightWrites = 16 << 10
	// longestTurn is the most that a client gets of the window at a turn, unless its write is larger.
	longestTurn = 64 << 10
	// windowStuck is how long a write waits at a window that does not move. A stalled chain's writes have filled it.
	windowStuck = 100 * time.Millisecond
)

// Window bounds the bytes of writes that a node's clients have under way, at its own heads or forwarded.
//
// Entries keep their order, so a purchase waits for all that were let in before it. But the more are
// let in, the more share each sync and packet. So the window is as large as purchases can afford:
// as in TCP, it grows slowly while it is well used, and halves when a write is late.
//
// A slow disk or a distant member makes writes late too, so that takes it no lower than its usual size. It goes lower only
// while forwarded writes are very late. Many nodes may be feeding one slow head, whose queue must stay shorter than clients' patience.
type Window struct {
	*wait.Semaphore
	usual   int
	writers atomic.Int64 // the clients that have a write under way

	// It changes once in each period of lateAfter.
	size, periodEnd      atomic.Int64
	sawLate, sawSlowHead atomic.Bool
}

func newWindow(usual int) *Window {
	w := &Window{Semaphore: wait.NewSemaphore(usual), usual: usual}
	w.size.Store(int64(usual))
	return w
}

// Size returns how many bytes the window has now, free or not.
func (w *Window) Size() int { return int(w.size.Load()) }

// turn shrinks as more clients write, so that a round of them all takes about as long as the window's writes do.
func (w *Window) turn() int { return min(longestTurn, w.Size()/int(w.writers.Load()+1)) }

// note follows each write. It is alone if its client has asked for nothing else.
func (w *Window) note(took time.Duration, alone, forwarded bool) {
	switch veryLate := took > 10*lateAfter; {
	case veryLate && forwarded:
		w.sawSlowHead.Store(true)
	case veryLate, took > lateAfter && alone:
		w.sawLate.Store(true)
	}
}

// adapt resizes the window if a period has ended.
func (w *Window) adapt(now time.Duration) {
	if end := w.periodEnd.Load(); int64(now) <= end || !w.periodEnd.CompareAndSwap(end, int64(now+lateAfter)) {
		return
	}
	size, late, slowHead := w.Size(), w.sawLate.Swap(false), w.sawSlowHead.Swap(false)
	smaller, larger := size-size/16, size+size/16
	var next int
	switch {
	case size > w.usual && (late || slowHead):
		next = max(size/2, w.usual)
	case slowHead:
		next = max(smaller, w.usual/windowRange)
	case late || size < w.usual:
		next = min(larger, w.usual)
	case w.Free() > size/2:
		next = max(smaller, w.usual)
	default:
		next = min(larger, w.usual*windowRange)
	}
	if w.size.CompareAndSwap(int64(size), int64(next)) {
		w.Grow(next - size)
	}
}

// writer is a pipeline's part of the window.
type writer struct {
	writing int         // the bytes of the writes under way
	window  *wait.Claim // for those beyond its allowance
	turn    struct {
		wanted   bool
		since    time.Duration // when the window last moved, as far as this pipeline has seen
		returned uint64
	}
}

// takeTurn counts a write as under way, or else blocks its lane and returns false.
// Clients that want more than their allowance take turns at the window, so each gets as many bytes as the next.
func (p *Pipeline) takeTurn(c *call) bool {
	if c.cost > 0 || p.conn.FromNode {
		return true
	}
	cost := c.requestSize()
	lacking := p.writing + cost - p.allowance() - p.window.Held()
	if lacking > 0 && !p.window.Take(max(lacking, p.shared.Window.turn())) && !p.mayPassWindow() {
		p.turn.wanted = true
		p.block(c.lane)
		return false
	}
	if p.writing == 0 {
		p.shared.Window.writers.Add(1)
	}
	c.cost, c.alone = cost, p.writing == 0 && c == p.front
	p.writing += cost
	return true
}

// allowance is how many bytes of writes the client may have under way without a turn. All allowances add up to
// the usual window at most. But a client with none under way may always send a light write, and never waits for a round of the others.
func (p *Pipeline) allowance() int {
	if p.writing == 0 {
		return lightWrites
	}
	w := p.shared.Window
	return min(lightWrites, min(w.Size(), w.usual)/int(w.writers.Load()))
}

// mayPassWindow lets a client have one write under way while the window is stuck.
func (p *Pipeline) mayPassWindow() bool {
	if p.writing > 0 {
		return false
	}
	if returned := p.shared.Window.Returned(); returned != p.turn.returned || p.turn.since == 0 {
		p.turn.returned, p.turn.since = returned, p.now
	}
	if until := p.turn.since + windowStuck; p.now < until {
		p.wakeBy(until)
		return false
	}
	return true
}

func (p *Pipeline) endTurn(c *call) {
	if c.cost == 0 {
		return
	}
	w := p.shared.Window
	w.note(p.now-c.started, c.alone && c == p.back && c.cost <= lightWrites, c.lane.link != nil)
	w.adapt(p.now)
	if p.writing -= c.cost; p.writing == 0 {
		w.writers.Add(-1)
	}
	p.window.Keep(max(p.writing-p.allowance(), 0))
}
