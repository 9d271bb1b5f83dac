package plan

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// rearrange puts the members of each region side by side, so that a write enters it once. It then evens out heads, and
// then tails. V2 lets a member move only to the end, so a member becomes head when all those before it have moved in turn.
func (p *planner) rearrange() {
	if p.settings.Replicas <= p.settings.MinReplicas {
		// V2 needs every member to stay in place. An heir from before would keep its node from being forgotten (M8).
		for _, c := range p.chains {
			if c.Heir != "" {
				c.Heir, c.changed = "", true
			}
		}
		return
	}
	share, steady := len(p.desk)/max(count(p.nodes, (*node).usable), 1)+1, p.steady()
	for _, k := range p.cells {
		p.rearrangeIn(k, share, steady)
	}
}

// rearrangeIn is told how many chains a node would head if all were even.
func (p *planner) rearrangeIn(k *cell, share int, steady bool) {
	busy, heirs := 0, 0
	for _, c := range k.chains {
		c.advanceHeir()
		if c.Heir != "" {
			heirs++
		}
		if c.Heir != "" || !c.passed(c.changedAt, settleFor) {
			busy++
		}
	}
	for _, c := range k.chains {
		if busy < maxRearranging && (c.relieveHead(2*share) || c.gatherRegions()) {
			busy++
		}
	}
	if !steady || p.hasSteppedAside(k.nodes, steadyAfter) { // A8
		return
	}
	limit := max(maxRearranging/len(p.cells), 2)
	if p.large || p.hasSteppedAside(k.nodes, steadyAfter+gentleFor) {
		limit = 1
	}
	for _, c := range k.chains {
		if busy < limit && c.Heir == "" && c.Move == nil && c.quiet() && c.chooseHeir() { // A new head would start a move's copy again.
			busy, heirs = busy+1, heirs+1
		}
	}
	for _, c := range k.chains {
		if busy < limit && heirs == 0 && !k.shifting && c.quiet() && c.moveTail() {
			busy++
		}
	}
}

// nextToMove returns the place of the member that goes to the end next, so that head
// comes first and each region is entered once. It returns -1 if that is so already.
// Each such move lengthens the part that is in order, so no member moves twice.
func nextToMove(order []*node, head *node) int {
	var placed group
	for at := slices.Index(order, head); ; {
		placed |= 1 << at
		first, neighbour := -1, -1 // of those not yet placed
		for i, n := range slices.Backward(order) {
			if placed.has(i) {
				continue
			}
			if first = i; n.region == order[at].region {
				neighbour = i
			}
		}
		switch {
		case neighbour > at:
			at = neighbour
		case neighbour >= 0:
			return neighbour
		case at+1 < len(order):
			at++
		default:
			return first
		}
	}
}

func movedToEnd(order []*node, i int) []*node {
	return slices.Concat(order[:i], order[i+1:], order[i:i+1])
}

// gathered returns the order that nextToMove leads to, under the same head.
func gathered(order []*node) []*node {
	for i := nextToMove(order, order[0]); i >= 0; i = nextToMove(order, order[0]) {
		order = movedToEnd(order, i)
	}
	return order
}

// tail returns the node that the chain ends in, once its regions have been gathered.
func (c *draft) tail() *node {
	if len(c.regions) < 2 {
		return c.members[len(c.members)-1].node
	}
	return gathered(c.nodesOf(c.everyone()))[len(c.members)-1]
}

// gatherRegions does not wait for calm, since a newcomer at the end can make every write take twice as long.
func (c *draft) gatherRegions() bool {
	if len(c.regions) < 2 || c.Heir != "" || len(c.members) != c.strength() || !c.untroubled() {
		return false
	}
	i := nextToMove(c.nodesOf(c.everyone()), c.members[0].node)
	if i < 0 || !c.mayKeep(c.everyone()&^(1<<i)) {
		return false
	}
	c.moveToEnd(i, "to put the regions in order")
	return true
}

// relieveHead does not wait for calm. The last nodes to lose their power are left at the head of all of their chains,
// and a head is slow until its keys are loaded. So one that is loading passes on what it heads beyond the limit.
func (c *draft) relieveHead(limit int) bool {
	if !c.open() || c.Heir != "" || c.Recovering || len(c.members) <= c.safeSize() {
		return false
	}
	head := c.members[0].node
	hasRoom := func(n *node) bool { return n.heads < limit }
	if head.heads <= limit || !head.loading() || c.disputed() || !c.mayKeep(c.everyone()&^1) ||
		!slices.ContainsFunc(c.atHome(c.nodesOf(c.everyone())), hasRoom) {
		return false
	}
	c.passHead(head, c.members[1].node)
	c.moveToEnd(0, "to even out heads")
	return true
}

func (c *draft) passHead(from, to *node) {
	c.addHead(from, -1)
	c.addHead(to, 1)
}

// unfit reports whether a node should be given no further head or tail.
func (c *draft) unfit(n *node) bool { return n.Drained || c.onProbation(n) }

func (c *draft) chooseHeir() bool {
	head, home := c.members[0].node, c.settings.HomeRegion
	heirs := without(c.atHome(c.nodesOf(c.everyone())), func(n *node) bool {
		homeward := home != "" && n.Region == home && head.Region != home
		return n == head || c.unfit(n) || !homeward && !c.evens(headGauges, head, n, head.heads, n.heads)
	})
	if len(heirs) == 0 {
		return false
	}
	heir := slices.MinFunc(heirs, func(a, b *node) int { return cmp.Or(c.compareCosts(headGauges, a, b), cmp.Compare(a.heads, b.heads)) })
	c.passHead(head, heir)
	c.Heir = heir.Name
	c.makeWayForHeir()
	return true
}

// advanceHeir takes the next step toward the heir's order, or gives up if the chain is in trouble.
func (c *draft) advanceHeir() {
	switch {
	case c.Heir == "":
	case c.members[0].Node == c.Heir || !c.View.Names(c.Heir) || !c.healthy() && c.passed(c.changedAt, quietFor):
		c.Heir, c.changed = "", true
	case c.healthy():
		c.makeWayForHeir()
	}
}

func (c *draft) makeWayForHeir() {
	c.moveToEnd(nextToMove(c.nodesOf(c.everyone()), c.byName[c.Heir]), "to even out heads")
}

// moveTail looks at where each move would end, since the rest of a member's region follows it.
func (c *draft) moveTail() bool {
	order, tail := c.nodesOf(c.everyone()), c.tail()
	next, mover := tail, -1
	if !slices.ContainsFunc(order, func(n *node) bool { return n.tails+1 < tail.tails }) {
		return false
	}
	for i := 1; i < len(order); i++ {
		if n := gathered(movedToEnd(order, i))[len(order)-1]; !c.unfit(n) && n.tails < next.tails {
			next, mover = n, i
		}
	}
	if tail.tails <= next.tails+1 {
		return false
	}
	tail.tails--
	next.tails++
	c.moveToEnd(mover, "to even out tails")
	return true
}

// moveToEnd keeps the member's incarnation, so no promise has to run out (L3).
// It joins anew, though, and is unproven until the view opens.
func (c *draft) moveToEnd(i int, why string) {
	m := c.members[i].Member
	c.issue(c.everyone()&^(1<<i), []view.Member{m}, m.Node+" moved to the end "+why)
	if c.issued {
		c.Moved = c.View.Members[len(c.members)-1]
	}
}
