package leaseclock

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readClock is replaced in tests, which must not slew the machine's clocks.
var readClock = func(id uintptr) time.Duration {
	var t unix.Timespec
	// A raw call, since it cannot block.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&t)), 0); err != 0 {
		panic(err)
	}
	return time.Duration(t.Nano())
}

func unslewed() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

// suspended is the difference of two clocks that are slewed alike. It errs low if the thread is held up, so it then reads again.
func suspended() time.Duration {
	best := time.Duration(math.MinInt64)
	for range 8 {
		before, boot, after := readClock(unix.CLOCK_MONOTONIC), readClock(unix.CLOCK_BOOTTIME), readClock(unix.CLOCK_MONOTONIC)
		if best = max(best, boot-after); after-before < anchorSlack {
			break
		}
	}
	return best
}
