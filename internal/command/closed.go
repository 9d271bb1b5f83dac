package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A closed range is one whose rows a chain holds but must leave alone, since they are on their way in or out. Nothing in it expires or
// is recounted. Its keys have a count of their own, and all the counts add up to the keys that the chain holds.

func rangeField(slots view.Range) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(slots.First)), uint16(slots.Last))
}

// ClosedRanges lists the chain's.
func ClosedRanges(state kv.Reader) (closed []view.Range) {
	state.Fields(closedKey, nil, func(field, _ []byte) bool {
		closed = append(closed, view.Range{First: view.Slot(binary.BigEndian.Uint16(field)), Last: view.Slot(binary.BigEndian.Uint16(field[2:]))})
		return true
	})
	return closed
}

// offLimits returns a test for the users' keys that a head's duties must leave alone: those of closed ranges, and of a sealed tag.
func offLimits(state kv.Reader) func(key []byte) bool {
	closed := ClosedRanges(state)
	tag, sealed := sealedTag(state)
	return func(key []byte) bool {
		slot, _ := slotOfKey(key)
		return sealed && tag.Has(key) || slices.ContainsFunc(closed, func(r view.Range) bool { return r.Has(slot) })
	}
}

// ClosedKeys returns how many users' keys are counted for a closed range.
func ClosedKeys(state kv.Reader, slots view.Range) int64 {
	stored, _ := state.Get(closedKey, rangeField(slots))
	count, _ := binary.Varint(stored)
	return count
}

func putClosed(slots view.Range, keys int64) (effects kv.Batch) {
	effects.Add(kv.Op{Kind: kv.Put, Key: closedKey, Field: rangeField(slots), Value: binary.AppendVarint(nil, keys)})
	return effects
}

// CloseRange returns the effects that close the slots, and leave so many of their keys out of Size.
func CloseRange(state kv.Reader, slots view.Range, keys int64) kv.Batch {
	return append(putClosed(slots, keys), addToSize(state, ClosedKeys(state, slots)-keys)...)
}

// OpenRange returns the effects that make a closed range's rows the chain's own.
func OpenRange(state kv.Reader, slots view.Range) kv.Batch {
	return endClosure(state, slots, ClosedKeys(state, slots))
}

func endClosure(state kv.Reader, slots view.Range, keys int64) (effects kv.Batch) {
	effects.Add(kv.Op{Kind: kv.Delete, Key: closedKey, Field: rangeField(slots)})
	return append(effects, addToSize(state, keys)...)
}

// MovesRows reports whether the effects install, drop, close or open a range. They then change nothing that a client can see.
func MovesRows(effects kv.Batch) bool {
	for op := range effects.Ops() {
		if bytes.Equal(op.Key, closedKey) {
			return true
		}
	}
	return false
}
