package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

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

// watchCores notes when the host stops any core that the drill may use, and so whatever runs on it. No node could be asked,
// since one that had stopped itself would say the same. The probes have a process of their own, so that no client delays them.
func (r *run) watchCores() error {
	probes := exec.Command(r.cluster.Config().Binary, "cores")
	probes.Stderr = os.Stderr
	input, err := probes.StdinPipe()
	if err != nil {
		return err
	}
	output, err := probes.StdoutPipe()
	if err == nil {
		err = probes.Start()
	}
	if err != nil {
		return err
	}
	r.background(func(ctx context.Context) {
		defer probes.Wait()
		context.AfterFunc(ctx, func() { input.Close() })
		for lines := json.NewDecoder(output); ; {
			var s CoreStall
			if lines.Decode(&s) != nil {
				return
			}
			r.timeline.hostStalls.add(standstill{s.From, s.To, fmt.Sprint("core ", s.Core)})
		}
	})
	return nil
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
