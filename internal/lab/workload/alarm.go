package workload

import (
	"runtime"
	"time"
)

// An alarm wakes a lane on time. Go's own timers are up to a millisecond late on
// Linux, which is ten times the latency of a read.
type alarm struct {
	now   func() time.Duration
	timer fineTimer
	early time.Duration
}

func newAlarm(now func() time.Duration, tick time.Duration) *alarm {
	// Even the kernel's timer takes about this long to wake an idle core. A lane
	// that sends each request by itself wakes early, and spins through the rest.
	const wakeUp = 80 * time.Microsecond
	a := &alarm{now: now, timer: newFineTimer()}
	if tick < wakeUp {
		a.early = wakeUp
	}
	return a
}

func (a *alarm) sleepUntil(when time.Duration) {
	if wait := when - a.early - a.now(); wait > 0 {
		a.timer.sleep(wait)
	}
	for a.now() < when {
		runtime.Gosched()
	}
}

func (a *alarm) close() { a.timer.close() }
