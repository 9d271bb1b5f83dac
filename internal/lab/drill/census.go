package drill

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// census asks nodes directly what they know of every chain.
type census map[*cluster.Process][]*history.Sight

func (r *run) census(nodes group) census {
	sights, errs := make([][]*history.Sight, len(nodes)), make([]error, len(nodes))
	asking := make(chan struct{}, 8) // To ask a thousand at once would starve them.
	nodes.each(func(p *cluster.Process) {
		asking <- struct{}{}
		defer func() { <-asking }()
		i := slices.Index(nodes, p)
		sights[i], errs[i] = r.probe.Look(r.ctx, p.Addr)
	})
	r.must(cmp.Or(errs...))
	c := census{}
	for i, p := range nodes {
		c[p] = sights[i]
	}
	return c
}

func (c census) newest(id view.ChainID) (newest view.Number) {
	for _, sights := range c {
		if sights[id] != nil {
			newest = max(newest, sights[id].View)
		}
	}
	return newest
}

// members returns the nodes that say they are in a view: the head, and then the others in any order.
func (c census) members(id view.ChainID, number view.Number) []string {
	var heads, others []string
	for p, sights := range c {
		switch s := sights[id]; {
		case s == nil || s.View != number:
		case s.Role == "head":
			heads = append(heads, p.Name)
		case s.Role == "middle" || s.Role == "tail":
			others = append(others, p.Name)
		}
	}
	return append(heads, others...)
}

func (r *run) expectNoNewView(early, late census) {
	for id := range view.ChainID(r.settings.Chains) {
		was, is := early.newest(id), late.newest(id)
		r.claim(history.Frozen, "no view is issued").Case(is == was, "chain %d went from view %d to %d", id, was, is)
	}
}
