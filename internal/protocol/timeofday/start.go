package timeofday

import "time"

// A node that has just started cannot have seen a jump that came before it. It gets its first time from its peers, or else from a quorum.

// tie is a spell in which the node had no time, and half of the clocks were far from the other half.
// The side that wins is held off for as long again, since it may be the wrong one, and just have gained a clock.
type tie struct{ since, heldUntil time.Duration }

// inherit gives a newcomer the time that its peers trust. Newcomers may hear each other first, so for a while it still
// yields to a peer that has seen a jump, or that trusts an earlier time. Its interval then spans both.
func (c *Clock) inherit(v vote) {
	b := c.belief
	// One peer's word is not enough to delete by: a majority must back the time, or it must come with a doubt.
	isSafe := func(t offset) bool { return v.backs(t, c.own, c.lease) || far(v.heard().median(t), t) }
	mayKnowBetter := func(s sample, trusted offset) bool {
		return s.DoubtFor > 0 || b != nil && b.trusted-trusted > SmallestJump
	}
	if b == nil || c.now < b.heedsUntil && b.jump == nil {
		if t, ok := c.peers.trusted(c.own, mayKnowBetter); ok && (b == nil || far(t, b.trusted)) && isSafe(t) {
			c.trust(t)
		}
	}
	if c.belief == nil {
		if t, ok := c.peers.trusted(c.own, func(sample, offset) bool { return true }); ok && isSafe(t) {
			c.trust(t)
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
		c.tie.heldUntil = c.now + min(c.now-c.tie.since, LongestDoubt)
	}
	if c.waits() || !v.agreesWithin(max(c.lease, SmallestJump)) || !v.carries(shown, c.quorum) {
		return
	}
	var spread time.Duration
	if !v.agreesWithin(c.lease) {
		shown, spread = c.earliest(v)
	}
	c.trust(shown - c.memo.left(c.now+shown))
	c.belief.spread = spread
}

// waits lets those with a memo go first, and the others inherit. The other way round, one node that has lost its memo would undo them all.
func (c *Clock) waits() bool {
	return c.now < c.tie.heldUntil || c.memo == (Memo{}) && c.peers.anyObjects()
}

// objects reports whether a node with no time knows that a quorum's may be wrong.
func (c *Clock) objects() bool { return c.memo != Memo{} || c.now < c.tie.heldUntil }

// left returns how much of the jump may be left in clocks that show the given time. Those that are
// nearer to the time that was trusted than to the one that they jumped to count as set right.
func (m Memo) left(timeOfDay time.Duration) time.Duration {
	if m.ByMinority && timeOfDay < m.Shown-SmallestJump {
		return 0 // Had most clocks made the jump, they would be past that time.
	}
	if left := min(m.Jump, timeOfDay-(m.Shown-m.Jump)); left > m.Jump/2 {
		return left
	}
	return 0
}

func (c *Clock) trust(t offset) {
	c.belief, c.tie = &belief{trusted: t, since: c.now, heedsUntil: c.now + heedLeases*c.lease}, tie{}
}
