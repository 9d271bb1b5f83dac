package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestM5ASplitAfterARebuildTakesNoIDThatAMissedChainMayHave(t *testing.T) {
	c := growable(t, 2)
	for _, chain := range c.state.Chains {
		chain.View.Number = 2 * era
	}
	for _, chains := range []int{3, 4} {
		c.askFor(chains)
		c.finishMoves()
	}
	if _, reused := c.state.SlotsOf(2); reused || len(c.state.Chains) > 4+skippedIDs {
		t.Fatalf("the layout is %v", c.state.Layout())
	}
	missed := view.Tenure{Slots: view.Range{First: 14000, Last: 16383}, Settled: 2}
	c.seen.Hear(&view.NodeReport{Node: view.NodeInfo{Name: "back"}, Stored: []view.ChainID{2}, Tenures: map[view.ChainID]view.Tenure{2: missed}}, c.now)
	if Alarm(c.state, c.seen) == nil {
		t.Error("the chain that was missed raises no alarm")
	}
}

func TestM4ADiskThatReturnsWithAMissedMergeRaisesTheAlarm(t *testing.T) {
	h, chosen := begunWith(2), view.Position{View: 4, Seq: 50}
	h.merge(1, 0, true)
	for end, alarms := range map[view.Position]bool{{View: 5, Seq: 90}: true, {View: 4, Seq: 40}: false} {
		c := settled(t, 2, 5, 0)
		c.state.Version += 2 * era
		c.state.Chains[0].Gaps = []view.Gap{{After: chosen, Until: 2*era + 1}}
		c.seen.Hear(&view.NodeReport{Node: view.NodeInfo{Name: "back"}, Stored: []view.ChainID{0},
			Tips: map[view.ChainID]view.Position{0: end}, Tenures: map[view.ChainID]view.Tenure{0: h.now().tenures[0]}}, c.now)
		if err := Alarm(c.state, c.seen); (err != nil) != alarms {
			t.Errorf("a log that ends at %v gives %v", end, err)
		}
	}
}

func TestM5NoRowsGoToAChainThatTheRebuildMakesUp(t *testing.T) {
	forgotten, later := begunWith(2), begunWith(2)
	forgotten.merge(1, 0, true)
	later.split(0, 4000, true)
	disks := later.now().tenures
	disks[0] = forgotten.now().tenures[0]
	if _, err := rebuildFrom(*later.now(), disks, nil, view.Chains{0, 1, 2, 3}); err == nil || !strings.Contains(err.Error(), "nothing shows") {
		t.Errorf("got %v", err)
	}
}

// rebuildFromReplicas has one node for each replica. The map is that of an earlier rebuild, which found no move.
func rebuildFromReplicas(settings view.Settings, acceptLoss view.Chains, replicas ...view.Report) (*State, error) {
	return rebuildFromMap(&view.MapSummary{Settings: settings, Version: 2*era + 9}, acceptLoss, replicas...)
}

func rebuildFromMap(last *view.MapSummary, acceptLoss view.Chains, replicas ...view.Report) (*State, error) {
	now, s := time.Now(), &State{Nodes: map[string]Node{}}
	seen := NewObservations(now)
	for i := range replicas {
		info := view.NodeInfo{Name: fmt.Sprint("n", i)}
		s.Nodes[info.Name] = Node{NodeInfo: info}
		seen.Hear(&view.NodeReport{Node: info, Replicas: replicas[i : i+1]}, now)
		if replicas[i].Writable {
			seen.HearHistory(info.Name, view.History{Version: last.Version})
		}
	}
	changes, err := Rebuild(s, seen, []*view.MapSummary{last}, nil, acceptLoss, now)
	if err != nil {
		return nil, err
	}
	return changes[0].Rebuild, nil
}

func TestM5EmptyReplicasReviveNoChainThatHasGone(t *testing.T) {
	h := begunWith(2)
	h.merge(1, 0, true)
	merged := view.Report{Chain: 0, Opened: 2*era + 1, Writable: true, Tenure: &h.now().tenures[0]}
	s, err := rebuildFromReplicas((*h)[0].settings, view.Chains{1}, merged, view.Report{Chain: 1, Log: &view.Position{}})
	if err != nil {
		t.Fatal(err)
	}
	if !s.Chains[1].Gone || len(s.Layout()) != 1 {
		t.Errorf("the source is %+v, and the layout %v", s.Chains[1].Holding, s.Layout())
	}
}

func TestM5ARestoredSourceOfAForgottenMergeKeepsItsSlots(t *testing.T) {
	h := begunWith(2)
	h.merge(1, 0, true)
	merged := view.Report{Chain: 0, Opened: 2*era + 1, Writable: true, Tenure: &h.now().tenures[0]}
	restored := view.Report{Chain: 1, Opened: 2*era + 2, Writable: true}
	if _, err := rebuildFromReplicas((*h)[0].settings, nil, merged, restored); err == nil || !strings.HasSuffix(err.Error(), "--accept-loss=0") {
		t.Errorf("without consent to drop the older rows: %v", err)
	}
	s, err := rebuildFromReplicas((*h)[0].settings, view.Chains{0, 1}, merged, restored)
	if err == nil {
		err = checkLayout(s, (*h)[0].tenures, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	if s.Chains[0].Epoch <= merged.Tenure.Epoch() || s.Settings.FirstChains != 2 {
		t.Errorf("the merged chain will not give the slots up: %+v, %+v", s.Chains[0].Holding, s.Settings)
	}
}

func TestM5ARestoredSourceKeepsItsSlotsThoughItHasSplitSince(t *testing.T) {
	forgotten, since := begunWith(2), begunWith(2)
	forgotten.split(0, 4000, true) // The merge's epoch is then above the later split's.
	forgotten.merge(2, 0, true)
	forgotten.merge(1, 0, true)
	since.split(1, 12000, true)
	last := &view.MapSummary{Settings: since.now().settings, Version: 2*era + 9, Holdings: since.now().holdings}
	replicas := []view.Report{
		{Chain: 0, Opened: 2*era + 1, Writable: true, Tenure: &forgotten.now().tenures[0]},
		{Chain: 1, Opened: 2*era + 2, Writable: true, Tenure: &since.now().tenures[1]},
		{Chain: 2, Opened: 2, Writable: true, Tenure: &since.now().tenures[2]},
	}
	if _, err := rebuildFromMap(last, nil, replicas...); err == nil || !strings.HasSuffix(err.Error(), "--accept-loss=0") {
		t.Errorf("without consent to drop the older rows: %v", err)
	}
	s, err := rebuildFromMap(last, view.Chains{0}, replicas...)
	if err == nil {
		err = checkLayout(s, since.now().tenures, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestS6SplitsThatTheManagersHaveLostAreRecalled(t *testing.T) {
	c := growable(t, 1)
	for _, chains := range []int{2, 1} {
		c.askFor(chains)
		c.finishMoves()
	}
	record := *c.state.Chains[0]
	record.Splits, record.Revision = nil, record.Revision+1
	c.apply([]Change{{Chain: &record}})
	c.run(time.Second)
	all, heir := view.EvenSlots(0, 1), c.state.Chains[0]
	if old, current := heir.Splits.HeldSince(0, all), heir.Splits.HeldSince(heir.Epoch, all); old != view.EvenSlots(0, 2) || current != all {
		t.Errorf("disks from before the split may serve %v, and the true ones %v", old, current)
	}
}

func TestM5ForgottenSplitsDispossessNoChainThatWasMadeSince(t *testing.T) {
	lower, upper, made := view.Range{First: 0, Last: 8191}, view.Range{First: 8192, Last: 16383}, view.ChainID(1+skippedIDs)
	holdings := slices.Repeat([]view.Holding{{Retired: true, Gone: true}}, int(made)+1)
	holdings[0], holdings[made] = view.Holding{Slots: &lower, Epoch: 2}, view.Holding{Slots: &upper, Epoch: 2}
	forgotten, split := begunWith(1), view.Move{Epoch: 1, From: 0, To: made, Slots: upper}
	forgotten.split(0, 8192, true)
	forgotten.split(1, 16200, true)
	last := &view.MapSummary{Settings: forgotten.now().settings, Version: 2*era + 9, Holdings: holdings}
	replicas := []view.Report{
		{Chain: 0, Opened: 2*era + 1, Writable: true, Tenure: &view.Tenure{Slots: lower, Settled: 2, Move: split}},
		{Chain: made, Opened: 1, Writable: true, Tenure: &view.Tenure{Slots: upper, Settled: 2, Move: split}},
		{Chain: 1, Opened: 1, Tenure: &forgotten.now().tenures[1]},
		{Chain: 2, Opened: 1, Tenure: &forgotten.now().tenures[2]},
	}
	if _, err := rebuildFromMap(last, view.Chains{0, 1, 2, made}, replicas...); err == nil || !strings.Contains(err.Error(), "stop n2, n3,") {
		t.Errorf("with the forgotten chains' nodes: %v", err)
	}
	s, err := rebuildFromMap(last, nil, replicas[:2]...)
	if err != nil {
		t.Fatal(err)
	}
	if slots, _ := s.SlotsOf(made); slots != upper {
		t.Errorf("without them, the layout is %v", s.Layout())
	}
}
