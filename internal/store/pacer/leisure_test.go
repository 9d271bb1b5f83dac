package pacer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLeisureGivesWayOnlyWhileClientsWaitForCores(t *testing.T) {
	const full, piece = 200 << 20, 64 << 10
	for name, c := range map[string]struct {
		requests uint64 // a second
		late     time.Duration
		want     float64
	}{
		"few clients":   {100, 10 * time.Millisecond, 1},
		"spare cores":   {100_000, 0, 1},
		"crowded cores": {100_000, 10 * time.Millisecond, leastLeisure},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			l := &Leisure{Pacer: new(Pacer), BytesPerSecond: full, QuietShare: 1, Requests: func() uint64 { return uint64(time.Since(began).Seconds() * float64(c.requests)) }}
			copied := 0.0 // in the tenth second
			for time.Since(began) < 10*time.Second {
				l.Wait(t.Context(), piece)
				l.noteWake(c.late) // No sleep ends late on this clock.
				if time.Since(began) > 9*time.Second {
					copied += piece
				}
			}
			if share := copied / full; share < 0.9*c.want || share > 1.1*c.want {
				t.Errorf("with %s it copies at %.3f of the rate, want %.3f", name, share, c.want)
			}
		})
	}
}
