package drill

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

const (
	corePace = 10 * time.Millisecond
	// leastStall is more than a thread that has slept usually waits for a core that is merely busy.
	leastStall = 50 * time.Millisecond
)

// CoreStall is a time in which a thread that was due to run on a core did not.
type CoreStall struct {
	Core int          `json:"core"`
	From history.Time `json:"from"`
	To   history.Time `json:"to"`
}

// ProbeCores pins a thread to each core that this process may use, and reports their stalls one at a time until ctx ends.
func ProbeCores(ctx context.Context, report func(CoreStall)) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	// Otherwise a probe could wait in Go's scheduler for one whose core stands still.
	runtime.GOMAXPROCS(allowed.Count() + 2)
	var reporting sync.Mutex
	probes, ctx := errgroup.WithContext(ctx)
	for core, left := 0, allowed.Count(); left > 0; core++ {
		if !allowed.IsSet(core) {
			continue
		}
		left--
		probes.Go(func() error {
			return probeCore(ctx, core, func(s CoreStall) {
				reporting.Lock()
				defer reporting.Unlock()
				report(s)
			})
		})
	}
	return probes.Wait()
}

func probeCore(ctx context.Context, core int, report func(CoreStall)) error {
	runtime.LockOSThread() // It is never unlocked, so that the pinned thread ends with the probe.
	var only unix.CPUSet
	only.Set(core)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		return fmt.Errorf("pinning a probe to core %d: %w", core, err)
	}
	pace := unix.NsecToTimespec(int64(corePace))
	for ctx.Err() == nil {
		from := history.Now()
		unix.Nanosleep(&pace, nil) // The kernel wakes this very thread. Go's timers would pass through another core.
		if to := history.Now(); to.Sub(from) >= leastStall {
			report(CoreStall{core, from, to})
		}
	}
	return nil
}
