package wait

import (
	"time"

	"github.com/tallow-arcade/picket/internal/leaseclock"
)

// Round returns how long it is until the lease clock next shows a multiple of the period, passing over one that is very near.
// Loops that rest for that long wake together, and with the node's beats. Waking an idle process costs far more than such a loop's work.
func Round(period time.Duration) time.Duration {
	near := period / 16 // Go's timers are slewed, so one may end a little early.
	return period + near - (leaseclock.Now()+near)%period
}
