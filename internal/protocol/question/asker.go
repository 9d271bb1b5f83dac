// Package question keeps count of a member's questions to its tail, and of the tail's answers: rules R2, R3 and R6 of
// docs/design/protocol.md. It sends nothing. Each side's times are on its own clock.
package question

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// MostInFlight is how many questions a member may have in flight, which bounds the tail's load (R3).
const MostInFlight = 64

// Asker is a member's side.
type Asker struct {
	// The answer that reaches furthest has these. Once its commit point is applied, the state is current for
	// every read that arrives before until.
	until  time.Duration
	commit view.Seq

	lastQuestion uint64 // IDs never repeat within an incarnation (R3)
	lastAnswer   uint64
	writtenOff   uint64        // the questions up to this one may have been lost
	askedAt      time.Duration // no later than the last question was sent
}

// Serving returns the ID of the first question whose answer will do for a read: one sent after the read arrived (R3).
func (a *Asker) Serving(arrived time.Duration) uint64 {
	if arrived < a.askedAt {
		return a.lastQuestion
	}
	return a.lastQuestion + 1
}

// IsAnswered reports whether the commit point that has been heard is late enough for a read, which this question is Serving.
func (a *Asker) IsAnswered(question uint64, arrived time.Duration) bool {
	return a.lastAnswer >= question || arrived < a.until
}

// IsAsked reports whether the question has been sent.
func (a *Asker) IsAsked(question uint64) bool { return question <= a.lastQuestion }

// InFlight counts the questions that may yet be answered.
func (a *Asker) InFlight() uint64 { return a.lastQuestion - max(a.lastAnswer, a.writtenOff) }

// AskedAt returns a time no later than the last question was sent.
func (a *Asker) AskedAt() time.Duration { return a.askedAt }

// Ask returns the ID of a question that is about to be sent.
func (a *Asker) Ask(now time.Duration) uint64 {
	a.lastQuestion++
	a.askedAt = now
	return a.lastQuestion
}

// Hear takes an answer: the tail's commit point, which holds for the reads that arrive before until (R3, R6).
func (a *Asker) Hear(id uint64, commit view.Seq, until time.Duration) {
	a.lastAnswer = max(a.lastAnswer, id)
	if until > a.until {
		a.until, a.commit = until, commit
	}
}

// CurrentAsOf returns a time such that all that commits before it is applied, if the answers show one.
func (a *Asker) CurrentAsOf(applied view.Seq) (_ time.Duration, known bool) {
	return a.until, a.commit <= applied
}

// WriteOff takes the questions in flight for lost.
func (a *Asker) WriteOff() { a.writtenOff = a.lastQuestion }

// ForgetAnswers follows any change of view. A standstill binds only the tail that promised it, in that view, and the next
// may commit as soon as this member passes a mark (R6).
func (a *Asker) ForgetAnswers() {
	a.until = 0
	a.WriteOff()
}

// Restart has no question that was sent so far serve a read that asks from now on (R5).
func (a *Asker) Restart() { a.askedAt = 0 }
