package backup

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// tenure is what a chain's own rows and entries say of its slots. The map would not do for a cut, since it lags behind a move (B6).
type tenure struct {
	slots view.Range
	any   bool
	// moved says that the chain has had a part in some move, and heir is the target of the last.
	moved bool
	heir  view.ChainID
	// listed says that the slots come from a cut's layout, and that no row has told of them since.
	listed bool
}

func (t tenure) is(slots view.Range, any bool) bool {
	return t.any == any && (!any || t.slots == slots)
}

func (t tenure) has(slot view.Slot) bool { return t.any && t.slots.Has(slot) }

// firstTenure is that of a chain whose state says nothing of its slots.
func firstTenure(id view.ChainID, settings view.Settings) (t tenure) {
	t.slots, t.any = view.Holding{}.Range(id, &settings)
	return t
}

// tenureOf returns a chain's at the backup's cut.
func (m *Manifest) tenureOf(id view.ChainID) (t tenure) {
	t.slots, t.any = m.SlotsOf(id)
	t.moved, t.listed = m.Layout != nil, true
	return t
}

// note takes the chain's next rows, or its next entry.
func (t *tenure) note(effects kv.Batch) {
	if stored, found := kv.TenureIn(effects); found {
		*t = tenure{slots: stored.Slots, any: stored.Slots != view.NoSlots, moved: true, heir: stored.Move.To}
	}
}

// acquires reports whether an entry opens slots that have come from another chain.
func acquires(effects kv.Batch) bool {
	if !kv.IsMoveStep(effects) {
		return false
	}
	stored, _ := kv.TenureIn(effects)
	return stored.Stage == view.Acquired
}
