package kv

import (
	"time"

	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/view"
)

// Timestamp is a time of day, in milliseconds since 1970.
type Timestamp int64

// Time returns the same instant.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)) }

// Clock tells a read the chain's time. Few reads ask, so the others do not pay for reading a clock.
type Clock interface {
	ChainTime() Timestamp
	// LoneClock and TimeUnknown are as in a Turn.
	LoneClock() bool
	TimeUnknown() bool
}

// ChainTime makes a Timestamp a Clock that stands still.
func (t Timestamp) ChainTime() Timestamp { return t }

// LoneClock is false, for that Clock is right.
func (Timestamp) LoneClock() bool { return false }

// TimeUnknown is false too.
func (Timestamp) TimeUnknown() bool { return false }

// Turn is what the head tells a write that it is about to run.
type Turn struct {
	// Position is the next in the head's log. The write's entry gets it, or a later one if the view changes first.
	Position view.Position
	// Time is the chain's time (E1), and becomes that of the write's entry.
	Time Timestamp
	// Steady is the head's clock that never jumps (L2).
	Steady time.Duration
	// Overdue says that the head is behind with its own duties, so the state may hold things whose time is up.
	Overdue bool
	// LoneClock says that too few other clocks have vouched for Time, or that it has just jumped, so nothing may be deleted by it (E1).
	LoneClock bool
	// TimeUnknown adds that wrong clocks may have set it back, or misled the head from the start, so no deadline may be counted from Time either, and any may have passed.
	TimeUnknown bool
	// Latest, unless it is 0, limits that to the deadlines up to it. After a jump back, the time is no later than the one from before.
	Latest Timestamp
	// FullMember names a member whose disk is nearly full, if there is one. The write must then add no data (W8).
	FullMember string
	// Exhausted says that half of its reserve is gone too. The write may then only delete.
	Exhausted bool
	// Format is the level that the cluster uses, as far as this head has heard (U1).
	Format format.Level
	// Chains is how many the cluster has, for the labels of transfers (T7).
	Chains  int
	Budget  *Budget
	Watches *Watches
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
