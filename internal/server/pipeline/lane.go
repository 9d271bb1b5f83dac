package pipeline

import (
	"errors"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/view"
)

// lane holds one connection's unfinished calls on one slot, oldest first, and
// makes them take effect in that order. Calls start in order and finish in order,
// but many may be under way at once, by these rules:
//
//   - They all take one route: the local replica, or one link. A call that needs
//     another route is held until the earlier ones have finished.
//   - A read behind an unfinished write follows it to the head, so that
//     write, read, write, read shares one sync. One that proves large starts again as any other read.
//   - Any other local read is admitted at once, but runs only when it is first. It is
//     held behind one that followed a write, which may show what the state does not yet.
//   - A write is held while such reads have yet to run.
//   - While the head is busy with a long write, a lane that has a write there sends it nothing more.
//     Clients then take turns, where one pipeline of costly writes would use up all the others' time.
//   - A call that is turned away starts again, with all that are behind it,
//     unless one of those is a write that may have taken effect.
//
// Lanes are independent, so a chain in trouble delays other chains' replies but
// does not make their requests fail.
type lane struct {
	slot        view.Slot
	chain       view.ChainID
	first, last *call
	held        *call // the first that has not started; none after it has

	// These describe the started calls.
	link      *forward.Link // nil for the local replica
	followers int           // reads that followed a write
	reads     int           // local reads
	writes    int           // commands that may change something
	inFlight  int           // not reported on yet
	applied   int           // writes that have reported a possible effect

	detour
	due bool // listed in Pipeline.due
}

func (l *lane) push(c *call) {
	c.lane = l
	if l.first == nil {
		l.first = c
	} else {
		l.last.nextInLane = c
	}
	l.last = c
	if l.held == nil {
		l.held = c
	}
}

// count adds a call's present stage to the lane's totals, or with -1 takes it away.
func (l *lane) count(c *call, n int) {
	if c.stage == held {
		return
	}
	if c.write {
		l.writes += n
	} else if c.reading {
		l.reads += n
	} else if c.following {
		l.followers += n
	}
	if c.stage == inFlight {
		l.inFlight += n
	} else if c.write && (c.err == nil || errors.Is(c.err, chain.ErrInDoubt)) {
		l.applied += n
	}
}

func (l *lane) setStage(c *call, stage stage) {
	l.count(c, -1)
	c.stage = stage
	l.count(c, +1)
}

// advance does all that the lane can do without waiting. An empty lane is freed.
func (p *Pipeline) advance(l *lane) {
	for l.first != nil {
		if !p.settleFirst(l) && !p.startHeld(l) {
			p.wakeBy(l.first.deadline())
			if p.holdsUpOthers(l.first) {
				p.wakeBy(p.now + Patience)
			}
			return
		}
	}
	p.freeLane(l)
}

// settleFirst finishes or restarts the lane's first call, if it has been
// reported on or has run out of time. It returns false if the call must go on waiting.
func (p *Pipeline) settleFirst(l *lane) bool {
	c := l.first
	late := p.now >= c.deadline()
	switch {
	case c.stage == reported && c.err == nil && c.reading:
		return p.runRead(c)
	case c.stage == reported && c.err == nil:
		p.finish(c, nil)
	case c.stage == reported && p.mayRestart(c):
		if l.applied > 0 && c.err == errTooLargeToFollow {
			p.finish(c, c.err)
			return true
		}
		if l.applied > 0 || late {
			p.finish(c, backend.ErrNotPlaced)
			return true
		}
		return p.restart(l)
	case c.stage == reported:
		p.finish(c, c.err)
	case p.holdsUpOthers(c) && p.now >= c.arrived+Patience && c.replica.FailingOver():
		p.finish(c, errGaveWay)
	case !late:
		return false
	case c.stage == held:
		p.finish(c, backend.ErrNotPlaced)
	case c.write:
		p.finish(c, chain.ErrInDoubt)
	default:
		p.finish(c, backend.ErrReadLate)
	}
	return true
}

// finish ends the first call of a lane, with its reply or else the error.
func (p *Pipeline) finish(c *call, err error) {
	l := c.lane
	if c.failure = err; err != nil {
		l.detour.node = "" // It may lead nowhere, and the lane of a hot slot never ends.
		if turnedAway(err) {
			c.failure = p.node.Redirect(l.slot, p.conn.FromNode)
		}
	}
	if !c.reading { // The reads behind it must see what it did or saw, which may be newer than their arrival.
		p.readsArrived = chain.JustNow
	}
	l.count(c, -1)
	if l.first, c.lane = c.nextInLane, nil; l.held == c {
		l.held = l.first
	}
	p.sendFinished(c)
}

// holdsUpOthers reports whether a read waits with many replies queued behind it.
// A key that was being written when its tail died cannot be read for up to a lease.
// Such a read is worth holding on its own, but not at the price of all the others.
func (p *Pipeline) holdsUpOthers(c *call) bool {
	return c == p.first && c.reading && c.replica != nil && c.stage == inFlight && p.queued.Load() >= MinQueued
}

// mayRestart reports whether a failed call had no effect, and could do better on another try.
func (p *Pipeline) mayRestart(c *call) bool {
	if c.following { // A replica that refuses the write may still serve the read behind it.
		return c.err != errSwamped
	}
	return turnedAway(c.err) && !c.direct
}

// restart makes every call of the lane a held one again, once all have reported.
// The replies of reads are thrown away, since they would be out of order.
func (p *Pipeline) restart(l *lane) bool {
	if l.inFlight > 0 {
		return false
	}
	if turnedAway(l.first.err) {
		p.reroute(l, l.first.err)
	}
	for c := l.first; c != l.held; c = c.nextInLane {
		l.setStage(c, held)
		c.reply, c.err = c.reply[:0], nil
	}
	l.held = l.first
	return true
}

// startHeld starts the first held call, if the lane's rules allow. The call goes to another
// node, or to the local replica as a read or a write, and whichever has it reports back.
func (p *Pipeline) startHeld(l *lane) bool {
	c := l.held
	if c == nil || p.now >= c.deadline() || l.first.stage == reported && l.first.err != nil {
		return false
	}
	if p.now < l.pauseUntil {
		p.wakeBy(l.pauseUntil)
		return false
	}
	following := !c.write && l.writes > 0
	if p.largeReads.Load() && (following || l.followers > 0) || !c.write && !following && l.followers > 0 {
		return false
	}
	if first := l.first; l.writes > 0 && l.link == nil && first.replica != nil && first.replica.RunningLong() {
		return false
	}
	link, err := p.route(l, c, following)
	if err == errAwaitHead {
		p.wakeBy(p.now + retryPause)
		return false
	}
	if c != l.first && (err != nil || link != l.link) || c.write && l.reads > 0 {
		return false
	}
	if err != nil {
		p.finish(c, err)
		return true
	}

	l.link, l.held = link, c.nextInLane
	c.following, c.reading = following, link == nil && !c.write && !following
	l.setStage(c, inFlight)
	if link != nil {
		p.conn.Counters.Forwarded.Add(1)
		c.meter.over(nil, p, ClientMemory)
		link.Send(c)
	} else if c.replica = p.node.Replica(l.chain); c.replica == nil {
		c.Done(chain.ErrElsewhere)
	} else if c.reading {
		p.admit(c)
	} else {
		c.replica.Write(c)
	}
	return true
}
