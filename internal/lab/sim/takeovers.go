package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// This file stages takeovers (V7) that chance alone brings about only once in thousands of seeds.

// holdUpATakeover leaves the leader with two members of a chain. It loses all other nodes,
// so that its takeover has to wait. The result is the nodes that it has lost, and the first is a member.
func (w *world) holdUpATakeover(lasts time.Duration) (stranded []*node) {
	members := oneOf(w, w.chains...).current.Members
	if len(members) < 3 {
		return nil
	}
	order := w.rand.Perm(len(members))
	member := func(i int) *node { return w.byName[members[order[i]].Node] }
	kept := []*node{nil, member(0), member(1)}
	stranded = []*node{member(2)}
	for _, n := range w.nodes {
		if !slices.Contains(kept, n) && n != stranded[0] {
			stranded = append(stranded, n)
		}
	}
	w.cutBothWays(stranded, kept, lasts)
	return stranded
}

// loseWitnessesAmidATakeover has witnesses give long promises, and then die and be declared lost while the lease is short (L7).
func (w *world) loseWitnessesAmidATakeover() {
	w.run(w.leases(1.3))
	w.setLease(w.leases(2))
	w.run(w.leases(0.5))
	stranded := w.holdUpATakeover(w.leases(6))
	if stranded == nil {
		return
	}
	w.setLease(w.leases(0.4))
	w.run(w.leases(0.5) + w.upTo(w.leases(2)))
	w.destroy(slices.DeleteFunc(stranded[1:], func(n *node) bool { return !slices.Contains(w.panel.witnesses, n.info.Name) }))
	w.run(w.leases(2))
}

// callOffATakeover brings the members back once their view is barred. No arbiter promises for that view again, so another must follow.
func (w *world) callOffATakeover() {
	w.run(w.leases(1.3))
	lasts := w.leases(1) + w.upTo(w.leases(1))
	w.holdUpATakeover(lasts)
	w.run(lasts)
	barred := func() int {
		return slices.IndexFunc(w.manager.state.Chains, func(c *plan.Chain) bool { return c.Bar > 0 && c.Bar == c.View.Number })
	}
	if !w.runUntil(w.leases(mendWithin), func() bool { return barred() < 0 }) {
		w.fail(Recovers, "chain %d stays in a barred view", barred())
	}
}

// changeWitnessesAtRest sees that views come to name the new witnesses, though nothing else calls for a view.
func (w *world) changeWitnessesAtRest() {
	w.run(w.leases(1.3))
	w.appointWitnesses()
	stale := func() int {
		return slices.IndexFunc(w.manager.state.Chains, func(c *plan.Chain) bool { return !slices.Equal(c.View.Arbiters.Witnesses, w.panel.witnesses) })
	}
	if !w.runUntil(w.leases(mendWithin), func() bool { return stale() < 0 }) {
		w.fail(Recovers, "chain %d keeps its old witnesses", stale())
	}
}
