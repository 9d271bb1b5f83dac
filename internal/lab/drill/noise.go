package drill

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Noise does on purpose what a shared host does now and then, beside the drill's own faults.
// It excuses no answer, and lengthens a time limit only by the stalls that it made in that span.

// disturbance is one stall of the noise.
type disturbance struct {
	after, lasts time.Duration
	kind         disturbanceKind
	victim       uint // counts round the processes
}

type disturbanceKind int

const (
	freezeOne disturbanceKind = iota
	freezeAll
	holdSyncs
)

func drawDisturbance(random *rand.Rand) disturbance {
	between := func(least, most int) time.Duration {
		return time.Duration(least+random.IntN(most-least+1)) * time.Millisecond
	}
	d := disturbance{after: between(1000, 3000), victim: random.Uint()}
	switch tenth := random.IntN(10); {
	case tenth < 7:
		d.kind, d.lasts = freezeOne, between(50, 400)
	case tenth < 9:
		d.kind, d.lasts = holdSyncs, between(200, 800)
	default:
		d.kind, d.lasts = freezeAll, 800*time.Millisecond
	}
	return d
}

// makeNoise has its own stream of random draws, so that the drill's seed gives the same faults with it and without.
func (r *run) makeNoise(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.options.Noise, 1))
	for d := drawDisturbance(random); wait.Sleep(ctx, d.after); d = drawDisturbance(random) {
		victims, what := r.everyone(), "every process frozen"
		switch d.kind {
		case freezeOne:
			victim := victims[d.victim%uint(len(victims))]
			victims, what = group{victim}, victim.Name+" frozen"
		case holdSyncs:
			what = "every node's syncs held"
		}
		began, ends := history.Now(), time.Now().Add(d.lasts)
		r.timeline.noise.add(standstill{began, began.Add(d.lasts), what})
		r.note("noise: %s for %v", what, d.lasts)
		if d.kind == holdSyncs {
			r.board.Change(r.nodes().names(), func(_ string, faults *fault.Faults) { faults.SyncsHeldUntil = ends })
			wait.Sleep(ctx, time.Until(ends))
			continue
		}
		victims.each((*cluster.Process).Freeze)
		wait.Sleep(ctx, time.Until(ends))
		victims.each((*cluster.Process).Thaw)
	}
}

// noiseIn returns for how much of a span the noise stalled something. Its stalls never overlap.
func (r *run) noiseIn(from, to history.Time) (total time.Duration) {
	for _, s := range r.timeline.noise.overlapping(from, to) {
		total += min(s.to, to).Sub(max(s.from, from))
	}
	return total
}

// inTime reports whether something that began at a time, and took so long, has kept a limit.
func (r *run) inTime(began history.Time, took, limit time.Duration) bool {
	return took <= limit || took-r.noiseIn(began, began.Add(took)) <= limit
}

// untilOver returns how much is left, at the least, of a limit that began at a time.
func (r *run) untilOver(began history.Time, limit time.Duration) time.Duration {
	now := history.Now()
	return limit + r.noiseIn(began, now) - now.Sub(began)
}

// waitOut waits for as long as the cluster is allowed to take.
func (r *run) waitOut(limit time.Duration) {
	began := history.Now()
	for left := limit; left > 0; left = r.untilOver(began, limit) {
		r.wait(left)
	}
}
