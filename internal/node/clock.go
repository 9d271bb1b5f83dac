package node

import (
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/leaseclock"
)

func now() chain.Time { return leaseclock.Now() }

// standstill is none if the clock could not time one (R6).
func standstill() chain.Standstill {
	if leaseclock.Coarse() {
		return chain.Standstill{}
	}
	return chain.DefaultStandstill
}

// readTimeOfDay notes how far the time of day is from the lease clock. A thread that
// is held up between the two readings would get that wrong, so it then reads again.
func (n *node) readTimeOfDay() {
	for {
		before, day := now(), time.Duration(time.Now().UnixNano())
		if after := now(); after-before < time.Millisecond {
			if n.ClockSkew != nil {
				day += n.ClockSkew()
			}
			n.clockOffset.Store(int64(day - after))
			return
		}
	}
}
