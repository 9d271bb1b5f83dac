package sim

import (
	"context"
	"flag"
	"runtime"
	"strings"
	"testing"
)

var (
	seeds     = flag.Uint64("seeds", 400, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("first", 0, "the first seed that TestSeeds runs")
	stride    = flag.Uint64("stride", 1, "the distance between the seeds that TestSeeds runs")
	long      = flag.Bool("long", false, "also run the tests that take minutes")
)

// TestSeeds also fails if the faults have stopped reaching some hard state.
func TestSeeds(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	summary := Campaign{First: *firstSeed, Seeds: *seeds, Stride: *stride, Workers: runtime.GOMAXPROCS(0), Finished: func(r Result) {
		if r.Failure != nil {
			stop()
		}
	}}.Run(ctx)
	for _, r := range summary.Failures {
		t.Errorf("seed %d: caught by [%s]\n%v", r.Seed, r.Failure.Check, r.Failure)
	}
	for state, count := range summary.Reached {
		if count == 0 && !t.Failed() {
			t.Errorf("no seed reached this state: %v", State(state))
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(3) {
		var first, second strings.Builder
		untraced := Run(seed, Options{})
		if Run(seed, Options{Trace: &first, Verbose: true}) != untraced {
			t.Errorf("seed %d ends differently when it is traced", seed)
		}
		if Run(seed, Options{Trace: &second, Verbose: true}); first.String() != second.String() {
			t.Errorf("seed %d has two different traces", seed)
		}
	}
}

// TestSeedsWithManyWitnesses is for L5, V7 and M11 beside more than ten witnesses, which few seeds draw by themselves.
func TestSeedsWithManyWitnesses(t *testing.T) {
	summary := Campaign{Options: Options{Nodes: 12}, Seeds: *seeds / 2, Workers: runtime.GOMAXPROCS(0)}.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("seed %d: %v", r.Seed, r.Failure)
	}
}
