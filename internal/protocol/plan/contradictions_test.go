package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestM5ASplitThatItsSourceNeverJoinedMovesNoSlots(t *testing.T) {
	forgotten, later := begunWith(3), begunWith(3)
	forgotten.merge(2, 1, true)
	disks := forgotten.now().tenures
	disks[0].Move, disks[0].Stage = view.Move{Epoch: 3, From: 1, To: 0, Slots: disks[1].Slots}, view.Copying
	later.split(0, 2731, true)
	copying := (*later)[3]
	s, err := rebuildFrom(copying, append(disks, copying.tenures[3]), nil, nil)
	if err == nil {
		err = checkLayout(s, disks, nil)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestM5AReusedIDCostsNoOtherChainItsSlots(t *testing.T) {
	forgotten, later := begunWith(2), begunWith(2)
	forgotten.split(1, 14000, true)
	later.split(0, 4000, true)
	disks := later.now().tenures
	disks[1] = forgotten.now().tenures[1]
	s, err := rebuildFrom(*later.now(), disks, nil, view.Chains{0, 1, 2, 3})
	if err == nil {
		err = checkLayout(s, disks, nil)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestM5ConsentIsAskedIfTwoChainsShareAnID(t *testing.T) {
	forgotten, later := begunWith(2), begunWith(2)
	forgotten.split(1, 14000, true)
	later.split(0, 4000, true)
	seen, holders := NewObservations(time.Now()), [][]string{2: {"a", "b"}}
	for i, h := range []*reshaping{forgotten, later} {
		seen.Hear(&view.NodeReport{Node: view.NodeInfo{Name: holders[2][i]}, Tips: map[view.ChainID]view.Position{2: {View: view.Number(9 - i)}},
			Tenures: map[view.ChainID]view.Tenure{2: h.now().tenures[2]}}, time.Now())
	}
	layout := newRelayout(&later.now().settings, later.now().holdings, nil)
	last := &view.MapSummary{Holdings: later.now().holdings}
	if err := checkConsent(last, layout, seen, holders, removeNamesakes(last, seen, holders), nil, nil); err == nil || !strings.Contains(err.Error(), "copy the folders of a,") {
		t.Errorf("got %v", err)
	}
}

func TestM5NoConsentGivesRowsAwayOnAnEpochAlone(t *testing.T) {
	forgotten, later := begunWith(1), begunWith(1)
	forgotten.split(0, 12000, false)
	later.split(0, 4000, true)
	disks := []view.Tenure{forgotten.now().tenures[0], view.FirstTenure(1, 1)}
	if _, err := rebuildFrom(*later.now(), disks, nil, view.Chains{0, 1, 2}); err == nil || !strings.Contains(err.Error(), "nothing shows") {
		t.Errorf("got %v", err)
	}
}

func TestM4AForgottenMoveThatClosesNoSlotRaisesNoAlarm(t *testing.T) {
	h := begunWith(2)
	h.merge(1, 0, true)
	for name, test := range map[string]struct {
		tenure       view.Tenure
		sourceIsLost bool
	}{
		"it was copying":          {(*h)[2].tenures[0], false},
		"its source was restored": {h.now().tenures[0], false},
		"its source is lost":      {h.now().tenures[0], true},
	} {
		c := settled(t, 2, 5, 0)
		if c.state.Version += era; test.sourceIsLost {
			c.state.Chains[1] = fenced(c.state, 1, []string{"a"}, nil, c.now)
		}
		head := c.byName[c.state.Chains[0].View.Members[0].Node]
		c.seen.Hear(&view.NodeReport{Node: head.info, Replicas: []view.Report{{Chain: 0, Tenure: &test.tenure}}}, c.now)
		if err := Alarm(c.state, c.seen); (err != nil) != test.sourceIsLost {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
