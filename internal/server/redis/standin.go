package redis

import (
	"maps"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

// A node may give no client the address of a head that it doubts (I8). If it left that chain out of the cluster map, a tour of
// the masters would miss its keys and get no error. So it stands in: it lists itself as that chain's master, and its SCAN covers it.
// It does the same for a chain that has no member in its region.

// standIns are the chains for which the node has lately stood in. No manager knows of them, so it keeps them as those do former heads.
type standIns struct {
	mu                  sync.Mutex
	chains              map[view.Range]bool // by their slots; replaced, never changed
	listedAt, scannedAt time.Duration
}

// list notes the chains of a map that a client is given.
func (s *standIns) list(chains map[view.Range]bool, now time.Duration) {
	if len(chains) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all := maps.Clone(chains)
	maps.Copy(all, s.chains)
	s.chains, s.listedAt = all, now
}

// scan returns the chains that a page must cover.
func (s *standIns) scan(now time.Duration) coverage {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.listedAt > view.HeadsKept && now-s.scannedAt > view.ScanPause {
		s.chains = nil
	}
	s.scannedAt = now
	chains := s.chains
	return func(slots view.Range) bool {
		for stoodIn := range chains {
			if stoodIn.First <= slots.Last && slots.First <= stoodIn.Last {
				return true
			}
		}
		return false
	}
}
