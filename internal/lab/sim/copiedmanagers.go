package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	copiedManagersStory                          = 170 // its stream of random draws
	firstCopiedManagersSeed, copiedManagersEvery = 29, 64
)

// copyingManagers has a chain go on without some members. The managers then return beside those, on copies from before (M11).
func (w *world) copyingManagers() {
	w.shape.settings.Chains = 1
	w.boot()
	m, chain := &w.manager, w.chains[0]
	w.run(w.leases(4))
	old, members := m.state, chain.current.Members
	if len(members) < 2 || old.Chains[0].Opened != old.Chains[0].View.Number {
		return
	}
	var left []*node
	for _, i := range w.rand.Perm(len(members))[:1+w.rand.IntN(len(members)-1)] {
		left = append(left, w.byName[members[i].Node])
	}
	rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(left, n) })
	managers := append([]*node{nil}, w.panel.managers...)
	part := func(a, b []*node) { w.network.cuts = []*cut{{set(a), set(b)}, {set(b), set(a)}} }

	part(left, slices.Concat(rest, managers))
	wentOn := func() bool {
		return !slices.ContainsFunc(left, func(n *node) bool { return chain.current.Names(n.info.Name) })
	}
	if !w.runUntil(w.leases(5), wentOn) {
		return
	}
	m.loseMajority()
	part(slices.Concat(left, managers), rest)
	w.run(w.leases(4)) // No report is then on its way, which would raise the alarm.

	w.tracef("the managers return on old copies, beside %v", left)
	m.state, m.current, m.proposed = old, old.Map(), nil
	for _, n := range w.panel.managers {
		n.startAsManager()
	}
	m.elect()
	m.seen.Doubt(w.leastDoubt(old.Chains[0], rest))
	if w.runUntil(w.leases(6), func() bool { return m.state.Chains[0].View.Number != old.Chains[0].View.Number }) {
		w.fail(NoSecondHistory, "%v follows a view that %v has followed", m.state.Chains[0].View, chain.current)
	}
}

// leastDoubt has one manager on its true disk, which has missed the change, wherever M11 allows for that.
func (w *world) leastDoubt(c *plan.Chain, silent []*node) plan.Replaced {
	witnesses := c.View.Arbiters.Witnesses
	heard := slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return slices.Contains(silent, w.byName[name]) })
	if 2*len(heard) < len(witnesses) {
		return plan.SeveralReplaced
	}
	return plan.AllReplaced
}
