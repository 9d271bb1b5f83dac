package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// focus lets a round pass over the cells that are asleep: their chains are quiet and wholly inside, no other
// chain names their nodes, and those have had no news. So a node's death costs rounds of one cell.
//
// Every step that keeps a chain safe rests on that chain's own record and reports, which are always read afresh.
// What concerns the cluster as a whole, such as weights, splits and the cells themselves, waits for a whole round.
type focus struct {
	// last is the State of the last round. It is nil if the next must be whole.
	last    *State
	wholeAt time.Time
	awake   map[view.CellID]bool

	// These are from the last whole round.
	chainsOf map[view.CellID][]view.ChainID
	cellOf   map[string]view.CellID
	norms    [gauges]norm

	// sums has what each node's chains added up to, when they were last read.
	sums map[string]sums
}

// wholeEveryForChain spaces whole rounds so that they take about a fiftieth of a core.
const wholeEveryForChain = 300 * time.Microsecond

type sums struct {
	load
	copyTime time.Duration
}

func (f *focus) wakeAll() { f.last = nil }
func (f *focus) wake(node string) {
	if f.last != nil {
		f.awake[f.cellOf[node]] = true
	}
}

// narrows reports whether the round may keep to the cells that are awake.
func (f *focus) narrows(s *State, now time.Time) bool {
	wholeEvery := min(max(time.Duration(len(s.Chains))*wholeEveryForChain, weighEvery), sampleEvery)
	if f.last == nil || now.Sub(f.wholeAt).Abs() >= wholeEvery || len(s.Chains) != len(f.last.Chains) ||
		s.Settings != f.last.Settings || !s.Cells.Equal(f.last.Cells) || !maps.Equal(s.Nodes, f.last.Nodes) {
		return false
	}
	for id, chains := range f.chainsOf {
		if !f.awake[id] && slices.ContainsFunc(chains, func(c view.ChainID) bool { return s.Chains[c] != f.last.Chains[c] }) {
			return false
		}
	}
	return true
}

// surveyAwake is survey for the cells that are awake. The other cells have no chains, but their nodes can be given replicas.
func surveyAwake(s *State, seen *Observations, now time.Time) *planner {
	p, f := surveyNodes(s, seen, now), &seen.focus
	p.narrow, p.norms = true, f.norms
	for _, record := range s.Cells {
		k := newCell(record.ID, p.nodesNamed(record.Nodes), nil)
		p.cells = append(p.cells, k)
		if !f.awake[k.id] {
			for _, n := range k.nodes {
				n.load, n.copyTime = f.sums[n.Name].load, f.sums[n.Name].copyTime
				n.machine.replicas += n.replicas
			}
			continue
		}
		for _, id := range f.chainsOf[k.id] {
			c := p.read(s.Chains[id])
			c.weight = &seen.weighed[id]
			k.add(nil, c)
		}
	}
	slices.SortFunc(p.chains, func(a, b *draft) int { return cmp.Compare(a.View.Chain, b.View.Chain) })
	p.setCapacities(&seen.weights)
	p.assess(seen)
	return p
}

// remember ends a round, which has made these changes.
func (f *focus) remember(p *planner, s *State, changes []Change) {
	f.last = nil
	if len(s.Cells) == 0 || slices.ContainsFunc(changes, func(c Change) bool { return c.Cells != nil }) ||
		slices.ContainsFunc(p.chains, (*draft).concernsOthers) {
		return
	}
	if !p.narrow {
		f.rememberWhole(p)
	}
	f.last, f.awake = s, map[view.CellID]bool{}
	for _, n := range p.nodes {
		f.sums[n.Name] = sums{n.load, n.copyTime}
		if n.reached && (n.Quarantined || n.isLate() || n.heard.eventful || len(n.lossyLinks()) > 0 || n.heard.report.DiskStall > 0) {
			f.wake(n.Name)
		}
	}
	for _, c := range p.chains {
		if c.maySleep() {
			continue
		}
		f.awake[c.cell.id] = true
		// The changes may yet fail, so the nodes that they leave out count too.
		for _, record := range []*Chain{&c.Chain, s.Chains[c.View.Chain]} {
			f.wakeNamed(record)
		}
	}
}

func (f *focus) wakeNamed(c *Chain) {
	for _, m := range c.View.Members {
		f.wake(m.Node)
	}
	for _, l := range c.Learners {
		f.wake(l.Node)
	}
	for _, name := range c.Absent {
		f.wake(name)
	}
}

func (f *focus) rememberWhole(p *planner) {
	f.wholeAt, f.norms = p.now, p.norms
	f.chainsOf, f.cellOf, f.sums = map[view.CellID][]view.ChainID{}, map[string]view.CellID{}, map[string]sums{}
	for _, k := range p.cells {
		ids := make([]view.ChainID, len(k.chains))
		for i, c := range k.chains {
			ids[i] = c.View.Chain
		}
		f.chainsOf[k.id] = ids
		for _, n := range k.nodes {
			f.cellOf[n.Name] = k.id
		}
	}
}

// concernsOthers reports whether the next steps of other chains, which may be in any cell, depend on this one.
func (c *draft) concernsOthers() bool {
	return c.Move != nil || c.Awaits != nil || c.Owed != view.Release{} || c.Epoch != 0 && len(c.Rivals) > 0
}

func (c *draft) maySleep() bool {
	inside := c.those(func(m *member) bool { return m.node.cell == c.cell }) == c.everyone()
	return !c.changed && (c.Gone || c.quiet() && inside && len(c.Learners)+len(c.Rivals) == 0 && c.Heir == "" && c.Notice == nil && (!c.large || c.steadied()))
}
