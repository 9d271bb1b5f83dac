package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// This file has the faults in which a member answers every ask, and yet stops its chain (M10).

// slowRegion has the round trips to a region, other than the leader's, take about a lease.
func (w *world) slowRegion() {
	g := &w.geography
	region := oneOf(w, slices.DeleteFunc(slices.Clone(regionNames), func(name string) bool { return name == g.leaderIn })...)
	for _, o := range w.chains {
		others := slices.DeleteFunc(o.current.Nodes(), func(name string) bool { return w.byName[name].info.Region == region })
		if 2*len(others) <= len(o.current.Members) {
			return // Nodes have been lost elsewhere, and M2 would rightly keep this region's members.
		}
	}
	w.tracef("the region %s turns slow", region)
	g.slow, g.slowTrip = region, w.leases(oneOf(w, 1, 1.6))
	w.checkLeftOut(func(n *node) bool { return n.info.Region == region })
}

// jamNode has one node's links lose every message that has entries.
func (w *world) jamNode() {
	w.network.jammed = oneOf(w, w.nodes...)
	w.tracef("the links of %v lose large packets", w.network.jammed)
	w.checkLeftOut(func(n *node) bool { return n == w.network.jammed })
	w.network.jammed = nil
	w.checkMending()
}

// passes reports whether a message is small enough for its link.
func (w *world) passes(from, to *node, m *chain.Message) bool {
	return len(m.Entries) == 0 || w.network.jammed != from && w.network.jammed != to
}

// checkLeftOut requires that the chains go on without these nodes in the promised time, and do not take them back.
func (w *world) checkLeftOut(hinders func(*node) bool) {
	hindered := func(o *oracle) bool {
		return slices.ContainsFunc(o.current.Members, func(m view.Member) bool { return hinders(w.byName[m.Node]) })
	}
	w.checkNoneStays(hindered)
	if w.runUntil(w.leases(12), func() bool { return slices.ContainsFunc(w.chains, hindered) }) {
		w.fail(Resumes, "chain %d has taken back a member that stops it", slices.IndexFunc(w.chains, hindered))
	}
	w.checkResumption()
}
