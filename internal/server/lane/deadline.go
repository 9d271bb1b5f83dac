package lane

import (
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// ErrDeadline ends a write whose client would rather have it refused than queued any longer.
const ErrDeadline chain.TryAgain = "the node is busy, and the write has not begun by its deadline"

// Deadline is shared by a run of one connection's writes, in any lanes. Once one of them has missed it, none starts.
// So those that take effect are the first of each slot's, and the client can send the rest again in their order (P5).
type Deadline struct {
	At     time.Duration
	missed bool
}

// MayWait is for a write that lacks a share of its node. If it may not wait for that, the deadline is missed.
// An idle node thus refuses nothing, whatever the client's clock says.
func (d *Deadline) MayWait(now time.Duration) bool {
	d.missed = d.missed || now >= d.At
	return !d.missed
}

func (d *Deadline) isMissed() bool { return d != nil && d.missed }
