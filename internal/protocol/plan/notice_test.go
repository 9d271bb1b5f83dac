package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A later leader asks just one of the members that a notice keeps, so the view must have them all.
func TestM11AViewThatKeepsOtherMembersNeedsAnotherNotice(t *testing.T) {
	c := startFiveNodes(t, false)
	record := *c.state.Chains[0]
	record.Revision++
	record.Notice = &Notice{Keeps: []string{"a", "b", "c"}, Revision: record.Revision}
	c.apply([]Change{{Chain: &record}})
	c.spreadBars()
	for keeps, waits := range map[[4]string]bool{{"a", "b", "c", "d"}: false, {"b", "c", "d", "e"}: true} {
		d := survey(c.state, c.seen, c.now).chains[0]
		if d.awaitsNotice(keeps[:], len(keeps)) != waits || waits && !slices.Equal(d.Notice.Keeps, keeps[:]) {
			t.Errorf("for a view of %v, waiting should be %t; the notice is %+v", keeps, waits, d.Notice)
		}
	}
}

func TestC3AnEmptyFolderIsNoAnswerUntilItsDiskIsDeclaredLost(t *testing.T) {
	c := startFiveNodes(t, false)
	c.do("kill", fiveNodes)
	c.do("wipe", fiveNodes[:1])
	c.do("restart", fiveNodes[1:])
	c.run(10 * time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Down || !slices.Equal(d.WaitingFor, fiveNodes[:1]) {
		t.Fatalf("the chain should wait for a: %+v", d)
	}
	if _, err := MarkLost(c.state, c.seen, []string{"b"}, c.now); err == nil {
		t.Error("a node that runs on its own disk was declared lost")
	}
	c.do("lost", fiveNodes[:1])
	c.run(5 * time.Second)
	if chain := c.state.Chains[0]; !chain.open() || len(chain.Gaps) != 1 || len(chain.WrittenOff) > 0 || c.state.Nodes["a"].Lost {
		t.Errorf("the chain should have gone on, and kept nothing of the wait: %+v", chain)
	}
}

func TestC3ARestoreWaitsForNoEmptyFolder(t *testing.T) {
	c := startFiveNodes(t, false)
	c.do("wipe", fiveNodes)
	c.run(5 * time.Second)
	c.byName["c"].replicas[0].log = view.Position{Seq: 1}
	c.run(5 * time.Second)
	if chain := c.state.Chains[0]; !chain.open() || chain.Recovering {
		t.Errorf("the chain %s", Diagnose(c.state, c.seen, c.now)[0].Problem)
	}
}

func TestM11WhomANewLeaderMustHear(t *testing.T) {
	outsiders := []string{"f", "g", "h"}
	for name, test := range map[string]struct{ notice, dead, awaited []string }{
		"most witnesses and a member will do":      {nil, []string{"a", "b", "c", "d", "f"}, nil},
		"too few witnesses":                        {nil, []string{"a", "f", "g"}, []string{"f", "g"}},
		"no running member":                        {nil, fiveNodes, fiveNodes},
		"none of those that a notice keeps":        {[]string{"a", "b"}, []string{"a", "b"}, []string{"a", "b"}},
		"one of those that a notice keeps will do": {[]string{"a", "b"}, []string{"a"}, nil},
	} {
		c := startFiveNodes(t, false)
		c.do("add", outsiders)
		c.run(2 * step)
		for _, name := range outsiders { // They are to be no members.
			c.do("drain", []string{name})
		}
		c.witnesses = outsiders
		c.run(3 * time.Second)
		if test.notice != nil {
			record := *c.state.Chains[0]
			record.Revision++
			record.Notice = &Notice{Keeps: test.notice, Revision: record.Revision}
			c.apply([]Change{{Chain: &record}})
		}
		c.do("kill", test.dead)
		c.seen = NewObservations(c.now)
		c.report()
		awaited := survey(c.state, c.seen, c.now).chains[0].heldBackBy
		if slices.Sort(awaited); !slices.Equal(awaited, test.awaited) {
			t.Errorf("%s: it waits for %v", name, awaited)
		}
	}
}

// Managers that had forgotten the removal could restart the chain from the three (C8).
func TestM11UnderC8EvenRestartedMembersLeaveWithANotice(t *testing.T) {
	for _, most := range []bool{false, true} {
		c := startFiveNodes(t, most)
		c.do("restart", fiveNodes[:2])
		c.report()
		c.apply(Next(c.state, c.seen, c.now))
		if chain := c.state.Chains[0]; (chain.Notice != nil) != most || (len(chain.View.Members) == 5) != most {
			t.Errorf("restart-from=most is %t; the notice is %+v in %v", most, chain.Notice, chain.View)
		}
	}
}

// A cluster may stay at format 10 for weeks, and nothing else then tells its managers' folders from copies.
func TestM11NoticesBeginOnceTheWitnessesKnowThem(t *testing.T) {
	for _, earlier := range [][]string{nil, {"b"}} {
		c := startFiveNodes(t, false)
		c.state.Settings.Format = format.Eleven - 1
		for _, n := range c.nodes {
			if n.formats = format.Known; slices.Contains(earlier, n.info.Name) {
				n.formats.Newest = format.Eleven - 1
			}
		}
		c.report()
		d := survey(c.state, c.seen, c.now).chains[0]
		if waits := d.awaitsNotice(fiveNodes[1:], 4); waits != (earlier == nil) {
			t.Errorf("with %v on the earlier release, waiting is %t", earlier, waits)
		}
		record := d.Chain
		record.Revision++
		record.Notice = &Notice{Keeps: fiveNodes[1:], Revision: record.Revision}
		c.apply([]Change{{Chain: &record}})
		if pending := c.seen.PendingNotices(c.state); len(pending) != 5-len(earlier) || earlier != nil && pending["b"] != nil {
			t.Errorf("with %v on the earlier release, notices go to %v", earlier, pending)
		}
	}
}

// Such witnesses still report, so nothing else tells the operator why a failover does not end.
func TestM11StatusNamesWitnessesThatStoreNoNotice(t *testing.T) {
	c := startFiveNodes(t, false)
	c.do("kill", []string{"e"})
	for range 5 * time.Second / step {
		c.now = c.now.Add(step)
		c.report()
		c.apply(Next(c.state, c.seen, c.now))
		c.seen.HearStored("a", c.state)
		c.seen.HearStored("b", c.state)
	}
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Down || !slices.Equal(d.WaitingFor, []string{"c", "d"}) {
		t.Errorf("the chain should wait for c and d: %+v", d)
	}
}
