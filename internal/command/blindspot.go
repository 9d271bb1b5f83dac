package command

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A blind spot is a range of home slots whose restore may have lost the request IDs of transfers, while their away halves stand (B10).
// There a repeat looks just like a new transfer, and both are refused. Not even a UUIDv7 tells them apart, since the
// clock that made it may have been fast.

// blindField of horizonKey is there if the chain has any blind spot, and starts the field of each. So a chain with none
// pays one lookup in a key that is always in memory.
var blindField = []byte{'u'}

const blindSpotLen = 1 + 4*2 // Earlier releases may add more.

// blindSpotMark starts errBlindSpot in every release, so it finds the refusals that earlier ones have stored.
const blindSpotMark = "IDEXPIRED a restore has lost request IDs of transfers "

var errBlindSpot = errors.New(blindSpotMark + "from this slot, so this one may have been applied; " +
	"no new transfer from it runs until the operator has run `picket chain trust-ids`")

// BlindSpotRows returns the effects that add some to those that a chain has.
func BlindSpotRows(spots []view.Range) (rows kv.Batch) {
	if len(spots) > 0 {
		rows.Add(kv.Op{Kind: kv.Put, Key: horizonKey, Field: blindField})
	}
	for _, spot := range spots {
		field := bytes.Clone(blindField)
		for _, slot := range [...]view.Slot{spot.First, spot.Last, 0, view.SlotCount - 1} { // Earlier releases read a range of away slots too.
			field = binary.BigEndian.AppendUint16(field, uint16(slot))
		}
		rows.Add(kv.Op{Kind: kv.Put, Key: horizonKey, Field: field})
	}
	return rows
}

// HasBlindSpot reports whether a chain has any.
func HasBlindSpot(state kv.Reader) bool {
	_, found := state.Get(horizonKey, blindField)
	return found
}

// ForgetBlindSpots returns the effects that remove them all.
func ForgetBlindSpots(state kv.Reader) (removals kv.Batch) {
	eachBlindField(state, func(field []byte) bool {
		removals.Add(kv.Op{Kind: kv.Delete, Key: horizonKey, Field: field})
		return true
	})
	if len(removals) > 0 {
		removals.Add(kv.Op{Kind: kv.Delete, Key: horizonKey, Field: blindField})
	}
	return removals
}

// mergeBlindSpot takes another chain's row, or its removal. A blind spot ends for the whole cluster, so that holds here too.
func (x *execution) mergeBlindSpot(op kv.Op) {
	if len(op.Field) < blindSpotLen { // The other chain cannot tell whether this one has any.
		return
	}
	x.draft.add(op)
	hasAny := kv.Op{Kind: kv.Delete, Key: horizonKey, Field: blindField}
	eachBlindField(x.state, func([]byte) bool {
		hasAny.Kind = kv.Put
		return false
	})
	x.draft.add(hasAny)
}

func eachBlindField(state kv.Reader, yield func(field []byte) bool) {
	state.Fields(horizonKey, blindField, func(field, _ []byte) bool {
		return bytes.HasPrefix(field, blindField) && (len(field) < blindSpotLen || yield(field))
	})
}

// mayHaveLostID is for a transfer whose ID has no receipt.
func (x *execution) mayHaveLostID(t *transfer) (lost bool) {
	if _, hasAny := x.state.Get(horizonKey, blindField); !hasAny {
		return false
	}
	eachBlindField(x.state, func(field []byte) bool {
		slot := func(i int) view.Slot { return view.Slot(binary.BigEndian.Uint16(field[1+2*i:])) }
		lost = view.Range{First: slot(0), Last: slot(1)}.Has(t.home.slot)
		return !lost
	})
	return lost
}
