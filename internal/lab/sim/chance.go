package sim

import (
	"time"
)

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// upTo returns a time in [0, d].
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// about returns a time within half of d.
func (w *world) about(d time.Duration) time.Duration { return d/2 + w.upTo(d) }

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }
