package node

import (
	"testing"
	"time"
)

func TestQuickClockIsNeverEarly(t *testing.T) {
	for start := now(); now() < start+3*anchorLife; {
		if before, quick := now(), noEarlierThanNow(); quick < before {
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
