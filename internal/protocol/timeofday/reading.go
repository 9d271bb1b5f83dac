package timeofday

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

const (
	// SettleTime is how long lifetimes wait while the latest possible time is not the one that most clocks show.
	// A refused caller retries for about that long, whereas a deadline that is set too late stays so.
	// Beyond it, selling nothing costs more.
	SettleTime = 30 * time.Second
	// tellAtLeast is how long a doubt is said to last. The previous release heeds it for that long.
	tellAtLeast = time.Minute
	// tellLagging stands for a doubt whose trusted time may lack an outage (see belief.mayLag).
	tellLagging = 2 * tellAtLeast
	// graceLeases give the others time to speak up, so that a mere restart raises no alarm.
	graceLeases = 5
)

// Reading is what a Clock made of its last review. It never changes.
type Reading struct {
	own, latest offset
	span        time.Duration // from the earliest that it can be to the latest
	bound       kv.Bound
	mayLag      bool // see belief.mayLag
	isTrusted   bool
	hasSpread   bool // see belief.spread
	handsOn     bool // a newcomer needs the trusted time, though it has a spread; see Clock.inheritSpread
	objection   objection
	trusted     offset
	memory      memory
	Status
}

// Status is for the operator.
type Status struct {
	// Jump is how far most clocks are ahead of the trusted time, or behind it if negative. It is 0 unless that is in doubt.
	Jump time.Duration
	// NeedsOperator says that a majority has made the jump. The doubt ends only if the clocks return, or by Accept.
	NeedsOperator bool
	// Unconfirmed says that the node has long had no time to trust, since it hears too few clocks, or they disagree.
	Unconfirmed bool
	// Error is how far the machine's clock is ahead of the trusted time.
	Error time.Duration
}

func (c *Clock) publish(v vote) {
	r := &Reading{own: c.own, memory: c.memory}
	if b := c.belief; b == nil {
		r.objection = c.objection()
		all := c.vote(true)
		outvoted := all.near(c.own) >= all.majority() && c.now >= c.tie.heldUntil
		var agreed bool
		if r.latest, agreed = c.peers.latest(c.own, outvoted); len(c.peers.samples) == 0 || all.clocks() < all.majority() {
			r.bound = kv.Unknown // Only a majority is sure to have a right clock in it.
		} else if !agreed {
			r.bound = kv.Contested
		}
	} else {
		r.isTrusted, r.hasSpread, r.trusted = true, b.spread > 0, b.trusted
		r.latest, r.mayLag = b.trusted, b.mayLag
		r.Error = c.own - clamp(c.own, b.trusted, b.trusted+b.spread)
		if j := b.jump; j != nil {
			r.Jump, r.NeedsOperator, r.latest = j.to-b.trusted, j.byMajority, max(r.latest, j.to)
			r.span = r.latest - min(b.trusted, j.to)
			if r.Jump < 0 {
				r.bound = kv.Contested
			}
		}
		r.latest += b.spread
		r.span += b.spread
	}
	if r.bound == kv.Firm || len(c.chains) == 0 {
		c.unsettledSince = c.now
	}
	unsettled := c.now - c.unsettledSince
	if r.isTrusted && !r.hasSpread || len(c.chains) == 0 || v.nodes < c.quorum && r.bound == kv.Firm { // Status reports so short a chain anyway.
		c.unconfirmedSince = c.now
	}
	r.Unconfirmed = c.now-c.unconfirmedSince > graceLeases*c.lease
	if r.bound == kv.Contested && unsettled >= SettleTime {
		r.bound = kv.Firm
		if !r.isTrusted { // Its span says nothing of how far apart the clocks are.
			r.bound = kv.Disputed
		}
	}
	r.handsOn = r.hasSpread && v.hasLeft(r.trusted)
	c.reading.Store(r)
}

// Read takes no lock. It must not come before the first Tick.
func (c *Clock) Read() *Reading { return c.reading.Load() }

// At returns the latest that the time of day can be, and how much is in doubt.
func (r *Reading) At(now time.Duration) (kv.Timestamp, kv.Doubt) {
	latest := kv.Timestamp((now + r.latest).Milliseconds())
	if !r.isTrusted {
		return latest, kv.Doubt{Span: latest, Bound: r.bound}
	}
	return latest, kv.Doubt{Span: kv.Timestamp(r.span.Milliseconds()), Bound: r.bound}
}

// Shown returns the time of day that most clocks show, or the machine's own if there is no trusted time.
func (r *Reading) Shown(now time.Duration) time.Time {
	if !r.isTrusted {
		return time.Unix(0, int64(now+r.own))
	}
	return time.Unix(0, int64(now+r.trusted+r.Jump))
}

// Last returns the time for the node's next process to Recall, counted from 1970, or 0 if it has never had one.
func (r *Reading) Last(now time.Duration) time.Duration {
	if !r.memory.has {
		return 0
	}
	return now + r.memory.last
}

// Tell returns the answer to a peer's question.
func (r *Reading) Tell(now time.Duration) Word {
	w := Word{TimeOfDay: now + r.own}
	if r.isTrusted && (!r.hasSpread || r.Jump != 0 || r.handsOn) { // A Word has no spread, so a peer would take the earliest time for the exact one.
		w.Trusted = now + r.trusted
	}
	switch {
	case r.Jump != 0 && r.mayLag:
		w.DoubtFor = tellLagging
	case r.Jump != 0:
		w.DoubtFor = tellAtLeast
	case r.handsOn:
		w.DoubtFor = 1 // The previous release takes that for a doubt which is over.
	default:
		w.DoubtFor = r.objection
	}
	return w
}
