package pipeline

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/wait"
)

// A connection gets a fair share of three things: the event loop's time, memory, and the disks' bandwidth.
// When it has used up one of them, it is not read for a while, and TCP passes that on to the client.
// Another node's connection has no shares, since that node has already held each of its clients to theirs.
const (
	// A connection may queue 1/queueDivisor of the memory that is free for queues, and at least minQueue.
	queueDivisor = 16
	minQueue     = 32 << 10

	// WriteWindow is how many bytes of writes a node has under way by default, beyond each client's allowance.
	// Any more would only queue at a disk, ahead of everyone's purchases.
	WriteWindow = 512 << 10
	// A client's allowance is lightWrites, or less once so many are writing that it would add up to more than allLightWrites.
	lightWrites    = 16 << 10
	allLightWrites = 1 << 20
	// writeOverhead is about as many bytes as take a chain as long as the smallest write does.
	writeOverhead = 256
	// turnSize is the least that a client gets of the window at each turn.
	turnSize = 64 << 10
	// windowStuck is how long a write waits at a window that does not move. A stalled chain's writes have filled it.
	windowStuck = 100 * time.Millisecond

	// ReadHoldUp is how long a read may hold up the requests behind it, should its chain be in trouble.
	ReadHoldUp = 20 * time.Millisecond
)

// limits is what a pipeline's backpressure goes by.
type limits struct {
	queued     atomic.Int64 // the bytes of all calls and waiting replies
	outputFull bool
	// blocked are the lanes that wait for a share. They try again whenever the task runs.
	blocked []*lane
	// hot is a lane whose reads wait between two standstills of the tail (R6). Most likely more follow.
	// Queueing one costs as much as running it, and the answer that is on its way will admit them all.
	// So they are left unparsed until it has come, and then run as clean reads do.
	hot *lane

	work      int // since the last look at the clock: one for each request, each four words, and each KiB in or out
	sliceUsed bool

	writing int         // the bytes of the writes under way
	window  *wait.Claim // for those beyond its allowance
	turn    struct {
		wanted   bool
		since    time.Duration // when the window last moved, as far as this pipeline has seen
		returned uint64
	}
	writeRoom int // for a write's reply; it grows with those that the connection has had
}

// Full reports whether the connection should leave its next request unread for now.
// If so, its task will be woken when that may have changed.
func (p *Pipeline) Full() bool {
	if p.hot != nil {
		if until := p.arrived + ReadHoldUp; p.now < until {
			p.wakeBy(until)
			return true
		}
		p.hot = nil
	}
	return p.outputFull || !p.conn.FromNode && (len(p.blocked) > 0 || !p.hasRoom(0))
}

// SliceUsed reports whether the task should let others run. If so, it has been woken to run again.
func (p *Pipeline) SliceUsed() bool {
	const workPerClockRead = 32
	if p.work >= workPerClockRead && !p.sliceUsed {
		p.work, p.sliceUsed = 0, p.conn.Task.SliceUsed()
		if p.sliceUsed {
			p.conn.Task.Wake()
		}
	}
	return p.sliceUsed
}

func (p *Pipeline) block(l *lane) {
	if !l.blocked {
		l.blocked = true
		p.blocked = append(p.blocked, l)
	}
}

func (p *Pipeline) unblock(l *lane) {
	if l.blocked {
		l.blocked = false
		p.blocked = slices.DeleteFunc(p.blocked, func(other *lane) bool { return other == l })
	}
}

// Queued returns the bytes that the pipeline holds. Any goroutine may call it.
func (p *Pipeline) Queued() int64 { return p.queued.Load() }

// addQueued tells the budget only of whole steps of minQueue, since all cores share that.
func (p *Pipeline) addQueued(bytes int) {
	after := p.queued.Add(int64(bytes))
	if steps := after/minQueue - (after-int64(bytes))/minQueue; steps != 0 {
		p.shared.Budget.Queued.Used.Add(steps * minQueue)
	}
}

func (p *Pipeline) hasRoom(bytes int) bool {
	queued := p.queued.Load() + int64(bytes)
	return queued < minQueue || queued < p.shared.Budget.Queued.Free()/queueDivisor
}

// makeRoom sets c.room bytes aside for the call's reply, or else blocks its lane and returns false.
// Nobody knows a reply's size before its request has run. One that outgrows its room has no effect, and runs again with more.
//
// The call at the front of the reply queue never waits for the others' memory, so the queue always moves.
// Only that call may have a large reply, since no other's could be sent.
func (p *Pipeline) makeRoom(c *call, memory *resp.Memory) bool {
	switch {
	case p.conn.FromNode && c.room > c.credit:
		p.askForCredit(c)
		return false
	case p.conn.FromNode:
	case c == p.first && !p.outputFull:
		c.room = max(c.room, resp.Small)
	case c.room <= resp.Small && !p.outputFull && p.hasRoom(c.room):
		c.resize(c.room)
	default:
		p.block(c.lane)
		return false
	}
	if c.room <= resp.Small {
		return true
	}
	if c.claim == nil {
		c.claim = memory.NewClaim(p.conn.Task.Wake)
	}
	if !c.claim.Take(c.room, c.room > wholeRoom) {
		p.block(c.lane)
		return false
	}
	return true
}

// takeTurn counts a write as under way, or else blocks its lane and returns false.
// Clients that want more than their allowance take turns at the window, so each gets as many bytes as the next.
func (p *Pipeline) takeTurn(c *call) bool {
	if c.cost > 0 || p.conn.FromNode {
		return true
	}
	cost := len(c.arena) + writeOverhead
	lacking := p.writing + cost - p.allowance() - p.window.Held()
	if lacking > 0 && !p.window.Take(max(lacking, turnSize)) && !p.mayPassWindow() {
		p.turn.wanted = true
		p.block(c.lane)
		return false
	}
	if p.writing == 0 {
		p.shared.writers.Add(1)
	}
	c.cost = cost
	p.writing += cost
	return true
}

// allowance is how many bytes of writes the client may have under way without a turn at the window.
// One with none under way may always send a light write, so no client waits for a round of all the others.
func (p *Pipeline) allowance() int {
	if p.writing == 0 {
		return lightWrites
	}
	return min(lightWrites, allLightWrites/int(p.shared.writers.Load()))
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
	if p.writing -= c.cost; p.writing == 0 {
		p.shared.writers.Add(-1)
	}
	p.window.Keep(max(p.writing-p.allowance(), 0))
}
