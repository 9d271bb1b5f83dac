package sim

import (
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The planner makes every chain in one region a star, but a replica must be safe in any shape, after any other. So some
// seeds tell the replicas of other shapes than the planner chose. All hear the same of one view.

// shaped returns the assignment as this seed's replicas are to see it.
func (w *world) shaped(a *view.Assignment) *view.Assignment {
	shaped := *a
	shaped.View = *w.shapedView(&a.View)
	return &shaped
}

// hasOnlyLines reports whether the seed stands for a cluster that has yet to be upgraded.
func (w *world) hasOnlyLines() bool { return w.result.Seed%7 < 2 }

// shapedView keeps the planner's shape in three seeds of seven, has only lines in two, and draws each view's in the rest.
func (w *world) shapedView(v *view.View) *view.View {
	shaped := *v
	switch {
	case w.hasOnlyLines():
		shaped.Star = false
	case w.result.Seed%7 < 4:
		shaped.Star = rand.NewPCG(w.result.Seed, uint64(v.Chain)<<48^uint64(v.Number)).Uint64()%2 == 0
	}
	return &shaped
}
