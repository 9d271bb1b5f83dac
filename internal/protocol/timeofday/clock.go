// Package timeofday tells a node what time it is, and how sure of that it can be (rule E1).
//
// A node has one Clock, for all its chains. The Clock keeps a trusted time, which follows the median of the
// clocks of its own machine and its peers'. If that median jumps, either time may be the wrong one. The Clock
// then gives the interval between the two, until the clocks return or the operator accepts them.
//
// It does no I/O and reads no clock. Every "now" is a reading of the node's steady clock (L2).
package timeofday

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// An offset is a time of day less the steady clock. It stands still while both run true, so a step shows as a change.
type offset = time.Duration

// ClocksNeeded is how many it takes to outvote one that is wrong.
const ClocksNeeded = 3

const (
	// SmallestJump is more than clocks that work are ever set by.
	SmallestJump = kv.SmallestJump
	// LongestOutage is how far a start of all nodes may take the time past the last that they trusted. Any more is a jump.
	LongestOutage = 15 * time.Minute
	// driftDivisor lets the time of day run 1/64 faster or slower than the steady clock, which is more than chain.MaxDrift.
	driftDivisor = 64
	// heedLeases is how long a node that has just got its time, and hears all its mates, still yields to a peer.
	heedLeases = 10
	// hearLeases give a peer that knows better the time to say so.
	hearLeases = 2
)

// Clock is safe for concurrent use. Its zero value is ready for Tick.
type Clock struct {
	reading atomic.Pointer[Reading]

	mu       sync.Mutex
	now      time.Duration
	own      offset
	lease    time.Duration
	quorum   int // how many nodes must have answered before a new time is trusted
	replicas int
	voters   voters
	chains   map[view.ChainID]struct{} // those of which the node is a member
	peers    peers
	belief   *belief // nil until enough clocks have agreed, or a peer has told its own
	memory   memory
	tie      tie

	unsettledSince   time.Duration // when the reading's Bound ceased to be Firm
	unconfirmedSince time.Duration // see Status.Unconfirmed
}

// belief is the time that a node trusts.
type belief struct {
	trusted    offset
	spread     time.Duration // how much later it may be, until the clocks agree (spread.go)
	heedsUntil time.Duration // see heedLeases
	lead       time.Duration // how far steps of the clocks have taken it ahead of what drift allows; at most SmallestJump
	jump       *jump         // nil unless most clocks have left the trusted time
	overruled  *jump         // a minority's, which the operator has called wrong
	// mayLag says that the node has doubted the clocks ever since its start, so the trusted time may lack an outage.
	mayLag bool
}

// jump is a time that most clocks show, and that the node does not trust.
type jump struct {
	to offset
	// byMajority says that most voters have shown it. Until then, the silent ones may return and outvote it.
	byMajority bool
	// trustedSince is when most peers began to be sure of it, or 0.
	trustedSince time.Duration
}

// Locate names the clock's node, and says where to find its newest map, which may be nil. The map tells
// which machines ought to answer, and which peers share one. The function must not call the Clock.
func (c *Clock) Locate(node string, newest func() *view.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.voters = voters{self: node, newest: newest, mates: map[view.ChainID][]string{}, expected: map[string]struct{}{}}
}

// Configure takes the cluster's settings.
func (c *Clock) Configure(s view.Settings) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.Replicas != c.replicas || s.Lease != c.lease {
		c.lease, c.replicas, c.quorum = s.Lease, s.Replicas, max(1, min(ClocksNeeded, s.Replicas))
		c.review()
	}
}

// SetMember says whether the node is a member of a chain.
func (c *Clock) SetMember(chain view.ChainID, isMember bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !isMember {
		delete(c.chains, chain)
		return
	}
	if c.chains == nil {
		c.chains = map[view.ChainID]struct{}{}
	}
	c.chains[chain] = struct{}{}
}

// Tick takes the machine's time of day, counted from 1970, which may be wrong and may jump. It should come several times a lease.
func (c *Clock) Tick(now, timeOfDay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := timeOfDay - now
	// The time daemon corrects the hardware's drift, and the trusted time gets that much even with no peer to ask.
	most := max(now-c.now, 0) / driftDivisor
	slew := clamp(own-c.own, -most, most)
	c.memory.last += slew
	if b := c.belief; b != nil {
		b.trusted, b.lead = b.trusted+slew, max(b.lead-most, 0)
	}
	c.now, c.own = max(c.now, now), own
	c.review()
}

// Hear takes a peer's answer to a question that left at the time asked.
func (c *Clock) Hear(peer string, word Word, asked, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-asked <= c.lease { // A slower answer says too little.
		c.note(sample{peer: peer, Word: word, asked: asked, heard: now})
	}
}

// Overhear takes the time of day from a message that answers no question. It may have been long on its way,
// so it shows only that the sender's clock is no earlier.
func (c *Clock) Overhear(peer string, timeOfDay, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.peers.find(peer); c.belief == nil && (last == nil || last.oneWay) {
		c.note(sample{peer: peer, Word: Word{TimeOfDay: timeOfDay}, asked: now, heard: now, oneWay: true})
	}
}

// note counts a new voice at once: those before it may have been the wrong ones, and a view may open before the next Tick.
func (c *Clock) note(s sample) {
	if isNew := c.peers.put(s); isNew {
		c.review()
	}
}

// acceptMargin allows for an operator who types the time.
const acceptMargin = 5 * time.Minute

// Accept takes an operator's word for the time of day, and ends any doubt of clocks that show about that time.
// The old time will do too, while no majority has left it. It reports whether the node's time is now sure, and is that one.
func (c *Clock) Accept(timeOfDay time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	told, shown, b := timeOfDay-c.now, c.own, c.belief
	if b != nil {
		shown = clamp(told, b.trusted, b.trusted+b.spread)
		c.overrule(told)
	}
	if b != nil && b.jump != nil {
		shown = clamp(told, b.jump.to-b.spread, b.jump.to+b.spread)
	}
	if off := (told - shown).Abs(); off > acceptMargin || b != nil && (told-b.trusted).Abs() < off {
		return false
	}
	if b == nil || b.jump != nil {
		c.belief = new(belief)
	}
	c.belief.trusted, c.belief.spread, c.belief.lead, c.belief.mayLag = shown, 0, 0, false
	c.memory.keep(shown)
	c.belief.heedsUntil = 0 // Peers that the operator has not reached yet still tell of the doubt.
	c.review()
	return true
}

// overrule ends a doubt that too few clocks have raised, if the operator's word is for the trusted time.
func (c *Clock) overrule(told offset) {
	b, off := c.belief, (told - c.belief.trusted).Abs()
	if b.jump == nil || off > acceptMargin || off >= (told-b.jump.to).Abs() {
		return
	}
	if !b.jump.byMajority && !far(c.vote(false).median(b.trusted), b.trusted) {
		b.overruled, b.jump = b.jump, nil
	}
}

// review works the time out afresh. Its cost goes by the peers, and not by the chains.
func (c *Clock) review() {
	c.peers.age(c.now, c.lease)
	if len(c.chains) == 0 {
		c.belief = nil // A node in no chain misses what its cluster comes to believe, so it keeps nothing to come back with.
	}
	v := c.vote(false)
	c.inherit(v)
	if c.belief == nil && c.quorum > 0 {
		c.begin(v)
	}
	if c.belief != nil {
		c.keepHeeding(v)
		c.follow(v)
		if len(c.chains) > 0 {
			c.memory.keep(c.belief.trusted)
		}
	}
	c.publish(v)
}

// follow moves the trusted time with the clocks, unless they have jumped.
func (c *Clock) follow(v vote) {
	b := c.belief
	if v.nodes == 1 && c.quorum > 1 {
		return // One clock proves nothing.
	}
	// Where no majority says otherwise, the trusted time stands.
	shown := v.median(b.trusted)
	if v.nodes >= c.quorum && v.agreesWithin(c.lease) {
		shown = v.median(c.own) // If all are right, that is exactly the node's own.
	}
	if v.near(b.trusted) == v.among {
		b.overruled = nil
	}
	heard := v.heard().median(b.trusted)
	if far(heard, b.trusted) && !far(shown, b.trusted) && (b.overruled == nil || far(heard, b.overruled.to)) {
		shown = heard // Too few to be believed, but they may be right.
	}
	if !far(shown, b.trusted) && b.spread > 0 {
		shown = c.respread(v)
	}
	if b.mayLag && isOutage(b.trusted, shown) && v.carries(shown, c.quorum) {
		c.adopt(shown, v)
		return
	}
	if lead := b.lead + shown - b.trusted; lead.Abs() <= SmallestJump {
		b.trusted, b.lead, b.jump = shown, max(lead, 0), nil
		return
	}
	if b.jump == nil || far(shown, b.jump.to) {
		b.jump = new(jump)
	}
	b.jump.to = shown
	b.jump.byMajority = b.jump.byMajority || v.near(shown) >= v.majority()
	c.noteSpread(v)
	if c.yieldsToPeers(v) {
		c.adopt(shown, v)
	}
}

// noteSpread is for a time other than the trusted one. Nothing then tells which of the clocks were the right ones.
func (c *Clock) noteSpread(v vote) {
	if b := c.belief; b.spread == 0 && v.agreesWithin(SmallestJump) && !v.agreesWithin(c.lease) {
		_, b.spread = c.earliest(v)
	}
}

// adopt ends a doubt in favour of the clocks.
func (c *Clock) adopt(shown offset, v vote) {
	c.noteSpread(v)
	c.belief = &belief{trusted: shown, spread: c.belief.spread}
	if c.belief.spread > 0 {
		c.belief.trusted = c.respread(v)
	}
}

// yieldsToPeers reports whether most of the other voters are sure of the time that the clocks have jumped to. Then this
// node has missed the operator's word, or its steady clock has stood still. Peers that have just started get time to heed it first.
func (c *Clock) yieldsToPeers(v vote) bool {
	j := c.belief.jump
	if v.sureOf(j.to, c.lease) <= (v.among-1)/2 {
		j.trustedSince = 0
		return false
	}
	j.trustedSince = cmp.Or(j.trustedSince, c.now)
	return c.now-j.trustedSince >= hearLeases*c.lease
}

func far(a, b offset) bool { return (a - b).Abs() > SmallestJump }

func clamp(t, low, high offset) offset { return min(max(t, low), high) }
