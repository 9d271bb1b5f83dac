package duty

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// running logs how long the chain has run, by which the feed ages (F4). It rides on another
// duty's turns, so that it wakes no idle chain's disks by itself.
//
// A head counts only from its own first turn. So no stretch of time is counted twice, or before an entry that precedes it.
type running struct {
	chain.Duty
	started   bool
	countedTo time.Duration // on the steady clock
}

func (r *running) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	effects := r.Duty.Execute(state, turn)
	if r.started {
		effects = kv.WithRunningTime(turn.Steady-r.countedTo, effects)
	}
	r.started, r.countedTo = true, turn.Steady
	return effects
}
