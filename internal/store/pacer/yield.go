package pacer

import (
	"sync"
	"time"
)

// Yield holds copies back while they make clients wait. The log's syncs do not show that when it is the CPU that is short.
// The zero Yield is ready, and safe for concurrent use.
type Yield struct {
	mu      sync.Mutex
	copied  bool    // since the last Note
	usual   float64 // the part of all requests that is late while nothing is copied
	givenUp float64 // the part of the rate
}

// Note tells of the requests since the last call, a fraction of a second ago, and how many of them were late.
func (y *Yield) Note(requests, late uint64) {
	const tolerated = 0.01
	y.mu.Lock()
	defer y.mu.Unlock()
	part, share := float64(late)/float64(max(requests, 1)), 1-y.givenUp
	if y.copied && part > 2*y.usual+tolerated {
		share = max(share/2, minShare)
	} else {
		share = min(share+minShare/2, 1)
	}
	if !y.copied && requests > 0 {
		y.usual += (part - y.usual) / 16
	}
	y.copied, y.givenUp = false, 1-share
}

// Rate returns what is left of so many bytes a second. Together with the Pacer's own share it keeps to the same floor.
func (y *Yield) Rate(p *Pacer, bytesPerSecond float64) Rate {
	return func() float64 {
		floor := minShare / p.Share(time.Now())
		y.mu.Lock()
		defer y.mu.Unlock()
		y.copied = true
		return bytesPerSecond * max(1-y.givenUp, floor)
	}
}
