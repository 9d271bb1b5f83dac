package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// ErrConflict says that a change was made from a State that has since moved on.
var ErrConflict = errors.New("the cluster changed meanwhile")

// Change is one step from a State to the next. Exactly one field is set.
type Change struct {
	// Init creates the cluster's chains, with no nodes yet.
	Init *view.Settings `json:"init,omitempty"`
	// Rebuild takes the place of a State that has no chains, version and all.
	Rebuild *State `json:"rebuild,omitempty"`
	// Settings replaces the cluster's settings.
	Settings *SettingsChange `json:"settings,omitempty"`
	// Node replaces a node's record.
	Node *NodeChange `json:"node,omitempty"`
	// Forget removes the record of a node that is lost, and that no chain names (M8).
	Forget string `json:"forget,omitempty"`
	// Standing replaces what is held against a node.
	Standing *StandingChange `json:"standing,omitempty"`
	// Chain replaces the record whose Revision is one less (V1), or adds the next chain. Its History
	// holds only what is to be added, which keeps a failover's batch small.
	Chain *Chain `json:"chain,omitempty"`
	// Cells replaces the cells. Only the planner does that.
	Cells *view.Cells `json:"cells,omitempty"`
	// Measurement replaces the round trips between regions.
	Measurement *Measurement `json:"measurement,omitempty"`
	// Timeline credits this version, and those that follow, to a new leader; see [Sign].
	Timeline uint32 `json:"timeline,omitempty"`
	// Forgotten raises M4's alarm.
	Forgotten *Forgotten `json:"forgotten,omitempty"`
}

// Forgotten says what a node knew that the State of this version did not.
type Forgotten struct {
	Version uint64 `json:"version"`
	What    string `json:"what"`
}

// SettingsChange replaces the settings From by To.
type SettingsChange struct {
	From view.Settings `json:"from"`
	To   view.Settings `json:"to"`
}

// NodeChange replaces the record From, which is zero for a new node, by To.
type NodeChange struct {
	From Node `json:"from,omitzero"`
	To   Node `json:"to"`
}

// StandingChange needs no compare-and-swap, since only the planner makes one.
type StandingChange struct {
	Node string   `json:"node"`
	To   Standing `json:"to"`
}

// Apply returns the State after all of the changes. If any of them conflicts,
// it returns s itself, and an error that wraps [ErrConflict].
func (s *State) Apply(changes []Change) (*State, error) {
	next := &State{Version: s.Version + 1, Settings: s.Settings, Nodes: s.Nodes, Chains: slices.Clone(s.Chains),
		Standings: s.Standings, Cells: s.Cells, RoundTrips: s.RoundTrips, Timelines: s.Timelines, Forgotten: s.Forgotten}
	if slices.ContainsFunc(changes, func(c Change) bool { return c.Node != nil || c.Forget != "" }) {
		next.Nodes = make(map[string]Node, len(s.Nodes)+1)
		maps.Copy(next.Nodes, s.Nodes)
	}
	if slices.ContainsFunc(changes, func(c Change) bool { return c.Standing != nil || c.Forget != "" }) {
		next.Standings = make(map[string]Standing, len(s.Standings)+1)
		maps.Copy(next.Standings, s.Standings)
	}
	for _, c := range changes {
		if err := next.apply(c); err != nil {
			return s, err
		}
	}
	return next, nil
}

func (s *State) apply(c Change) error {
	switch {
	case c.Init != nil:
		if s.Initialized() {
			return fmt.Errorf("%w: it has been initialized", ErrConflict)
		}
		s.Settings = *c.Init
		for id := range s.Settings.Chains {
			s.Chains = append(s.Chains, &Chain{View: view.View{Chain: view.ChainID(id)}})
		}
	case c.Rebuild != nil:
		if s.Initialized() {
			return fmt.Errorf("%w: it has been initialized", ErrConflict)
		}
		*s = *c.Rebuild
		s.Nodes, s.Chains = maps.Clone(s.Nodes), slices.Clone(s.Chains)
	case c.Settings != nil:
		if s.Settings != c.Settings.From {
			return fmt.Errorf("%w: the settings", ErrConflict)
		}
		s.Settings = c.Settings.To
	case c.Node != nil:
		if s.Nodes[c.Node.To.Name] != c.Node.From {
			return fmt.Errorf("%w: node %s", ErrConflict, c.Node.To.Name)
		}
		s.Nodes[c.Node.To.Name] = c.Node.To
	case c.Forget != "":
		if !s.Nodes[c.Forget].Lost || s.checkUnneeded(c.Forget) != nil {
			return fmt.Errorf("%w: node %s", ErrConflict, c.Forget)
		}
		delete(s.Nodes, c.Forget)
		delete(s.Standings, c.Forget)
	case c.Standing != nil:
		s.Standings[c.Standing.Node] = c.Standing.To
	case c.Chain != nil:
		id := int(c.Chain.View.Chain)
		if id == len(s.Chains) && c.Chain.Awaits != nil {
			s.Chains = append(s.Chains, new(Chain))
		}
		if id >= len(s.Chains) || s.Chains[id].Revision+1 != c.Chain.Revision {
			return fmt.Errorf("%w: chain %d", ErrConflict, id)
		}
		next := *c.Chain
		next.History = slices.Concat(s.Chains[id].History, next.History)
		next.History = next.History[max(0, len(next.History)-historyLength):]
		s.Chains[id] = &next
	case c.Cells != nil:
		s.Cells = append(view.Cells(nil), *c.Cells...)
	case c.Measurement != nil:
		s.RoundTrips, s.Settings.Distance = c.Measurement.RoundTrips, c.Measurement.Distance
	case c.Timeline != 0:
		kept := s.Timelines[max(0, len(s.Timelines)+1-keptTimelines):]
		s.Timelines = append(slices.Clone(kept), view.Timeline{From: s.Version, ID: c.Timeline})
	case c.Forgotten != nil:
		if s.Version != c.Forgotten.Version+1 { // The node may have known of a change that was on its way.
			return fmt.Errorf("%w: the alarm is out of date", ErrConflict)
		}
		s.Forgotten = c.Forgotten.What
	}
	return nil
}
