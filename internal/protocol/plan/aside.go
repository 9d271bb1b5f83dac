package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is A2, A4, A7 and A8. A node that finds itself late (package echo) leaves its chains, and follows them
// as a learner. That is a quarantine (M6) on the node's own word: it begins within one stall, and has a short term.

const (
	// fewestDisks is how many members a chain keeps, however late the others are.
	fewestDisks = 3
	// maxAside is how many nodes of a cell may be aside at a time.
	maxAside = 2
	// A node whose cores are stolen stays in its chains once one node in robbedOneIn is aside.
	robbedOneIn = 100
)

func (n *node) isLate() bool  { return n.reached && n.heard.report.Late.Cause != "" }
func (n *node) isAside() bool { return n.Quarantined && n.Aside != "" }

func (c *draft) aside() group { return c.those(func(m *member) bool { return m.node.isAside() }) }

// hearTheLate picks the nodes that are to step aside. Nothing is held against one until a chain has let it go,
// which takes a notice (M11). So a stall that is shorter than a change of view costs no view, and no strike.
func (p *planner) hearTheLate(s *State) {
	if p.settings.Replicas <= fewestDisks { // Only a chain that is amid a replacement could spare one.
		return
	}
	for _, n := range p.nodes {
		if !n.isLate() || n.Quarantined || n.leaving || n.loading() {
			continue
		}
		unnoticed := len(p.arbiters.Witnesses) == 0 && !p.passed(n.heard.lateSince, stallHearing)
		n.stepsAside = !unnoticed && p.hasRoomFor(n) && count(p.cellmates(s, n), (*node).isOut) < maxAside
		if n.stepsAside && n.heard.report.Late.Cause == view.Robbed {
			n.stepsAside = p.maySpareRobbed(s, n)
		}
	}
}

// maySpareRobbed is asked of a node that is counted as out already. Crowded hypervisors rob many machines at once, and each
// costs its chains only some milliseconds. So few leave for that, and none takes the place that a sick disk may need.
func (p *planner) maySpareRobbed(s *State, n *node) bool {
	return count(p.cellmates(s, n), (*node).isOut) == 1 && count(p.nodes, (*node).isOut) <= 1+len(p.nodes)/robbedOneIn
}

// isOut reports whether the node runs, and is aside or about to be.
func (n *node) isOut() bool { return n.stepsAside || n.isAside() && n.connected }

func (p *planner) cellmates(s *State, n *node) []*node {
	for _, k := range s.Cells {
		if slices.Contains(k.Nodes, n.Name) {
			return p.nodesNamed(k.Nodes)
		}
	}
	return p.nodes
}

// stepAside makes learners of the late members. If any of them would have to stay, none goes, since the chain would wait all the same.
func (c *draft) stepAside() bool {
	going := c.those(func(m *member) bool { return m.node.stepsAside || m.node.isAside() })
	keep := c.everyone() &^ going
	if going == 0 || c.bootstrapping() || c.disputed() || keep&^c.alive() != 0 || !c.mayKeep(keep) || !c.keepsFloor(keep) {
		return false
	}
	late := c.nodesOf(going)
	c.issue(keep, nil, c.list(going)+" "+string(Slow))
	if !c.issued {
		return true
	}
	for _, n := range late {
		if !n.Quarantined {
			word := n.heard.report.Late
			c.quarantine(n, Slow, "it stepped aside because "+word.String())
			n.Aside = word.Cause
		}
		// It is told in the same map, so that a head keeps its replies (A5). The tail is the first to know what has committed.
		tail := c.members[len(c.members)-1].Node
		c.setLearners(append(slices.Clip(c.Learners), Learner{Learner: view.Learner{Node: n.Name, Source: tail}, Returning: true, Since: c.now}))
	}
	return true
}

// keepsFloor is A4. With so many proven members the view needs no bar (V7).
func (c *draft) keepsFloor(keep group) bool {
	if (keep & c.proven()).size() < max(fewestDisks, c.safeSize(), c.binding().Quorum()) {
		return false
	}
	all, kept := c.nodesOf(c.everyone()), c.nodesOf(keep)
	spansZones := func(nodes []*node) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.zone != nodes[0].zone })
	}
	losesRegion := func(n *node) bool { return !slices.ContainsFunc(kept, n.region.has) }
	return spansZones(kept) == spansZones(all) && !slices.ContainsFunc(all, losesRegion)
}

// spared returns the members that are aside, and that M6 leaves to A4. One that the floor has kept for its zone or region
// goes like any other quarantined node once its grace is over, or it would hold the chain up for good, and never be replaced.
func (c *draft) spared() group {
	aside := c.aside()
	if aside == 0 || (c.everyone()&^c.quarantined()).size() < fewestDisks {
		return aside
	}
	return aside & c.those(func(m *member) bool { return !c.passed(m.node.Since, asideGrace) })
}

// expectsReturn reports whether the chain keeps its empty places for nodes that have stepped aside.
// After that they are absent like any others, and are replaced once that is worth the copying (C6).
func (c *draft) expectsReturn() bool {
	aside := count(c.Learners, func(l Learner) bool { return c.byName[l.Node].isAside() })
	return aside > 0 && len(c.members)+aside >= c.settings.Replicas && !c.passed(c.Vacated, asideGrace)
}

// outstayed reports whether a node that is aside was still late when its grace ended. Its return would break off the copies
// that replace it, and those slow its peers, beside which it may then seem quick for a moment.
func (p *planner) outstayed(n *node) bool {
	return n.isAside() && n.heard != nil && p.exceeds(n.heard.lateAt.Sub(p.local(n.Since)), asideGrace)
}

// hasSteppedAside reports whether any of the nodes has stepped aside, or returned from that, within so long.
func (p *planner) hasSteppedAside(nodes []*node, within leases) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.Aside != "" && !p.passed(n.Since, within) })
}
