package question

import (
	"iter"
	"time"
)

// Standstill says when the tail promises to commit nothing for a while, and for how long (R6).
//
// A hot key is always dirty, so each of its reads would wait for a round trip to the tail. While the
// tail stands still, one answer also serves the reads that come after it. They wait only around the
// commit between two standstills, and the chain's writes wait half a period more, on average.
// Safety rests on neither number. The zero Standstill never promises anything, and relies on no such promise.
type Standstill struct {
	Period time.Duration
	// ReadsPerWrite is how many dirty reads it takes to be worth one write's wait.
	ReadsPerWrite int
}

// The tail stands still once dirty reads have paid for this many writes in advance, so that a
// chance burst does not start it. It remembers no more than the second, so that it stops soon after they do.
const (
	leastWritesPaid = 16
	mostWritesPaid  = 256
)

// Tail is the tail's side, in one view.
type Tail struct {
	standstill Standstill
	stillUntil time.Duration
	// paid is the dirty reads that members have told of, less ReadsPerWrite for each entry committed.
	paid int
	// wanted is set if a question has come since the last standstill began.
	wanted  bool
	anyOwed bool
	newest  []question // from each mate
}

type question struct {
	id       uint64
	asked    time.Duration // on the asker's clock
	received time.Duration // on this one
	owed     bool          // an answer
}

// Answer is what the tail says beside its commit point.
type Answer struct {
	ID    uint64
	Asked time.Duration
	// Still is how long after the question came the standstill ends. The asker counts it from when the question
	// left, which is earlier, so their clocks need not agree (R6).
	Still time.Duration
}

// NewTail returns one that has heard no question.
func NewTail(standstill Standstill) Tail { return Tail{standstill: standstill} }

// Hear takes a mate's question, with the number of dirty reads that the mate has had since its last.
func (t *Tail) Hear(now time.Duration, mate int, id uint64, asked time.Duration, reads int) {
	t.newest = append(t.newest, make([]question, max(mate+1-len(t.newest), 0))...)
	// Answering the newest question answers the earlier ones too.
	if q := &t.newest[mate]; id >= q.id {
		*q = question{id: id, asked: asked, received: now, owed: true}
		t.anyOwed, t.wanted = true, true
	}
	t.paid = min(t.paid+reads, mostWritesPaid*t.standstill.ReadsPerWrite)
}

// StandsStill reports whether the tail must commit nothing now.
func (t *Tail) StandsStill(now time.Duration) bool { return now < t.stillUntil }

// NoteCommits counts so many entries against the dirty reads.
func (t *Tail) NoteCommits(entries int) { t.paid = max(t.paid-entries*t.standstill.ReadsPerWrite, 0) }

// BeginStandstill reports whether it has begun one. It then owes each mate's last question an answer again, so that
// the mate has the new commit point and the new promise without having to ask for them.
func (t *Tail) BeginStandstill(now time.Duration, isOpen bool) bool {
	if !t.wanted || t.StandsStill(now) {
		return false
	}
	t.wanted = false
	if t.standstill.Period == 0 || !isOpen || t.paid < leastWritesPaid*t.standstill.ReadsPerWrite {
		return false
	}
	t.stillUntil, t.anyOwed = now+t.standstill.Period, true
	for i := range t.newest {
		t.newest[i].owed = t.newest[i].id != 0
	}
	return true
}

// OwesAnswers reports whether Answers may yield any.
func (t *Tail) OwesAnswers() bool { return t.anyOwed }

// Answers yields those that are owed, by mate. The caller must send them all.
func (t *Tail) Answers(now time.Duration) iter.Seq2[int, Answer] {
	return func(yield func(int, Answer) bool) {
		t.anyOwed = false
		for mate := range t.newest {
			if q := &t.newest[mate]; q.owed && !yield(mate, t.answer(now, q)) {
				return
			}
		}
	}
}

func (t *Tail) answer(now time.Duration, q *question) Answer {
	q.owed = false
	a := Answer{ID: q.id, Asked: q.asked}
	if t.StandsStill(now) {
		a.Still = t.stillUntil - q.received
	}
	return a
}
