package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/pace"
)

const (
	// A file is written at minFileRate bytes a second, or at headroom times the rate at which rows
	// arrive. So a flush always gains on the next memtable, and two compactions keep up with it.
	minFileRate = 24 << 20
	headroom    = 3
	// Beyond so many sublevels in L0 they are not keeping up, and the rate grows with the square of the depth.
	// To lift the limit outright would make the end of every bulk load half a minute of slow writes.
	tooDeep = 32
)

// demand is how fast Pebble's files have to be written. The pacer does the rest.
type demand struct {
	hurrying atomic.Int32 // callers that wait for a flush, and a stall of Pebble's
	depth    atomic.Int32 // of L0

	mu   sync.Mutex
	rows pace.Meter // in bytes
}

func newDemand() *demand { return &demand{rows: pace.Meter{Horizon: time.Second}} }

// noteRows counts what has been given to Pebble, and returns the recent rate.
func (d *demand) noteRows(now time.Time, bytes int) float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rows.Add(now, bytes)
}

// fileRate returns the bytes a second at which one file should be written.
func (d *demand) fileRate(now time.Time) float64 {
	if d.hurrying.Load() > 0 {
		return pacer.Unlimited
	}
	urgency := max(float64(d.depth.Load())/tooDeep, 1)
	return max(minFileRate, headroom*d.noteRows(now, 0)) * urgency * urgency
}

// hurry lifts the limit while work runs.
func (d *demand) hurry(work func() error) error {
	d.hurrying.Add(1)
	defer d.hurrying.Add(-1)
	return work()
}
