package manager

import (
	"errors"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

func TestANewLeaderLetsAnUpgradeWaitForNodesThatItHasYetToHear(t *testing.T) {
	s, began := &plan.State{Settings: view.DefaultSettings(), Chains: make([]*plan.Chain, 1)}, time.Now()
	s.Settings.Cluster, s.Settings.Format, s.Settings.RequiredFormat = "c", 10, 10
	processes := plan.Formats{"node n1": format.Known, "node n2": {}}
	after := func(leading time.Duration) (decision, error) {
		return requireFormat(s, format.Eleven, processes, sight{seen: plan.NewObservations(began), now: began.Add(leading)})
	}
	for leading, wantFinal := range map[time.Duration]bool{12 * time.Millisecond: false, 3 * time.Second: true} {
		_, err := after(leading)
		if _, final := errors.AsType[*control.Error](err); err == nil || final != wantFinal {
			t.Errorf("after %v the answer is %v, and final: %t", leading, err, final)
		}
	}
	processes["node n2"] = format.Known
	if d, err := after(0); err != nil || len(d.Changes) != 1 {
		t.Errorf("with every process heard, it makes %d changes: %v", len(d.Changes), err)
	}
}
