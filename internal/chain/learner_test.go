package chain_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestANodesLearnersShareWhatTheyMayFetch(t *testing.T) { // C1
	const writes, valueBytes, learners = 15, 100_000, 100
	w := startABC(t)
	do := func(format string, args ...any) {
		if err := w.do(fmt.Sprintf(format, args...)); err != nil {
			t.Fatal(err)
		}
	}
	small := w.node("a").Status(w.now).Committed // the entries that open a chain
	for range writes {
		do("a: SET k %s", strings.Repeat("v", valueBytes))
		w.settle()
	}
	for i := range learners {
		do("hold l%d disk", i)
		do("learn l%d a", i)
	}
	w.settle()
	fetched := func() (entries uint64) {
		for i := range learners {
			entries += w.node(fmt.Sprint("l", i)).Status(w.now).Committed - small
		}
		return entries
	}
	if waiting := fetched() * valueBytes; waiting > 60<<20 {
		t.Errorf("%d MiB wait for the disk", waiting>>20)
	}
	do("release")
	if w.settle(); fetched() < writes*learners {
		t.Errorf("in the end they have %d entries", fetched())
	}
}
