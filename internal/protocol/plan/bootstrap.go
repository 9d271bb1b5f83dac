package plan

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// needsFirstView reports whether a new chain has no members left to build on (V6).
func (c *draft) needsFirstView() bool {
	return c.bootstrapping() && c.those(func(m *member) bool { return !m.gone && !m.node.away }) == 0
}

// issueFirstView names the nodes that place has chosen, once each has started a replica.
func (c *draft) issueFirstView() {
	c.setLearners(without(c.Learners, func(l Learner) bool { return c.byName[l.Node].away }))
	var offers []offer
	for _, l := range c.Learners {
		t := c.outsiderReport(c.byName[l.Node])
		if t == nil || t.Log == nil && c.Era != 0 { // A namesake tells of no log until it is empty (M12).
			return
		}
		offers = append(offers, offer{node: c.byName[l.Node], incarnation: t.Incarnation, log: *cmp.Or(t.Log, &view.Position{})})
	}
	if len(offers) == 0 {
		return
	}
	sortByLog(offers) // An earlier attempt may have left markers behind.
	var members []view.Member
	for _, o := range offers[:min(len(offers), c.settings.Replicas)] {
		members = append(members, view.Member{Node: o.node.Name, Incarnation: o.incarnation})
	}
	c.issue(0, members, "created")
}

// place chooses the nodes of each chain that has none, and lists them as its learners.
func (p *planner) place() {
	starting := count(p.chains, func(c *draft) bool { return c.bootstrapping() && !c.unplaced() })
	for _, k := range p.cells {
		// Placing while a node is neither might leave a healthy one empty.
		if slices.ContainsFunc(k.nodes, func(n *node) bool { return !n.reached && !n.away }) {
			continue
		}
		chains := without(k.chains, func(c *draft) bool { return !c.unplaced() })
		if len(p.cells) > 1 && len(chains) == len(k.chains) && len(chains) > 0 {
			if starting >= maxStarting {
				continue
			}
			starting += len(chains)
			chains = placeRuns(k)
		}
		for _, c := range chains {
			c.startOn(c.order(c.chooseNodes(nil), nil))
		}
	}
}

func (c *draft) unplaced() bool { return !c.issued && len(c.Learners) == 0 && c.needsFirstView() }

func (c *draft) startOn(nodes []*node) {
	var learners []Learner
	for _, n := range nodes {
		learners = append(learners, Learner{Learner: view.Learner{Node: n.Name}, Since: c.now})
	}
	c.setLearners(learners)
}

// chooseNodes adds to those that have been chosen until they are enough for the chain, and counts it on all.
func (c *draft) chooseNodes(chosen []*node) []*node {
	for _, n := range chosen {
		c.addReplica(n, 1)
	}
	for range c.settings.Replicas - len(chosen) {
		v := c.vacancy(chosen)
		n := v.best(c.cell.nodes, c.sound)
		if n == nil {
			n = v.best(c.nodes, func(*node) bool { return true })
		}
		if n != nil {
			c.addReplica(n, 1)
			chosen = append(chosen, n)
		}
	}
	return chosen
}

// order gives the ends of a new chain to the nodes that have the fewest such ends, unless the head is given.
// The middle is shuffled, so that a dead node's heads pass to all of the others. Each region is entered once.
func (c *draft) order(nodes []*node, head *node) []*node {
	if len(nodes) == 0 {
		return nil
	}
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(c.lot(a), c.lot(b)) })
	if head == nil {
		head = slices.MinFunc(c.atHome(nodes), func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.heads, b.heads), cmp.Compare(a.machine.heads*b.machine.nodes, b.machine.heads*a.machine.nodes))
		})
	}
	c.addHead(head, 1)
	head.machine.heads++
	rest := without(nodes, func(n *node) bool { return n == head })
	if len(rest) == 0 {
		return nodes
	}
	ends := without(rest, func(n *node) bool { return n.region == head.region })
	if len(ends) == 0 {
		ends = rest
	}
	tail := slices.MinFunc(ends, func(a, b *node) int { return cmp.Or(cmp.Compare(a.tails, b.tails), cmp.Compare(a.heads, b.heads)) })
	tail.tails++
	slices.SortStableFunc(rest, func(a, b *node) int {
		return cmp.Or(compareFlags(a.region == tail.region, b.region == tail.region), compareFlags(a == tail, b == tail),
			compareFlags(a.region != head.region, b.region != head.region), cmp.Compare(a.Region, b.Region))
	})
	return slices.Concat([]*node{head}, rest)
}
