package sim

import (
	"runtime"
	"testing"
)

// TestSeedsWithSeveralCells is for the planner's rounds that pass over a cell. No seed draws enough nodes by itself.
func TestSeedsWithSeveralCells(t *testing.T) {
	summary := Campaign{Options: Options{Nodes: 18, Chains: 4}, Seeds: *seeds / 10, Workers: runtime.GOMAXPROCS(0)}.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("seed %d: %v", r.Seed, r.Failure)
	}
}
