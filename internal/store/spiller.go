package store

import (
	"slices"
	"time"
)

// spiller keeps what is pending within bounds. It has a goroutine of its own,
// so that Pebble's pauses do not hold up Applies, and the reads that wait for them.
type spiller struct {
	store   *Store
	queue   *queue[*Chain]
	waiting []*Chain // oldest first
	watched time.Time
}

// notice is called by Apply for a chain that has grown. It seldom wakes the spiller.
func (s *spiller) notice(c *Chain) {
	total := s.store.pendingBytes.Load()
	if !c.waiting.Load() || c.pending.full() || total > maxPendingBytes+maxChainPendingBytes {
		s.queue.push(func(chains []*Chain) []*Chain {
			if slices.Contains(chains, c) {
				return chains
			}
			return append(chains, c)
		})
	}
}

func (s *spiller) serve(grown []*Chain) {
	for _, c := range grown {
		if !c.waiting.Swap(true) {
			s.waiting = append(s.waiting, c)
		}
		if c.pending.full() {
			c.spill()
		}
	}
	for s.store.pendingBytes.Load() > maxPendingBytes && len(s.waiting) > 0 {
		c := s.waiting[0]
		s.waiting = s.waiting[1:]
		c.waiting.Store(false)
		c.spill()
	}
	s.watchDepth()
}

// watchDepth lifts the throttle while compactions fall behind, since every miss pays for a deep L0.
func (s *spiller) watchDepth() {
	if time.Since(s.watched) > time.Second {
		s.watched = time.Now()
		s.store.throttle.behind.Store(s.store.db.Metrics().Levels[0].Sublevels > deepL0)
	}
}
