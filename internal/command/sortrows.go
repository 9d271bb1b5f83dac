package command

import (
	"bytes"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// SortRows divides what a chain's backup has, for a restore of that same chain: the rows of no slot, and those of the slots that it is to serve.
// It leaves out other slots' rows, the closed ranges, and the count of keys, which InstallRestored works out anew.
func SortRows(rows kv.Batch, slots view.Range) (ofChain, ofSlots kv.Batch) {
	for op := range rows.Ops() {
		switch slot, hasSlot := slotOfRow(op.Key, op.Field); {
		case hasSlot && slots.Has(slot):
			ofSlots.Add(op)
		case hasSlot, bytes.Equal(op.Key, closedKey), bytes.Equal(op.Key, sizeKey), bytes.Equal(op.Key, sizeChangeKey):
		default:
			ofChain.Add(op)
		}
	}
	return ofChain, ofSlots
}
