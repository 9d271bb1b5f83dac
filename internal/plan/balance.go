package plan

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
)

// Balancing cannot oscillate. Every move lowers, in this order of precedence:
// the replicas on drained nodes, the chains' colocation, the unevenness of bytes, of work and
// of the count of replicas, and then that of the heads' work, of heads and of tails. A move may upset only what comes later.

// healthy reports whether the chain is whole, and every member has just said so.
func (c *draft) healthy() bool { return len(c.members) >= c.settings.Replicas && c.untroubled() }

// untroubled is healthy for a chain that may be short.
func (c *draft) untroubled() bool {
	if c.issued || !c.open() || c.View.Provisional || c.Recovering || !c.resized() || len(c.candidates()) > 0 {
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
			c.addReplica(members[0], -1)
			c.issue(c.everyone()&^c.named([]string{members[0].Name}), nil, members[0].Name+" was replaced")
			continue
		}
		for _, from := range members {
			if !steady && !from.Drained && !from.filling() {
				continue
			}
			if to := c.betterThan(from, members, room); to != nil {
				c.addLearner(to, Learner{Replaces: from.Name})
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
	leastExcess    amounts
	machines       map[*domain]bool
	zones          map[*domain]bool
	regions        map[*domain]bool
}

func (p *planner) room() room {
	r := room{fewestReplicas: 1 << 30, machines: map[*domain]bool{}, zones: map[*domain]bool{}, regions: map[*domain]bool{}}
	for _, n := range p.nodes {
		if n.usable() && !p.suspect(n) && n.copiesIn < min(minWindow+n.copiesDone, maxMoveWindow) {
			r.fewestReplicas = min(r.fewestReplicas, n.replicas)
			for _, g := range replicaGauges {
				r.leastExcess[g] = min(r.leastExcess[g], p.norms[g].excess(n, g, 0))
			}
			r.machines[n.machine], r.zones[n.zone], r.regions[n.region] = true, true, true
		}
	}
	return r
}

// mayImprove is false only if no node would be a better place than from.
func (c *draft) mayImprove(from *node, members []*node, r room) bool {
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
	return from.Drained || c.mayEven(from, r.leastExcess) || from.replicas > r.fewestReplicas+1 ||
		emptier(r.machines, func(n *node) *domain { return n.machine }) ||
		emptier(r.zones, func(n *node) *domain { return n.zone }) ||
		emptier(r.regions, func(n *node) *domain { return n.region })
}

// betterThan returns a node that should take from's place now, or nil.
func (c *draft) betterThan(from *node, members []*node, r room) *node {
	if !c.mayImprove(from, members, r) {
		return nil
	}
	others, sources := without(members, func(n *node) bool { return n == from }), c.nodesOf(c.sources())
	was := from.colocation(others)
	return c.bestNode(others, func(n *node) bool {
		if n == from || c.suspect(n) || !n.mayCopyFrom(sources, maxMoveWindow) {
			return false
		}
		will := n.colocation(others)
		return from.Drained || !c.cramped(n) && (will < was || will == was && c.evens(replicaGauges, from, n, from.replicas, n.replicas))
	})
}
