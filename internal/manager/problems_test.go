package manager

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/plan"
)

// During an alarm the managers repair nothing, and their idea of who holds a chain is out of date (M4).
func TestAnAlarmOverridesEveryChainsFix(t *testing.T) {
	status := &control.Status{Leader: "m1", Alarm: true, Chains: make([]control.ChainStatus, 2)}
	found := chainProblems(status, findings{alarm: "node n1 knows more", diagnoses: []plan.Diagnosis{
		{Health: plan.Short, Problem: "waits for its turn", Mending: true},
		{Health: plan.Down, Problem: "waits for a disk", Remedy: "run `picket node lost n1`"},
	}})
	if len(found) != 2 || !strings.Contains(found[0].Fix, "alarm") || !strings.Contains(found[1].Fix, "alarm") {
		t.Errorf("%+v", found)
	}
}
