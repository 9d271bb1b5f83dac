package chain

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
)

// clocksNeeded is how many it takes to outvote one that is wrong.
const clocksNeeded = 3

// A time of day is kept as its offset from this replica's steady clock, so that
// telling the time takes no further reading, and a step shows only at the next beat.
type offset = time.Duration

// clock is how a replica tells its chain's time (E1): by its own time of day, held
// to the median of the members'. Where all are right, that is exactly its own.
type clock struct {
	agreed bool // enough clocks have been compared since the process started

	trusted offset // the last agreed one that was not in doubt
	since   Time   // when that began, or last jumped
	// doubted is set while the agreed time lies far from the trusted one, which had held for so long when it last jumped.
	doubted                bool
	held                   time.Duration
	jumpedAt, doubtedUntil Time
	// split is set while half of the clocks are far from the other half, so that no time has a majority.
	split bool
	among int // how many clocks were last compared
	// borneOut is set if more clocks than two wrong ones have shown the agreed time, since it last jumped.
	borneOut bool
	// heard is a mate's doubt, for a replica that has come since the jump has seen none itself. It is heeded while it holds of the chain's time.
	heard       timeDoubt
	heeded      bool
	heededSince Time
	// setBack is set if either doubt is of a jump back.
	setBack bool

	// seconded is the last asker's clock that bore this one out, until the time is agreed.
	seconded clockReading
	// suspectSince is when this replica began to head the chain by a clock that no other bears out, or 0.
	suspectSince Time
}

// timeDoubt says that no time far from the trusted one is to be believed yet.
type timeDoubt struct {
	trusted offset
	until   Time
}

const (
	// smallestJump is more than clocks that work are ever set by.
	smallestJump = 10 * time.Second
	// longestDoubt gives people time to mend a time server. It is also how late expiry can be if the jump was right.
	longestDoubt = time.Hour
)

// agree takes the offset that most clocks bear out. If they jump together, either time may be the wrong one, and neither deleting nor
// a deadline that is too soon can be undone. So the new time is doubted for as long as the old one had lasted, or as the jump was long.
func (c *clock) agree(now Time, to offset, steady bool) {
	jump := (to - c.trusted).Abs()
	switch {
	case !c.agreed:
		c.since = now
	case jump > smallestJump:
		if !c.doubted || !steady {
			c.jumpedAt, c.held = now, now-c.since
			if c.heeded && (to-c.heard.trusted).Abs() <= smallestJump {
				c.held = c.heededSince - c.since // Against the time that a mate trusts, this one counts only until that mate objected.
			}
		}
		c.doubtedUntil = c.jumpedAt + min(c.held, jump, longestDoubt)
		if c.doubted = now < c.doubtedUntil; c.doubted {
			return
		}
		c.since = c.jumpedAt
	}
	c.agreed, c.trusted, c.doubted = true, to, false
}

// reliable reports whether anything may be deleted by the chain's time.
func (c *clock) reliable() bool { return c.agreed && !c.isHeldBack() }

func (c *clock) isHeldBack() bool { return c.doubted || c.heeded || c.split }

// tell puts the longer of its doubts in a Grant, so that it outlasts every member that saw the jump.
func (c *clock) tell(now Time, grant *Message) {
	var d timeDoubt
	if c.doubted {
		d = timeDoubt{c.trusted, c.doubtedUntil}
	}
	if c.heeded && c.heard.until > d.until {
		d = c.heard
	}
	if d.until > now {
		grant.TrustedTime, grant.DoubtFor = now+d.trusted, d.until-now
	}
}

// hear takes a doubt from a Grant. It rounds the end down, or two that tell each other would never reach it.
func (c *clock) hear(now Time, grant *Message) {
	if until := grant.Asked + lessDrift(grant.DoubtFor); grant.DoubtFor > 0 && (!c.heeded || until > c.heard.until) {
		c.heard = timeDoubt{grant.TrustedTime - now, until}
	}
}

// unknown reports whether the time may be far behind: it has just jumped back, or is only that of the half which happened to be heard first.
func (c *clock) unknown() bool { return c.setBack || c.guessed() }

func (c *clock) guessed() bool { return c.agreed && c.split && !c.borneOut }

// date returns the time for an entry that is made at the chain's time. After a jump back that is the trusted one, by which the feed ages it.
func (c *clock) date(now Time, at kv.Timestamp) kv.Timestamp {
	if c.setBack && c.doubted {
		at = max(at, kv.Timestamp((now + c.trusted).Milliseconds()))
	}
	if c.setBack && c.heeded {
		at = max(at, kv.Timestamp((now + c.heard.trusted).Milliseconds()))
	}
	return at
}

// review says which doubts hold of the chain's time.
func (c *clock) review(now Time, current offset) {
	if !c.heeded {
		c.heededSince = now
	}
	c.heeded = now < c.heard.until && (current-c.heard.trusted).Abs() > smallestJump
	c.setBack = c.doubted && current < c.trusted || c.heeded && current < c.heard.trusted
}

// noteAskersClock takes the time of day from an Ask, a learner's too. With no round trip it cannot set the time, but it shows an error.
func (r *Replica) noteAskersClock(m *Message) {
	if r.clock.agreed || m.TimeOfDay == 0 {
		return
	}
	if theirs := m.TimeOfDay - r.now; r.bearsOut(theirs, r.host.ClockOffset()) {
		r.clock.seconded = clockReading{low: theirs, valid: true}
		r.gate.timeUnknown.Store(r.timeUnknown())
	}
}

// bearsOut is stricter with a clock that is behind, since that one's deadlines come early.
func (r *Replica) bearsOut(theirs, own offset) bool {
	return theirs-own <= r.settings.Lease && own-theirs <= smallestJump
}

// ownClockSuspect reports whether a head goes by its own clock, and no other bears that out.
func (r *Replica) ownClockSuspect() bool {
	c := &r.clock
	if c.agreed || r.sizes().Replicas < clocksNeeded {
		return false
	}
	return !c.seconded.valid || !r.bearsOut(c.seconded.low, offset(r.gate.clockOffset.Load()))
}

func (r *Replica) timeUnknown() bool { return r.clock.unknown() || r.ownClockSuspect() }

// latestTime is the latest that it can be, if a jump back is all that is in doubt. Otherwise it is 0.
func (r *Replica) latestTime() kv.Timestamp {
	if c := &r.clock; !c.setBack || !c.agreed || c.split {
		return 0
	}
	return r.clock.date(r.now, r.gate.ChainTime(r.now)) + kv.Timestamp(smallestJump.Milliseconds())
}

// clockReading is where a mate's clock lies. It was read some time between an ask and its answer.
type clockReading struct {
	low, high offset
	valid     bool
}

// noteClock takes the time of day from a Grant. One that took longer than a lease says too little.
// A mate's first counts at once: the three before it may have had two wrong clocks, and the view may open before the next beat.
// So does its first after a silence.
func (r *Replica) noteClock(sender *mate, m *Message, wasSilent bool) {
	first := !sender.clock.valid || wasSilent
	sender.clock = clockReading{low: m.TimeOfDay - r.now, high: m.TimeOfDay - m.Asked, valid: r.now-m.Asked <= r.settings.Lease}
	r.clock.hear(r.now, m)
	if first || !r.clock.agreed {
		r.setClock()
	}
}

// setClock works the chain's time out afresh. With too few clocks to compare, or no majority
// among them, a replica that has had enough goes on from there by its steady clock.
func (r *Replica) setClock() {
	own := r.host.ClockOffset()
	lows, highs := append(make([]offset, 0, 8), own), append(make([]offset, 0, 8), own)
	for _, m := range r.mates {
		if m.clock.valid && !r.isSilent(m) {
			lows, highs = append(lows, m.clock.low), append(highs, m.clock.high)
		}
	}
	slices.Sort(lows)
	slices.Sort(highs)
	n := len(lows)
	needed := min(clocksNeeded, r.sizes().Replicas)
	enough := n >= needed
	deciding := r.clock.guessed() && !r.clock.doubted && n > r.clock.among
	r.clock.among = n
	if enough {
		apart := lows[n/2] - highs[(n-1)/2]
		if r.clock.split = apart > smallestJump; apart > r.settings.Lease && r.clock.agreed {
			own = offset(r.gate.clockOffset.Load()) // Neither half has a majority, so neither moves the time.
		}
	}
	switch {
	case enough && !r.clock.split:
		agreed := min(max(own, lows[(n-1)/2]), highs[n/2])
		steady := (agreed - offset(r.gate.clockOffset.Load())).Abs() <= smallestJump
		r.clock.borneOut = r.clock.borneOut && steady || clocksNear(agreed, lows) >= needed
		if deciding && r.clock.borneOut && r.clock.trusted-agreed > smallestJump {
			// No clock has jumped: a further one has outvoted a guess. That is kept just long enough for a mate that knows better to say so.
			// A verdict for the later time is doubted in full, since it would delete.
			r.clock.since = max(r.clock.since, r.now-2*r.settings.Lease)
		}
		r.clock.agree(r.now, agreed, steady)
		r.gate.clockOffset.Store(int64(agreed))
		r.gate.clockAgreed.Store(true)
	case !r.clock.agreed:
		r.gate.clockOffset.Store(int64(own))
	}
	r.clock.review(r.now, offset(r.gate.clockOffset.Load()))
	r.gate.clockDoubted.Store(r.clock.isHeldBack())
	r.gate.timeUnknown.Store(r.timeUnknown())
	r.reviewOwnClock()
}

// reviewOwnClock gives the others some leases to speak up, so that a mere restart raises no alarm.
func (r *Replica) reviewOwnClock() {
	c := &r.clock
	if !r.isHead() || !r.isOpen() || !r.ownClockSuspect() {
		c.suspectSince = 0
	} else if c.suspectSince == 0 {
		c.suspectSince = r.now
	}
	r.gate.clockUnconfirmed.Store(c.suspectSince != 0 && r.now-c.suspectSince > 5*r.settings.Lease)
}

func clocksNear(to offset, clocks []offset) (near int) {
	for _, c := range clocks {
		if (c - to).Abs() <= smallestJump {
			near++
		}
	}
	return near
}

// ChainTime returns the chain's time of day, as this replica tells it (E1). It is safe for concurrent use.
func (g *Gate) ChainTime(now Time) kv.Timestamp {
	return kv.Timestamp((now + offset(g.clockOffset.Load())).Milliseconds())
}

// LoneClock reports whether nothing may be taken for due by ChainTime.
func (g *Gate) LoneClock() bool { return !g.ClockAgreed() || g.ClockDoubted() }

// TimeUnknown reports whether ChainTime may be far behind.
func (g *Gate) TimeUnknown() bool { return g.timeUnknown.Load() }

// ClockAgreed reports whether ChainTime rests on enough clocks to outvote a wrong one.
func (g *Gate) ClockAgreed() bool { return g.clockAgreed.Load() }

// ClockDoubted reports whether those clocks have lately jumped together, or are split.
func (g *Gate) ClockDoubted() bool { return g.clockDoubted.Load() }

// ClockUnconfirmed reports whether this head has refused lifetimes for a while, since no other clock bears its own out.
func (g *Gate) ClockUnconfirmed() bool { return g.clockUnconfirmed.Load() }
