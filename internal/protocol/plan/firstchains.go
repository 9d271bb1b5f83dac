package plan

import (
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var errFirstChains = errors.New("the nodes' maps contradict the chains' own slots, and those do not show how many chains the cluster was created with; " +
	"nothing was changed; bring back any nodes that are lost, or restore a backup into a new cluster")

// firstChains returns the number of chains that the cluster was created with, which gives the slots of those that no move has touched.
// A rebuild by managers of format 8 has lost that number. It is then the only one by which the chains' disks have each slot once.
func firstChains(last *view.MapSummary, tenures []*view.Tenure, holders [][]string) (int, error) {
	remembered := last.Settings.ChainsAtInit()
	untouched := !slices.ContainsFunc(tenures, func(t *view.Tenure) bool { return t != nil })
	if last.Settings.FirstChains != 0 || last.Version < era || untouched || tiles(remembered, tenures, holders) {
		return remembered, nil
	}
	most := len(holders) // The last of the first chains is held, unless its slots have moved.
	if slices.ContainsFunc(tenures, func(t *view.Tenure) bool { return t != nil && t.Slots.Has(view.SlotCount-1) }) {
		most = view.SlotCount
	}
	var tiling []int
	for chains := 1; chains <= most && len(tiling) < 2; chains++ {
		if tiles(chains, tenures, holders) {
			tiling = append(tiling, chains)
		}
	}
	if len(tiling) == 1 {
		return tiling[0], nil
	}
	// Some disks are lost or old. The remembered number will do, unless it would retire a chain that may be one of the first.
	for id := remembered; id < len(holders); id++ {
		if len(holders[id]) > 0 && tenures[id] == nil {
			return 0, errFirstChains
		}
	}
	if !allMayComeOf(remembered, tenures) {
		return 0, errFirstChains
	}
	return remembered, nil
}

// tiles reports whether each slot is on the disks of exactly one chain, if the cluster was created with so many.
func tiles(chains int, tenures []*view.Tenure, holders [][]string) bool {
	if !allMayComeOf(chains, tenures) {
		return false
	}
	r := newRelayout(&view.Settings{FirstChains: chains}, nil, tenures)
	r.catchUp()
	for i, h := range r.holdings {
		id, held := view.ChainID(i), i < len(holders) && len(holders[i]) > 0
		if held && r.dispossesses(id) || !held && r.slotsOf(id, h) != view.NoSlots {
			return false
		}
	}
	return true
}

func allMayComeOf(chains int, tenures []*view.Tenure) bool {
	for id, t := range tenures {
		if t != nil && !mayComeOf(view.ChainID(id), t, chains) {
			return false
		}
	}
	return true
}

// mayComeOf reports whether a chain could have this tenure in a cluster that was created with so many chains.
func mayComeOf(id view.ChainID, t *view.Tenure, chains int) bool {
	switch first := view.FirstTenure(id, chains); {
	case t.Move.Epoch == 1 && view.FirstTenure(t.Move.From, chains).Slots.Last != t.Move.Slots.Last: // A chain gives away its last slots.
		return false
	case t.Unborn || t.Born != (view.Position{}):
		return first.Unborn
	case first.Unborn: // Then it has been restored, and has had no birth.
		return t.Move.Epoch != 1
	default:
		return t.Slots == view.NoSlots || t.Slots.First == first.Slots.First
	}
}
