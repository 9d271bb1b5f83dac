package pipeline

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// step is what a local read does next. Each read tries the first, and learns from that if it needs another.
type step uint8

const (
	readMemory step = iota // in the event loop, which must never wait
	readDisk               // by a disk reader
	readLarge              // by a piece maker, as a stream
	sendPiece
	unconfirmed // Its reply is made, and counts only if the lease still holds.
	awaitRepair // It has met damage, which the node is mending.
	awaitExpiry // It has met a deadline that has passed, and the head has yet to delete the key (E3).
	awaitLease  // The lease turned out to be gone (R1).
	torn        // It failed after a piece had been sent.
	answered    // Its reply, or the last piece of that, is ready.
)

// admitAtOnce gets a read its ticket, if the gate lets it through. It looks at
// the clock only for a batch's first dirty read, so clean reads never do.
func (p *Pipeline) admitAtOnce(replica backend.Replica, keys [][]byte, slot view.Slot) (chain.Ticket, bool) {
	ticket, ok := replica.Admit(keys, p.readsArrived)
	if !ok && p.readsArrived == chain.JustNow {
		p.readsArrived = p.node.Now()
		ticket, ok = replica.Admit(keys, p.readsArrived)
	}
	return ticket, ok && replica.Served().Has(slot)
}

// answerAtOnce answers the present request, which is a read, if it is clean and in memory.
func (p *Pipeline) answerAtOnce(c *call) (ok bool) {
	c.replica = p.node.Replica(c.chain)
	if p.number == p.turnedBack.number {
		c.read.step, c.read.apart = p.turnedBack.step, p.turnedBack.step == readDisk
		return false
	}
	if c.replica == nil || p.hasLane(c.laneKey) {
		return false
	}
	if c.read.ticket, ok = p.admitAtOnce(c.replica, c.Keys(), c.Slot()); !ok {
		return false
	}
	reply := c.readMemory(c.chain, p.Buffer())
	if c.read.step == readDisk && !c.replica.Holds(c.Keys()) && p.fetchAtOnce(c.replica, c.chain, c.Keys(), p.number) {
		reply = c.readMemory(c.chain, p.Buffer())
	}
	if c.read.step != unconfirmed || c.exceedsCredit(reply) || !c.replica.Confirm(c.read.ticket) {
		return false
	}
	p.meter(c, len(reply), reply[0] == '-')
	p.Reply(reply)
	return true
}

// workplace is what a read from memory runs in. Reads are quicker if they share one, which stays in the processor's cache.
type workplace struct {
	scratch command.Scratch
	lookup  command.Lookup
	glance  backend.Glance
}

var workplaces = sync.Pool{New: func() any { return new(workplace) }}

// readMemory appends an admitted read's reply, and sets its next step. Its replica is that of the given chain.
func (c *call) readMemory(id view.ChainID, out []byte) []byte {
	w := workplaces.Get().(*workplace)
	defer workplaces.Put(w)
	if key := c.request.OnlyKey(); key != nil {
		w.glance = c.pipeline.node.Aim(w.glance, id, key)
		c.replica.Attach(w.glance)
		if w.glance.Open() {
			c.read.outgrown = false
			reply := c.request.ReadIn(&w.scratch, w.glance, c.replica, c.options.Protocol, out)
			if w.glance.Close() {
				c.read.step = c.stepAfter(reply, nil, false)
				return reply
			}
		}
	}
	state := c.replica.Peek(c.Keys()...)
	c.read.outgrown = false
	out = c.request.ReadIn(&w.scratch, state, c.replica, c.options.Protocol, out)
	c.read.step = c.stepAfter(out, state.Err(), state.Missed())
	state.Close()
	return out
}

// readDisk is for a disk reader.
func (c *call) readDisk() {
	if c.read.apart && c.readApart() {
		return
	}
	state := c.replica.State(c.Keys()...)
	c.read.outgrown = false
	c.reply = c.request.Read(state, c.replica, c.options.Protocol, c.reply[:0])
	c.read.step = c.stepAfter(c.reply, state.Err(), false)
	c.confirm()
	state.Close()
}

// readApart answers a short read as its batch would have, but waits for the value, which goes from its file straight
// into the reply. It reports whether it could. Whatever is unusual, damage too, is left to the general path.
func (c *call) readApart() bool {
	const permitted = ^command.Rights(0) // The request has been checked.
	w, words := workplaces.Get().(*workplace), c.input.words
	defer workplaces.Put(w)
	c.read.apart = false
	if !w.lookup.Parse(words) || !w.lookup.IsRow(words, permitted, nil) {
		return false
	}
	w.glance = c.pipeline.node.Aim(w.glance, c.chain, w.lookup.Keys()[0])
	c.replica.Attach(w.glance)
	if !w.glance.Open() {
		return false
	}
	reply, ok := w.lookup.Answer(words, w.glance, c.replica, c.options.Protocol, resp.Small, c.reply[:0])
	if sufficed := w.glance.CloseFromDisk(); !sufficed || !ok {
		return false
	}
	c.reply, c.read.step = reply, unconfirmed
	c.confirm()
	return true
}

func (c *call) stepAfter(reply []byte, damage error, missed bool) step {
	switch {
	case damage != nil:
		return awaitRepair
	case c.read.outgrown || len(reply) > resp.Small:
		return readLarge
	case missed:
		return readDisk
	case c.request.Overdue():
		return awaitExpiry
	}
	return unconfirmed
}

// confirm follows the run of a queued read, and throws its reply away unless that counts.
func (c *call) confirm() {
	switch {
	case c.read.step != unconfirmed:
		c.reply = nil
	case c.replica.Confirm(c.read.ticket):
		c.read.step = answered
	default:
		c.read.step, c.reply = awaitLease, nil
	}
}

// admit gets a local read its ticket, which is the replica's leave to read the committed state.
// A clean read gets it now. A dirty one waits in the replica, and gets it in call.Ready.
func (p *Pipeline) admit(c *call) {
	var ok bool
	if c.read.ticket, ok = p.admitAtOnce(c.replica, c.Keys(), c.Slot()); ok {
		c.lane.Report(&c.Call, lane.Outcome{State: lane.Admitted})
		return
	}
	// The connection pauses at a hot key (see limits.hot). Another node's does not, since it has other clients to serve.
	if c != c.lane.First() && c.replica.TailStandsStill() && !p.conn.FromNode {
		p.hot = c.lane
	}
	c.read.asOf = p.readsArrived
	p.conn.Counters.Awaited.Add(1)
	c.replica.Await(c)
}

// runRead moves an admitted read along, and reports whether it could. It is the first of its lane.
func (p *Pipeline) runRead(c *call) bool {
	switch c.read.step {
	case answered:
		if c.exceedsCredit(c.reply) { // It asks for room to spare, and runs again.
			c.read.step, c.room, c.reply = readMemory, min(2*len(c.reply), resp.Small), nil
			c.resize(0)
			break
		}
		p.finish(c, lane.Outcome{State: lane.Done})
	case awaitLease:
		p.awaitLease(c)
	case awaitRepair:
		p.awaitRepair(c)
	case awaitExpiry:
		p.awaitExpiry(c)
	case torn:
		p.refuse(c, errTorn)
	case sendPiece:
		c.read.step = readLarge
		if !p.keepOpen(c) {
			return false
		}
		p.sendPiece(c)
	case readMemory:
		if p.SliceUsed() {
			p.block(c.lane)
			return false
		}
		if !p.makeRoom(c, p.shared.Budget.Replies) {
			return false
		}
		if c.number < c.lane.sentBefore {
			c.request.SentBy(c.lane.sentBy)
		}
		c.reply = c.readMemory(c.lane.chain, c.reply[:0])
		c.confirm()
	case readLarge:
		if p.paused[c.number] != nil || c.pieces.open != nil && !p.keepOpen(c) {
			return false
		}
		c.room = pieceRoom
		if !p.roomForPiece(c) {
			return false
		}
		p.sendToDisk(c)
	case readDisk:
		if p.passOn(c) {
			return true
		}
		if p.pausing(c.lane) || !p.makeRoom(c, p.shared.Budget.Replies) {
			return false
		}
		p.sendToDisk(c)
	}
	return true
}

// awaitLease starts a read again after its ticket was not confirmed.
func (p *Pipeline) awaitLease(c *call) {
	c.lane.noteTrouble(p.now)
	if p.now >= p.deadline(c) {
		p.refuse(c, chain.ErrNoLease)
		return
	}
	c.claim.Release()
	c.read.asOf, c.read.step, c.room = chain.JustNow, readMemory, resp.Small
	p.resume(c)
	c.replica.Await(c)
}

// awaitRepair has a read that has met damage try again after a pause, in which that may have been mended.
func (p *Pipeline) awaitRepair(c *call) {
	c.lane.noteTrouble(p.now)
	if p.now+retryPause >= p.deadline(c) {
		p.refuse(c, chain.ErrDamaged)
		return
	}
	c.claim.Release()
	c.read.step, c.room, c.lane.pauseUntil = readDisk, resp.Small, p.now+retryPause
}

// awaitExpiry has a read try again after a pause, in which the entry that deletes its key may have come.
// The reads that have come behind it go by the same time, or each would wait for a turn of expiry of its own.
func (p *Pipeline) awaitExpiry(c *call) {
	if p.now >= c.arrived+p.node.Timing().Patience() {
		p.refuse(c, command.ErrOverdue)
		return
	}
	if l := c.lane; c.number >= l.sentBefore {
		l.sentBefore = p.number
		l.sentBy, _ = c.replica.TimeOfDay()
	}
	c.request.SentBy(c.lane.sentBy)
	c.claim.Release()
	c.read.step, c.room, c.lane.pauseUntil = readDisk, resp.Small, p.now+retryPause
}
