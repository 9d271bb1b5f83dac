package control

import (
	"cmp"
	"maps"
	"reflect"

	"github.com/tallow-arcade/picket/internal/view"
)

// update holds all that changed after some version, each part in full. It thus
// applies to that version and to any later one, whichever manager sent those.
type update struct {
	// Map has no chains, and no nodes unless they changed.
	Map    view.Map                         `json:"map"`
	Chains map[view.ChainID]view.Assignment `json:"chains"`
	// IDs is the length of the map's Chains. The release before format 9 leaves it out, and has as many as the settings say.
	IDs int `json:"ids,omitempty"`
}

// apply returns the map that follows old, which is nil at first.
func (u *update) apply(old *view.Map) *view.Map {
	next := u.Map
	next.Chains = make([]view.Assignment, cmp.Or(u.IDs, next.Settings.Chains))
	if old != nil {
		copy(next.Chains, old.Chains)
		if next.Nodes == nil {
			next.Nodes = old.Nodes
		}
	}
	for id := range next.Chains {
		if assignment, ok := u.Chains[view.ChainID(id)]; ok {
			next.Chains[id] = assignment
		}
	}
	return &next
}

// feed turns a series of maps into updates.
type feed struct {
	latest       *view.Map
	nodesChanged uint64   // the version in which the nodes last changed
	chainChanged []uint64 // likewise, by chain
}

// advance takes the next map, and returns the nodes whose own chains changed.
func (f *feed) advance(next *view.Map) (concerned map[string]bool) {
	previous := f.latest
	f.latest = next
	// A node may hold a version that we skipped, so after a gap all is news.
	gap := previous == nil || next.Version != previous.Version+1 || len(next.Chains) < len(previous.Chains)
	if gap {
		f.chainChanged = nil
	}
	f.chainChanged = append(f.chainChanged, make([]uint64, len(next.Chains)-len(f.chainChanged))...)
	if gap || !maps.Equal(previous.Nodes, next.Nodes) {
		f.nodesChanged = next.Version
	}
	concerned = make(map[string]bool)
	for id, assignment := range next.Chains {
		if !gap && id < len(previous.Chains) {
			if sameAssignment(previous.Chains[id], assignment) {
				continue
			}
			addNodes(concerned, previous.Chains[id])
		}
		addNodes(concerned, assignment)
		f.chainChanged[id] = next.Version
	}
	return concerned
}

func sameAssignment(a, b view.Assignment) bool {
	a.View.Members, b.View.Members = nil, nil // A view's number stands for its members.
	return reflect.DeepEqual(a, b)
}

func addNodes(set map[string]bool, assignment view.Assignment) {
	for _, member := range assignment.View.Members {
		set[member.Node] = true
	}
	for _, learner := range assignment.Learners {
		set[learner.Node] = true
	}
}

// since returns the update for a node that has this version.
func (f *feed) since(version uint64) *update {
	u := &update{Map: *f.latest, Chains: make(map[view.ChainID]view.Assignment), IDs: len(f.latest.Chains)}
	u.Map.Chains = nil
	if f.nodesChanged <= version {
		u.Map.Nodes = nil
	}
	for id, changed := range f.chainChanged {
		if changed > version {
			u.Chains[view.ChainID(id)] = f.latest.Chains[id]
		}
	}
	return u
}
