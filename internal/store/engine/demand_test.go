package engine

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/store/pacer"
)

func TestDemandOutrunsTheRowsAndHasNoLimitForAFlush(t *testing.T) {
	demand, now := newDemand(), time.Now()
	if got := demand.fileRate(now); got != minFileRate {
		t.Errorf("with no rows, the rate is %v", got)
	}
	const rate = 10 * minFileRate
	for range 200 {
		now = now.Add(10 * time.Millisecond)
		demand.noteRows(now, rate/100)
	}
	usual := demand.fileRate(now)
	if usual <= 2*rate || usual > 3*rate {
		t.Errorf("after two seconds of a flood, the rate is %v times the flood's", usual/rate)
	}
	demand.depth.Store(2 * tooDeep)
	if got := demand.fileRate(now); got < 3*usual || got > 5*usual {
		t.Errorf("with the first level twice too deep, the rate is %v times the usual", got/usual)
	}
	demand.hurry(func() error {
		if got := demand.fileRate(now); got != pacer.Unlimited {
			t.Errorf("a flush that is waited for has a rate of %v", got)
		}
		return nil
	})
}
