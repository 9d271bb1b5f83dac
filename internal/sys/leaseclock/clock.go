// Package leaseclock is the clock that promises are counted on (L2, L6, R6).
//
// None of Linux's will do alone. A time daemon slews CLOCK_BOOTTIME and Go's monotonic clock, by up to a tenth, and chrony's
// default is a twelfth. CLOCK_MONOTONIC_RAW is never slewed, but stands still in a suspend. So this is that, plus the time suspended.
package leaseclock

import (
	"sync"
	"sync/atomic"
	"time"
)

// A reading is built on for anchorLife, and a suspend shorter than anchorSlack may go unseen.
const (
	anchorLife  = 10 * time.Millisecond
	anchorSlack = 100 * time.Microsecond
)

// anchor ties this clock to the two that Go reads without a system call.
type anchor struct {
	monotonic, wall time.Duration
	lease           time.Duration // read last, so it errs on the late side
	suspended       time.Duration
}

var (
	lastAnchor atomic.Pointer[anchor]
	epoch      = time.Now()
	// knownSuspended is counted from atStart, which a time namespace can make negative.
	knownSuspended atomic.Int64
	atStart        = suspended()
)

// Now never goes back, and counts from an arbitrary start.
func Now() time.Duration {
	a := lastAnchor.Load()
	if _, ok := a.project(readQuickClocks()); !ok {
		return newAnchor().lease
	}
	return unslewed() + a.suspended
}

// NoEarlierThanNow is for the check that every read makes (R1), at a fifth of the cost of Now.
// Being late only makes a lease seem shorter.
func NoEarlierThanNow() time.Duration {
	if lease, ok := lastAnchor.Load().project(readQuickClocks()); ok {
		return lease
	}
	return newAnchor().lease
}

func readQuickClocks() (monotonic, wall time.Duration) {
	t := time.Now()
	return t.Sub(epoch), time.Duration(t.UnixNano())
}

func newAnchor() *anchor {
	a := new(anchor)
	a.monotonic, a.wall = readQuickClocks()
	a.suspended = settle(suspended() - atStart)
	a.lease = unslewed() + a.suspended
	lastAnchor.Store(a)
	return a
}

// settle keeps the error in measuring the time suspended from moving the clock.
func settle(measured time.Duration) time.Duration {
	for {
		known := knownSuspended.Load()
		if measured <= time.Duration(known)+anchorSlack {
			return time.Duration(known)
		}
		knownSuspended.CompareAndSwap(known, int64(measured))
	}
}

// project fails if the anchor is old, or the time of day has not kept step with the
// monotonic clock, since the kernel adds a suspend to it. It allows for any slew.
func (a *anchor) project(monotonic, wall time.Duration) (time.Duration, bool) {
	if a == nil {
		return 0, false
	}
	passed := monotonic - a.monotonic
	return a.lease + passed + passed/8 + anchorSlack, passed.Abs() < anchorLife && (wall-a.wall-passed).Abs() < anchorSlack
}

// Coarse reports whether the clock moves in steps too large to time a few milliseconds by, as with the clock source "jiffies".
var Coarse = sync.OnceValue(func() bool { return isCoarse(unslewed) })

// isCoarse looks at several steps, since a thread may be held up in any one.
func isCoarse(read func() time.Duration) bool {
	const steps, fine = 20, 20 * time.Microsecond
	for range steps {
		before, after := read(), read()
		for after == before {
			after = read()
		}
		if after-before < fine {
			return false
		}
	}
	return true
}
