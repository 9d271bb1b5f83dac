package kv

import (
	"math"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Timestamp is a time of day, in milliseconds since 1970.
type Timestamp int64

// Time returns the same instant.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)) }

// SmallestJump is more than clocks that work are ever set by, or apart.
const SmallestJump = 10 * time.Second

// Doubt says how far a time of day can be relied on (E1). The zero Doubt is none.
type Doubt struct {
	// Span is how much earlier it may be. A deadline within the span is neither deleted nor relied on.
	Span  Timestamp
	Bound Bound
}

// Bound says how firmly a time is the latest that it can be.
type Bound uint8

const (
	Firm      Bound = iota // It is no later, and lifetimes count from it.
	Contested              // It is no later, but the clocks may yet settle on an earlier time. Lifetimes wait for that.
	Unknown                // It may be any later, so lifetimes wait, and any deadline may have passed.
	Disputed               // It is no later, but may be far earlier. Lifetimes count from it, and nothing else may.
)

// ServesLifetimes reports whether a lifetime may count from a time with this bound.
func (b Bound) ServesLifetimes() bool { return b == Firm || b == Disputed }

// Clock tells a read the time. Few reads ask, so the others do not pay for reading a clock.
type Clock interface {
	// TimeOfDay returns the Time and the Doubt of a Turn.
	TimeOfDay() (Timestamp, Doubt)
}

// RoughClock is a Clock with a cheaper reading, which is enough to see that a deadline has yet to come.
type RoughClock interface {
	// RoughTimeOfDay is no earlier than TimeOfDay's time.
	RoughTimeOfDay() Timestamp
}

// TimeOfDay makes a Timestamp a Clock that stands still, and is right.
func (t Timestamp) TimeOfDay() (Timestamp, Doubt) { return t, Doubt{} }

// Turn is what the head tells a write that it is about to run.
type Turn struct {
	// Position is the next in the head's log. The write's entry gets it, or a later one if the view changes first.
	Position view.Position
	// Time is the head's time of day (E1), and becomes that of the write's entry. In Doubt it is the latest that it can be.
	Time  Timestamp
	Doubt Doubt
	// Micros, below 1,000, sets the write apart from the others of its millisecond. Scripts name things by their TIME.
	Micros int64
	// Steady is the head's clock that never jumps (L2).
	Steady time.Duration
	// Overdue says that the head is behind with its own duties, so the state may hold things whose time is up.
	Overdue bool
	// Restoring says that the state may hold part of a hash tag, which no request may see (B3).
	Restoring bool
	// FullMember names a member whose disk is nearly full, if there is one. The write must then add no data (W8).
	FullMember string
	// Exhausted says that half of its reserve is gone too. The write may then only delete.
	Exhausted bool
	// Format is the level that the cluster uses, as far as this head has heard (U1).
	Format format.Level
	// Restart is that of the head's view.
	Restart view.Restart
	// Chain is the head's own.
	Chain view.ChainID
	// Chains is how many the cluster was created with, which fixes the routes of transfers (T8).
	Chains  int
	Budget  *Budget
	Watches *Watches
}

// Earliest is the time by which things may be deleted.
func (t *Turn) Earliest() Timestamp { return t.Time - t.Doubt.Span }

// Latest is the last deadline that may have passed.
func (t *Turn) Latest() Timestamp {
	if t.Doubt.Bound == Unknown {
		return math.MaxInt64
	}
	return t.Time
}

// Undecided reports whether a deadline may have passed, and may not.
func (t *Turn) Undecided(deadline Timestamp) bool {
	return t.Earliest() < deadline && deadline <= t.Latest()
}

// Budget is how much work writes may still do. Each argument, and each field that is read
// or changed, costs one unit, and so does each KiB. A nil *Budget has no limit.
type Budget int

// Spent reports whether a write needed more than there was.
func (b *Budget) Spent() bool { return b != nil && *b < 0 }

// Take reports whether there were so many units left.
func (b *Budget) Take(units int) bool {
	if b != nil {
		*b -= Budget(units)
	}
	return !b.Spent()
}
