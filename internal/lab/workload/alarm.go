package workload

import "time"

// An alarm wakes a lane on time. Go's own timers are up to a millisecond late on
// Linux, which is ten times the latency of a read.
type alarm struct {
	now   func() time.Duration
	timer fineTimer
	early time.Duration
}

func newAlarm(now func() time.Duration, rate float64) *alarm {
	// Even the kernel's timer takes a while to wake an idle core. At a light
	// load, a lane can afford to wake that much early and spin through the rest.
	const wakeUp, lightLoad = 80 * time.Microsecond, 2500
	a := &alarm{now: now, timer: newFineTimer()}
	if rate <= lightLoad {
		a.early = wakeUp
	}
	return a
}

func (a *alarm) sleepUntil(when time.Duration) {
	if wait := when - a.early - a.now(); wait > 0 {
		a.timer.sleep(wait)
	}
	for a.now() < when {
	}
}

func (a *alarm) close() { a.timer.close() }
