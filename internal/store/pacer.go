package store

import (
	"math"
	"time"
)

// A sync costs about as much CPU as twenty entries do. Under load the log
// therefore rests between syncs, and at light load it never waits.
const (
	syncPause   = time.Millisecond
	busyRate    = 5000 // entries a second
	rateHorizon = 10 * time.Millisecond
)

type pacer struct {
	recent float64 // entries, each fading over rateHorizon
	last   time.Time
}

// pause returns how long to rest after a sync of so many entries.
func (p *pacer) pause(now time.Time, entries int) time.Duration {
	p.recent = p.recent*math.Exp(-float64(now.Sub(p.last))/float64(rateHorizon)) + float64(entries)
	if p.last = now; p.recent/rateHorizon.Seconds() < busyRate {
		return 0
	}
	return syncPause
}
