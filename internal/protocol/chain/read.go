package chain

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/question"
)

// reads is a member's side of the R rules. The tail's is in answer.go.
type reads struct {
	waiting     []waitingRead
	dirty       dirtyKeys
	asker       question.Asker
	questionDue Time // when the Tick that isQuestionDue has asked for comes
}

type waitingRead struct {
	Read
	arrived, deadline Time
	// question is the ID of the first question to the tail whose answer will do: one sent after
	// the read arrived (R3). It is 0 until the member is proven and can tell what is dirty.
	question uint64
	// needs is the entry that must be applied before the read goes ahead (R4).
	needs view.Seq
}

// Await admits a read that the Gate did not.
func (r *Replica) Await(now Time, read Read) {
	r.observe(now)
	r.gate.countDirtyRead()
	w := waitingRead{Read: read, arrived: min(read.Arrived(), r.now), deadline: r.readDeadline()}
	if !r.settleRead(&w) {
		r.waiting = append(r.waiting, w)
	}
}

// readDeadline lets a read wait for the tail's answer even on a chain that has
// long been blocked for writes: it may still hold its lease (L2, L5).
func (r *Replica) readDeadline() Time {
	if r.isMember() && r.hasLease() && !r.isTail() && !r.isSilent(*r.tail()) {
		return r.now + r.patience
	}
	return r.deadline()
}

func (r *Replica) releaseReads() {
	r.readsMayMove = false
	if asOf, known := r.asker.CurrentAsOf(r.log.applied.Seq); known && r.gate.currentAsOf.Load() != int64(asOf) {
		r.gate.currentAsOf.Store(int64(asOf))
	}
	kept := 0
	for i := range r.waiting {
		if !r.settleRead(&r.waiting[i]) {
			r.waiting[kept] = r.waiting[i]
			kept++
		}
	}
	r.waiting = slices.Delete(r.waiting, kept, len(r.waiting))
}

// settleRead ends the read if it can, and otherwise moves it along.
func (r *Replica) settleRead(w *waitingRead) bool {
	switch {
	case !r.isMember():
		w.Ready(0, ErrElsewhere)
	case r.halted:
		w.Ready(0, ErrHalted)
	case r.aboutToUnseal() && r.sealedToRead(w.Read) && r.now < w.deadline:
		return false
	case r.sealedToRead(w.Read):
		w.Ready(0, r.whySealed())
	case r.Proven() && r.isCurrentFor(w) && r.hasLease(): // R1
		return r.admit(w)
	case r.waitsInVain(), r.anySilent && r.hasLeft(w.Read):
		w.Ready(0, ErrElsewhere)
	case r.now >= w.deadline && !r.moving() && !r.expectsWord(w):
		w.Ready(0, cmp.Or(r.blockage(), ErrStalled))
	default:
		return false
	}
	return true
}

// waitsInVain reports whether this is a newcomer whose view cannot open, while an earlier member may well be serving (L5).
func (r *Replica) waitsInVain() bool {
	return r.anySilent && !r.Proven() && slices.ContainsFunc(r.mates, func(m mate) bool { return m.Since < r.since() && !r.isSilent(m) })
}

// isCurrentFor reports whether the applied state has every write to the read's
// keys that had committed when it arrived. It asks the tail if need be (R2).
//
// At first the read needs the newest entry that makes its keys dirty. Once the tail has answered,
// it needs only what has committed. Either way it goes ahead when that much is applied (R4).
func (r *Replica) isCurrentFor(w *waitingRead) bool {
	if w.question == 0 {
		w.question, w.needs = r.asker.Serving(w.arrived), r.gate.newest(w.Keys())
		if w.needs > r.log.committed && w.Keys() != nil && r.settings.Timing().Distant() {
			w.needs = min(w.needs, r.newestExactly(w))
		}
	}
	if r.asker.IsAnswered(w.question, w.arrived) {
		w.needs = min(w.needs, r.log.committed)
	}
	if r.anySilent && w.needs > r.log.committed && seesOnlyKeys(w.Read) {
		w.needs = min(w.needs, r.newestExactly(w))
	}
	if w.needs > r.log.committed && r.shouldAsk(w) {
		r.askTail()
	}
	return w.needs <= r.log.applied.Seq
}

// shouldAsk gives a read a question of its own if none in flight will do, so that it waits for one
// round trip and no more. While the tail stands still, one in flight will do for all (R6).
func (r *Replica) shouldAsk(w *waitingRead) bool {
	inFlight := r.asker.InFlight()
	needsOwn := !r.asker.IsAsked(w.question) && !r.gate.TailStandsStill()
	return !r.isTail() && (inFlight == 0 || needsOwn && inFlight < question.MostInFlight && r.isQuestionDue())
}

// isQuestionDue spreads the questions over the trip to a distant tail. If a burst of reads used them all up, the next would wait for two trips.
func (r *Replica) isQuestionDue() bool {
	due := r.asker.AskedAt() + r.tail().trip/question.MostInFlight
	if r.now < due && r.questionDue != due {
		r.questionDue = due
		r.host.TickAfter(due - r.now)
	}
	return r.now >= due
}

func (r *Replica) askTail() {
	r.send(r.tail(), Message{Kind: Question, ID: r.asker.Ask(r.now), Asked: r.now, Reads: r.gate.dirtyReads.Swap(0)})
}

// onAnswer commits up to the tail's point. The read can then use the ordinary
// committed state, and no replica has to keep old versions of a key.
func (r *Replica) onAnswer(m *Message) {
	r.learnCommit(m.Commit)
	r.log.committed = max(r.log.committed, m.Commit) // Even below the view's marker, since both members are proven.
	if r.standstill.Period == 0 {                    // Its clock may be too coarse to time one.
		m.Still = 0
	}
	r.asker.Hear(m.ID, m.Commit, m.Asked+lessDrift(m.Still)) // R3, R6
	// From another region, word of a standstill comes when it is over.
	r.gate.tailStandsStill.Store(m.Still > 0 && r.tail().trip < r.standstill.Period)
	r.readsMayMove = true
}

// forgetAnswers follows any change of view (R6).
func (r *Replica) forgetAnswers() {
	r.asker.ForgetAnswers()
	r.gate.currentAsOf.Store(0)
	r.gate.tailStandsStill.Store(false)
	r.readsMayMove = true
}

// restartReads treats the waiting reads as if they had just arrived, since what
// they were waiting for may be cut from the log (R5).
func (r *Replica) restartReads() {
	r.asker.Restart()
	r.dirty, r.readsMayMove = dirtyKeys{}, true
	for i := range r.waiting {
		r.waiting[i].question = 0
	}
}
