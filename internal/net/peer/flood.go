package peer

import (
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

const floodSample = time.Second / 2

// traffic is what all links have carried since the last sample.
type traffic struct {
	sent, received atomic.Int64
	filled         atomic.Bool // some link has had an Excess
	sampledAt      chain.Time
}

// Flooded ends a sample if that is due. It reports whether a link was full in it, while the node sent far more than it
// received. Under an even load it does not, so full links then show that its network is slow (A1). It is not safe for concurrent use.
func (m *Mesh) Flooded(now chain.Time) bool {
	t := &m.traffic
	if now-t.sampledAt < floodSample {
		return false
	}
	t.sampledAt = now
	sent, received, filled := t.sent.Swap(0), t.received.Swap(0), t.filled.Swap(false)
	return filled && sent > 2*received
}
