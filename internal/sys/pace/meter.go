// Package pace measures how fast work arrives, and decides from that whether and when a node batches it (schedule.go).
package pace

import (
	"math"
	"time"
)

// Meter measures the recent rate of work.
type Meter struct {
	// Horizon is how long work counts as recent.
	Horizon time.Duration

	recent float64 // items, each fading over the horizon
	last   time.Time
}

// Add counts items of work, and returns the recent rate in items a second.
func (m *Meter) Add(now time.Time, items int) float64 {
	m.recent = m.recent*math.Exp(-float64(now.Sub(m.last))/float64(m.Horizon)) + float64(items)
	m.last = now
	return m.recent / m.Horizon.Seconds()
}
