package control

import (
	"fmt"
	"maps"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// update holds all that changed after some version, each part in full. It thus
// applies to that version and to any later one, whichever manager sent those.
type update struct {
	// Map has no chains, and no nodes unless they changed.
	Map view.Map `json:"map"`
	// SameCells says that it has no cells either, since they have not changed.
	SameCells bool `json:"same_cells,omitempty"`
	// PatchSize is the length of the patch to the chains, which follows the message's line.
	PatchSize int `json:"patch_size,omitempty"`
	// IDs is the length of the map's Chains.
	IDs int `json:"ids,omitempty"`

	patch []byte
}

// apply returns the map that follows old, which is nil at first.
func (u *update) apply(old *view.Map) (*view.Map, error) {
	next := u.Map
	next.Chains = make([]*view.Entry, u.IDs)
	kept := 0
	if old != nil {
		kept = copy(next.Chains, old.Chains)
		if next.Nodes == nil {
			next.Nodes = old.Nodes
		}
		if u.SameCells {
			next.Cells = old.Cells
		}
	}
	if err := applyPatch(next.Chains, u.patch); err != nil {
		return nil, err
	}
	for id := kept; id < len(next.Chains); id++ {
		if next.Chains[id] == nil {
			return nil, fmt.Errorf("map %d lacks chain %d", next.Version, id)
		}
	}
	return &next, nil
}

// packer packs the entries of a series of maps. That takes too long to be done under the hub's lock.
type packer struct{ given, packed *view.Map }

func (p *packer) pack(m *view.Map) *view.Map {
	packed := *m
	packed.Chains = make([]*view.Entry, len(m.Chains))
	if p.packed != nil {
		copy(packed.Chains, p.packed.Chains)
	}
	for id, entry := range m.ChangedSince(p.given) {
		var err error
		if packed.Chains[id], err = entry.Pack().Entry(packed.Chains[id]); err != nil {
			panic(err) // Our bug: it has only just been packed.
		}
	}
	p.given, p.packed = m, &packed
	return p.packed
}

// feed turns a series of packed maps into updates.
type feed struct {
	latest *view.Map
	// These are the versions in which each part last changed.
	nodesChanged, cellsChanged uint64
	chainChanged               []chainVersions
}

type chainVersions struct{ view, outline, orders uint64 }

// advance takes the next map, and returns the nodes whose own chains changed.
func (f *feed) advance(next *view.Map) (concerned map[string]bool) {
	previous := f.latest
	f.latest = next
	// A node may hold a version that we skipped, so after a gap all is news.
	if previous != nil && (next.Version != previous.Version+1 || len(next.Chains) < len(previous.Chains)) {
		previous, f.chainChanged = nil, nil
	}
	f.chainChanged = append(f.chainChanged, make([]chainVersions, len(next.Chains)-len(f.chainChanged))...)
	if previous == nil || !maps.Equal(previous.Nodes, next.Nodes) {
		f.nodesChanged = next.Version
	}
	if previous == nil || !previous.Cells.Equal(next.Cells) {
		f.cellsChanged = next.Version
	}
	concerned = make(map[string]bool)
	var nodes []string
	for id, entry := range next.ChangedSince(previous) {
		changed := &f.chainChanged[id]
		nodes = entry.AppendNamed(nodes[:0])
		if previous == nil || int(id) >= len(previous.Chains) {
			*changed = chainVersions{next.Version, next.Version, next.Version}
		} else {
			changed.note(next.Version, previous.Chains[id].Pack(), entry.Pack())
			nodes = previous.Chains[id].AppendNamed(nodes)
		}
		for _, node := range nodes {
			concerned[node] = true
		}
	}
	return concerned
}

func (v *chainVersions) note(version uint64, was, is view.Packed) {
	if was.Number != is.Number || was.Members != is.Members || was.Terms != is.Terms {
		v.view = version
	}
	if was.Outline != is.Outline {
		v.outline = version
	}
	if was.Learners != is.Learners || was.Orders != is.Orders {
		v.orders = version
	}
}

func (v *chainVersions) after(version uint64) (changed parts) {
	if v.view > version {
		changed |= viewPart
	}
	if v.outline > version {
		changed |= outlinePart
	}
	if v.orders > version {
		changed |= ordersPart
	}
	return changed
}

// since returns the update for a node that has this version.
func (f *feed) since(version uint64) *update {
	u := &update{Map: *f.latest, IDs: len(f.latest.Chains)}
	u.Map.Chains = nil
	if f.nodesChanged <= version {
		u.Map.Nodes = nil
	}
	if f.cellsChanged <= version {
		u.Map.Cells, u.SameCells = nil, true
	}
	var patch patchWriter
	for id := range f.chainChanged {
		if changed := f.chainChanged[id].after(version); changed != 0 {
			patch.add(view.ChainID(id), changed, f.latest.Chains[id].Pack())
		}
	}
	u.patch, u.PatchSize = patch.bytes, len(patch.bytes)
	return u
}
