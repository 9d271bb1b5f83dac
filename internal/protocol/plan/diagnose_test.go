package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAChainWhoseHeadOnlyTheManagersMissTakesWrites(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.byName[c.state.Chains[0].View.Members[0].Node].mute = true
	c.run(3 * time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; !d.Writable {
		t.Errorf("%+v", d)
	}
}

func TestAChainThatClosesMovingSlotsIsNotWhole(t *testing.T) {
	c := growable(t, 1)
	c.askFor(2)
	c.run(20 * step)
	c.state.Chains[0].View.Restart = survey(c.state, c.seen, c.now).chains[0].restart()
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Writable || d.Health != Down {
		t.Errorf("%+v", d)
	}
}

func TestAChainIsTidyingUntilItHasDroppedTheMovedRows(t *testing.T) {
	c := growable(t, 1)
	c.askFor(2)
	c.finishMoves()
	for _, leftover := range []bool{true, false} {
		survey(c.state, c.seen, c.now).chains[0].tenure().Leftover = leftover
		if d := Diagnose(c.state, c.seen, c.now)[0]; d.Tidying != leftover {
			t.Errorf("with rows left: %t, %+v", leftover, d)
		}
	}
}

func TestM7ALeaderThatMissesOnlyAHeadHandsOver(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.byName[c.state.Chains[0].View.Members[0].Node].mute = true
	c.run(3 * time.Second)
	var h Handover
	h.To(c.state, c.seen, 4, map[string]int{"m2": 5}, c.now)
	c.run(2 * time.Second)
	if to := h.To(c.state, c.seen, 4, map[string]int{"m2": 5}, c.now); to != "m2" {
		t.Errorf("the lead goes to %q", to)
	}
}

func TestACutOffHeadHidesNoClosedSlots(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.byName[c.state.Chains[0].View.Members[0].Node].mute = true
	c.run(3 * time.Second)
	c.state.Chains[0].Epoch = 2
	for _, m := range survey(c.state, c.seen, c.now).chains[0].members[1:] {
		m.says.Tenure = &view.Tenure{Settled: 2, Slots: view.EvenSlots(0, 2)}
	}
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Writable || d.Health != Down {
		t.Errorf("%+v", d)
	}
}
