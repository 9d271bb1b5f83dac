package plan

import (
	"cmp"
	"slices"
)

// This file evens out the cells, by giving whole chains from one to another. It goes by the nodes' own order of precedence:
// bytes, work and then counts. The bands are half as wide as a node's, so that a cell's nodes can all be within theirs.

// countGauge is a cell's chains for each node. It takes the place of headGauge, since heads are evened out within a cell.
const (
	countGauge = headGauge
	countBand  = 0.05
	// rounding is the part of a cost that may be an error of arithmetic. A gain that small would be a reason to move back too.
	rounding = 1e-9
)

// scale is a cell with what it bears and what it could.
type scale struct {
	*cell
	gauged
}

func (c *draft) cellAmounts() amounts {
	each, replicas := c.amounts(), float64(c.settings.Replicas)
	return amounts{diskGauge: replicas * each[diskGauge], workGauge: replicas * each[workGauge], countGauge: 1}
}

// cellGrounds is the amount by which to judge a move for the gauge's sake; see grounds.
func (c *draft) cellGrounds(g gauge) float64 {
	switch {
	case g == countGauge:
		return 1
	case g == workGauge && !c.weight.work.enough():
		return 0
	}
	return doubt * c.cellAmounts()[g]
}

// weighCell leaves the disks ungauged if the size of any is unknown.
func weighCell(k *cell, w *weights) *scale {
	s, nodes := &scale{cell: k}, living(k.nodes)
	s.capacity[workGauge], s.capacity[countGauge] = float64(len(nodes)), float64(len(nodes))
	for _, n := range nodes {
		usage := w.usages[n.Name]
		if usage == nil || usage.Capacity == 0 {
			s.capacity[diskGauge] = 0
			break
		}
		s.capacity[diskGauge] += float64(usage.Capacity)
	}
	for _, c := range k.chains {
		s.bear(c, 1)
	}
	return s
}

func (s *scale) bear(c *draft, sign float64) {
	for g, amount := range c.cellAmounts() {
		s.amounts[g] += sign * amount
	}
}

func cellNorms(scales []*scale) (norms [gauges]norm) {
	for g := range gauges {
		var total, capacity float64
		for _, s := range scales {
			if s.capacity[g] > 0 {
				total, capacity = total+s.amounts[g], capacity+s.capacity[g]
			}
		}
		norms[g].mean = total / max(capacity, 1)
	}
	norms[diskGauge].band = diskBand / 2
	norms[workGauge].band = max(loadBand*norms[workGauge].mean, leastLoad) / 2
	norms[countGauge].band = countBand * norms[countGauge].mean
	return norms
}

// evenCells first brings the cells that are outside a band to the mean, which hands over long runs of slots and
// leaves room for noise. Only if that is not enough does it take any cell past the mean.
func (p *planner) evenCells(w *weights) {
	var all []*scale
	for _, k := range p.knownCells() {
		all = append(all, weighCell(k, w))
	}
	norms := cellNorms(all)
	for g := range gauges {
		m, scales := norms[g], without(all, func(s *scale) bool { return s.capacity[g] == 0 })
		for _, pastMean := range []bool{false, true} {
			slices.SortStableFunc(scales, func(a, b *scale) int { return cmp.Compare(a.level(g, 0), b.level(g, 0)) })
			for _, from := range slices.Backward(scales) {
				for _, to := range scales {
					outside := m.excess(&from.gauged, g, 0) > 0 || m.excess(&to.gauged, g, 0) < 0
					if outside && from.level(g, 0) > m.mean && to.level(g, 0) < m.mean {
						from.give(to, g, &norms, pastMean)
					}
				}
			}
		}
	}
}

// give hands over the chains that even out the gauge. It passes over light ones, of which it would take many.
func (s *scale) give(to *scale, g gauge, norms *[gauges]norm, pastMean bool) {
	change := func(m norm, g gauge, amount float64) int {
		relief, burden := -m.cost(&s.gauged, g, -amount), m.cost(&to.gauged, g, amount)
		if max(burden-relief, relief-burden) <= rounding*amount*m.mean {
			return 0
		}
		return cmp.Compare(burden, relief)
	}
	m, light := norms[g], s.amounts[g]/float64(len(s.chains))/2
	helps := func(c *draft) bool {
		each, grounds := c.cellAmounts(), c.cellGrounds(g)
		for greater := range g {
			if change(norms[greater].inner(), greater, each[greater]) > 0 {
				return false
			}
		}
		if pastMean || each[g] < light {
			return each[g] >= light && change(m, g, grounds) < 0
		}
		return s.level(g, -each[g]/2) >= m.mean && to.level(g, each[g]/2) <= m.mean &&
			change(m, g, grounds) <= 0 && change(norm{mean: m.mean}, g, grounds) < 0
	}
	if !slices.ContainsFunc(s.chains, helps) {
		return
	}
	for _, c := range s.nearestTo(to.cell) {
		if helps(c) {
			s.bear(c, -1)
			to.bear(c, 1)
			to.add(nil, c)
		}
	}
	s.chains = without(s.chains, func(c *draft) bool { return c.cell != s.cell })
}

// nearestTo returns the cell's chains: first those that lie mostly in the other already, and then from the end nearer its slots.
func (k *cell) nearestTo(other *cell) []*draft {
	chains := slices.Clone(k.chains)
	sortBySlot(chains)
	if len(other.chains) == 0 || other.chains[0].firstSlot() > chains[0].firstSlot() {
		slices.Reverse(chains)
	}
	there := func(c *draft) bool {
		return 2*c.those(func(m *member) bool { return m.node.cell == other }).size() > len(c.members)
	}
	slices.SortStableFunc(chains, func(a, b *draft) int { return compareFlags(there(b), there(a)) })
	return chains
}
