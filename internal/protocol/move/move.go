// Package move has the steps by which a range of slots goes from one chain to another: rules S1 to S10 of docs/design/protocol.md.
//
//	target:  Begin ─ Install ... ─────── Ready ─────────── Acquire ─┐
//	source:                      Freeze ─┴─────── Release ─┘        ├─ the managers end the move ─ Settle ─ Drop ...
//	                               └─ Thaw        either: Cancel ───┘
//
// A step runs at a chain's head, against its newest state, and checks all that it relies on. So it does no harm if it
// comes late, twice, or from a mover that has been replaced. A Mover takes the steps.
// The package does no I/O and reads no clock: all of that goes through a Host.
package move

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Step changes a chain's tenure, and returns the other effects of its entry. It reports whether it applies.
type Step func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool)

// Execute returns the entry's effects, and the tenure that holds once it has committed.
func (s Step) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch, after view.Tenure, applies bool) {
	before, found := kv.TenureOf(state)
	if !found {
		before = view.FirstTenure(turn.Chain, turn.Chains)
	}
	after = before
	if effects, applies = s(&after, state, turn); !applies {
		return nil, before, false
	} else if after != before {
		effects = kv.MoveStep(after, effects)
	}
	return effects, after, true
}

// isOpen reports whether a chain may take a move further. One that has restarted waits for the managers to end it (S6).
func isOpen(t *view.Tenure, turn kv.Turn, move view.Move) bool {
	return t.Settled < move.Epoch && !turn.Restart.Doubts(t)
}

// Begin starts a copy afresh. If the target was Ready, the caller must have seen Thaw leave the source Idle since.
func Begin(move view.Move, was view.Tenure) Step {
	return func(t *view.Tenure, _ kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		stage := t.StageOf(move)
		applies := *t == was && !turn.Restoring && isOpen(t, turn, move) && stage != view.Acquired && stage != view.Cancelled
		t.Move, t.Stage, t.Copy, t.Freeze = move, view.Copying, turn.Position, view.Position{}
		return nil, applies
	}
}

// Install adds some of the source's rows, or of its later changes.
func Install(was view.Tenure, rows kv.Batch) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		if *t != was || turn.Restoring || turn.FullMember != "" { // W8
			return nil, false
		}
		return command.Install(state, turn, t.Move.Slots, rows), true
	}
}

// Freeze stops the slots' writes at the source (S2). The outbox never moves, so none of their transfers may be pending.
func Freeze(move view.Move) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		if !isOpen(t, turn, move) || t.Stage != view.Idle || t.Slots.Intersect(move.Slots) != move.Slots || command.HasTransfersFrom(state, move.Slots) {
			return nil, false
		}
		if turn.Restoring { // The target would serve half of a player (B3).
			return nil, false
		}
		t.Move, t.Stage, t.Freeze = move, view.Frozen, turn.Position
		return command.CloseRange(state, move.Slots, 0), true
	}
}

// Thaw lets the writes go on, if the source is frozen at this freeze or an earlier one.
func Thaw(move view.Move, freeze view.Position) Step {
	return func(t *view.Tenure, state kv.Reader, _ kv.Turn) (kv.Batch, bool) {
		if t.StageOf(move) != view.Frozen || t.Freeze.Compare(freeze) > 0 {
			return nil, false
		}
		t.Stage = view.Idle
		return command.OpenRange(state, move.Slots), true
	}
}

// Ready installs the last changes before a freeze, and names it (S3). It counts the keys that have come.
func Ready(was view.Tenure, rows kv.Batch, freeze view.Position, keys *int64) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		effects, applies := Install(was, rows)(t, state, turn)
		installed := kv.NewMemory()
		installed.Apply(effects)
		t.Stage, t.Freeze, *keys = view.Ready, freeze, command.ClosedKeys(installed, t.Move.Slots)
		return effects, applies
	}
}

// Release gives the slots up (S4). The target must have committed that it is Ready for this freeze.
func Release(move view.Move, freeze view.Position, keys int64) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		if !isOpen(t, turn, move) || t.StageOf(move) != view.Frozen || t.Freeze != freeze {
			return nil, false
		}
		t.Stage, t.Slots = view.Released, t.Slots.Without(move.Slots)
		return command.CloseRange(state, move.Slots, keys), true
	}
}

// Acquire opens the slots at the target (S5). The source's Release must have committed. applied is any entry from Ready on.
func Acquire(move view.Move, applied view.Position) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		if !isOpen(t, turn, move) || t.StageOf(move) != view.Ready {
			return nil, false
		}
		return acquire(t, state, applied), true
	}
}

func acquire(t *view.Tenure, state kv.Reader, applied view.Position) kv.Batch {
	if t.Unborn {
		t.Unborn, t.Born = false, applied
	}
	t.Stage, t.Slots = view.Acquired, t.Slots.Join(t.Move.Slots)
	return command.OpenRange(state, t.Move.Slots)
}

// Cancel is either chain's word that it will take the move no further by itself (S7).
func Cancel(move view.Move) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		if t.Settled > move.Epoch || t.Move == move && t.HandedOver() {
			return nil, false
		}
		effects, _ := Thaw(move, t.Freeze)(t, state, turn)
		if t.Move != move {
			t.Freeze = view.Position{}
		}
		t.Move, t.Stage = move, view.Cancelled
		return effects, true
	}
}

// Settle brings a chain in line with the managers' end of a move, by which it has these slots (S7).
// If old disks lack the rows of some, those stay closed until the chain is restored.
// For a target that has the rows of a release that is owed to it, the step is Acquire instead, and must then be taken again.
func Settle(epoch view.Epoch, slots view.Range, owed view.Release, applied view.Position) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (effects kv.Batch, applies bool) {
		if t.Settled >= epoch || t.Move.Epoch > epoch {
			return nil, false
		}
		if owed != (view.Release{}) && owed == (view.Release{To: turn.Chain, Freeze: t.Freeze}) && t.Move.Epoch+1 == epoch && !t.HandedOver() {
			return acquire(t, state, applied), true
		}
		held := t.Slots
		if t.Stage == view.Released && t.Move.Epoch+1 == epoch {
			held = held.Join(t.Move.Slots)
		}
		// A chain that a split made has rows and no tenure only if it was lost, and has been restored to the managers' slots.
		if _, recorded := kv.TenureOf(state); !recorded && t.Unborn && kv.RestorationOf(state).Done {
			held = slots
		}
		kept := held.Intersect(slots)
		given := held.Without(kept)
		t.Leftover = given != view.NoSlots
		var opened kv.Batch
		for _, closed := range command.ClosedRanges(state) {
			if closed.Intersect(kept) != view.NoSlots {
				opened = append(opened, command.OpenRange(state, closed)...)
				continue
			}
			if t.Leftover = true; closed == given {
				given = view.NoSlots
			}
		}
		if given != view.NoSlots {
			effects = command.CloseRange(state, given, 0)
		}
		t.Settled, t.Stage, t.Slots, t.Unborn = epoch, view.Idle, kept, t.Unborn && kept == view.NoSlots
		return append(effects, opened...), true
	}
}

// SettleAs is Settle by the managers' record. It leaves out the slots that have left the chain and come back since its tenure
// was settled, as they may have if it has restarted from old disks. The rows that it has of those are out of date (S6).
func SettleAs(h view.Holding, slots view.Range, applied view.Position) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		kept := h.Splits.HeldSince(max(t.CurrentAt(turn.Chain), kv.RestoredEpochOf(state)), slots)
		return Settle(h.Epoch, kept, h.Owed, applied)(t, state, turn)
	}
}

// mayDrop reports whether a chain has settled, or has just begun a copy. Its closed ranges are then of slots that it does not own.
func mayDrop(t *view.Tenure, was view.Tenure) bool {
	return *t == was && (t.Stage == view.Idle || t.Stage == view.Copying)
}

// Drop removes some rows of a closed range (S8). They were listed at this tenure, when the range had so many keys.
func Drop(was view.Tenure, keys int64, some command.Leftovers) Step {
	return func(t *view.Tenure, state kv.Reader, _ kv.Turn) (kv.Batch, bool) {
		unchanged := slices.Contains(command.ClosedRanges(state), some.Slots) && command.ClosedKeys(state, some.Slots) == keys
		return some.Drop(state), mayDrop(t, was) && unchanged
	}
}

// Dropped ends a range's closure. Every Drop of a whole walk through it must have committed.
func Dropped(was view.Tenure, slots view.Range) Step {
	return func(t *view.Tenure, state kv.Reader, _ kv.Turn) (kv.Batch, bool) {
		return command.OpenRange(state, slots), mayDrop(t, was)
	}
}

// Tidy records that no closed range is left.
func Tidy(was view.Tenure) Step {
	return func(t *view.Tenure, state kv.Reader, _ kv.Turn) (kv.Batch, bool) {
		applies := mayDrop(t, was) && len(command.ClosedRanges(state)) == 0
		t.Leftover = false
		return nil, applies
	}
}
