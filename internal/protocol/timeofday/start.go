package timeofday

import (
	"cmp"
	"time"
)

// A node that has just started cannot have seen a jump that came before it. It gets its first time from its peers, or else from a quorum.

// memory is the last time that a node trusted as a member, run on by the steady clock. It lacks any outage since.
type memory struct {
	has  bool
	last offset
	// recalled is that of the node's last process, if hasRecalled.
	hasRecalled bool
	recalled    offset
	// lateSince is when a quorum first showed a time that no outage explains, or 0.
	lateSince time.Duration
}

func (m *memory) keep(trusted offset) { m.has, m.last, m.lateSince = true, trusted, 0 }

// Recall takes what Reading.Last gave to the node's last process. It comes before any peer is heard.
func (c *Clock) Recall(last, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = max(c.now, now)
	c.belief, c.memory = nil, memory{has: true, last: last - now, hasRecalled: true, recalled: last - now}
	c.review()
}

// isOutage reports whether clocks may show that time after a short outage.
func isOutage(last, shown offset) bool {
	return shown >= last-SmallestJump && shown <= last+LongestOutage
}

// longestTie is how long a tie holds its winner off, at most.
const longestTie = time.Hour

// tie is a spell in which the node had no time, and half of the clocks were far from the other half.
// The side that wins is held off for as long again, since it may be the wrong one, and just have gained a clock.
type tie struct{ since, heldUntil time.Duration }

// inherit gives a newcomer the time that its peers trust. Newcomers may hear each other first, so for a while it still
// yields to a peer that has seen a jump, or that trusts an earlier time. Its interval then spans both.
func (c *Clock) inherit(v vote) {
	b := c.belief
	// One peer's word is not enough to delete by: a majority must back the time, or it must come with a doubt.
	isSafe := func(t offset) bool { return v.backs(t, c.own, c.lease) || far(v.heard().median(t), t) }
	// A peer that doubts from a time which this node has seen pass has only been away for longer.
	isCurrent := func(s sample, trusted offset) bool {
		return s.DoubtFor == 0 || !c.memory.hasRecalled || trusted >= c.memory.recalled-SmallestJump
	}
	mayKnowBetter := func(s sample, trusted offset) bool {
		return isCurrent(s, trusted) && (s.DoubtFor > 0 || b != nil && b.trusted-trusted > SmallestJump)
	}
	if b == nil || c.now < b.heedsUntil && b.jump == nil {
		if t, ok := c.peers.trusted(c.own, mayKnowBetter); ok && (b == nil || far(t, b.trusted)) && isSafe(t) {
			c.trust(t, v)
		}
	}
	if c.belief == nil {
		if t, ok := c.peers.trusted(c.own, isCurrent); ok && isSafe(t) {
			c.trust(t, v)
		}
	}
	c.inheritSpread(v)
}

// keepHeeding lets a node stay a newcomer while members are silent, since those may be the ones that kept running.
func (c *Clock) keepHeeding(v vote) {
	if b := c.belief; c.now < b.heedsUntil && v.nodes > 1 && v.clocks() < v.among {
		b.heedsUntil = c.now + heedLeases*c.lease
	}
}

// begin trusts the time of a quorum, unless this node or a peer has reason to wait.
func (c *Clock) begin(v vote) {
	shown := v.median(c.own)
	switch {
	case v.clocks() < c.quorum:
	case v.near(shown) == v.clocks():
		c.tie = tie{}
	case !v.heard().agreesWithin(SmallestJump):
		if c.tie == (tie{}) || c.now > c.tie.heldUntil+c.lease {
			c.tie.since = c.now
		}
		c.tie.heldUntil = c.now + min(c.now-c.tie.since, longestTie)
	}
	if c.waits() || !v.agreesWithin(max(c.lease, SmallestJump)) || !v.carries(shown, c.quorum) {
		return
	}
	var spread time.Duration
	if !v.agreesWithin(c.lease) {
		shown, spread = c.earliest(v)
	}
	if m := &c.memory; m.has && !isOutage(m.last, shown) {
		// A peer that has stopped later may have a time to inherit.
		if m.lateSince = cmp.Or(m.lateSince, c.now); c.now-m.lateSince < hearLeases*c.lease {
			return
		}
		shown = m.last
	}
	c.trust(shown, v)
	c.belief.spread = spread
}

// An objection is why a node with no time may know better than a quorum. A Word has it in place of a doubt.
type objection = time.Duration

const (
	remembers objection = 1 + iota
	sawTie
)

func (c *Clock) objection() objection {
	if c.now < c.tie.heldUntil {
		return sawTie
	} else if c.memory.has {
		return remembers
	}
	return 0
}

// waits lets those that remember a time go first, and the others inherit. The other way round, one empty disk would undo all memory.
func (c *Clock) waits() bool {
	return c.objection() == sawTie || c.peers.strongestObjection() > c.objection()
}

func (c *Clock) trust(t offset, v vote) {
	mayLag := !isOutage(t, v.heard().median(t)) || c.peers.anyLags(t)
	c.belief = &belief{trusted: t, heedsUntil: c.now + heedLeases*c.lease, mayLag: mayLag}
	c.tie = tie{}
}
