package leaseclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// On macOS, CLOCK_MONOTONIC_RAW is mach_continuous_time, which goes on while the machine sleeps.
func unslewed() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t); err != nil {
		panic(err)
	}
	return time.Duration(t.Nano())
}

func suspended() time.Duration { return 0 }
