package timeofday

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// voters are the machines that ought to answer a node: those of every view that names it, whether or not that chain has opened.
type voters struct {
	self   string
	newest func() *view.Map // nil, or gives nil, until the node has a map

	counted  *view.Map                 // what the rest was worked out from
	mates    map[view.ChainID][]string // the nodes of each view that names this one
	expected map[string]struct{}       // their machines
	machines int                       // in the whole cluster that may hold replicas, or 0 if that is not known
}

func (v *voters) update() {
	if v.newest == nil {
		return
	}
	m := v.newest()
	if m == nil || m == v.counted {
		return
	}
	for id, entry := range m.ChangedSince(v.counted) {
		delete(v.mates, id)
		if !entry.Names(v.self) || entry.Outline().Gone {
			continue
		}
		if nodes := entry.AppendNodes(nil); slices.Contains(nodes, v.self) {
			v.mates[id] = nodes
		}
	}
	v.counted = m

	clear(v.expected)
	for node := range m.Nodes {
		_, lost := slices.BinarySearch(m.Lost, node)
		_, drained := slices.BinarySearch(m.Drained, node)
		if !lost && !drained || node == v.self {
			v.expected[v.machineOf(node)] = struct{}{}
		}
	}
	v.machines = len(v.expected)
	clear(v.expected)
	for _, nodes := range v.mates {
		for _, node := range nodes {
			v.expected[v.machineOf(node)] = struct{}{}
		}
	}
}

// machineOf takes a node that names no machine to have one of its own, as placement does.
func (v *voters) machineOf(node string) string {
	if v.counted == nil {
		return node
	}
	return cmp.Or(v.counted.Nodes[node].Machine, node)
}

// count returns the number that a majority is taken of, given one sample of each other machine that has answered.
// Views drop the nodes that die, so it is never less than a whole chain's machines.
func (v *voters) count(heard []sample, replicas int) int {
	count := len(v.expected)
	if _, ok := v.expected[v.machineOf(v.self)]; !ok {
		count++
	}
	for _, s := range heard {
		if _, ok := v.expected[s.machine]; !ok {
			count++
		}
	}
	return max(count, min(replicas, cmp.Or(v.machines, replicas)))
}
