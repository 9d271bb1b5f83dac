package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func startABC(t *testing.T) *world {
	return start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "a"}, {Key: "b"}, {Key: "c"}}})
}

func TestAVeryLatePromiseStartsNoLease(t *testing.T) { // L2
	for delay, leased := range map[time.Duration]bool{600 * time.Millisecond: true, 900 * time.Millisecond: false} {
		w := startABC(t)
		// c's last promise is asked for once its earlier ones are half spent, and no later ask reaches it.
		w.holds = []hold{{from: "c", to: "a"}}
		w.wait(500 * time.Millisecond)
		w.holds = append(w.holds, hold{from: "a", to: "c"})
		w.wait(delay)
		if w.node("a").Status(w.now).Lease {
			t.Fatal("the lease has not lapsed")
		}
		w.holds = w.holds[1:]
		w.settle()
		if got := w.node("a").Status(w.now).Lease; got != leased {
			t.Errorf("after a delay of %v, the lease is %v", delay, got)
		}
	}
}

func TestAMemberKnowsWhenItsHeadFellSilent(t *testing.T) {
	w := startABC(t)
	b := w.node("b")
	w.node("a").paused = true
	w.wait(2 * time.Second)
	if at, lost := b.Gate().HeadLost(); !lost || w.now-at < time.Second {
		t.Errorf("lost: %v, %v ago", lost, w.now-at)
	}
	w.issue([]string{"b", "c"})
	if _, lost := b.Gate().HeadLost(); lost {
		t.Error("the new head takes itself for silent")
	}
}

func TestAColdMemberFindsAWarmMateThatAnswers(t *testing.T) {
	w := startABC(t)
	a, b, c := w.node("a"), w.node("b"), w.node("c")
	want := func(node string) {
		t.Helper()
		if w.wait(time.Second); a.Gate().WarmMate() != node {
			t.Errorf("its warm mate is %q, want %q", a.Gate().WarmMate(), node)
		}
	}
	a.cold, b.cold, c.cold = true, true, true
	want("")
	c.cold = false
	want("c")
	c.paused = true
	want("")
	b.cold = false
	want("b")
	a.cold = false
	want("")
}

func TestAStartedReplicaWaitsOutTheLongestLeaseOfItsView(t *testing.T) { // L7
	w := startABC(t)
	d := w.node("d") // Its settings have a lease of one second.
	next := view.View{Number: w.node("a").View().Number + 1, LongestLease: 3 * time.Second}
	next.Members = append(slices.Clone(w.node("a").View().Members), view.Member{Node: "d", Incarnation: d.Report(w.now).Incarnation, Since: next.Number})
	w.node("a").Assign(w.now, &view.Assignment{View: next})
	for _, opened := range []bool{false, true} {
		w.wait(2 * time.Second)
		if got := d.Report(w.now).Opened == next.Number; got != opened {
			t.Errorf("at %v, the view has opened: %v", w.now, got)
		}
	}
}
