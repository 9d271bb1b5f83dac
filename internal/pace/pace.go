// Package pace tells a busy loop from a quiet one.
//
// A system call, and the wake-ups around it, cost as much CPU as dozens of the
// entries or messages that it carries. A loop that is busy therefore rests
// between calls, so that each carries more. One that is quiet never waits.
package pace

import (
	"cmp"
	"math"
	"time"
)

// Meter measures the recent rate of work. Its zero value is ready.
type Meter struct {
	// Horizon is how long work counts as recent. The default is 10 ms.
	Horizon time.Duration

	recent float64 // items, each fading over the horizon
	last   time.Time
}

// Add counts items of work, and returns the recent rate in items a second.
func (m *Meter) Add(now time.Time, items int) float64 {
	horizon := cmp.Or(m.Horizon, 10*time.Millisecond)
	m.recent = m.recent*math.Exp(-float64(now.Sub(m.last))/float64(horizon)) + float64(items)
	m.last = now
	return m.recent / horizon.Seconds()
}

// Rest returns how long to rest at a rate of work, where full is the rate that
// earns the longest rest. Below a third of that, latency matters more than CPU.
func Rest(rate, full float64, longest time.Duration) time.Duration {
	if rate < full/3 {
		return 0
	}
	return time.Duration(min(rate/full, 1) * float64(longest))
}
