package plan

import (
	"cmp"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file reads what the chains' own logs say of their slots. A tenure is written only on the managers' word,
// so any copy of one proves that they decided so, whether or not its entry has committed (M4, M5).

// tenure returns the last that the node's copy of a chain is known to have, or nil.
func (h *heard) tenure(id view.ChainID) *view.Tenure {
	if t, stored := h.report.Tenures[id]; stored {
		return &t
	}
	if t := h.replica(id); t != nil {
		return t.Tenure
	}
	return nil
}

// logEnd returns how far the node's log is known to reach.
func (h *heard) logEnd(id view.ChainID) view.Position {
	switch t := h.replica(id); {
	case t == nil:
		return h.report.Tips[id]
	case t.Log != nil:
		return *t.Log
	default:
		return view.Position{View: t.Opened}
	}
}

// isEmpty reports whether the node runs a replica of the chain that has never had an entry, as it does for any map that names it.
func (h *heard) isEmpty(id view.ChainID) bool {
	t := h.replica(id)
	return t != nil && t.Log != nil && *t.Log == view.Position{} && t.Floor == view.Position{}
}

// newestTenures returns each chain's of the latest epoch, from the best log that has one. It is nil if no move has touched any copy.
func newestTenures(seen *Observations, holders [][]string) []*view.Tenure {
	tenures := make([]*view.Tenure, len(holders))
	for id := range view.ChainID(len(holders)) {
		var best view.Position
		for _, name := range holders[id] {
			t, log := seen.nodes[name].tenure(id), seen.nodes[name].logEnd(id)
			if t != nil && (tenures[id] == nil || cmp.Or(cmp.Compare(t.Epoch(), tenures[id].Epoch()), log.Compare(best)) > 0) {
				tenures[id], best = t, log
			}
		}
	}
	return tenures
}

func inMove(t *view.Tenure) bool { return t.Move.Epoch > t.Settled }

// staying returns the slots that the chain keeps however its move ends.
func staying(t *view.Tenure) view.Range {
	if inMove(t) {
		return t.Slots.Without(t.Move.Slots)
	}
	return t.Slots
}

// exceeds reports whether a tenure has slots that a record of this epoch should have, and lacks.
func exceeds(t *view.Tenure, epoch view.Epoch, slots view.Range) bool {
	same := t.Epoch() == epoch || inMove(t) && t.Epoch()+1 == epoch
	startsLower := t.Slots != view.NoSlots && slots != view.NoSlots && t.Slots.First < slots.First
	return startsLower || same && !within(staying(t), slots)
}

func within(inner, outer view.Range) bool { return inner.Intersect(outer) == inner }

func slotsIn(h view.Holding, id view.ChainID, settings *view.Settings) view.Range {
	if slots, any := h.Range(id, settings); any {
		return slots
	}
	return view.NoSlots
}
