package command

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestABackupLeavesOutOnlyTheRowsOfAnEndedMove(t *testing.T) {
	own := view.Range{Last: view.SlotOf([]byte("{b}"))}
	for _, stage := range []view.Stage{view.Idle, view.Released, view.Copying, view.Ready, view.Cancelled} {
		state := kv.NewMemory()
		effectsOf(t, state, "SET", "{b}", "stays")
		effectsOf(t, state, "SET", "{a}:moved", "moved", "EX", "1000")
		state.Apply(kv.MoveStep(view.Tenure{Slots: own, Stage: stage, Leftover: true}, nil))
		rows := new(Redactor).Redact(state.Dump())
		if !bytes.Contains(rows, []byte("stays")) || bytes.Contains(rows, []byte("moved")) != (stage != view.Idle) {
			t.Errorf("at the stage %q the backup has %q", stage, rows)
		}
	}
}

func TestATenantIsToldOfAnErasureOfSeveralCalls(t *testing.T) {
	state := kv.NewMemory()
	effectsOf(t, state, "SET", "{p}:mail", "x")
	for i := range maxErased {
		effectsOf(t, state, "TXN", "{p}", fmt.Sprint("order", i), "2", "INCR", "{p}:wallet")
	}
	calls := []kv.Batch{effectsOf(t, state, "TAGERASE", "{p}"), effectsOf(t, state, "TAGERASE", "{p}")}
	for patterns, want := range map[string]int{"~{p}:mail": 1, "~{*}:wallet": 1, "~{p*}:gone": 1, "~{q*": 0} {
		keys, _ := acl.ParseKeys(patterns)
		var page []byte
		for _, effects := range calls {
			page, _ = Feed{keys: keys}.appendEntry(page, kv.Entry{Effects: effects})
		}
		if bytes.Count(page, []byte("TAGERASE\r\n$3\r\n{p}")) != want {
			t.Errorf("%s got %q", patterns, page)
		}
	}
}
