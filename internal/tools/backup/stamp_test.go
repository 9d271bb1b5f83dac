package backup

import (
	"testing"
	"time"
)

func exactly(at time.Time) timeRange { return timeRange{Earliest: at, Latest: at} }

func TestACutHasTheClustersTimeIfTheCommandsIsWrong(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	right, ahead := exactly(now), exactly(now.Add(time.Minute))
	for name, c := range map[string]struct {
		own, want time.Duration
		heads     []timeRange
	}{
		"the command is ahead":  {time.Hour, 0, []timeRange{ahead, right, {}, right}},
		"the command is behind": {-time.Hour, 0, []timeRange{right}},
		"some heads are ahead":  {5 * time.Millisecond, 5 * time.Millisecond, []timeRange{ahead, ahead, right}},
		"no head says":          {time.Hour, time.Hour, []timeRange{{}}},
	} {
		if off := stampOf(now.Add(c.own), c.heads).Sub(now); off != c.want+time.Millisecond {
			t.Errorf("%s, and the cut is off by %v", name, off)
		}
	}
}

func TestACutIsNamedByTheCommandsClock(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	if s := newStamp(now.Add(time.Hour), []timeRange{exactly(now)}); s.at.Sub(now) != time.Hour+time.Millisecond || s.skew != -time.Hour {
		t.Errorf("a command that is an hour ahead of %v stamps %v, with a skew of %v", now, s.at, s.skew)
	}
}
