package command

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// LostErasures are the tombstones that other chains may hold of a lost chain's tags. A tombstone names no slot, so a move
// copies them all, and any later merge can bring one back. The restored chain must then neither have reused its number, nor find it new (X2).
// The zero value has none.
type LostErasures struct{ tombstones map[string]uint64 }

// Note takes another chain's entry, and the lost chain's slots.
func (e *LostErasures) Note(effects kv.Batch, slots view.Range) {
	if tag := ErasureIn(effects); !MovesRows(effects) && (tag == nil || !slots.Has(SlotOfTag(tag))) {
		return
	}
	if e.tombstones == nil {
		e.tombstones = map[string]uint64{}
	}
	for op := range effects.Ops() {
		if op.Kind == kv.Put && op.Key[0] == kv.SpaceTombstone {
			e.tombstones[string(op.Key)] = max(e.tombstones[string(op.Key)], storedNumber(op.Value, true))
		}
	}
}

// Rows returns them for InstallRestored. They also raise the count of erasures above any that the lost chain can have
// reached, since some log may be unread: to 128 for each millisecond since 1970.
func (e *LostErasures) Rows(now time.Time) (rows kv.Batch) {
	rows.Add(kv.Op{Kind: kv.Put, Key: horizonKey, Field: erasuresField, Value: binary.AppendUvarint(nil, uint64(now.UnixMilli())<<7)})
	for _, key := range slices.Sorted(maps.Keys(e.tombstones)) {
		rows.Add(kv.Op{Kind: kv.Put, Key: []byte(key), Value: binary.AppendUvarint(nil, e.tombstones[key])})
	}
	return rows
}
