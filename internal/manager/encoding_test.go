package manager

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

func TestEntriesAndSnapshotsComeBackWhole(t *testing.T) {
	for _, chains := range []int{0, 1, 129, 5000} {
		s := &state{Plan: &plan.State{Forgotten: "\"chains\":[null\n"}, Group: "g"}
		d := decision{Witnesses: []string{"n1"}}
		for id := range view.ChainID(chains) {
			c := &plan.Chain{Revision: 3, View: view.View{Chain: id, Members: []view.Member{{Node: "a,\n"}}}}
			s.Plan.Chains, d.Changes = append(s.Plan.Chains, c), append(d.Changes, plan.Change{Chain: c})
		}
		checkEncoding(t, s, func(s *state) ([]byte, error) { return encodeState(*s) }, decodeState)
		checkEncoding(t, d, encodeDecision, decodeDecision)
	}
}

// checkEncoding takes plain JSON for what the release before format 9 has stored.
func checkEncoding[T any](t *testing.T, want T, encode func(T) ([]byte, error), decode func([]byte) (T, error)) {
	t.Helper()
	plain, _ := json.Marshal(want)
	ours, err := encode(want)
	if err != nil || len(ours) > compressedAbove {
		t.Fatalf("%d bytes became %d: %v", len(plain), len(ours), err)
	}
	for _, data := range [][]byte{ours, plain, append(plain, '\n')} {
		if got, err := decode(data); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.100q was misread: %v", data, err)
		}
	}
}

// BenchmarkLargeEntry reads the entry of a zone's death.
func BenchmarkLargeEntry(b *testing.B) {
	var d decision
	for id := range view.SlotCount {
		c := &plan.Chain{Revision: 5, Opened: 2, View: view.View{Chain: view.ChainID(id), Number: 3}, Vacated: time.Now()}
		for i := range 15 {
			c.View.Arbiters.Witnesses = append(c.View.Arbiters.Witnesses, fmt.Sprint("n", 100+i))
		}
		for i := range 3 {
			c.View.Members = append(c.View.Members, view.Member{Node: fmt.Sprint("n", id/16+i), Incarnation: view.Incarnation(rand.Uint64()), Since: 1})
		}
		c.History = []plan.Event{{View: 3, At: c.Vacated, Members: c.View.Nodes(), Reason: "n1, n4 silent or cut off"}}
		d.Changes = append(d.Changes, plan.Change{Chain: c})
	}
	plain, _ := json.Marshal(d)
	compressed, _ := encodeDecision(d)
	for name, data := range map[string][]byte{"plain": plain, "compressed": compressed} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				decodeDecision(data)
			}
			b.ReportMetric(float64(len(data)), "bytes")
		})
	}
}
