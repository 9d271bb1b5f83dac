package plan

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Balancing cannot oscillate. Every move lowers, in this order of precedence:
// the replicas on drained nodes, the chains' colocation, the unevenness of disks that are filling, the replicas outside their cells,
// the unevenness of bytes, of work and of the count of replicas, and then that of the heads' work, of heads and of tails.
// A move may upset only what comes later.

// healthy reports whether the chain is whole, and every member has just said so.
func (c *draft) healthy() bool { return len(c.members) >= c.settings.Replicas && c.untroubled() }

// untroubled is healthy for a chain that may be short.
func (c *draft) untroubled() bool {
	if c.issued || c.wantsNotice || !c.open() || c.View.Provisional || c.Recovering || !c.resized() || len(c.candidates()) > 0 {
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
	anywhere, steady := p.room(p.nodes), p.steady()
	undecided := p.undecided()
	rooms := map[*cell]*room{}
	for _, k := range p.cells {
		if len(k.chains) > 0 {
			rooms[k] = p.room(k.nodes)
		}
		if len(p.cells) > 1 {
			k.mean = meanReplicas(k.nodes)
		}
	}
	for _, c := range p.chains {
		if c.strays() != 0 && !c.Recovering && c.sources() != 0 && !undecided[c.View.Chain] {
			c.noteShifts()
		}
	}
	var unmoved []*draft
	for _, c := range p.chains {
		if !c.quiet() || undecided[c.View.Chain] {
			continue
		}
		restless := c.restless(rooms[c.cell], anywhere)
		if (restless != 0 || len(c.members) > p.settings.Replicas) && !c.moveOne(restless, steady) {
			unmoved = append(unmoved, c)
		}
	}
	// A run of chains has the same members, which would give up all that the cell has to, and then be filled again.
	// So counts are first evened out only across the mean, and otherwise once the cell copies nothing.
	for _, k := range p.cells {
		if !slices.ContainsFunc(k.nodes, func(n *node) bool { return n.copiesIn+n.copiesDone > 0 }) {
			k.mean = 0
		}
	}
	for _, c := range unmoved {
		if len(p.cells) > 1 && c.cell.mean == 0 {
			c.moveOne(c.restless(rooms[c.cell], anywhere), steady)
		}
	}
}

// moveOne drops a member that is too many, or starts to replace one of the restless, and reports whether it has.
func (c *draft) moveOne(restless group, steady bool) bool {
	members := c.nodesOf(c.everyone())
	slices.SortStableFunc(members, func(a, b *node) int { return -c.compareMisplaced(a, b, members) })
	if len(members) > c.settings.Replicas {
		c.addReplica(members[0], -1)
		c.issue(c.everyone()&^c.named([]string{members[0].Name}), nil, members[0].Name+" was replaced")
		return true
	}
	for _, from := range members {
		// A new head would start a move's copy again, and any new member would be given rows that are about to leave.
		calm := steady && (c.Move == nil || from.full())
		if restless&c.named([]string{from.Name}) == 0 || !calm && !from.Drained && !from.filling() {
			continue
		}
		if to := c.betterThan(from, members); to != nil {
			c.addLearner(to, Learner{Replaces: from.Name})
			return true
		}
	}
	return false
}

func meanReplicas(nodes []*node) (mean float64) {
	nodes = without(nodes, func(n *node) bool { return !n.usable() })
	for _, n := range nodes {
		mean += float64(n.replicas)
	}
	return mean / float64(max(len(nodes), 1))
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

func (c *draft) compareMisplaced(a, b *node, members []*node) int {
	return cmp.Or(compareFlags(a.Drained, b.Drained), cmp.Compare(a.colocation(members), b.colocation(members)),
		compareFlags(a.full(), b.full()), compareFlags(a.cell != c.cell, b.cell != c.cell), cmp.Compare(a.replicas, b.replicas))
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
	fewestReplicas           int
	leastExcess              amounts
	machines, zones, regions []*domain
}

func (p *planner) room(nodes []*node) *room {
	r, listed := &room{fewestReplicas: 1 << 30}, map[*domain]bool{}
	list := func(domains *[]*domain, d *domain) {
		if !listed[d] {
			*domains, listed[d] = append(*domains, d), true
		}
	}
	for _, n := range nodes {
		if n.usable() && !p.suspect(n) && n.copiesIn < n.window(maxMoveWindow) {
			r.fewestReplicas = min(r.fewestReplicas, n.replicas)
			for _, g := range replicaGauges {
				r.leastExcess[g] = min(r.leastExcess[g], p.norms[g].excess(&n.gauged, g, 0))
			}
			list(&r.machines, n.machine)
			list(&r.zones, n.zone)
			list(&r.regions, n.region)
		}
	}
	return r
}

// restless leaves out only members for which no node would be a better place, given the room in the chain's cell and in all.
func (c *draft) restless(home, anywhere *room) group {
	if len(anywhere.machines) == 0 {
		return 0
	}
	holds := func(d *domain) int { return c.those(func(m *member) bool { return d.has(m.node) }).size() }
	crowds := func(own *domain, others []*domain) bool {
		here := holds(own)
		return here > 1 && slices.ContainsFunc(others, func(d *domain) bool { return d != own && holds(d) < here-1 })
	}
	return c.strays() | c.those(func(m *member) bool {
		from, r := m.node, home
		if from.filling() {
			r = anywhere
		}
		return from.Drained || from.replicas > home.fewestReplicas+1 || c.mayEven(from, r.leastExcess) ||
			crowds(from.machine, anywhere.machines) || crowds(from.zone, anywhere.zones) || crowds(from.region, anywhere.regions)
	})
}

// strays returns the members that are outside the chain's cell. A retired chain is not worth bringing home.
func (c *draft) strays() group {
	return c.those(func(m *member) bool { return m.node.cell != c.cell && !c.Retired })
}

// noteShifts marks the cells that one of the chain's replicas is about to leave or enter.
func (c *draft) noteShifts() {
	for _, m := range c.among(c.strays()) {
		from, left := m.node, cmp.Or(m.node.cell, c.cell)
		if c.cell.shifting && left.shifting {
			continue
		}
		if c.replacing(from, c.nodesOf(c.everyone())).fitsInCell() {
			c.cell.shifting, left.shifting = true, true
		}
	}
}

// replacement is the place that a member would leave.
type replacement struct {
	vacancy
	from *node
}

func (c *draft) replacing(from *node, members []*node) replacement {
	return replacement{c.vacancy(without(members, func(n *node) bool { return n == from })), from}
}

// gains reports whether a node that suits the place would be better in it than the member.
func (r replacement) gains(to *node) bool {
	switch from, was := r.from, r.from.colocation(r.others); {
	case to == from || r.suspect(to):
		return false
	case from.Drained:
		return true
	case r.cramped(to):
		return false
	case r.least != was:
		return r.least < was
	case from.cell != r.cell && to.cell == r.cell:
		return !r.overfills(from, to)
	case from.cell == r.cell && to.cell != r.cell:
		return r.spills() && r.relieves(from, to)
	case r.cell.shifting && !from.filling():
		return false
	case r.cell.mean > 0 && (float64(from.replicas) <= r.cell.mean || float64(to.replicas) >= r.cell.mean):
		return r.evens(replicaGauges, from, to, 0, 0)
	default:
		return r.evens(replicaGauges, from, to, from.replicas, to.replicas)
	}
}

// spills reports whether the member's disk is reason enough to leave the cell. It is not if all disks are filling alike.
func (r replacement) spills() bool {
	return r.from.filling() && r.norms[diskGauge].excess(&r.from.gauged, diskGauge, 0) > 0 && (!r.cell.shifting || r.from.full())
}

// fitsInCell reports whether the chain's cell has a better node, though that may have to wait for a window.
func (r replacement) fitsInCell() bool {
	return slices.ContainsFunc(r.cell.nodes, func(n *node) bool { return r.suits(n) && !r.cramped(n) && r.gains(n) })
}

// betterThan returns a node that should take from's place now, or nil. Unlike a repair, a move waits for one in the cell.
func (c *draft) betterThan(from *node, members []*node) *node {
	r, nodes, sources := c.replacing(from, members), c.cell.nodes, c.nodesOf(c.sources())
	mayStray := from.Drained || from.cell != c.cell || r.spills() || r.least < from.colocation(r.others)
	if len(c.cells) > 1 && mayStray && !r.fitsInCell() {
		nodes = r.anywhere(sources)
	}
	return r.best(nodes, func(n *node) bool { return n.mayCopyFrom(sources, maxMoveWindow) && r.gains(n) })
}
