package drill

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

// standstill is a time in which something stood still.
type standstill struct {
	from, to history.Time
	what     string
}

func (s standstill) length() time.Duration { return s.to.Sub(s.from) }

// stalls is a list of them. It is safe for concurrent use.
type stalls struct {
	mu   sync.Mutex
	list []standstill
}

func (s *stalls) add(one standstill) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = append(s.list, one)
}

// overlapping returns, whole, the stalls that have a part in the span.
func (s *stalls) overlapping(from, to history.Time) (found []standstill) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, each := range s.list {
		if each.to >= from && each.from <= to {
			found = append(found, each)
		}
	}
	return found
}

const (
	corePace = 10 * time.Millisecond
	// leastStall is more than a thread that has slept waits for a core that is merely busy.
	leastStall = 50 * time.Millisecond
)

// watchCores notes when the host stops any core that the drill may use, and so whatever runs on it.
// No node could be asked: one that had stopped itself would say the same.
func (r *run) watchCores() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core, left := 0, allowed.Count(); left > 0; core++ {
		if allowed.IsSet(core) {
			left--
			pinned := make(chan error)
			r.background(func(ctx context.Context) { r.watchCore(ctx, core, &allowed, pinned) })
			if err := <-pinned; err != nil {
				return fmt.Errorf("pinning a probe to core %d: %w", core, err)
			}
		}
	}
	return nil
}

func (r *run) watchCore(ctx context.Context, core int, allowed *unix.CPUSet, pinned chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var only unix.CPUSet
	only.Set(core)
	pinned <- unix.SchedSetaffinity(0, &only)
	defer unix.SchedSetaffinity(0, allowed)

	pace := unix.NsecToTimespec(int64(corePace))
	for last := history.Now(); ctx.Err() == nil; {
		unix.Nanosleep(&pace, nil) // The kernel wakes this very thread. Go's timers would pass through another core.
		now := history.Now()
		if now.Sub(last) >= leastStall {
			r.timeline.hostStalls.add(standstill{last, now, fmt.Sprint("core ", core)})
		}
		last = now
	}
}

// hostExplains reports whether some core stood still for long enough to make a node seem silent, within a lease before that time.
func (r *run) hostExplains(removal history.Time) bool {
	return slices.ContainsFunc(r.timeline.hostStalls.overlapping(removal.Add(-r.leases(1)), removal), func(s standstill) bool { return s.length() >= r.leases(0.5) })
}

// printStalls names the longest of them, in the order of their times.
func printStalls(w io.Writer, heading string, all []standstill, start history.Time) {
	const mostNamed = 8
	if len(all) == 0 {
		fmt.Fprintf(w, "%s: none of %v or more\n", heading, leastStall)
		return
	}
	longest := slices.SortedStableFunc(slices.Values(all), func(a, b standstill) int { return int(b.length() - a.length()) })
	longest = longest[:min(len(longest), mostNamed)]
	slices.SortStableFunc(longest, func(a, b standstill) int { return int(a.from.Sub(b.from)) })
	fmt.Fprintf(w, "%s: %d, of which the longest were\n", heading, len(all))
	for _, s := range longest {
		fmt.Fprintf(w, "    %s for %v at %.1fs\n", s.what, s.length().Round(time.Millisecond), s.from.Sub(start).Seconds())
	}
}
