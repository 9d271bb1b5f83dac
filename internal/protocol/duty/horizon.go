package duty

import (
	"cmp"
	"math"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// horizon is the head's part in forgetting old request IDs (W6).
type horizon struct {
	settings func() view.Settings
	started  bool          // this head has made sure that the chain has a horizon
	raisedAt time.Duration // on the steady clock; or when it started
	// hurry, unless it is 0, is the wait for the next raise. It doubles until it is the usual one. A head gets credit
	// only for its own time, so a chain whose heads never last for the usual wait would forget nothing.
	hurry time.Duration
}

func (h *horizon) usualWait() time.Duration {
	settings := h.settings()
	return max(min(settings.RequestRetention/16, 5*time.Minute), settings.Lease/8)
}

// Due is rarely true, since each raise is an entry and a range deletion.
func (h *horizon) Due(turn kv.Turn) bool {
	return !h.started && turn.Earliest() > 0 || turn.Steady-h.raisedAt >= min(cmp.Or(h.hurry, math.MaxInt64), h.usualWait())
}

// Execute follows the chain's time, but at no more than twice the speed of the steady clock. Even
// if most members' clocks jump a year ahead, no ID is forgotten early by more than the time for which they stay wrong.
func (h *horizon) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	if turn.Earliest() <= 0 { // The node has no time to trust yet (E1).
		h.raisedAt = turn.Steady
		return nil
	}
	var elapsed time.Duration
	if h.started {
		elapsed = turn.Steady - h.raisedAt
	}
	h.started, h.raisedAt = true, turn.Steady

	current, retention := command.Horizon(state), h.settings().RequestRetention
	if current.IsZero() {
		// One manager's clock gave the time of creation. Were that ahead, every fresh ID would be refused.
		start := h.settings().Created
		if now := turn.Earliest().Time(); now.Before(start) {
			start = now
		}
		return command.RaiseHorizon(state, start.Add(-retention))
	}
	lag := turn.Earliest().Time().Add(-retention).Sub(current)
	if h.hurry = 0; lag > 2*h.usualWait() {
		h.hurry = max(elapsed+elapsed, h.settings().Lease/4)
	}
	if step := min(lag, 2*elapsed); step > 0 {
		return command.RaiseHorizon(state, current.Add(step))
	}
	return nil
}

func (*horizon) Logged(kv.Entry) {}
