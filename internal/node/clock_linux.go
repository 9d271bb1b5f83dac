package node

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/chain"
)

// now reads the clock that leases are counted on (L2). Go's own monotonic clock
// stands still while the machine is suspended, which would stretch a lease.
func now() chain.Time {
	var t unix.Timespec
	// A raw call, since it cannot block.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0); err != 0 {
		panic(err)
	}
	return chain.Time(t.Nano())
}
