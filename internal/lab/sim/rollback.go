package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	rollBackStory                    = 170 // its stream of random draws
	firstRollBackSeed, rollBackEvery = 5, 8
)

// rollingBack is the story of managers that all return to an earlier state, with nothing to show it (M11).
// A chain first changes behind partitions. The managers then hear just the nodes that know no better.
func (w *world) rollingBack() {
	w.shape.settings.Chains, w.shape.settings.RestartFromMost = 1, w.chance(0.2)
	w.shape.thinkTime = 300 * ms
	w.boot()
	m, chain := &w.manager, w.chains[0]
	w.run(w.leases(3))
	if !chain.isWhole() {
		return
	}
	first := len(m.past) - 1
	m.tellsOnlyMembers = w.chance(0.5)
	for range oneOf(w, 1, 1, 2) {
		w.changeBehindPartition()
	}
	m.loseMajority()
	m.tellsOnlyMembers = false
	states := m.past[first:]
	noticed := slices.DeleteFunc(slices.Clone(states), func(s *plan.State) bool { return s.Chains[0].Notice == nil })
	old := oneOf(w, states[0], oneOf(w, states...), oneOf(w, append(noticed, states[0])...))
	issued := m.state.Chains[0].View.Number
	if !w.rollBackTo(old, w.unaware(old)) {
		return
	}
	if w.chance(0.3) { // That alone calls for a view.
		w.appointWitnesses()
	}
	for _, n := range w.nodes {
		if n.up && w.chance(oneOf(w, 0, 0, 0.5)) {
			n.crash()
		}
		if !n.up {
			n.start()
		}
	}
	w.runUntil(w.leases(6), func() bool { return m.state.Forgotten != "" || m.state.Chains[0].View.Number > issued })
}

// rollBackTo has managers with no majority return on an earlier state, beside only some nodes. It reports whether they did.
func (w *world) rollBackTo(old *plan.State, near []*node) bool {
	m := &w.manager
	w.part(near)
	w.run(w.leases(3)) // No report is then on its way, which would raise the alarm.

	w.tracef("the managers return to version %d, with %v", old.Version, old.Chains[0].View)
	issued, opened := m.state.Chains[0].View.Number, w.chains[0].current.Number
	if opened <= old.Chains[0].View.Number && issued > old.Chains[0].View.Number {
		return false // The forgotten views hold no write, and their numbers may be used again.
	}
	m.state, m.current, m.proposed, m.rolledBack = old, old.Map(), nil, true
	w.forgetBars()
	w.reachIf(opened > old.Chains[0].View.Number, OpenViewForgotten)
	m.elect()
	return true
}

// changeBehindPartition cuts some nodes off or kills them, and may change the witnesses just before.
func (w *world) changeBehindPartition() {
	if w.chance(0.3) {
		w.appointWitnesses()
	}
	nodes := shuffled(w, w.nodes)
	away := nodes[:1+w.rand.IntN(len(nodes)*2/3)]
	w.part(nodes[len(away):])
	if w.chance(0.25) || w.shape.settings.RestartFromMost {
		for _, n := range oneOf(w, away, nodes[len(away):]) {
			if n.up {
				n.crash()
				n.start()
			}
		}
	}
	if w.chance(0.2) { // The managers hear that these have restarted, and the nodes learn no more.
		w.network.cuts = w.network.cuts[1:]
	}
	w.run(w.leases(1) + w.upTo(w.leases(5)))
}

// part leaves the managers with these nodes alone.
func (w *world) part(near []*node) {
	far := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(near, n) })
	w.tracef("the managers have %v, and not %v", near, far)
	here, there := set(append(slices.Clone(near), nil)), set(far)
	w.network.cuts = []*cut{{there, here}, {here, there}}
}

// unaware returns the nodes that know of nothing later than this state.
func (w *world) unaware(s *plan.State) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return n.memory.history.Ahead(s.History()) || n.newestView(0).Number > s.Chains[0].View.Number
	})
}

// checkOneLine sees that no view takes the number of one that has opened, or of one before that.
func (o *oracle) checkOneLine(is *plan.Chain) {
	if o.manager.rolledBack && is.View.Number <= o.current.Number {
		o.fail(NoSecondHistory, "%v is issued, though %v has opened", is.View, o.current)
	}
}
