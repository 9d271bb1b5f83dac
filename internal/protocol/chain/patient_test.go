package chain_test

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

type copiedRow struct{ outcomes []error }

func (w *copiedRow) Done(err error) { w.outcomes = append(w.outcomes, err) }

func (w *copiedRow) Execute(kv.Reader, kv.Turn) (effects kv.Batch) {
	effects.Add(kv.Op{Kind: kv.Put, Key: []byte{kv.SpaceData, 0, 0, 'k'}, Value: []byte("v")})
	return effects
}

func TestACopysWriteOutlastsAStalledDisk(t *testing.T) {
	for stall, want := range map[string]error{"2s": nil, "31s": chain.ErrInDoubt} {
		w, row := startABC(t), new(copiedRow)
		w.play(t, "hold c disk")
		w.head().Write(w.head().now, chain.PatientWrite{Write: row})
		w.play(t, "wait "+stall+"\nrelease")
		if !slices.Equal(row.outcomes, []error{want}) {
			t.Errorf("after a stall of %s it ended with %v, want %v", stall, row.outcomes, want)
		}
	}
}
