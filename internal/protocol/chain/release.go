package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// If a source's tail falls silent while a release is on its way, the other members cannot tell whether that has committed.
// But the slots' rows are frozen, and so stay current until the target commits Acquire. A member of the
// target can vouch that it has not, and so stands in for the tail (S9). A mover carries the questions.

// targetsWord says that a move's target had not committed Acquire at a time on this member's clock.
type targetsWord struct {
	move view.Move
	asOf Time
}

// ReleaseInDoubt reports whether this member of a source needs the target's word to read the frozen slots.
func (r *Replica) ReleaseInDoubt() bool {
	return r.anySilent && r.Proven() && r.released != r.tenure.Move &&
		r.hasStep(func(t view.Tenure) bool { return t.StageOf(r.tenure.Move) == view.Released })
}

// AwaitsTarget reports whether a read is waiting for a newer word than HearUnacquired has brought.
func (r *Replica) AwaitsTarget() bool {
	return slices.ContainsFunc(r.waiting, func(w waitingRead) bool { return r.mayHaveLeft(&w) })
}

// HearUnacquired brings the word of a member of the target that HasNotAcquired, in answer to a question that left no earlier than asked.
func (r *Replica) HearUnacquired(now Time, move view.Move, asked Time) {
	r.observe(now)
	r.unacquired, r.readsMayMove = targetsWord{move, asked}, true
	r.flow()
}

// mayHaveLeft is for a log with a release that is not applied. It reports whether another chain may have written the read's slot before the read arrived.
func (r *Replica) mayHaveLeft(w *waitingRead) bool {
	slotted, ok := w.Read.(Slotted)
	return ok && r.hasStep(func(t view.Tenure) bool {
		vouched := t.Move == r.unacquired.move && w.arrived < r.unacquired.asOf
		return t.Move.Slots.Has(slotted.Slot()) && !vouched
	})
}

// expectsWord reports whether a read should outlast its deadline, which on a blocked chain is at once, since the target is answering.
func (r *Replica) expectsWord(w *waitingRead) bool {
	return r.unacquired.move == r.tenure.Move && r.now < w.arrived+r.patience && r.ReleaseInDoubt() && r.mayHaveLeft(w)
}

// TargetIsSilent says that no member of the target gives its word, so that reads need not wait for it.
func (r *Replica) TargetIsSilent() { r.unacquired = targetsWord{} }

// hasLeft reports whether the read's slot is frozen here, and known from elsewhere to have been released.
func (r *Replica) hasLeft(read Read) bool {
	slotted, ok := read.(Slotted)
	return ok && r.tenure.StageOf(r.released) == view.Frozen && r.released.Slots.Has(slotted.Slot())
}

// HasNotAcquired reports whether this member of a move's target is sure that Acquire has not committed. The clock must have been
// read after the question came. Nothing commits without a proven member while that has its lease, as for R1.
func (r *Replica) HasNotAcquired(now Time, move view.Move) bool {
	r.observe(now)
	current := r.Proven() && r.hasLease() && !r.halted && !r.sealUnknown && !r.view.Restart.Doubts(&r.tenure)
	return current && r.chain == move.To && r.tenure.Settled < move.Epoch && !r.KnowsReleased(move)
}

// KnowsReleased reports whether this replica of either chain can tell that the source has committed its release. No head logs Acquire before that.
func (r *Replica) KnowsReleased(move view.Move) bool {
	return r.released == move || r.tenure.Move == move && r.tenure.HandedOver() ||
		r.hasStep(func(t view.Tenure) bool { return t.StageOf(move) == view.Acquired })
}
