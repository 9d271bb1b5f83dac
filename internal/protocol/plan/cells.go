package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A cell is a few nodes, and the chains that belong on them. So a node has few peers, however large the cluster is.
//
// Which cell a node or a chain is in depends on the nodes and on the chains' weights. Replicas then follow, by the
// ordinary moves (balance.go). No such move changes a cell's size or weight, so the two levels cannot chase each other.
type cell struct {
	id     view.CellID
	nodes  []*node
	chains []*draft
	// shifting says that replicas are about to come or go. To even out its nodes meanwhile would copy some twice.
	shifting bool
	// mean, unless it is 0, is a count of replicas. One moves for the counts' sake only from a node above it to one below.
	mean float64
}

// largestCell leaves each of three zones enough nodes to hold a whole chain.
func (p *planner) largestCell() int { return max(3*p.settings.Replicas, 15) }
func (p *planner) usualCell() int   { return p.largestCell() * 4 / 5 }

// smallestCell is less than half of a cell that has just split, so that the loss of a node does not undo the split.
func (p *planner) smallestCell() int { return p.largestCell() / 2 }

// readCells gives each chain its cell, and each node too unless it has none. If none is stored, one has everything.
func (p *planner) readCells(stored view.Cells) {
	if len(stored) == 0 {
		p.cells = []*cell{newCell(1, p.nodes, p.chains)}
		return
	}
	p.cells = nil
	for _, n := range p.nodes {
		n.cell = nil
	}
	var places [view.SlotCount]uint16
	for i, record := range stored {
		p.cells = append(p.cells, newCell(record.ID, p.nodesNamed(record.Nodes), nil))
		for _, run := range record.Slots {
			for slot := run.First; slot <= run.Last; slot++ {
				places[slot] = uint16(i)
			}
		}
	}
	for _, c := range p.chains {
		p.cells[places[c.firstSlot()]].add(nil, c)
	}
}

// nodesNamed leaves out those that have been forgotten.
func (p *planner) nodesNamed(names []string) (nodes []*node) {
	for _, name := range names {
		if n := p.byName[name]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func newCell(id view.CellID, nodes []*node, chains []*draft) *cell {
	k := &cell{id: id}
	k.add(nodes, chains...)
	return k
}

func (k *cell) add(nodes []*node, chains ...*draft) {
	k.nodes, k.chains = append(k.nodes, nodes...), append(k.chains, chains...)
	for _, n := range nodes {
		n.cell = k
	}
	for _, c := range chains {
		c.cell = k
	}
}

// firstSlot is that which the chain has, awaits or last had. So both halves of a split are in one cell.
func (c *draft) firstSlot() view.Slot {
	switch slots, any := c.Range(c.View.Chain, &c.settings); {
	case any:
		return slots.First
	case c.Awaits != nil:
		return c.Awaits.First
	case c.Slots != nil:
		return c.Slots.First
	}
	return 0
}

// reviewCells forms, splits, merges and evens out the cells, and returns the change that stores them, if they differ.
// It waits while nodes are arriving: those that come together make better cells than they would one by one.
func (p *planner) reviewCells(s *State, seen *Observations) []Change {
	if len(s.Cells) == 0 && countLiving(p.nodes) <= p.largestCell() {
		seen.cellsReviewedAt = p.now
		return nil
	}
	placed := slices.ContainsFunc(p.chains, func(c *draft) bool { return len(c.members)+len(c.Learners) > 0 })
	if placed && (p.gathering(seen) || p.now.Sub(seen.cellsReviewedAt).Abs() < weighEvery) {
		p.cells[0].shifting = len(s.Cells) == 0
		return nil
	}
	seen.cellsReviewedAt = p.now
	for _, k := range p.cells {
		k.nodes = without(k.nodes, func(n *node) bool { return n.Drained || n.Lost })
		k.chains = without(k.chains, func(c *draft) bool { return c.slots() == view.NoSlots })
	}
	if len(s.Cells) == 0 {
		p.discoverCells()
	}
	p.enrol()
	p.mergeCells()
	for _, k := range slices.Clone(p.cells) {
		if countLiving(k.nodes) > p.largestCell() && (!placed || k.known()) {
			p.splitCell(k)
		}
	}
	p.mixCells()
	p.evenCells(&seen.weights)
	cells := p.cellRecords()
	p.readCells(cells)
	if cells.Equal(s.Cells) {
		return nil
	}
	return []Change{{Cells: &cells}}
}

// gathering reports whether a node has only just started. Nodes that keep starting hold the cells up for a while at most.
func (p *planner) gathering(seen *Observations) bool {
	arriving := func(n *node) bool { return n.heard != nil && !p.passed(n.heard.startedAt, gatherFor) }
	return !p.exceeds(p.leading, gatherFor) ||
		slices.ContainsFunc(p.nodes, arriving) && !p.passed(later(seen.cellsReviewedAt, seen.began), steadyAfter)
}

// cellWait is how long a node that is away still counts toward its cell's size and capacity.
func (p *planner) cellWait() time.Duration {
	return max(p.settings.NodeWait, steadyAfter.of(p.settings.Lease))
}

// living reports whether a cell counts on the node. A restart or a region's outage changes no cell.
// Nor does a power cut, however long: the chains have not replaced those nodes.
func (n *node) living() bool {
	return !n.Drained && !n.Lost && (!n.longAway || n.region.out || n.replicas > 0)
}

func living(nodes []*node) []*node { return without(nodes, func(n *node) bool { return !n.living() }) }

func countLiving(nodes []*node) int { return count(nodes, (*node).living) }

// known is false while a new leader cannot tell whether one of the cell's nodes has been away for long. It would undo the last leader's work.
func (k *cell) known() bool {
	return !slices.ContainsFunc(k.nodes, func(n *node) bool { return n.heard == nil && n.living() })
}

func (p *planner) knownCells() []*cell {
	return without(p.cells, func(k *cell) bool { return !k.known() || countLiving(k.nodes) == 0 })
}

func sortBySlot(chains []*draft) {
	slices.SortFunc(chains, func(a, b *draft) int { return cmp.Compare(a.firstSlot(), b.firstSlot()) })
}

// cellRecords is never nil, which a Change would lose on its way through JSON.
func (p *planner) cellRecords() view.Cells {
	records := view.Cells{}
	if len(p.cells) < 2 {
		return records
	}
	for _, k := range p.cells {
		record := view.Cell{ID: k.id, Nodes: namesOf(k.nodes), Slots: []view.Range{}}
		slices.Sort(record.Nodes)
		sortBySlot(k.chains)
		for _, c := range k.chains {
			if slots, last := c.slots(), len(record.Slots)-1; last >= 0 && record.Slots[last].Last+1 == slots.First {
				record.Slots[last].Last = slots.Last
			} else {
				record.Slots = append(record.Slots, slots)
			}
		}
		records = append(records, record)
	}
	slices.SortFunc(records, func(a, b view.Cell) int { return cmp.Compare(a.ID, b.ID) })
	return records
}
