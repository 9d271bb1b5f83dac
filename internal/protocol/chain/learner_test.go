package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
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

func TestACopyInDoubtComparesMoreThanOneMessageHolds(t *testing.T) { // C7
	w := startABC(t)
	script := slices.Repeat([]string{"a: SET k " + strings.Repeat("v", 100_000)}, 10)
	for _, line := range append(script, "undo c", "view a b", "wait 1s", "forget", "learn c a", "wait 1s", "report c") {
		if err := w.do(line); err != nil {
			t.Fatal(err)
		}
		w.settle()
	}
	if out := w.out.String(); strings.Contains(out, "aside") || !strings.Contains(out, "level=true") {
		t.Error(out[strings.LastIndex(out, "=>"):])
	}
}

func TestALearnerReportsWhoseSnapshotItTakes(t *testing.T) {
	w := startABC(t)
	for _, line := range []string{"a: SET color red", "view a b", "wait 1s", "trim a", "trim b", "hold a>d", "hold d snapshot", "learn d a", "wait 1s"} {
		if err := w.do(line); err != nil {
			t.Fatal(err)
		}
		w.settle()
	}
	if report := w.node("d").Report(w.now); report.Copy == nil || report.CopyFrom != "b" {
		t.Errorf("it reports %+v", report)
	}
}

func TestALearnersGainIsWhatItFetchesLessWhatItsChainAdds(t *testing.T) { // C6
	large := strings.Repeat("v", 600_000)
	for value, gains := range map[string]bool{"small": true, large: false} {
		w, do := startDistant(t)
		do("view a b")
		do("wait 1s")
		for range 20 {
			do("a: SET k %s", large)
		}
		do("hold a>c feed")
		do("learn c a")
		afterFeeds := func(count int) view.Report {
			for range count {
				do("a: SET k %s", value)
				do("a: SET k %s", value)
				for _, held := range []hold{{"c", "a", "fetch"}, {"a", "c", "feed"}} {
					w.holds = []hold{held}
					w.settle()
				}
			}
			return w.node("c").Report(w.now)
		}
		first, last := afterFeeds(2), afterFeeds(5)
		if last.Behind <= first.Behind || last.Gained > first.Gained != gains {
			t.Errorf("beside writes of %d bytes, it reports %+v and then %+v", len(value), first, last)
		}
	}
}
