package move

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// S7. Each case is how far the disks go from which the target has restarted.
func TestATargetTakesOwedSlotsOnlyWithTheRowsOfTheirRelease(t *testing.T) {
	order := view.Move{Epoch: 1, From: 0, To: 1, Slots: view.EvenSlots(1, 2)}
	earlier, released := view.Position{View: 2, Seq: 5}, view.Position{View: 2, Seq: 9}
	for disks, serves := range []bool{false, false, false, true} {
		state, tenure := kv.NewMemory(), view.FirstTenure(1, 1)
		take := func(step Step) {
			effects, after, _ := step.Execute(state, kv.Turn{Chain: 1, Chains: 1})
			state.Apply(effects)
			tenure = after
		}
		for _, step := range []func(){
			func() { take(Begin(order, tenure)) },
			func() { take(Ready(tenure, nil, earlier, new(int64))) },
			func() { take(Ready(tenure, nil, released, new(int64))) },
		}[:disks] {
			step()
		}
		take(Cancel(order))
		for range 2 {
			take(Settle(2, order.Slots, view.Release{To: 1, Freeze: released}, view.Position{}))
		}
		if tenure.Settled != 2 || (tenure.Slots == order.Slots) != serves {
			t.Errorf("after %d steps and a restart, it settles as %+v", disks, tenure)
		}
	}
}
