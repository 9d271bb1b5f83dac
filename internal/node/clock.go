package node

import (
	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/chain"
)

// now reads the clock that leases are counted on (L2). Go's own monotonic clock
// stands still while the machine is suspended, which would stretch a lease.
func now() chain.Time {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic(err)
	}
	return chain.Time(t.Nano())
}
