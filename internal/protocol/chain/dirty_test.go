package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// startDistant opens the chain a, b, c in a cluster that spans regions. The function runs a line of a story, and returns its output.
func startDistant(t *testing.T) (*world, func(format string, args ...any) string) {
	w := start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "witnesses", Vals: []string{"w"}}}})
	w.settings.Replicas, w.settings.Distance = 3, view.Unmeasured.Distance
	do := func(format string, args ...any) string {
		w.out.Reset()
		if err := w.do(fmt.Sprintf(format, args...)); err != nil {
			t.Fatal(err)
		}
		w.settle()
		return w.out.String()
	}
	do("view provisional a b c")
	do("wait 1s")
	do("view a b c")
	return w, do
}

// At 420 purchases a second, a chain has 260 dirty keys in the region that is 220 ms from its tail.
func TestNoCleanReadWaitsForADistantTail(t *testing.T) { // R1
	const dirtyKeys, cleanKeys = 260, 500
	_, do := startDistant(t)
	for round := range 4 {
		do("hold c>")
		for i := range dirtyKeys {
			do("a: SET dirty-%d-%d 1", round, i)
		}
		waiting := 0
		for i := range cleanKeys {
			if do("b: GET clean-%d", i) == "" {
				waiting++
			}
		}
		if waiting > 0 {
			t.Fatalf("%d of %d clean keys wait for the tail", waiting, cleanKeys)
		}
		for i := range dirtyKeys {
			if got := do("b: GET dirty-%d-%d", round, i); got != "" {
				t.Fatalf("a dirty key does not wait: %s", got)
			}
		}
		if round%2 == 1 {
			do("release")
		}
	}
}

func TestAHugeWriteIsDirtyBetweenRegionsAndHoldsUpNoCleanKeyInAnOutage(t *testing.T) { // R1
	_, do := startDistant(t)
	var write strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&write, " {dirty}%d 1", i)
	}
	do("pause c")
	do("a: MSET%s", write.String())
	if got := do("a: GET {dirty}7"); got != "" {
		t.Fatalf("a dirty key does not wait: %s", got)
	}
	do("wait 5s")
	if got := do("a: GET clean"); !strings.HasSuffix(got, "=> $-1\n") {
		t.Errorf("a clean key gets %q", got)
	}
}
