package plan

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
)

// Balancing cannot oscillate. Every move lowers, in this order of precedence:
// the replicas on drained nodes, the chains' colocation, the replicas on full nodes, and the sums of the squares
// of the nodes' replicas, heads and tails. A move may upset only what comes later.

// healthy reports whether the chain is whole, and every member has just said so.
func (c *draft) healthy() bool {
	if c.issued || !c.open() || c.View.Provisional || c.Recovering || !c.resized() || len(c.members) < c.settings.Replicas || len(c.candidates()) > 0 {
		return false
	}
	return c.everyone() == c.those(func(m *member) bool {
		return m.says != nil && m.says.Opened == c.View.Number && len(m.says.Silent) == 0 &&
			m.node.present && !m.node.leaving && !m.node.blamed && !m.node.Quarantined
	})
}

func (c *draft) quiet() bool {
	return c.exceeds(c.leading, quietFor) && c.passed(c.changedAt, quietFor) && c.healthy()
}

// moveReplicas starts copies that will replace badly placed members.
func (p *planner) moveReplicas() {
	room, steady := p.room(), p.steady()
	undecided := p.undecided()
	for _, c := range p.chains {
		if !c.quiet() || undecided[c.View.Chain] {
			continue
		}
		members := c.nodesOf(c.everyone())
		slices.SortStableFunc(members, func(a, b *node) int { return -compareMisplaced(a, b, members) })
		if len(members) > p.settings.Replicas {
			members[0].addReplicas(-1)
			c.issue(c.everyone()&^c.named([]string{members[0].Name}), nil, members[0].Name+" was replaced")
			continue
		}
		for _, from := range members {
			if !steady && !from.Drained && !from.full() {
				continue
			}
			if to := c.betterThan(from, members, room); to != nil {
				c.addLearner(to, Learner{Replaces: from.Name})
				if from.full() {
					from.Overdue = c.now // The room that this frees must not draw the next replica at once.
				}
				break
			}
		}
	}
}

// undecided returns the chains whose replicas differ, with no majority. A move might copy a wrong one, and drop the right one (D7).
func (p *planner) undecided() map[view.ChainID]bool {
	chains := map[view.ChainID]bool{}
	for _, n := range p.nodes {
		if n.reached {
			for _, id := range n.heard.report.Undecided {
				chains[id] = true
			}
		}
	}
	return chains
}

func compareMisplaced(a, b *node, members []*node) int {
	return cmp.Or(compareFlags(a.Drained, b.Drained), cmp.Compare(a.colocation(members), b.colocation(members)),
		compareFlags(a.full(), b.full()), cmp.Compare(a.replicas, b.replicas))
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// room sums up where replicas could go, so that a settled cluster of thousands
// of nodes is not searched once for every replica.
type room struct {
	fewestReplicas int
	free           bool // some node is not full
	machines       map[*domain]bool
	zones          map[*domain]bool
}

func (p *planner) room() room {
	r := room{fewestReplicas: 1 << 30, machines: map[*domain]bool{}, zones: map[*domain]bool{}}
	for _, n := range p.nodes {
		if n.usable() && !p.suspect(n) && n.copiesIn < min(minWindow+n.copiesDone, maxMoveWindow) {
			r.fewestReplicas = min(r.fewestReplicas, n.replicas)
			r.free = r.free || !n.full()
			r.machines[n.machine], r.zones[n.zone] = true, true
		}
	}
	return r
}

// mayImprove is false only if no node would be a better place than from.
func (r room) mayImprove(from *node, members []*node) bool {
	if len(r.machines) == 0 {
		return false
	}
	emptier := func(domains map[*domain]bool, of func(*node) *domain) bool {
		holds := func(d *domain) (count int) {
			for _, m := range members {
				if of(m) == d {
					count++
				}
			}
			return count
		}
		if here := holds(of(from)); here > 1 {
			for d := range domains {
				if holds(d) < here-1 {
					return true
				}
			}
		}
		return false
	}
	return from.Drained || from.full() && r.free || from.replicas > r.fewestReplicas+1 ||
		emptier(r.machines, func(n *node) *domain { return n.machine }) ||
		emptier(r.zones, func(n *node) *domain { return n.zone })
}

// betterThan returns a node that should take from's place now, or nil.
func (c *draft) betterThan(from *node, members []*node, r room) *node {
	if !r.mayImprove(from, members) {
		return nil
	}
	others, source := without(members, func(n *node) bool { return n == from }), c.idlestSource()
	to := c.bestNode(others, func(n *node) bool {
		return n != from && !c.suspect(n) && (from.Drained || !c.cramped(n)) && n.mayCopyFrom(source, maxMoveWindow)
	})
	if to == nil {
		return nil
	}
	was, will := from.colocation(others), to.colocation(others)
	if from.Drained || will < was || will == was && (from.full() || from.replicas > to.replicas+1) {
		return to
	}
	return nil
}

// rearrange evens out heads, and then tails. V2 lets a member move only to the
// end, so a member becomes head when all those before it have moved in turn.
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
	busy, heirs := 0, 0
	for _, c := range p.chains {
		c.advanceHeir()
		if c.Heir != "" {
			heirs++
		}
		if c.Heir != "" || !c.passed(c.changedAt, settleFor) {
			busy++
		}
	}
	share := len(p.chains)/max(len(without(p.nodes, func(n *node) bool { return !n.usable() })), 1) + 1
	for _, c := range p.chains {
		if busy < maxRearranging && c.relieveHead(2*share) {
			busy++
		}
	}
	if !p.steady() {
		return
	}
	limit := maxRearranging
	if p.large {
		limit = 1
	}
	for _, c := range p.chains {
		if busy < limit && c.Heir == "" && c.quiet() && c.chooseHeir() {
			busy, heirs = busy+1, heirs+1
		}
	}
	for _, c := range p.chains {
		if busy < limit && heirs == 0 && c.quiet() && c.moveTail() {
			busy++
		}
	}
}

// relieveHead does not wait for calm. The last nodes to lose their power are left at the head of all of their chains,
// and a head is slow until its keys are loaded. So one that is loading passes on what it heads beyond the limit.
func (c *draft) relieveHead(limit int) bool {
	if !c.open() || c.Heir != "" || c.Recovering || len(c.members) <= c.safeSize() {
		return false
	}
	head := c.members[0].node
	hasRoom := func(m member) bool { return m.node.heads < limit }
	if head.heads <= limit || !head.loading() || c.disputed() || !c.mayKeep(c.everyone()&^1) || !slices.ContainsFunc(c.members, hasRoom) {
		return false
	}
	head.heads--
	c.members[1].node.heads++
	c.moveToEnd(0, "to even out heads")
	return true
}

// leastLoaded returns the member that could best take on another head or tail, if any.
func (c *draft) leastLoaded(members []member, count func(*node) int) (member, bool) {
	members = without(members, func(m member) bool { return m.node.Drained || c.onProbation(m.node) })
	if len(members) == 0 {
		return member{}, false
	}
	return slices.MinFunc(members, func(a, b member) int { return cmp.Compare(count(a.node), count(b.node)) }), true
}

func (c *draft) chooseHeir() bool {
	head := c.members[0].node
	heir, found := c.leastLoaded(c.members, func(n *node) int { return n.heads })
	if !found || head.heads <= heir.node.heads+1 {
		return false
	}
	head.heads--
	heir.node.heads++
	c.Heir = heir.Node
	c.moveToEnd(0, "to even out heads")
	return true
}

// advanceHeir moves the next head out of the heir's way, or gives up if the chain is in trouble.
func (c *draft) advanceHeir() {
	switch {
	case c.Heir == "":
	case c.members[0].Node == c.Heir || !c.View.Names(c.Heir) || !c.healthy() && c.passed(c.changedAt, quietFor):
		c.Heir, c.changed = "", true
	case c.healthy():
		c.moveToEnd(0, "to even out heads")
	}
}

func (c *draft) moveTail() bool {
	tail := c.members[len(c.members)-1].node
	next, found := c.leastLoaded(c.members[1:], func(n *node) int { return n.tails })
	if !found || tail.tails <= next.node.tails+1 {
		return false
	}
	tail.tails--
	next.node.tails++
	c.moveToEnd(c.View.Index(next.Node, next.Incarnation), "to even out tails")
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
