package leaseclock

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheClockIgnoresASlewAndCountsASuspend(t *testing.T) {
	kernel := readClock
	defer func() {
		readClock = kernel
		atStart = suspended()
		knownSuspended.Store(0)
		lastAnchor.Store(nil)
	}()
	var awake, asleep time.Duration
	readClock = func(id uintptr) time.Duration {
		slewed := awake - awake/12
		return map[uintptr]time.Duration{unix.CLOCK_MONOTONIC_RAW: awake, unix.CLOCK_MONOTONIC: slewed, unix.CLOCK_BOOTTIME: slewed + asleep}[id]
	}
	atStart = suspended()
	read := func() time.Duration {
		lastAnchor.Store(nil) // Go's own clocks are not faked, so they cannot end its life.
		return Now()
	}
	start := read()
	if awake += 12 * time.Second; read()-start != awake {
		t.Errorf("%v under a slew count as %v", awake, read()-start)
	}
	if asleep += time.Minute; read()-start != awake+asleep {
		t.Errorf("%v with a suspend count as %v", awake+asleep, read()-start)
	}
}
