package command

import (
	"encoding/binary"
	"iter"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Listing says that the restore of a tag has listed a transfer within one chain. Like the transfer's trace, it is stored
// in both slots, so whichever of them leaves the chain takes it along (B9). It is a trace with no words, which earlier releases pass over:
//
//	't' time(6) origin(2) serial(8) slot(2)    zeros, trace, the restored tag's slot
type Listing struct {
	Origin   view.ChainID
	Number   Serial
	Restored view.Slot
}

const listingLen = digestLen + 1 + 2

// AddTo adds the listing's row in one slot. It lasts at least as long as the trace.
func (l Listing) AddTo(rows *kv.Batch, slot view.Slot, now kv.Timestamp) {
	key := binary.BigEndian.AppendUint64([]byte{kv.SpaceTimed}, uint64(max(now, l.Number.Taken()))<<16|uint64(l.Origin))
	key = binary.BigEndian.AppendUint16(append(key, l.Number.field()...), uint16(slot))
	value := append(make([]byte, digestLen, listingLen), receiptTrace)
	rows.Add(kv.Op{Kind: kv.Put, Key: key, Value: binary.BigEndian.AppendUint16(value, uint16(l.Restored))})
}

func isListing(op kv.Op) bool {
	return storesTrace(op) && len(op.Value) == listingLen && len(op.Key) == 1+16+2
}

// KeepListings returns the effects that store a slot's listings, out of rows from outside this process.
func KeepListings(state kv.Reader, turn kv.Turn, slot view.Slot, rows kv.Batch) (effects kv.Batch) {
	for op := range rows.Ops() {
		if isListing(op) && !IsOutside(op.Key, view.Range{First: slot, Last: slot}) && !expired(state, op.Key) {
			effects.Add(op)
		}
	}
	return effects
}

// ListingsIn yields those that an entry stores, or that a move's entry installs.
func ListingsIn(effects kv.Batch) iter.Seq[Listing] {
	return func(yield func(Listing) bool) {
		for op := range effects.Ops() {
			if !isListing(op) {
				continue
			}
			origin, restored := binary.BigEndian.Uint16(op.Key[1+6:]), binary.BigEndian.Uint16(op.Value[digestLen+1:])
			if !yield(Listing{view.ChainID(origin), serialIn(op.Key[1+8:]), view.Slot(restored)}) {
				return
			}
		}
	}
}
