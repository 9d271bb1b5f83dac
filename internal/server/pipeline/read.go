package pipeline

import (
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// source says how a local read is to run. Each read tries the first, and learns from that if it needs another.
type source uint8

const (
	fromMemory source = iota // in the event loop, which must never wait
	fromDisk                 // by a disk reader
	large                    // detached from the loop, with room in the budget
)

// readAtOnce answers a clean read straight into the output, if it can. Most requests end here.
func (p *Pipeline) readAtOnce(c *call, id view.ChainID) (ok bool) {
	if c.replica = p.node.Replica(id); c.replica == nil {
		return false
	}
	if !p.admitAtOnce(c) {
		return false
	}
	reply, ok := c.readMemory(p.Buffer())
	if ok {
		p.sample(c)
		p.Reply(reply)
	}
	return ok
}

// admitAtOnce gets a read its ticket, if the gate lets it through. It looks at
// the clock only for a batch's first dirty read, so clean reads never do.
func (p *Pipeline) admitAtOnce(c *call) (ok bool) {
	c.ticket, ok = c.replica.Admit(c.Keys(), p.readsArrived)
	if !ok && p.readsArrived == chain.JustNow {
		p.readsArrived = p.node.Now()
		c.ticket, ok = c.replica.Admit(c.Keys(), p.readsArrived)
	}
	return ok
}

// readMemory appends an admitted read's reply. If it fails, c.source says why: the read needs
// the disk, or is large, or, if that is still fromMemory, the lease has turned out to be gone (R1).
func (c *call) readMemory(out []byte) ([]byte, bool) {
	state := c.replica.Peek(c.Keys()...)
	out = c.request.Read(c.meter.over(state, c.pipeline, smallReply), c.replica, c.protocol, out)
	if state.Missed() {
		c.source = fromDisk
	}
	return out, c.endRead(state) && c.source == fromMemory
}

func (c *call) readDisk(limit int) ([]byte, bool) {
	state := c.replica.State(c.Keys()...)
	reply := c.request.Read(c.meter.over(state, c.pipeline, limit), c.replica, c.protocol, c.reply)
	return reply, c.endRead(state)
}

// mendingPause is how long a read that has met damage waits for that to be mended, before it tries again.
const mendingPause = 20 * time.Millisecond

func (c *call) endRead(state kv.Reading) bool {
	defer state.Close()
	if c.mendedBy = 0; state.Err() != nil {
		c.source, c.mendedBy = max(c.source, fromDisk), c.pipeline.node.Uptime()+mendingPause
		return false
	}
	if c.meter.refused {
		c.source, c.needs = large, max(c.needs, c.meter.read)
		return false
	}
	return c.replica.Confirm(c.ticket)
}

// admit gets a local read its ticket, which is the replica's leave to read the committed state.
// A clean read gets it now. A dirty one waits in the replica, and gets it in call.Ready.
func (p *Pipeline) admit(c *call) {
	if p.admitAtOnce(c) {
		c.lane.setStage(c, reported)
		return
	}
	// The connection pauses at a hot key (see limits.hot). Another node's does not, since it has other clients to serve.
	if c != c.lane.first && c.replica.TailStandsStill() && !p.conn.FromNode {
		p.hot = c.lane
	}
	c.since = p.readsArrived
	p.conn.Counters.Awaited.Add(1)
	c.replica.Await(c)
}

// runRead moves an admitted read along, and reports whether it could. It is the first of its lane.
func (p *Pipeline) runRead(c *call) bool {
	switch {
	case len(c.reply) > 0: // A disk reader has run it.
		p.finish(c, nil)
	case c != p.first && !p.conn.FromNode && p.swamped():
		return false // Its reply would have to be kept. At the front it will go straight out.
	case c.mendedBy > 0 && c.mendedBy+mendingPause >= c.deadline():
		p.finish(c, chain.ErrDamaged)
	case p.now < c.mendedBy:
		p.wakeBy(c.mendedBy)
		return false
	case c.source == fromDisk:
		p.readAtDisk(c)
	case c.source == large:
		return p.readLarge(c)
	default:
		if reply, ok := c.readMemory(c.reply); ok {
			p.finishRead(c, reply)
		} else if c.source == fromMemory {
			p.awaitLease(c)
		}
	}
	return true
}

// maxLargeReads is how many large reads a node runs at once. They are outside the event loop, so
// nothing else would keep hundreds of them from taking the cores that the rest of the node needs.
const maxLargeReads = 4

// readLarge runs a read whose reply is over smallReply, if the budget has room for it by now.
func (p *Pipeline) readLarge(c *call) bool {
	p.conn.Task.Detach()
	p.shared.runningLarge <- struct{}{}
	leave := func() { <-p.shared.runningLarge }
	p.now = p.node.Uptime()
	huge, limit, late := c.needs > hugeReply, hugeReply, p.now >= c.deadline()
	// A client that reads slowly makes its own reads late, and still wants them. Another node has stopped waiting.
	if late && (huge || p.conn.FromNode) || !p.conn.Account.HasRoom(int64(c.needs)) || huge && !p.shared.buildingHuge.CompareAndSwap(false, true) {
		if leave(); late {
			p.finish(c, errSwamped)
		} else {
			p.wakeBy(p.now + retryPause)
		}
		return late
	}
	if huge {
		limit = min(4*c.needs, ClientMemory/4*3) // No reply gets more room than that.
		c.reply = make([]byte, 0, limit)
	}
	reply, ok := c.readDisk(limit)
	if leave(); huge {
		p.shared.buildingHuge.Store(false)
	}
	c.reply = nil
	switch c.meter.release(); {
	case ok:
		p.finishRead(c, reply)
	case !c.meter.refused && c.mendedBy == 0:
		p.awaitLease(c)
	}
	return true
}

func (p *Pipeline) finishRead(c *call, reply []byte) {
	c.reply = reply
	c.grow(len(reply))
	p.finish(c, nil)
}

// awaitLease starts a read again after its ticket was not confirmed.
func (p *Pipeline) awaitLease(c *call) {
	if p.now >= c.deadline() {
		p.finish(c, chain.ErrNoLease)
		return
	}
	c.since = chain.JustNow
	c.lane.setStage(c, inFlight)
	c.replica.Await(c)
}
