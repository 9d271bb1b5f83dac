package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func (c *cluster) cutPower() {
	c.do("restart", c.state.Chains[0].View.Nodes())
	c.run(time.Second)
}

func TestC5EveryRestartLeavesAGap(t *testing.T) {
	c := settled(t, 1, 5, 0)
	lost := view.Position{View: c.state.Chains[0].View.Number, Seq: 101}
	c.cutPower()
	for range maxRoutineGaps {
		if !view.InGap(c.state.Chains[0].Gaps, lost) {
			t.Fatalf("%v is in none of %v", lost, c.state.Chains[0].Gaps)
		}
		c.cutPower()
	}
}

func TestC5ARoutineGapStaysLongerWhileANodeIsAway(t *testing.T) {
	c := settled(t, 1, 5, 0)
	lost := view.Position{View: c.state.Chains[0].View.Number, Seq: 101}
	c.do("add", []string{"f"})
	c.run(step)
	c.do("kill", []string{"f"})
	c.run(time.Second)
	for range maxGaps {
		c.cutPower()
	}
	if gaps := c.state.Chains[0].Gaps; !view.InGap(gaps, lost) {
		t.Errorf("%v is in none of %v", lost, gaps)
	}
}

func TestC5TheGapOfANodeThatHasReturnedStays(t *testing.T) {
	c := settled(t, 1, 5, 0)
	lost := view.Position{View: c.state.Chains[0].View.Number, Seq: 101}
	c.do("add", []string{"f"})
	c.run(step)
	c.do("kill", []string{"f"})
	c.run(time.Second)
	for range maxRoutineGaps + 2 {
		c.cutPower()
	}
	c.byName["f"].replicas[0] = &fakeReplica{log: lost}
	c.do("restart", []string{"f"})
	if c.cutPower(); !view.InGap(c.state.Chains[0].Gaps, lost) {
		t.Errorf("%v is in none of %v", lost, c.state.Chains[0].Gaps)
	}
}

func TestC5AHaltOutlastsAnyNumberOfRestarts(t *testing.T) {
	c := settled(t, 1, 5, 0)
	lost := view.Position{View: c.state.Chains[0].View.Number, Seq: 101}
	c.do("add", []string{"f"})
	c.run(step)
	c.do("kill", []string{"f"})
	c.cutPower()
	rival := view.Report{Incarnation: 999, View: c.state.Chains[0].View.Number, Log: &lost, Diverged: true}
	c.seen.Hear(&view.NodeReport{Node: c.byName["f"].info, Replicas: []view.Report{rival}}, c.now)
	c.run(step)
	c.seen = NewObservations(c.now) // A new leader, which never hears from f.
	for range 2 * maxGaps {
		c.cutPower()
	}
	if a := c.state.Map().Chain(0); !a.Halted || !view.InGap(a.Gaps, lost) || len(a.Gaps) > maxGaps {
		t.Errorf("halted is %t, and %v is in none of these, or they are too many: %v", a.Halted, lost, a.Gaps)
	}
}

func TestC7AGapThatIsForgottenLeavesADoubt(t *testing.T) {
	c := settled(t, 1, 5, 0)
	var lost []view.Position
	for range maxGaps {
		lost = append(lost, view.Position{View: c.state.Chains[0].View.Number, Seq: 101})
		c.cutPower()
		for _, p := range lost {
			if gaps := c.state.Chains[0].Gaps; view.InGap(gaps, p) == (p.View < view.ForgottenBefore(gaps)) {
				t.Fatalf("%v should be either in a gap or in doubt: %v", p, gaps)
			}
		}
	}
}

func TestC5AGapForAMissingDiskOutlastsRoutineOnes(t *testing.T) {
	c := settled(t, 1, 5, 0)
	lost := view.Position{View: c.state.Chains[0].View.Number, Seq: 101}
	c.do("wipe", []string{"a"})
	c.cutPower()
	c.do("lost", []string{"a"})
	c.run(time.Second)
	for range 2 * maxGaps {
		c.cutPower()
	}
	if gaps := c.state.Chains[0].Gaps; !view.InGap(gaps, lost) || len(gaps) > 1+maxRoutineGaps {
		t.Errorf("%v is in none of these, or they are too many: %v", lost, gaps)
	}
}

func TestC5TheGapsFollowTheHistoryThatIsChosen(t *testing.T) {
	old, a, b := view.Position{View: 2, Seq: 100}, view.Position{View: 3, Seq: 120}, view.Position{View: 4, Seq: 110} // b goes on from old
	for _, choices := range [][]view.Position{{old, old, b}, {old, a, b}, {old, b, a}} {
		c := &draft{}
		for i, log := range choices {
			c.View.Number = view.Number(4 + i)
			c.noteGap(offer{log: log}, false)
		}
		chosen := choices[len(choices)-1]
		for _, log := range []view.Position{old, a, b} {
			if lacks := view.InGap(c.Gaps, log); lacks != (log != old && log != chosen) {
				t.Errorf("after restarts from %v, the chain lacks %v: %t", choices, log, lacks)
			}
		}
	}
}

func TestC5ADamagedLogThatEndsInAGapHaltsItsChain(t *testing.T) {
	c := settled(t, 1, 5, 0)
	number := c.state.Chains[0].View.Number
	c.do("kill", []string{"e"})
	c.do("restart", []string{"a", "b", "c", "d"})
	c.run(2 * time.Second)
	c.do("lost", []string{"e"})
	c.run(time.Second)
	for _, seq := range []view.Seq{100, 101} {
		only := []view.ChainID{0}
		c.seen.Hear(&view.NodeReport{Node: c.byName["e"].info, Stored: only, Damaged: only, Tips: map[view.ChainID]view.Position{0: {View: number, Seq: seq}}}, c.now)
		c.run(2 * step)
		if halted := c.state.Map().Chain(0).Halted; halted != (seq > 100) {
			t.Errorf("the chain went on from entry 100, and a damaged log ends at %d: halted is %t", seq, halted)
		}
	}
}

func TestC5ADamagedLogHaltsItsChainOnlyForWhatItKnowsToHaveCommitted(t *testing.T) {
	c := settled(t, 1, 5, 0)
	number := c.state.Chains[0].View.Number
	c.do("kill", []string{"e"})
	c.do("restart", []string{"a", "b", "c", "d"})
	c.run(2 * time.Second)
	c.do("lost", []string{"e"})
	c.run(time.Second)
	for _, sure := range []view.Seq{100, 101} {
		only := []view.ChainID{0}
		c.seen.Hear(&view.NodeReport{Node: c.byName["e"].info, Stored: only, Damaged: only,
			Tips: map[view.ChainID]view.Position{0: {View: number, Seq: 102}}, Sure: map[view.ChainID]view.Position{0: {View: number, Seq: sure}}}, c.now)
		c.run(2 * step)
		if halted := c.state.Map().Chain(0).Halted; halted != (sure > 100) {
			t.Errorf("the chain went on from entry 100, and a damaged log is sure of %d: halted is %t", sure, halted)
		}
	}
}

func TestC3AMemberWhoseNodeReportsADamagedLogHasRestarted(t *testing.T) {
	c := settled(t, 1, 5, 0)
	members := c.state.Chains[0].View.Members
	c.do("kill", []string{"d", "e"})
	c.do("restart", []string{"a", "b", "c"})
	for _, earlier := range []bool{true, false} { // A delayed report may be from before the member joined.
		for _, m := range members {
			if only, tip := []view.ChainID{0}, (view.Position{View: m.Since, Seq: 100}); m.Node == "d" || m.Node == "e" {
				if earlier {
					tip.View--
				}
				c.seen.Hear(&view.NodeReport{Node: c.byName[m.Node].info, Stored: only, Damaged: only, Tips: map[view.ChainID]view.Position{0: tip}}, c.now)
			}
		}
		if c.run(2 * step); c.state.Chains[0].Recovering == earlier {
			t.Errorf("with logs from before they joined: %t, the chain asks for logs: %t", earlier, c.state.Chains[0].Recovering)
		}
	}
}

func TestM5ConsentIsAskedUnlessTheNewestViewHasAllItsCopies(t *testing.T) {
	for _, test := range []struct {
		name       string
		views      []view.Number // in which each node's log ends; 0 for a node with no data
		recovering []view.ChainID
		refusal    string
	}{
		{"all members", []view.Number{7, 7, 7, 7, 7, 3, 0}, nil, ""},
		{"a former member, and an empty node that has had a map", []view.Number{7, 7, 7, 7, 3, 0}, nil, "some copies are missing"},
		{"an old disk of a member that went on alone", []view.Number{3, 3, 3, 3, 7}, nil, "some copies are missing"},
		{"a chain that was down", []view.Number{7, 7, 7, 7, 7, 0}, []view.ChainID{0}, "still waiting"},
	} {
		now, s := time.Now(), &State{Nodes: map[string]Node{}}
		seen, summary := NewObservations(now), &view.MapSummary{Settings: view.DefaultSettings(), Version: 20, Recovering: test.recovering}
		summary.Settings.Chains = 1
		for i, number := range test.views {
			report := &view.NodeReport{Node: view.NodeInfo{Name: string(rune('a' + i))}}
			if number > 0 {
				report.Stored, report.Tips = []view.ChainID{0}, map[view.ChainID]view.Position{0: {View: number, Seq: 100}}
			}
			s.Nodes[report.Node.Name], summary.Nodes = Node{NodeInfo: report.Node}, append(summary.Nodes, report.Node.Name)
			seen.HearHistory(report.Node.Name, view.History{Version: 20})
			seen.Hear(report, now)
		}
		_, err := Rebuild(s, seen, slices.Repeat([]*view.MapSummary{summary}, len(test.views)), nil, nil, now)
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%s: %v", test.name, err)
		}
	}
}

func TestC7ACopyThatIsKeptIsNamed(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.do("add", []string{"f"})
	c.run(3 * time.Second)
	kept := view.Report{Incarnation: 999, View: c.state.Chains[0].View.Number, Log: &view.Position{View: 1, Seq: 1}}
	c.seen.Hear(&view.NodeReport{Node: c.byName["f"].info, Replicas: []view.Report{kept}}, c.now)
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Whole || !slices.Equal(d.Keepers, []string{"f"}) {
		t.Errorf("%+v", d)
	}
}

func TestALostChainNamesItsOlderCopies(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.do("kill", []string{"a"})
	c.run(time.Second)
	c.do("wipe", []string{"b", "c", "d", "e"})
	c.do("restart", []string{"a"})
	c.run(time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; !d.Lost || !slices.Equal(d.Keepers, []string{"a"}) {
		t.Errorf("%+v", d)
	}
}

func TestM5NoLogFollowsAnotherAfterAFork(t *testing.T) {
	c := settled(t, 1, 5, 0)
	summary := &view.MapSummary{Settings: c.state.Settings, Version: 20}
	c.state, c.seen = &State{Nodes: c.state.Nodes}, NewObservations(c.now)
	for i, n := range c.nodes {
		c.seen.HearHistory(n.info.Name, view.History{Version: 20, Timelines: []view.Timeline{{From: 10, ID: uint32(1 + i/4)}}})
		c.seen.Hear(&view.NodeReport{Node: n.info, Stored: []view.ChainID{0}}, c.now)
	}
	c.command(Rebuild(c.state, c.seen, []*view.MapSummary{summary}, nil, view.Chains{0}, c.now))
	c.run(step)
	if a := c.state.Map().Chain(0); a.Recovering || len(a.View.Members) != 1 || a.Forked == 0 {
		t.Errorf("%+v", a)
	}
}

func TestM5ADiskThatARebuildDidWithoutIsNotContinued(t *testing.T) {
	c := settled(t, 1, 5, 0)
	summary := &view.MapSummary{Settings: c.state.Settings, Version: 20}
	c.state, c.seen = &State{Nodes: c.state.Nodes}, NewObservations(c.now)
	for _, n := range c.nodes[1:] {
		c.seen.Hear(&view.NodeReport{Node: n.info, Stored: []view.ChainID{0}}, c.now)
	}
	c.command(Rebuild(c.state, c.seen, []*view.MapSummary{summary}, []string{"a"}, view.Chains{0}, c.now))
	if a := c.state.Map().Chain(0); a.Forked != a.View.Number {
		t.Errorf("%+v", a)
	}

	// Nor may it follow the best log in a later restart.
	c.run(2 * time.Second)
	if !c.state.Chains[0].View.Names("a") {
		t.Fatalf("a has not rejoined: %v", c.state.Chains[0].View)
	}
	c.do("log", []string{"a", "2", "100"})
	c.do("restart", []string{"a", "b", "c", "d", "e"})
	c.run(step)
	if v := c.state.Chains[0].View; v.Names("a") {
		t.Errorf("a is in %v", v)
	}
}

func TestARemedyEmptiesNoOtherChain(t *testing.T) {
	c := settled(t, 2, 5, 0)
	halted, other := c.state.Chains[0], c.state.Chains[1]
	halted.Rivals = []string{"d", "e"}
	if remedy := Diagnose(c.state, c.seen, c.now)[0].Remedy; !strings.Contains(remedy, "one at a time") || strings.Contains(remedy, "alone") {
		t.Errorf("the remedy is: %s", remedy)
	}
	other.View.Members = without(other.View.Members, func(m view.Member) bool { return m.Node != "e" })
	if remedy := Diagnose(c.state, c.seen, c.now)[0].Remedy; !strings.Contains(remedy, "leave e alone") {
		t.Errorf("with a chain that only e has, the remedy is: %s", remedy)
	}
}
