package leaseclock

import (
	"testing"
	"time"
)

func TestQuickClockIsNeverEarly(t *testing.T) {
	for start := Now(); Now() < start+3*anchorLife; {
		if before, quick := Now(), NoEarlierThanNow(); quick < before {
			t.Fatalf("it is %v early", before-quick)
		}
	}
}

func TestAnchorIsNotTrustedAcrossASuspend(t *testing.T) {
	const ms = time.Millisecond
	a := &anchor{monotonic: time.Second, wall: time.Hour, lease: time.Minute}
	for name, c := range map[string]struct {
		monotonic, wall time.Duration
		trusted         bool
	}{
		"in step":                    {ms, ms, true},
		"suspended":                  {ms, 2 * ms, false},
		"the time of day set back":   {ms, -time.Minute, false},
		"paused, or merely long ago": {anchorLife, anchorLife, false},
	} {
		if _, trusted := a.project(a.monotonic+c.monotonic, a.wall+c.wall); trusted != c.trusted {
			t.Errorf("%s: trusted is %v", name, trusted)
		}
	}
}

func TestQuickClockAllowsForASlew(t *testing.T) {
	const passed, slewed = 10 * time.Millisecond, 9 * time.Millisecond
	if lease, _ := new(anchor).project(slewed, slewed); lease < passed {
		t.Errorf("%v count as %v", passed, lease)
	}
}

func TestACoarseClockIsNoticed(t *testing.T) {
	for step, coarse := range map[time.Duration]bool{time.Nanosecond: false, time.Microsecond: false, time.Millisecond: true} {
		var now time.Duration
		if isCoarse(func() time.Duration { now += 100; return now.Truncate(step) }) != coarse {
			t.Errorf("steps of %v: coarse is %t", step, !coarse)
		}
	}
}
