package workload

import (
	"time"

	"github.com/tallow-arcade/picket/internal/wait"
)

// An alarm wakes a lane on time. Go's own timers are up to a millisecond late on
// Linux, which is ten times the latency of a read.
type alarm struct {
	now   func() time.Duration
	timer wait.FineTimer
	early time.Duration
}

func newAlarm(now func() time.Duration, rate float64) *alarm {
	// Even the kernel's timer takes a while to wake an idle core. At a light
	// load, a lane can afford to wake that much early and spin through the rest.
	const wakeUp, lightLoad = 80 * time.Microsecond, 2500
	a := &alarm{now: now, timer: wait.NewFineTimer()}
	if rate <= lightLoad {
		a.early = wakeUp
	}
	return a
}

func (a *alarm) sleepUntil(when time.Duration) {
	if left := when - a.early - a.now(); left > 0 {
		a.timer.Sleep(left)
	}
	for a.now() < when {
	}
}

func (a *alarm) close() { a.timer.Close() }
