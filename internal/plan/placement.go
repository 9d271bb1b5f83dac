package plan

import (
	"cmp"
	"slices"
)

// load is what a node will hold once the moves under way have finished.
type load struct {
	replicas, heads, tails int
	// The snapshots that it has been told to take or give, and those it has just taken.
	copiesIn, copiesOut, copiesDone int
	feeds                           int // the learners that it is the source of
}

func (n *node) addReplicas(count int) {
	n.replicas += count
	n.machine.replicas += count
}

func (p *planner) tally() {
	for _, c := range p.chains {
		for _, m := range c.members {
			m.node.addReplicas(1)
			if m.Since == c.View.Number && m.Since > c.members[0].Since && !c.passed(c.changedAt, creditFor) {
				m.node.copiesDone++
			}
		}
		if len(c.members) > 0 {
			c.byName[cmp.Or(c.Heir, c.members[0].Node)].heads++
			c.tail().tails++
		}
		if c.Replaced != "" {
			p.byName[c.Replaced].addReplicas(-1)
		}
		for _, l := range c.Learners {
			p.count(l, 1)
		}
		// A node that has just returned must not look empty, or other chains would be moved to it.
		awaited, _ := c.awaited()
		for _, n := range without(awaited, c.hasLearner) {
			n.addReplicas(1)
		}
	}
}

// count adds a learner to the loads, or with -1 takes it off.
func (p *planner) count(l Learner, sign int) {
	n := p.byName[l.Node]
	n.addReplicas(sign)
	if l.Replaces != "" {
		p.byName[l.Replaces].addReplicas(-sign)
	}
	if source := p.byName[l.Source]; source != nil {
		source.feeds += sign
		if !l.Returning {
			n.copiesIn += sign
			source.copiesOut += sign
		}
	}
}

// colocation measures the failure domains that a node shares with the others of a chain.
// Sharing one machine is worse than sharing a region with all of them, and one region worse than a zone with all.
type colocation int

const (
	sharedRegion  colocation = 4 * maxReplicas
	sharedMachine            = 4 * maxReplicas * sharedRegion
)

func (n *node) colocation(others []*node) (c colocation) {
	for _, o := range others {
		if o != n && o.machine == n.machine {
			c += sharedMachine
		}
		if o != n && o.region == n.region {
			c += sharedRegion
		}
		if o != n && o.zone == n.zone {
			c++
		}
	}
	return c
}

// bestNode returns the node that should join the others in this chain: one of
// those that are least colocated with them, and of these the emptiest. It returns nil rather
// than settle for more colocation because no better one is ready.
func (c *draft) bestNode(others []*node, ready func(*node) bool) (best *node) {
	least := colocation(1 << 30)
	for _, n := range c.nodes {
		if !n.usable() {
			continue
		}
		colocation := n.colocation(others)
		if colocation > least || slices.Contains(others, n) || c.keepsOut(n) {
			continue
		}
		if colocation < least {
			least, best = colocation, nil
		}
		if ready(n) && (best == nil || c.emptier(n, best)) {
			best = n
		}
	}
	return best
}

func (c *draft) emptier(a, b *node) bool {
	if cramped := c.cramped(b); cramped != c.cramped(a) {
		return cramped
	}
	if suspect := c.suspect(b); suspect != c.suspect(a) {
		return suspect
	}
	if a.replicas != b.replicas {
		return a.replicas < b.replicas
	}
	// Machines fill up evenly, or the last chains would find room on only one.
	if x, y := a.machine.replicas*b.machine.nodes, b.machine.replicas*a.machine.nodes; x != y {
		return x < y
	}
	return c.lot(a) < c.lot(b)
}

// cramped reports whether this chain, on top of the copies that the node has been given, would take its disk into the reserve.
// All of that node's chains would then refuse writes (W8).
func (c *draft) cramped(n *node) bool {
	var size int64
	for _, m := range c.members {
		if m.node.heard != nil {
			size = max(size, m.node.heard.report.ReplicaBytes)
		}
	}
	room := n.heard.report.Room
	return n.full() || room > 0 && room <= int64(n.copiesIn+1)*(size+size/4) // The size is rounded down.
}

// lot breaks ties differently in each chain, so that a node shares its chains with many others.
func (c *draft) lot(n *node) uint64 {
	x := n.hash + uint64(c.View.Chain)*0x9e3779b97f4a7c15 // SplitMix64
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (c *draft) nodesOf(g group) (nodes []*node) {
	for _, m := range c.among(g) {
		nodes = append(nodes, m.node)
	}
	return nodes
}

func (c *draft) passHead(from, to *node) {
	from.heads--
	to.heads++
}

func (c *draft) headsBetter(n, head *node) bool { return head.heads > n.heads+1 }

func (c *draft) compareAsHeads(a, b *node) int { return cmp.Compare(a.heads, b.heads) }
