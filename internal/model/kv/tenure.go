package kv

import (
	"bytes"
	"encoding/json"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var tenureKey = []byte{SpaceChain, 'T'}

// TenureKey is for a Reading that must not see a step of a move before the rest of its entry.
func TenureKey() []byte { return tenureKey }

// TenureOf reads what a chain's state says of its slots, if any move has touched them.
func TenureOf(state Reader) (t view.Tenure, found bool) {
	stored, found := state.Get(tenureKey, nil)
	if !found {
		return t, false
	}
	return parseTenure(stored)
}

// MoveStep returns the effects that bring a chain to a tenure, along with others.
func MoveStep(t view.Tenure, others Batch) (effects Batch) {
	stored, _ := json.Marshal(t)
	effects.Add(Op{Kind: Put, Key: tenureKey, Value: stored})
	return append(effects, others...)
}

// IsMoveStep reports whether the effects come from MoveStep.
func IsMoveStep(effects Batch) bool {
	for first := range effects.Ops() {
		return bytes.Equal(first.Key, tenureKey)
	}
	return false
}

// ClosedKey lists the ranges of slots whose rows a chain holds, and does not serve.
var ClosedKey = []byte{SpaceChain, 'k'}

// CarriesRows reports whether the effects install or drop a closed range's rows. Those begin with the range's count of keys.
func CarriesRows(effects Batch) bool {
	return len(effects) > 0 && bytes.Equal(effects.First().Key, ClosedKey)
}

// TenureIn finds a tenure among an entry's effects, or a snapshot's rows.
func TenureIn(rows Batch) (view.Tenure, bool) {
	for op := range rows.Ops() {
		if op.Kind == Put && bytes.Equal(op.Key, tenureKey) {
			return parseTenure(op.Value)
		}
	}
	return view.Tenure{}, false
}

func parseTenure(stored []byte) (t view.Tenure, ok bool) {
	err := json.Unmarshal(stored, &t)
	return t, err == nil
}
