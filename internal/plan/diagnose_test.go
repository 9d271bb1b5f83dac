package plan

import (
	"testing"
	"time"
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
