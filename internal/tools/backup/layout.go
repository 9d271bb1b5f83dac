package backup

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// layout returns the chains that had slots at the backup's cut.
func (m *Manifest) layout() view.Layout {
	if m.Layout != nil {
		return m.Layout
	}
	chains := len(m.Chains)
	return view.NewLayout(chains, func(id view.ChainID) (view.Range, bool) { return view.EvenSlots(id, chains), true })
}

// SlotsOf returns those that a chain had at the backup's cut, if it had any.
func (m *Manifest) SlotsOf(id view.ChainID) (view.Range, bool) { return slotsIn(m.layout(), id) }

// ChainCount is how many chains had slots at the backup's cut.
func (m *Manifest) ChainCount() int { return len(m.layout()) }

func slotsIn(layout view.Layout, id view.ChainID) (view.Range, bool) {
	i := slices.IndexFunc(layout, func(s view.Share) bool { return s.Chain == id })
	if i < 0 {
		return view.Range{}, false
	}
	return layout[i].Range, true
}

// isWhole reports whether a layout has every slot once, and names only chains below a number.
func isWhole(layout view.Layout, ids int) bool {
	next := 0
	for _, share := range layout {
		if int(share.First) != next || share.Last < share.First || int(share.Chain) >= ids {
			return false
		}
		next += share.Len()
	}
	return next == view.SlotCount
}

// mayHaveServed reports whether a chain still has a feed, and that may have clients' writes from after a backup began.
func (c *cluster) mayHaveServed(id view.ChainID, m *Manifest) bool {
	status := c.status.Load()
	return status.Chain(id) != nil && !awaitsOrder(status, id) && !(int(id) < len(m.Chains) && m.Chains[id].Retired)
}

// awaitsOrder reports whether a chain has been made for a split that has yet to begin.
func awaitsOrder(status *control.Status, id view.ChainID) bool {
	return slices.ContainsFunc(status.Moves, func(m control.MoveStatus) bool { return m.To == id && !m.Ordered })
}
