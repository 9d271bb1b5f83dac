package manager

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/plan"
	"github.com/tallow-arcade/picket/internal/view"
)

func TestEntriesAndSnapshotsComeBackWholeInEachFormat(t *testing.T) {
	for _, chains := range []int{0, 1, 129, 5000} {
		for _, level := range []format.Level{8, format.Nine} {
			s := &state{Plan: &plan.State{Settings: view.Settings{Format: level}, Forgotten: "\"chains\":[null\n"}, Group: "g"}
			d := decision{Witnesses: []string{"n1"}}
			for id := range view.ChainID(chains) {
				c := &plan.Chain{Revision: 3, View: view.View{Chain: id, Members: []view.Member{{Node: "a,\n"}}}}
				s.Plan.Chains, d.Changes = append(s.Plan.Chains, c), append(d.Changes, plan.Change{Chain: c})
			}
			checkEncoding(t, s, level, func(s *state) ([]byte, error) { return encodeState(*s) }, decodeState)
			checkEncoding(t, d, level, func(d decision) ([]byte, error) { return encodeDecision(d, level) }, decodeDecision)
		}
	}
}

// checkEncoding takes plain JSON for what the release before format 9 writes and reads.
func checkEncoding[T any](t *testing.T, want T, level format.Level, encode func(T) ([]byte, error), decode func([]byte) (T, error)) {
	t.Helper()
	plain, _ := json.Marshal(want)
	ours, err := encode(want)
	if err != nil || level >= format.Nine && len(ours) > compressedAbove {
		t.Fatalf("%d bytes became %d: %v", len(plain), len(ours), err)
	}
	for _, data := range [][]byte{ours, plain, append(plain, '\n')} {
		if got, err := decode(data); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.100q was misread: %v", data, err)
		}
	}
	var old T
	if level < format.Nine && (json.Unmarshal(ours, &old) != nil || !reflect.DeepEqual(old, want)) {
		t.Errorf("an earlier release would misread %.100q", ours)
	}
}
