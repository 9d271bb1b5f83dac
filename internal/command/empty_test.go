package command

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Its inbox would take a backup's pending transfers for ones that it had long settled.
func TestAChainThatHasTakenATransferIsNotEmpty(t *testing.T) {
	p := newPair(t)
	ownRows := func() kv.Reader { // what is left once the keys are deleted, and the IDs have expired
		var rows kv.Batch
		for op := range p.away.state.Dump().Ops() {
			if op.Key[0] == kv.SpaceChain {
				rows.Add(op)
			}
		}
		state := kv.NewMemory()
		state.Apply(rows)
		return state
	}
	if p.away.want("SET {b}gems 1", "+OK"); !IsEmpty(ownRows()) {
		t.Error("a chain that has only had plain writes is not empty")
	}
	if p.carry(p.begin("gift")); IsEmpty(ownRows()) {
		t.Error("a chain that has taken a transfer is empty")
	}
}
