package pace

import (
	"testing"
	"time"
)

func TestMeterFollowsTheRateAndForgetsIt(t *testing.T) {
	meter := Meter{Horizon: 10 * time.Millisecond}
	var rate float64
	now := time.Now()
	for range 100 {
		now = now.Add(time.Millisecond)
		rate = meter.Add(now, 25)
	}
	if rate < 24000 || rate > 27000 {
		t.Errorf("25 items a millisecond measured as %.0f a second", rate)
	}
	if rate = meter.Add(now.Add(time.Second), 1); rate > 101 {
		t.Errorf("one item after a quiet second measured as %.0f a second", rate)
	}
}
