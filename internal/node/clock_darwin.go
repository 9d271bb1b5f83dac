package node

import (
	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/chain"
)

// now reads the clock that leases are counted on (L2). On macOS, CLOCK_MONOTONIC_RAW is mach_continuous_time,
// which goes on while the machine sleeps. Go's own monotonic clock does not, which would stretch a lease.
func now() chain.Time {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t); err != nil {
		panic(err)
	}
	return chain.Time(t.Nano())
}
