package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// rebuiltCluster has two chains, and the numbers that a first rebuild leaves.
func rebuiltCluster(t *testing.T, level format.Level) *cluster {
	c := growable(t, 2)
	c.state.Version += 2 * era
	c.state.Settings.Format, c.state.Settings.RequiredFormat = level, level
	for _, chain := range c.state.Chains {
		chain.View.Number = 2 * era
	}
	return c
}

func TestM12AChainThatIsMadeAfterARebuildCountsItsViewsFromItsEra(t *testing.T) {
	for level, want := range map[format.Level]view.Number{format.Eleven - 1: 0, format.Eleven: 2 * era} {
		c := rebuiltCluster(t, level)
		for _, chains := range []int{3, 4} {
			c.askFor(chains)
			c.finishMoves()
		}
		if len(c.state.Chains) != 4+skippedIDs {
			t.Fatalf("format %d: the layout is %v", level, c.state.Layout())
		}
		for _, made := range c.state.Chains[2+skippedIDs:] {
			if first := made.History[0].View; made.Era != want || first != want+1 {
				t.Errorf("format %d: chain %d has the era %d, and began with view %d", level, made.View.Chain, made.Era, first)
			}
		}
	}
}

func TestM12ANamesakesTenureHaltsNoChain(t *testing.T) {
	for end, alarms := range map[view.Number]bool{7: false, 2*era + 1: true} {
		c := rebuiltCluster(t, format.Eleven)
		c.askFor(3)
		c.finishMoves()
		id := view.ChainID(2 + skippedIDs)
		c.seen.Hear(&view.NodeReport{Node: view.NodeInfo{Name: "back"}, Stored: []view.ChainID{id}, Tips: map[view.ChainID]view.Position{id: {View: end, Seq: 9}},
			Tenures: map[view.ChainID]view.Tenure{id: {Slots: view.Range{First: 14000, Last: 16383}, Settled: 14}}}, c.now)
		if err := Alarm(c.state, c.seen); (err != nil) != alarms {
			t.Errorf("a log of view %d gives %v", end, err)
		}
	}
}

func TestM12ARebuildCountsNothingOfANamesakeForTheChain(t *testing.T) {
	const made, missed = view.ChainID(1 + skippedIDs), view.ChainID(2 + skippedIDs)
	lower, upper, top := view.Range{First: 0, Last: 8191}, view.Range{First: 8192, Last: 16383}, view.Range{First: 16000, Last: 16383}
	holdings := slices.Repeat([]view.Holding{{Retired: true, Gone: true}}, int(made)+1)
	holdings[0], holdings[made] = view.Holding{Slots: &lower, Epoch: 2}, view.Holding{Slots: &upper, Epoch: 2, Era: 2 * era}
	last := &view.MapSummary{Settings: view.Settings{Chains: 2, FirstChains: 1, Replicas: 1, Format: format.Eleven}, Version: 2*era + 9, Holdings: holdings}
	split := view.Move{Epoch: 1, From: 0, To: made, Slots: upper}
	sound := []view.Report{
		{Chain: 0, Opened: 2*era + 1, Writable: true, Tenure: &view.Tenure{Slots: lower, Settled: 2, Move: split}},
		{Chain: made, Opened: 2*era + 2, Writable: true, Tenure: &view.Tenure{Slots: upper, Settled: 2, Move: split}},
	}
	with := func(accepted view.Chains, id view.ChainID, old view.Tenure) (*State, error) {
		return rebuildFromMap(last, accepted, append(sound[:2:2], view.Report{Chain: id, Log: &view.Position{View: 3, Seq: 50}, Tenure: &old})...)
	}
	all := view.Chains{0, made, missed}

	namesake := view.Tenure{Slots: upper.Without(top), Settled: 14, Move: view.Move{Epoch: 13, From: made, To: missed, Slots: top}}
	if _, err := with(nil, made, namesake); err == nil || !strings.Contains(err.Error(), "copy the folders of n2,") {
		t.Errorf("a namesake with the same first slot: %v", err)
	}
	if s, err := with(all, made, namesake); err != nil {
		t.Error(err)
	} else if c := s.Chains[made]; c.slotsAndNodes() != "8192-16383 on n1" || c.Epoch != 2 || c.Era != 2*era {
		t.Errorf("with consent, the chain has %s, and %+v", c.slotsAndNodes(), c.Holding)
	}

	for want, old := range map[string]view.Tenure{
		"would lose slots":           {Slots: top, Settled: 14, Move: view.Move{Epoch: 13, From: 9, To: missed, Slots: top}},
		"taken for an earlier chain": {Slots: view.NoSlots, Unborn: true, Stage: view.Cancelled, Move: view.Move{Epoch: 1, From: made, To: missed, Slots: top}},
	} {
		if _, err := with(all, missed, old); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "stop n2,") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func (c *Chain) slotsAndNodes() string {
	nodes := c.View.Nodes()
	for _, f := range c.Former {
		nodes = append(nodes, f.Node)
	}
	return c.Slots.String() + " on " + strings.Join(nodes, ",")
}
