package wait

import (
	"sync/atomic"
	"time"
)

// phase is the clock that Round goes by, less the time of day.
var phase atomic.Int64

// AlignRounds takes a reading of the clock by which the process already wakes.
func AlignRounds(now time.Duration) { phase.Store(int64(now) - time.Now().UnixNano()) }

// Round returns how long it is until the next multiple of the period, passing over one that is very near.
// Loops that rest for that long wake together. Waking an idle process costs far more than such a loop's work.
func Round(period time.Duration) time.Duration {
	near := period / 16 // A timer may end a little early by that clock.
	now := time.Duration(time.Now().UnixNano() + phase.Load()).Abs()
	return period + near - (now+near)%period
}
