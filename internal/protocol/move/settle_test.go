package move

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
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

// S6. The chain split at 8192 in epoch 3, and merged back.
func TestOnlyARestoreSinceASplitReopensItsSlots(t *testing.T) {
	all, h := view.EvenSlots(0, 1), view.Holding{Epoch: 6}
	h.Splits = h.Splits.With(view.Move{Epoch: 3, Slots: view.EvenSlots(1, 2)})
	for restored, want := range map[view.Epoch]view.Range{0: view.EvenSlots(0, 2), 2: view.EvenSlots(0, 2), 6: all} {
		state := kv.NewMemory()
		state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b", Done: true}, kv.NoteRestoredEpoch(restored)))
		if _, after, _ := SettleAs(h, all, view.Position{}).Execute(state, kv.Turn{Chains: 1}); after.Slots != want {
			t.Errorf("a chain that was restored in epoch %d settles as %+v", restored, after)
		}
	}
}

// S6. These disks are from the merge that brought the slots, and so have their rows.
func TestSlotsThatATargetHasAcquiredStayOpen(t *testing.T) {
	all, merge := view.EvenSlots(0, 1), view.Move{Epoch: 7, From: 1, Slots: view.EvenSlots(1, 2)}
	h, state := view.Holding{Epoch: 8, Splits: new(view.Splits).With(merge)}, kv.NewMemory()
	state.Apply(kv.MoveStep(view.Tenure{Slots: all, Settled: 2, Move: merge, Stage: view.Acquired}, nil))
	if _, after, _ := SettleAs(h, all, view.Position{}).Execute(state, kv.Turn{Chains: 1}); after.Slots != all {
		t.Errorf("it settles as %+v", after)
	}
}

// S6. The chain restarted from disks older than its split while a further merge was ordered, and has cancelled that.
func TestACancelledMergeDoesNotMakeOldDisksCurrent(t *testing.T) {
	had, h, state := view.EvenSlots(0, 2), view.Holding{Epoch: 6}, kv.NewMemory()
	h.Splits = h.Splits.With(view.Move{Epoch: 1, Slots: view.EvenSlots(1, 4)})
	state.Apply(kv.MoveStep(view.Tenure{Slots: had, Move: view.Move{Epoch: 5, From: 1, Slots: view.EvenSlots(1, 2)}, Stage: view.Cancelled}, nil))
	if _, after, _ := SettleAs(h, had, view.Position{}).Execute(state, kv.Turn{Chains: 2}); after.Slots != view.EvenSlots(0, 4) {
		t.Errorf("it settles as %+v", after)
	}
}
