package pipeline

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/server/throttle"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A connection gets a fair share of three things: the event loop's time, memory, and the disks' bandwidth (package throttle).
// When it has used up one of them, it is not read for a while, and TCP passes that on to the client.
// Another node has already held each of its clients to their shares, so its link waits only once the queues' memory has run out.
const (
	// A connection may queue 1/queueDivisor of the memory that is free for queues, and at least minQueue.
	queueDivisor = 16
	minQueue     = 32 << 10

	// ReadHoldUp is how long a read may hold up the requests behind it, should its chain be in trouble.
	ReadHoldUp = 20 * time.Millisecond
)

// limits is what a pipeline's backpressure goes by.
type limits struct {
	queued     atomic.Int64 // the bytes of all calls and waiting replies
	outputFull bool
	// blocked are the lanes that wait for a share. They try again whenever the task runs.
	blocked []*slotLane
	// hot is a lane whose reads wait between two standstills of the tail (R6). Most likely more follow.
	// Queueing one costs as much as running it, and the answer that is on its way will admit them all.
	// So they are left unparsed until it has come, and then run as clean reads do.
	hot *slotLane

	work      int // since the last look at the clock: one for each request, each four words, and each KiB in or out
	sliceUsed bool

	writer       throttle.Writer
	nextDeadline *lane.Deadline // of the writes that come next, or nil

	writeRoom int // for a write's reply; it grows with those that the connection has had
	meanReply int // of the latest reads that it has had forwarded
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
	if p.conn.FromNode {
		return p.outputFull || p.linkFull()
	}
	return p.outputFull || len(p.blocked) > 0 || !p.hasRoom(0)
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

func (p *Pipeline) block(l *slotLane) {
	if !l.blocked {
		l.blocked = true
		p.blocked = append(p.blocked, l)
	}
}

func (p *Pipeline) unblock(l *slotLane) {
	if l.blocked {
		l.blocked = false
		p.blocked = slices.DeleteFunc(p.blocked, func(other *slotLane) bool { return other == l })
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
func (p *Pipeline) makeRoom(c *call, memory *wait.Semaphore) bool {
	return p.placeReply(c) && (!c.large() || p.claim(c, &c.claim, memory, c.room))
}

// placeReply is the part of makeRoom that depends on the call's own connection.
func (p *Pipeline) placeReply(c *call) bool {
	switch {
	case p.conn.FromNode && c.room > c.sender.credit:
		p.askForCredit(c)
		return false
	case p.conn.FromNode: // Its own node has set the room aside.
	case c == p.front && !p.outputFull:
		c.room = max(c.room, resp.Small)
	case !c.large() && !p.outputFull && p.hasRoom(c.room):
		c.resize(c.room)
	default:
		p.block(c.lane)
		return false
	}
	return true
}

// claim has one of a call's claims cover so many bytes, or else blocks its lane and returns false.
func (p *Pipeline) claim(c *call, claim **wait.Claim, memory *wait.Semaphore, bytes int) bool {
	if *claim == nil {
		*claim = memory.NewClaim(p.conn.Task.Wake)
	}
	covered := (*claim).Cover(bytes)
	if !covered {
		p.block(c.lane)
	}
	return covered
}

// takeTurn counts a write as under way, or else blocks its lane and returns false.
func (p *Pipeline) takeTurn(c *call) bool {
	if c.write.cost.Bytes > 0 || p.conn.FromNode {
		return true
	}
	cost := throttle.Cost{Unsent: c.request.Rewrites(c.storedSize)}
	cost.Bytes = c.requestSize() + cost.Unsent
	c.write.alone = p.writer.IsLight(cost) && c == p.front
	ok, retryAt := p.writer.Begin(cost, c == p.front, p.now)
	if ok {
		c.write.cost = cost
		return true
	}
	if retryAt != 0 {
		p.wakeBy(retryAt)
	}
	p.block(c.lane)
	return false
}

// storedSize returns that of a string in this node's memory, or else 0. It is only a guess at what the head will find.
func (c *call) storedSize(key []byte) int {
	replica := c.pipeline.node.Replica(c.lane.chain)
	if replica == nil {
		return 0
	}
	w := workplaces.Get().(*workplace)
	defer workplaces.Put(w)
	w.glance = c.pipeline.node.Aim(w.glance, c.lane.chain, key)
	replica.Attach(w.glance)
	if !w.glance.Open() {
		return 0
	}
	defer w.glance.Close()
	_, size := w.glance.Value(nil)
	return max(size, 0)
}

// SetDeadline gives the writes that come next a time of day after which they wait for no share (P5). The zero time is none.
func (p *Pipeline) SetDeadline(at time.Time) {
	p.nextDeadline = nil
	if !at.IsZero() {
		p.nextDeadline = &lane.Deadline{At: p.node.Uptime() + min(max(time.Until(at), -never), never)}
	}
}

func (p *Pipeline) endTurn(c *call) {
	if c.write.cost.Bytes == 0 {
		return
	}
	took := p.now - c.started
	write := throttle.Write{Cost: c.write.cost, Took: took, Queued: took, Alone: c.write.alone && c == p.back, Forwarded: c.lane.Route() != nil}
	if state := c.State(); state != lane.Held && state != lane.Running && c.write.ran {
		write.Queued = c.write.ranAt - c.started
	}
	write.Timing = p.node.Timing()
	p.writer.End(write, p.now)
}

// AwaitRoom is makeRoom for a large reply that needs no call, such as a page of a scan.
// It comes after Drain, and blocks. The function that it returns must follow the reply.
func (p *Pipeline) AwaitRoom() (sent func()) {
	memory := p.shared.Budget.Relays // A client's page may come from another node, which must not wait for the same part.
	if p.conn.FromNode {
		memory = p.shared.Budget.Replies
	}
	claim := memory.NewClaim(p.conn.Task.Wake)
	p.waitUntil(func() bool { return p.abandoned || !p.outputFull && claim.Cover(command.MaxValue) })
	return func() { p.endClaim(claim, command.MaxValue) }
}
