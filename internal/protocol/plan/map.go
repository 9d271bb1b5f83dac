package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Map returns what the nodes are to be told.
func (s *State) Map() *view.Map { return new(Mapper).Map(s) }

// Mapper makes the maps of a series of states. Each map shares with the last the entries of the chains that have not changed.
type Mapper struct {
	state   *State
	entries []*view.Entry
}

// Map returns what the nodes are to be told of a state.
func (p *Mapper) Map(s *State) *view.Map {
	m := &view.Map{
		Version:    s.Version,
		Settings:   s.Settings,
		Nodes:      make(map[string]view.NodeInfo, len(s.Nodes)),
		Chains:     make([]*view.Entry, len(s.Chains)),
		Cells:      s.Cells,
		Timelines:  s.Timelines,
		RoundTrips: s.RoundTrips,
	}
	for name, n := range s.Nodes {
		m.Nodes[name] = n.NodeInfo
		if n.Lost {
			m.Lost = append(m.Lost, name)
		}
		if n.Drained {
			m.Drained = append(m.Drained, name)
		}
	}
	slices.Sort(m.Lost)
	slices.Sort(m.Drained)
	var before []*Chain
	if p.state != nil && p.state.Settings == s.Settings {
		before = p.state.Chains
	}
	for id, c := range s.Chains {
		if id < len(before) && c == before[id] {
			m.Chains[id] = p.entries[id]
		} else {
			m.Chains[id] = view.EntryOf(s.assignment(c))
		}
	}
	p.state, p.entries = s, m.Chains
	if s.Forgotten != "" {
		return m.Alarmed()
	}
	return m
}

// assignment may go only by the chain and the settings, since a Mapper keeps it for as long as those stay.
func (s *State) assignment(c *Chain) view.Assignment {
	a := view.Assignment{View: c.View, Recovering: c.Recovering, Fallback: len(c.Former) > 0, Gaps: c.Gaps, Forked: max(c.Forked, c.Unchecked), Halted: len(c.Rivals) > 0}
	a.Holding, a.FormerHeads, a.Stays = c.Holding, c.FormerHeads, c.Stays
	a.Whole = c.open() && !c.View.Provisional && !c.Recovering && len(c.View.Members) >= s.Settings.Replicas
	for _, l := range c.Learners {
		a.Learners = append(a.Learners, l.Learner)
	}
	return a
}
