package move

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// A source holds back the writes of the moving slots while their copy does not gain on them (S2). No safety rests on that.

const (
	// longestSlowing is how long they wait at a time. With a drain and a freeze after it, that is still within a write's patience.
	longestSlowing = 250 * time.Millisecond
	// farBehindBytes is what a copy that still has rows to fetch may lack, before it has to gain.
	farBehindBytes = maxTappedBytes / 8
)

// keepPace is given the changes that the target is about to get. Once the rows are all copied, writes that wait do so until the freeze.
func (g *Responder) keepPace(changes []kv.Batch) {
	lacks := 0
	for _, batch := range changes {
		lacks += len(batch)
	}
	gains := len(changes) <= lastBatches || lacks < g.lacked*3/4
	g.lacked = lacks
	if !gains && (g.walked || lacks > farBehindBytes) {
		g.slow(g.move.Slots)
	} else if !g.walked {
		g.stopSlowing()
	}
}

func (m *Mover) slow(slots view.Range) {
	until := m.Now() + m.Map().Timing().Transfer(longestSlowing)
	m.With(func(r *chain.Replica) {
		if m.slowedUntil.CompareAndSwap(0, int64(until)) {
			r.Slow(m.Now(), slots)
		}
	})
}

func (m *Mover) stopSlowing() {
	if m.slowedUntil.Load() != 0 {
		m.With(func(r *chain.Replica) {
			m.slowedUntil.Store(0)
			r.Slow(m.Now(), view.NoSlots)
		})
	}
}

func (m *Mover) slowedTooLong() bool {
	until := chain.Time(m.slowedUntil.Load())
	return until != 0 && m.Now() >= until
}
