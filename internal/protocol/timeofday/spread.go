package timeofday

import (
	"slices"
	"time"
)

// Clocks that are a few seconds apart at a start pin no time down, since either half may be the right one. The node then trusts
// the earliest that the time can be, and keeps how much later it may be as its belief's spread. Jumps are judged as from any belief.

// earliest returns a time that a majority of the clocks has reached, as has every such time that a peer trusts.
// The spread reaches to the latest that the median can be. A majority must have answered.
func (c *Clock) earliest(v vote) (_ offset, spread time.Duration) {
	reached := v.lows[v.clocks()-v.majority()]
	earliest := reached
	for _, s := range c.peers.samples {
		if low, _ := s.bounds(s.Trusted); s.Trusted != 0 && !far(low, reached) {
			earliest = min(earliest, low)
		}
	}
	return earliest, v.lows[v.majority()-1] - earliest
}

// respread works the spread out afresh, and returns the time to trust. Clocks that are far off count as silent:
// a jump reaches the machines one by one, and its first half would push the median to one end of the spread.
func (c *Clock) respread(v vote) offset {
	b := c.belief
	from, _ := slices.BinarySearch(v.lows, b.trusted-b.spread-SmallestJump)
	to, _ := slices.BinarySearch(v.lows, b.trusted+b.spread+SmallestJump)
	v.lows, v.highs = v.lows[from:to], v.highs[from:to]
	shown := v.median(b.trusted)
	if !v.agreesWithin(SmallestJump) || !v.carries(v.median(c.own), c.quorum) {
		return shown
	}
	if v.agreesWithin(c.lease) {
		b.spread = 0
		return v.median(c.own)
	}
	isSure := func(s sample, t offset) bool { return s.DoubtFor == 0 && !far(t, shown) && v.backs(t, c.own, c.lease) }
	if t, ok := c.peers.trusted(c.own, isSure); ok {
		b.spread = 0
		return t
	}
	shown, b.spread = c.earliest(v)
	return shown
}

// inheritSpread is for a newcomer whose time the clocks do not pin down. A time that a peer tells with a doubt
// may be only the earliest, so any clock that is a few seconds later may be the right one.
func (c *Clock) inheritSpread(v vote) {
	b := c.belief
	if b == nil || c.now >= b.heedsUntil || v.agreesWithin(c.lease) && !far(v.median(c.own), b.trusted) || !c.peers.anyDoubts(b.trusted) {
		return
	}
	for _, low := range v.lows {
		if low-b.trusted > c.lease && !far(low, b.trusted) {
			b.spread = max(b.spread, low-b.trusted)
		}
	}
}

// hasLeft reports whether so many clocks are far from the time that a newcomer could not find it for itself.
func (v vote) hasLeft(t offset) bool { return v.near(t) < min(v.majority(), v.clocks()) }
