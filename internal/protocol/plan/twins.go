package plan

import (
	"cmp"
	"maps"
	"slices"
)

// Rule I9. A new process of a name proves that the last has ended only if both had one folder. One on another
// machine may run on a copy, and one that finds its folder restored does. While any member has stayed put the first
// processes lack it, and so lose their leases once the arbiters are barred.

// movedFrom returns Node.MovedFrom, given the node's record and its latest word.
func movedFrom(n Node, h *heard) string {
	switch {
	case h == nil:
	case (h.report.Restored || h.report.BeganEmpty) && h.report.Node.Addr != n.Addr: // At the same address, it has taken the first process's ports.
		return cmp.Or(n.MovedFrom, n.Machine, n.Addr)
	case h.report.Node.Machine != "" && h.report.Node.Machine != n.Machine:
		return cmp.Or(n.MovedFrom, n.Machine)
	}
	return n.MovedFrom
}

// mayRunTwice reports whether every member that a restart waits for has changed machine, and those
// that did not stop in order could hold a lease without those that did (L2, L5).
func (c *draft) mayRunTwice() bool {
	lost := c.those(func(m *member) bool { return m.node.Lost })
	moved, ended, sizes := c.moves()&^lost, c.ended(), c.binding()
	spared := lost
	if c.mostHaveRestarted() { // C8 does without the others, which may all be running with the first processes.
		spared |= c.running()
	}
	return moved&^ended != 0 && moved|spared == c.everyone() && ended.size() < max(sizes.Quorum(), sizes.MinReplicas)
}

// twinsNeedBar reports whether enough first processes may be running to hold leases from the arbiters (L5).
func (c *draft) twinsNeedBar() bool {
	suspects := c.moves() &^ c.ended() &^ c.those(func(m *member) bool { return m.node.Lost })
	stopped := c.everyone() &^ suspects &^ c.running()
	return suspects != 0 && stopped.size() < c.binding().Quorum() && !(c.leaseRuledOut(c.View.Arbiters) && c.leaseRuledOut(c.Outgoing))
}

// moves returns the members whose incarnations ran on machines that their nodes have left.
func (c *draft) moves() group {
	return c.those(func(m *member) bool { return movedFrom(m.node.Node, m.node.heard) != "" }) &^ c.alive()
}

// ended returns the members whose incarnations stopped in order on another machine.
func (c *draft) ended() group {
	return c.those(func(m *member) bool {
		return m.node.heard != nil && slices.Contains(m.node.heard.report.Ended, m.Incarnation)
	})
}

func (c *draft) diagnoseMove() Diagnosis {
	return Diagnosis{Health: Down, Problem: "its members have come back on other machines or on copies of their folders, and may still be running on the old ones",
		WaitingFor: c.names(c.moves() &^ c.ended()), Remedy: "stop those nodes on their old machines, or power these off, and then run `picket node moved`"}
}

// settleMoves forgets a node's move once no view names an incarnation from before it.
func (p *planner) settleMoves(s *State) (changes []Change) {
	settled := map[string]bool{}
	for _, n := range p.nodes {
		// A record that register is changing waits for the next round.
		if record := s.Nodes[n.Name]; record.MovedFrom != "" && n.reached && record.NodeInfo == n.heard.report.Node && !record.Lost {
			settled[n.Name] = true
		}
	}
	if len(settled) == 0 {
		return nil
	}
	for _, c := range p.chains {
		for _, name := range c.names(c.moves()) {
			delete(settled, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(settled)) {
		from := s.Nodes[name]
		to := from
		to.MovedFrom = ""
		changes = append(changes, Change{Node: &NodeChange{From: from, To: to}})
	}
	return changes
}

// ConfirmMoves returns the changes that record the operator's word that these nodes,
// or with none named all nodes, no longer run on the machines that they have left.
func ConfirmMoves(s *State, names []string) (changes []Change, err error) {
	if len(names) == 0 {
		names = slices.Collect(maps.Keys(s.Nodes))
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		change, err := changeNode(s, name, func(n *Node) { n.MovedFrom = "" })
		if err != nil {
			return nil, err
		}
		if s.Nodes[name].MovedFrom != "" {
			changes = append(changes, change...)
		}
	}
	return changes, nil
}
