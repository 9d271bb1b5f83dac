package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestFormerHeadsOutlastEveryTour(t *testing.T) {
	c := settled(t, 1, 5, 5)
	first := c.byName[c.state.Chains[0].View.Members[0].Node]
	first.dead, first.diedAt = true, c.now
	c.run(5 * time.Second)
	expect := func(when string, want ...string) {
		t.Helper()
		if got := c.state.Map().Chain(0).FormerHeads; !slices.Equal(got, want) {
			t.Fatalf("%s the former heads are %v, want %v", when, got, want)
		}
	}
	expect("after a failover", first.info.Name)
	c.run(view.HeadsKept - time.Minute)
	expect("within the hour", first.info.Name)

	scanner := c.byName[c.state.Chains[0].View.Members[0].Node]
	scanner.scanning = true
	c.run(view.HeadsKept)
	scanner.scanning = false
	c.run(view.ScanPause - time.Minute)
	expect("while a long tour pauses", first.info.Name)

	c.seen = NewObservations(c.now)
	c.run(view.HeadsKept - time.Minute)
	expect("under a leader that has heard of no scan", first.info.Name)
	c.run(2 * time.Minute)
	expect("once all is quiet")
}

func TestAfterARebuildAnyNodeMayHaveBeenAHead(t *testing.T) {
	s, err := rebuildFromReplicas((*begunWith(1))[0].settings, nil, view.Report{Opened: 2*era + 1, Writable: true})
	if err != nil || !slices.Contains(s.Chains[0].FormerHeads, view.AnyNode) {
		t.Fatalf("got %+v, %v", s, err)
	}
	c := settled(t, 1, 5, 5)
	c.state.Chains[0].FormerHeads = s.Chains[0].FormerHeads
	head := c.byName[c.state.Chains[0].View.Members[0].Node]
	head.dead, head.diedAt = true, c.now
	c.run(5 * time.Second)
	if got := c.state.Map().Chain(0).FormerHeads; !slices.Equal(got, []string{view.AnyNode, head.info.Name}) {
		t.Errorf("after the next view the former heads are %v", got)
	}
}
