package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// resizing is the story of an operator who, amid the faults, keeps changing replicas and min-replicas (L8).
// The last that the managers took stay, and the calm goes by those.
func (w *world) resizing() {
	w.boot()
	w.changeSizes()
	w.injectFaults(append(slices.Clone(faults), (*world).resizeUnheard, (*world).resizeUnheard, (*world).resizeUnheard))
	w.calm()
}

func (w *world) drawSizes() view.Sizes {
	replicas := oneOf(w, 1, 2, 3, 3, 4, 5, 5, 5, min(w.shape.nodes, 7))
	return view.Sizes{Replicas: replicas, MinReplicas: min(oneOf(w, 1, 1, 2, 2, 3), replicas)}
}

func (w *world) setSizes(sizes view.Sizes) {
	m := &w.manager
	settings := m.state.Settings
	settings.Replicas, settings.MinReplicas = sizes.Replicas, sizes.MinReplicas
	if m.command(func() ([]plan.Change, error) { return plan.Configure(m.state, settings) }) {
		w.tracef("the sizes are now %+v", sizes)
		w.shape.settings = m.state.Settings
	}
}

func (w *world) changeSizes() {
	w.after(w.upTo(w.leases(5)), func() {
		if !w.nemesis.over {
			w.setSizes(w.drawSizes())
			w.changeSizes()
		}
	})
}

// resizeUnheard splits the nodes just as the sizes change, with the managers on one side. The
// other side then has the old sizes, or has had the new settings but not the view that follows them.
func (w *world) resizeUnheard(victims []*node) {
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(victims, n) })
	if w.chance(0.5) {
		victims, others = others, victims
	}
	w.setSizes(w.drawSizes())
	w.after(w.upTo(oneOf(w, w.shape.latency, 60*ms)), func() {
		if !w.nemesis.over {
			w.cutBothWays(others, append(slices.Clone(victims), nil), w.leases(oneOf(w, 1.5, 4)))
		}
	})
}
