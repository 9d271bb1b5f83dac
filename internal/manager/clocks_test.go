package manager

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestStatusSaysThatAJumpWaitsOnlyIfItDoes(t *testing.T) { // E1
	for seconds, waits := range map[float64]bool{3600.02: false, 3611: true} {
		var advice string
		clockProblems(&control.Status{Nodes: []control.NodeStatus{{ClockDoubted: true, ClockJump: seconds}}}, func(_, remedy string) { advice = remedy })
		if strings.Contains(advice, "waits for that") != waits {
			t.Errorf("after a jump of %v s: %q", seconds, advice)
		}
	}
}
