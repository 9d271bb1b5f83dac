package move

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// S6. The chain split at 4096 and merged back, and then did the same at 8192. Its disks have all slots, and are of some epoch.
func TestSlotsThatHaveBeenAwaySinceADiskWasCopiedStayClosed(t *testing.T) {
	all, h := view.EvenSlots(0, 1), view.Holding{Epoch: 10}
	h.Splits = h.Splits.With(view.Move{Epoch: 1, Slots: view.Range{First: 4096, Last: all.Last}})
	h.Splits = h.Splits.With(view.Move{Epoch: 5, Slots: view.Range{First: 8192, Last: all.Last}})
	for settled, last := range map[view.Epoch]view.Slot{0: 4095, 4: 8191, 8: all.Last} {
		state := kv.NewMemory()
		state.Apply(kv.MoveStep(view.Tenure{Slots: all, Settled: settled}, nil))
		if _, after, _ := SettleAs(h, all, view.Position{}).Execute(state, kv.Turn{Chains: 1}); after.Slots != (view.Range{Last: last}) {
			t.Errorf("disks of epoch %d settle as %+v", settled, after)
		}
	}
}
