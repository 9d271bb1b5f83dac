package node

import (
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
)

// A reading of the lease clock is built on for anchorLife, and a suspend shorter than anchorSlack may go unseen.
const (
	anchorLife  = 10 * time.Millisecond
	anchorSlack = 100 * time.Microsecond
)

// anchor ties the lease clock to the two that Go reads without a system call.
type anchor struct {
	monotonic, wall time.Duration
	lease           chain.Time // read last, so it errs on the late side
}

var (
	lastAnchor atomic.Pointer[anchor]
	epoch      = time.Now()
)

// noEarlierThanNow is for the check that every read makes (R1), at a fifth of the cost of now.
// Being late only makes a lease seem shorter.
func noEarlierThanNow() chain.Time {
	t := time.Now()
	monotonic, wall := t.Sub(epoch), time.Duration(t.UnixNano())
	if lease, ok := lastAnchor.Load().project(monotonic, wall); ok {
		return lease
	}
	a := &anchor{monotonic, wall, now()}
	lastAnchor.Store(a)
	return a.lease
}

// project fails if the anchor is old, or the time of day has not kept step with the
// monotonic clock. The kernel adds a suspend to it and to the lease clock together.
func (a *anchor) project(monotonic, wall time.Duration) (chain.Time, bool) {
	if a == nil {
		return 0, false
	}
	passed := monotonic - a.monotonic
	return a.lease + passed + anchorSlack, passed.Abs() < anchorLife && (wall-a.wall-passed).Abs() < anchorSlack
}

// readTimeOfDay notes how far the time of day is from the lease clock. A thread that
// is held up between the two readings would get that wrong, so it then reads again.
func (n *node) readTimeOfDay() {
	for {
		before, day := now(), time.Duration(time.Now().UnixNano())
		if after := now(); after-before < time.Millisecond {
			if n.ClockSkew != nil {
				day += n.ClockSkew()
			}
			n.clockOffset.Store(int64(day - after))
			return
		}
	}
}
