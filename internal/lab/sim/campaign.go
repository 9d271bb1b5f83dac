package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxFailures ends a campaign: more would most likely be the same bug again.
const maxFailures = 10

// Campaign is a run of many seeds in a row.
type Campaign struct {
	Options
	First, Seeds uint64
	// Stride is the distance from one seed to the next, if that is not 1.
	Stride  uint64
	Workers int
	// Finished, if set, is told of each seed, by one worker at a time.
	Finished func(Result)
}

// Summary adds up a campaign's results.
type Summary struct {
	Seeds, Events uint64
	Simulated     time.Duration
	Reached       [states]uint64 // seeds, by State
	Failures      []Result       // by seed
	// Slowest is the seed whose writes took longest to resume.
	Slowest Result
}

// Run plays the seeds until they are done, too many have failed, or ctx ends.
func (c Campaign) Run(ctx context.Context) Summary {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		summary Summary
		mu      sync.Mutex
		taken   atomic.Uint64
		workers sync.WaitGroup
	)
	for range c.Workers {
		workers.Go(func() {
			for ctx.Err() == nil {
				i := taken.Add(1) - 1
				if i >= c.Seeds {
					return
				}
				result := Run(c.First+i*max(c.Stride, 1), c.Options)
				mu.Lock()
				if summary.add(result); len(summary.Failures) >= maxFailures {
					stop()
				}
				if c.Finished != nil {
					c.Finished(result)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Events += r.Events
	s.Simulated += r.Simulated
	for state, reached := range r.Reached {
		if reached {
			s.Reached[state]++
		}
	}
	if r.Failure != nil {
		s.Failures = append(s.Failures, r)
	}
	if r.Resumed > s.Slowest.Resumed {
		s.Slowest = r
	}
}
