package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file decides which nodes make a cell. Each cell should be the cluster in small, with its share of every zone.

func (p *planner) addCell(nodes []*node) *cell {
	var last view.CellID
	for _, k := range p.cells {
		last = max(last, k.id)
	}
	p.cells = append(p.cells, newCell(last+1, nodes, nil))
	return p.cells[len(p.cells)-1]
}

func (p *planner) merge(from, into *cell) {
	into.add(from.nodes, from.chains...)
	p.cells = slices.DeleteFunc(p.cells, func(k *cell) bool { return k == from })
}

// discoverCells replaces the one cell by the groups of nodes that share chains. So a rebuild (M5) finds the cells that there were.
func (p *planner) discoverCells() {
	whole := p.cells[0]
	holders := func(c *draft) []*node {
		return without(c.nodesOf(c.everyone()), func(n *node) bool { return n.Drained || n.Lost })
	}
	held := without(whole.chains, func(c *draft) bool { return len(holders(c)) == 0 })
	if len(held) == 0 {
		return
	}
	p.cells = nil
	for _, c := range held {
		k := p.addCell(nil)
		k.add(without(holders(c), func(n *node) bool { return n.cell != whole }), c)
		for _, n := range holders(c) {
			if n.cell.id < c.cell.id {
				p.merge(c.cell, n.cell)
			} else if n.cell != c.cell {
				p.merge(n.cell, c.cell)
			}
		}
	}
	p.cells[0].add(nil, without(whole.chains, func(c *draft) bool { return c.cell != whole })...)
	for i, k := range p.cells {
		k.id = view.CellID(i + 1)
	}
}

// enrol finds cells for the nodes that have none. Enough of them make a cell of their own, which costs no needless copy.
// Otherwise each joins the cell that has most chains for each node of its kind.
func (p *planner) enrol() {
	newcomers := without(p.nodes, func(n *node) bool { return !n.usable() || slices.Contains(p.cells, n.cell) })
	if len(newcomers) > p.smallestCell() && p.wellMixed(newcomers) {
		p.addCell(newcomers)
		return
	}
	domainOf := p.setDomain()
	for _, n := range newcomers {
		crowding := func(k *cell) []float64 {
			nodes := living(k.nodes)
			sharing := func(d *domain) float64 { return float64(count(nodes, d.has)) }
			chains := float64(len(k.chains) + 1)
			if domainOf != nil { // Of equals, the cell with most other nodes has a set to complete.
				return []float64{sharing(n.machine), (sharing(domainOf(n)) + 0.5) / chains, -float64(len(nodes))}
			}
			return []float64{sharing(n.machine), (sharing(n.zone) + 0.5) / chains, (sharing(n.region) + 0.5) / chains, float64(len(nodes)) / chains}
		}
		slices.MinFunc(p.cells, func(a, b *cell) int { return slices.Compare(crowding(a), crowding(b)) }).add([]*node{n})
	}
}

// setDomain returns nil unless every chain has equally many members in each region, or in each zone of the only one,
// as five members have in five zones. A cell should then be made of whole sets, with a node from each such domain:
// two nodes of one would bear as much as three of another. The function that it returns gives a node's.
func (p *planner) setDomain() func(*node) *domain {
	for _, domainOf := range []func(*node) *domain{func(n *node) *domain { return n.region }, func(n *node) *domain { return n.zone }} {
		domains := map[*domain]bool{}
		for _, n := range living(p.nodes) {
			domains[domainOf(n)] = true
		}
		switch {
		case len(domains) < 2:
		case p.settings.Replicas%len(domains) == 0:
			return domainOf
		default:
			return nil
		}
	}
	return nil
}

// wellMixed reports whether the nodes have about their share of each zone, and enough machines to spread a chain over.
func (p *planner) wellMixed(nodes []*node) bool {
	shares := p.zoneShares()
	for zone, surplus := range surpluses(nodes, shares) {
		if math.Abs(surplus) > 1+shares[zone]*float64(len(nodes))/10 {
			return false
		}
	}
	return !slices.ContainsFunc(nodes, func(n *node) bool {
		return count(nodes, n.machine.has) > max(len(nodes)/p.settings.Replicas, 1+len(nodes)*n.machine.nodes/len(p.nodes))
	})
}

// zoneShares returns each zone's part of the living nodes.
func (p *planner) zoneShares() []float64 {
	shares, nodes := make([]float64, len(p.zones)), living(p.nodes)
	for _, n := range nodes {
		shares[n.zone.index] += 1 / float64(len(nodes))
	}
	return shares
}

// surpluses returns how many of the nodes each zone has beyond its share.
func surpluses(nodes []*node, shares []float64) []float64 {
	surplus := make([]float64, len(shares))
	for zone, share := range shares {
		surplus[zone] = -share * float64(len(nodes))
	}
	for _, n := range nodes {
		surplus[n.zone.index]++
	}
	return surplus
}

// mergeCells joins each cell that is too small to the smallest other, which copies nothing.
// Nodes that are away still count here, since the split that would follow their return copies much, unless the rest cannot hold a chain.
func (p *planner) mergeCells() {
	few := count(p.nodes, func(n *node) bool { return !n.Drained && !n.Lost }) <= p.largestCell()
	tooSmall := func(k *cell) bool {
		return few || len(k.nodes) < p.smallestCell() || countLiving(k.nodes) < p.settings.Replicas
	}
	for len(p.cells) > 1 && slices.ContainsFunc(p.cells, tooSmall) {
		small := p.cells[slices.IndexFunc(p.cells, tooSmall)]
		others := without(p.cells, func(k *cell) bool { return k == small })
		p.merge(small, slices.MinFunc(others, func(a, b *cell) int { return cmp.Compare(countLiving(a.nodes), countLiving(b.nodes)) }))
	}
}

// splitCell deals the nodes out to smaller cells, and gives each a run of the chains.
// Among nodes that are alike in their domains the fullest stay together, since their chains then need not move.
func (p *planner) splitCell(k *cell) {
	nodes, chains, size := k.nodes, k.chains, countLiving(k.nodes)
	k.nodes, k.chains = nil, nil
	parts := []*cell{k}
	for range p.partsFor(size) - 1 {
		parts = append(parts, p.addCell(nil))
	}
	slices.SortFunc(nodes, func(a, b *node) int {
		return cmp.Or(compareKinds(a, b), cmp.Compare(b.replicas, a.replicas), cmp.Compare(a.Name, b.Name))
	})
	dealt := p.deal(nodes, len(parts))
	for first := 0; first < len(nodes); {
		var turns []int
		for i := first; i < len(nodes) && compareKinds(nodes[first], nodes[i]) == 0; i++ {
			turns = append(turns, dealt[i])
		}
		slices.Sort(turns)
		for _, turn := range turns {
			parts[turn].add(nodes[first : first+1])
			first++
		}
	}
	sortBySlot(chains)
	served := 0
	for _, part := range parts {
		from := len(chains) * served / size
		served += countLiving(part.nodes)
		part.add(nil, chains[from:len(chains)*served/size]...)
	}
}

// deal returns a part for each of the nodes, which are sorted by kind. It keeps sets whole, if that gives cells of proper sizes.
func (p *planner) deal(nodes []*node, parts int) []int {
	dealt := make([]int, len(nodes))
	if domainOf := p.setDomain(); domainOf != nil {
		turns, sizes := map[*domain]int{}, make([]int, parts)
		for i, n := range nodes {
			dealt[i] = turns[domainOf(n)] % parts
			if turns[domainOf(n)]++; n.living() {
				sizes[dealt[i]]++
			}
		}
		if slices.Min(sizes) > p.smallestCell() && slices.Max(sizes) <= p.largestCell() {
			return dealt
		}
	}
	for i := range dealt {
		dealt[i] = i % parts
	}
	return dealt
}

// partsFor returns how many cells so many nodes should make. Where chains are few, the usual size may not do:
// if twelve nodes are due 2.4 chains, some cells get half as much again as others, where cells of ten would all get two.
func (p *planner) partsFor(nodes int) int {
	due := float64(p.settings.Chains*nodes) / float64(countLiving(p.nodes))
	fullest := func(parts int) float64 { // the most replicas on a node
		return math.Ceil(math.Ceil(due/float64(parts)) * float64(p.settings.Replicas) / float64(nodes/parts))
	}
	fewest := (nodes + p.largestCell() - 1) / p.largestCell()
	usual := max((nodes+p.usualCell()/2)/p.usualCell(), fewest)
	best := usual
	for parts := fewest; parts*(p.smallestCell()+2) <= nodes; parts++ {
		if fullest(parts) < min(fullest(best), fullest(usual)*(1-countBand)) {
			best = parts
		}
	}
	return best
}

// compareKinds finds two nodes equal if either would do as well for a cell's spread.
func compareKinds(a, b *node) int {
	shared := func(n *node) string {
		if n.machine.nodes == 1 {
			return ""
		}
		return n.Machine
	}
	return cmp.Or(compareFlags(b.living(), a.living()), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Zone, b.Zone), cmp.Compare(shared(a), shared(b)))
}

// leastMixing is by how much a node's change of cell must lower the sum of the squares of the zones' surpluses.
// It has all of its replicas replaced for that, which a zone that is only one node over or under is not worth.
const leastMixing = 1.8

// mixCells moves one node from a cell that has too many of its zone to one that has too few.
// It waits until no node has come or gone for a while, since a zone fails and returns a node at a time.
func (p *planner) mixCells() {
	unsteady := func(n *node) bool {
		return n.living() && (!n.reached || !p.passed(later(n.heard.startedAt, n.heard.stalledAt), steadyAfter))
	}
	if slices.ContainsFunc(p.nodes, unsteady) {
		return
	}
	shares := p.zoneShares()
	weighted := func(values []float64) (sum float64) {
		for zone, share := range shares {
			sum += share * values[zone]
		}
		return sum
	}
	// A node that leaves also raises the other zones' surpluses, each by its share.
	pressures, neediest := map[*cell][]float64{}, make([]*cell, len(shares))
	for _, k := range p.cells {
		pressure := surpluses(living(k.nodes), shares)
		pressures[k] = pressure
		others, hasRoom := weighted(pressure), countLiving(k.nodes) < p.largestCell()
		for zone := range pressure {
			pressure[zone] -= others
			if hasRoom && (neediest[zone] == nil || pressure[zone] < pressures[neediest[zone]][zone]) {
				neediest[zone] = k
			}
		}
	}
	var mover *node
	best, squares := leastMixing, weighted(shares)
	for _, k := range without(p.cells, func(k *cell) bool { return countLiving(k.nodes) <= p.smallestCell() }) {
		for _, n := range living(k.nodes) {
			if zone := n.zone.index; neediest[zone] != nil {
				gain := 2 * (pressures[k][zone] - pressures[neediest[zone]][zone] - (1 - 2*shares[zone] + squares))
				if gain > best {
					best, mover = gain, n
				}
			}
		}
	}
	if mover != nil {
		mover.cell.nodes = without(mover.cell.nodes, func(n *node) bool { return n == mover })
		neediest[mover.zone.index].add([]*node{mover})
	}
}
