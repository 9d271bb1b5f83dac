package plan

import (
	"slices"
	"time"
)

// Replacing a node copies all that it holds, and if it then returns, as much is copied back. Waiting for it
// costs only some time on one member fewer. Nobody knows whether it will return, so its chains wait for about as
// long as the copying would take (C6). That at most doubles the time for which a dead node leaves them short.
// Nodes that are away together are weighed together: there is more to copy, and they are likelier cut off than dead.

// weighAbsences finds out how long each node's replicas take to copy, counting the places that are empty without it.
func (p *planner) weighAbsences() {
	absent := map[*node]bool{}
	for _, c := range p.chains {
		// An absent node may never have reported to this leader, so the members speak for it.
		var copyTime time.Duration
		for _, m := range c.members {
			if m.node.heard != nil {
				copyTime = max(copyTime, m.node.heard.report.CopyTime)
			}
		}
		for _, m := range c.members {
			m.node.copyTime += copyTime
		}
		for _, n := range c.absentees() {
			n.copyTime += copyTime
			absent[n] = true
		}
	}
	for _, n := range p.nodes {
		p.large = p.large || p.exceeds(n.copyTime, grace)
		if absent[n] {
			p.absentCopyTime += n.copyTime
		}
	}
}

// noteAbsences brings the record of empty places up to the next view, which has these members.
func (c *draft) noteAbsences(next []string) {
	switch full := c.settings.Replicas; {
	case len(next) < full:
		if len(c.members) >= full {
			c.Vacated = c.now
		}
		c.Absent = without(slices.Concat(c.Absent, c.View.Nodes()), func(name string) bool { return slices.Contains(next, name) })
	case len(c.Absent) > 0:
		c.Absent, c.Restored = nil, c.now
	}
}

// absentees returns the nodes that have left an empty place, and may come back to it with their data.
func (c *draft) absentees() (nodes []*node) {
	for _, name := range c.Absent {
		if n := c.byName[name]; n != nil && !n.Lost && !n.Drained && c.mayHaveCopy(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// mayHaveCopy is false once the node has shown that it has nothing of this chain.
func (c *draft) mayHaveCopy(n *node) bool {
	if !n.reached || slices.Contains(n.heard.report.Stored, c.View.Chain) {
		return true
	}
	t := c.lastWordOf(n)
	return t != nil && t.Copy == nil && (t.Log == nil || t.Log.Seq > 0)
}

// awaited returns the nodes for which the chain keeps all of its empty places, and until when.
// It returns none if it is to be repaired as soon as its grace is over.
func (c *draft) awaited() (nodes []*node, until time.Time) {
	if nodes = c.outWithRegion(); len(nodes) > 0 && len(c.members) >= c.strength() {
		return nodes, c.regionWaitEnds()
	}
	nodes = c.absentees()
	if len(c.members) <= c.safeSize() || len(c.members)+len(nodes) < c.settings.Replicas {
		return nil, time.Time{}
	}
	wait := min(c.absentCopyTime, c.settings.NodeWait)
	if until = c.local(c.Vacated).Add(wait); len(nodes) > 0 && c.large && c.exceeds(wait, grace) && c.now.Before(until) {
		return nodes, until
	}
	return nil, time.Time{}
}

func (c *draft) waits() bool {
	nodes, _ := c.awaited()
	return len(nodes) > 0
}

func (c *draft) hasLearner(n *node) bool {
	return slices.ContainsFunc(c.Learners, func(l Learner) bool { return l.Node == n.Name })
}

// steady reports whether it is time to even things out. A large cluster waits until nodes have stopped
// coming and going: while they are restarted in turn, each would undo the evening out that followed the last.
func (p *planner) steady() bool {
	unsteady := func(c *draft) bool { return c.waits() || !c.steadied() }
	return !p.large || !slices.ContainsFunc(p.chains, unsteady) && !slices.ContainsFunc(p.nodes, (*node).loading)
}

func (c *draft) steadied() bool { return c.passed(later(c.Vacated, c.Restored), steadyAfter) }
