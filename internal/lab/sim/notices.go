package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// spreadNotices is the leader's part of M11.
func (m *manager) spreadNotices() {
	pending, seen := m.seen.PendingNotices(m.state), m.seen
	if len(pending) == 0 {
		return
	}
	told := memory{m.state.History(), m.state}
	for _, n := range m.nodes {
		if pending[n.info.Name] != nil {
			m.transmit(nil, n, func() {
				if n.remember(told) {
					m.transmit(n, nil, func() { seen.HearStored(n.info.Name, told.state) })
				}
			})
		}
	}
}

// remember stores a map's history at once, and reports whether the node's own has not forked from it.
func (n *node) remember(told memory) bool {
	history, ok := n.memory.history.Follow(told.history)
	if !ok || n.memory.state == nil {
		return false
	}
	if history.Version > n.memory.history.Version {
		n.memory = told
	}
	n.disk.memory = n.memory
	return true
}

// declareWitnessesLost is the operator that a chain needs if it has lost a member along with too many witnesses.
// It goes by who is truly dead, so a chain that waits for any other reason gets no help.
func (w *world) declareWitnessesLost() {
	m := &w.manager
	for _, c := range m.state.Chains {
		for _, arbiters := range []view.Arbiters{c.View.Arbiters, c.Outgoing} {
			if dead := w.tooManyDead(c, arbiters.Witnesses); len(dead) > 0 &&
				m.command(func() ([]plan.Change, error) { return plan.MarkLost(m.state, m.seen, dead, m.time()) }) {
				w.tracef("the witnesses %v are declared lost", dead)
				w.reach(WitnessesDeclaredLost)
			}
		}
	}
}

// tooManyDead returns the dead witnesses, if a member is dead too, and the living are too few for M11.
func (w *world) tooManyDead(c *plan.Chain, witnesses []string) []string {
	isUp := func(name string) bool { return w.byName[name].up }
	witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return w.manager.state.Nodes[name].Lost })
	dead := slices.DeleteFunc(slices.Clone(witnesses), isUp)
	if 2*len(dead) < len(witnesses) || !slices.ContainsFunc(c.View.Members, func(m view.Member) bool { return !isUp(m.Node) }) && !c.Recovering {
		return nil
	}
	living := 0
	for _, m := range c.View.Members {
		if isUp(m.Node) && m.Since <= c.Opened {
			living++
		}
	}
	if 2*len(dead) == len(witnesses) && 2*living > max(len(c.View.Members), w.sizesOf(&c.View).Replicas, c.OutgoingSizes.Replicas) {
		return nil
	}
	return dead
}
