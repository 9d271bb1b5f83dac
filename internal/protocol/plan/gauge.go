package plan

import (
	"cmp"
	"math"
)

// A gauge is something of which each node should bear its share. They are in order of precedence.
type gauge int

const (
	diskGauge gauge = iota // replicas' bytes, against the node's capacity
	workGauge              // replicas' requests, counted in reads a second
	headGauge              // what heads have to do besides
	gauges
)

var (
	replicaGauges = []gauge{diskGauge, workGauge}
	headGauges    = []gauge{headGauge}
)

const (
	// Nothing moves for a disk whose fullness is within diskBand of the mean. Nor for
	// a load within loadBand of the mean's, or within leastLoad, a few percent of a core.
	diskBand  = 0.03
	loadBand  = 0.2
	leastLoad = 20_000
	// A move must help even if the chain is so much heavier than it seems. Noise then cannot make a reason to move it back.
	doubt = 1.5
)

// amounts has a value for each gauge.
type amounts [gauges]float64

// gauged is what a node or a cell bears, and what it could.
type gauged struct{ amounts, capacity amounts }

func (n *gauged) level(g gauge, more float64) float64 { return (n.amounts[g] + more) / n.capacity[g] }

// norm is the level that all nodes would have if they were even, and how far from it a node may be.
type norm struct{ mean, band float64 }

// amounts returns what the chain brings to each gauge. It weighs something, so that it leaves a disk that others have filled.
func (c *draft) amounts() amounts {
	bytes := float64(c.weight.Bytes)
	if c.bootstrapping() {
		bytes = c.newChainBytes
	}
	return amounts{max(bytes, 1), c.weight.work.median, c.weight.heading.median}
}

// grounds returns the amount by which to judge a move for the gauge's sake. It is 0 for a
// load that is new or light: dozens of idle chains would be copied in place of one that is busy.
func (c *draft) grounds(g gauge) float64 {
	amount := amounts{c.amounts()[diskGauge], c.weight.work.lasting(), c.weight.heading.lasting()}[g]
	if g != diskGauge && amount < c.norms[g].band/4 {
		return 0
	}
	return doubt * amount
}

// burden adds the chain to some gauges of a node, or with -1 takes it off.
func (c *draft) burden(n *node, of []gauge, sign int) {
	for _, g := range of {
		n.amounts[g] += float64(sign) * c.amounts()[g]
	}
}

// setCapacities leaves a node of unknown capacity ungauged.
func (p *planner) setCapacities(w *weights) {
	for _, n := range p.nodes {
		if usage := w.usages[n.Name]; usage != nil && n.usable() {
			n.capacity = amounts{float64(usage.Capacity), 1, 1}
		}
	}
}

// setNorms comes after the chains have been weighed, and before they are tallied.
func (p *planner) setNorms() {
	var total, capacity amounts
	for _, c := range p.chains {
		for g, amount := range c.amounts() {
			total[g] += amount
		}
	}
	p.newChainBytes = total[diskGauge] / float64(2*len(p.chains)) // It is about to take half of another.
	for _, g := range replicaGauges {
		total[g] *= float64(p.settings.Replicas)
	}
	for _, n := range p.nodes {
		for g := range gauges {
			capacity[g] += n.capacity[g]
		}
	}
	for g := range gauges {
		mean := total[g] / max(capacity[g], 1)
		p.norms[g] = norm{mean, max(loadBand*mean, leastLoad)}
	}
	p.norms[diskGauge].band = diskBand
}

// excess is how far the node would be above the band with so much more, or with a minus sign how far below it.
func (m norm) excess(n *gauged, g gauge, more float64) float64 {
	if n.capacity[g] == 0 {
		return 0
	}
	off := n.level(g, more) - m.mean
	return math.Copysign(max(math.Abs(off)-m.band, 0), off)
}

// cost is what so much more on the node adds to the cluster's unevenness: the sum of the squares of the excesses, by capacity.
func (m norm) cost(n *gauged, g gauge, more float64) float64 {
	before, after := m.excess(n, g, 0), m.excess(n, g, more)
	return n.capacity[g] * (after*after - before*before)
}

// inner is the band that moves for lesser reasons must respect, so that they bring no node near the edge of the real one.
func (m norm) inner() norm { return norm{m.mean, m.band / 2} }

// evens reports whether it is better to have the chain on to than on from, by the
// first of the gauges that tells. If none does, it is if from has two more than to.
func (c *draft) evens(of []gauge, from, to *node, fromHas, toHas int) bool {
	for _, g := range of {
		m, amount := c.norms[g], c.amounts()[g]
		if grounds := c.grounds(g); m.cost(&from.gauged, g, -grounds)+m.cost(&to.gauged, g, grounds) < 0 {
			return true
		}
		if m = m.inner(); m.cost(&from.gauged, g, -amount)+m.cost(&to.gauged, g, amount) > 0 {
			return false
		}
	}
	return fromHas > toHas+1
}

// relieves reports whether the disks are better off with the chain on to than on from.
func (c *draft) relieves(from, to *node) bool { return c.evens([]gauge{diskGauge}, from, to, 0, 0) }

// overfills reports whether the move would make the disks less even, and leave to with one that is filling.
func (c *draft) overfills(from, to *node) bool {
	m, bytes := c.norms[diskGauge].inner(), c.amounts()[diskGauge]
	return to.fillingWith(doubt*bytes) && m.cost(&from.gauged, diskGauge, -bytes)+m.cost(&to.gauged, diskGauge, bytes) > 0
}

// mayEven is false only if no gauge would have the replica leave from, given the least excess of any node that could take it.
func (c *draft) mayEven(from *node, least amounts) bool {
	for _, g := range replicaGauges {
		if amount := c.grounds(g); c.norms[g].cost(&from.gauged, g, -amount)+2*least[g]*amount < 0 {
			return true
		}
	}
	return false
}

// compareCosts puts first the node on which the chain would do least harm.
func (c *draft) compareCosts(of []gauge, a, b *node) int {
	for _, g := range of {
		m, amount := c.norms[g].inner(), c.amounts()[g]
		if order := cmp.Compare(m.cost(&a.gauged, g, amount), m.cost(&b.gauged, g, amount)); order != 0 {
			return order
		}
	}
	return 0
}
