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
	feeds                           int   // the learners that it is the source of
	arriving                        int64 // the bytes of copiesIn
	gauged
}

// addReplica counts a replica of this chain on the node, or with -1 takes it off.
func (c *draft) addReplica(n *node, sign int) {
	n.replicas += sign
	n.machine.replicas += sign
	c.burden(n, replicaGauges, sign)
}

func (c *draft) addHead(n *node, sign int) {
	n.heads += sign
	c.burden(n, headGauges, sign)
}

func (p *planner) tally() {
	for _, c := range p.chains {
		for _, m := range c.members {
			c.addReplica(m.node, 1)
			if m.Since == c.View.Number && m.Since > c.members[0].Since && !c.passed(c.changedAt, creditFor) {
				m.node.copiesDone++
			}
		}
		if len(c.members) > 0 {
			c.addHead(c.byName[cmp.Or(c.Heir, c.members[0].Node)], 1)
			c.tail().tails++
		}
		if c.Replaced != "" {
			c.addReplica(p.byName[c.Replaced], -1)
		}
		for _, l := range c.Learners {
			c.count(l, 1)
		}
		// A node that has just returned must not look empty, or other chains would be moved to it.
		awaited, _ := c.awaited()
		for _, n := range without(awaited, c.hasLearner) {
			c.addReplica(n, 1)
		}
	}
}

// count adds a learner to the loads, or with -1 takes it off.
func (c *draft) count(l Learner, sign int) {
	n := c.byName[l.Node]
	c.addReplica(n, sign)
	if l.Replaces != "" {
		c.addReplica(c.byName[l.Replaces], -sign)
	}
	if source := c.byName[l.Source]; source != nil {
		source.feeds += sign
		if !l.Returning {
			n.copiesIn += sign
			n.arriving += int64(sign) * c.weight.Bytes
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
	nowhere       colocation = 1 << 30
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

// floor is the least colocation that a node of this zone can have, if it is not one of the others.
func (zone *domain) floor(others []*node) (c colocation) {
	for _, o := range others {
		if o.region == zone.usable[0].region {
			c += sharedRegion
		}
		if o.zone == zone {
			c++
		}
	}
	return c
}

// vacancy is a place beside the others of a chain. Only the nodes that are least colocated with them, of all
// in the cluster, may fill it: a chain does not settle for more because no better one is ready, or in its cell.
type vacancy struct {
	*draft
	others []*node
	least  colocation
}

func (c *draft) vacancy(others []*node) vacancy {
	v := vacancy{c, others, nowhere}
	for _, zone := range c.zones {
		for _, n := range zone.usable {
			if zone.floor(others) >= v.least {
				break
			}
			if v.admits(n) {
				v.least = min(v.least, n.colocation(others))
			}
		}
	}
	return v
}

func (v vacancy) admits(n *node) bool {
	return n.usable() && !slices.Contains(v.others, n) && !v.keepsOut(n)
}
func (v vacancy) suits(n *node) bool { return v.admits(n) && n.colocation(v.others) == v.least }

// best returns the emptiest of the nodes that suit the place and are ready, or nil.
func (v vacancy) best(nodes []*node, ready func(*node) bool) (best *node) {
	for _, n := range nodes {
		if v.suits(n) && ready(n) && (best == nil || v.emptier(n, best)) {
			best = n
		}
	}
	return best
}

// anywhere returns the nodes of all cells that might start a copy for this place now. It goes by
// zones, so that thousands of chains which wait for a window do not each search every node.
func (v vacancy) anywhere(sources []*node) (nodes []*node) {
	for _, zone := range v.zones {
		if len(zone.free) > 0 && zone.floor(v.others) <= v.least && zone.free[0].bestSource(sources).copiesOut < minWindow {
			zone.free = slices.DeleteFunc(zone.free, func(n *node) bool { return n.copiesIn >= n.window(maxRepairWindow) })
			nodes = append(nodes, zone.free...)
		}
	}
	return nodes
}

// sound reports whether nothing speaks against giving the node this chain.
func (c *draft) sound(n *node) bool { return !c.cramped(n) && !c.suspect(n) }

func (c *draft) emptier(a, b *node) bool {
	if cramped := c.cramped(b); cramped != c.cramped(a) {
		return cramped
	}
	if suspect := c.suspect(b); suspect != c.suspect(a) {
		return suspect
	}
	if home := a.cell == c.cell; home != (b.cell == c.cell) {
		return home
	}
	if order := c.compareCosts(replicaGauges, a, b); order != 0 {
		return order < 0
	}
	if a.replicas != b.replicas {
		return a.replicas < b.replicas
	}
	if order := c.compareZones(a, b); order != 0 {
		return order < 0
	}
	// Machines fill up evenly, or the last chains would find room on only one.
	if x, y := a.machine.replicas*b.machine.nodes, b.machine.replicas*a.machine.nodes; x != y {
		return x < y
	}
	return c.lot(a) < c.lot(b)
}

// compareZones puts first the node whose zone has more nodes in the cell that are as empty.
// A chain can use only so many of a zone, so the last chains of a cell would leave some of those empty.
func (c *draft) compareZones(a, b *node) int {
	if len(c.cells) == 1 || a.zone == b.zone {
		return 0
	}
	asEmpty := func(n *node) int {
		return count(c.cell.nodes, func(o *node) bool { return o.zone == n.zone && o.replicas <= n.replicas && o.usable() })
	}
	return cmp.Compare(asEmpty(b), asEmpty(a))
}

// cramped reports whether this chain, on top of the copies that the node has been given, would take its disk into the reserve.
// All of that node's chains would then refuse writes (W8).
func (c *draft) cramped(n *node) bool {
	room := n.heard.report.Room
	return n.full() || room > 0 && room <= n.arriving+c.weight.Bytes
}

// lot breaks ties differently in each chain, so that a node shares its chains with all of its cell.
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
