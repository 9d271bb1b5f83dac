package chain

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Standstill says when the tail promises to commit nothing for a while, and for how long (R6).
//
// A hot key is always dirty, so each of its reads would wait for a round trip to the tail. While the
// tail stands still, one answer also serves the reads that come after it. They wait only around the
// commit between two standstills, and the chain's writes wait half a period more, on average.
// Safety rests on neither number. The zero Standstill never promises anything, and relies on no such promise.
type Standstill struct {
	Period Time
	// ReadsPerWrite is how many dirty reads it takes to be worth one write's wait.
	ReadsPerWrite int
}

// DefaultStandstill fits a period into the 25 ms that a write may take. It leaves out a key that is
// merely popular, at the usual 24 reads a write: journal/hot-keys.md shows that it gains nothing there.
var DefaultStandstill = Standstill{Period: 10 * time.Millisecond, ReadsPerWrite: 32}

// The tail stands still once dirty reads have paid for this many writes in advance, so that a
// chance burst does not start it. It remembers no more than the second, so that it stops soon after they do.
const (
	leastWritesPaid = 16
	mostWritesPaid  = 256
)

// answers is the tail's side of the R rules. It starts afresh in each view.
type answers struct {
	questions []question // the newest from each mate, by its index
	anyOwed   bool

	stillUntil Time
	// wanted is set if a question has come since the last standstill began.
	wanted bool
	// paid is the dirty reads that members have told of, less ReadsPerWrite for each entry committed.
	paid int
}

type question struct {
	id       uint64
	asked    Time // on the asker's clock
	received Time // on this one
	owed     bool // an answer
}

func (r *Replica) onQuestion(sender *mate, m *Message) {
	if r.questions == nil {
		r.questions = make([]question, len(r.mates))
	}
	// Answering the newest question answers the earlier ones too.
	if q := &r.questions[sender.index]; m.ID >= q.id {
		*q = question{id: m.ID, asked: m.Asked, received: r.now, owed: true}
		r.anyOwed, r.wanted = true, true
	}
	r.paid = min(r.paid+int(m.Reads), mostWritesPaid*r.standstill.ReadsPerWrite)
}

func (r *Replica) standsStill() bool { return r.now < r.stillUntil }

// commit is the tail's commit of all up to its durable mark (W3, W4).
func (r *Replica) commit(mark view.Seq) {
	r.paid = max(r.paid-int(mark-min(mark, r.log.committed))*r.standstill.ReadsPerWrite, 0)
	r.learnCommit(mark)
	for mate := range r.stream.Mates() {
		r.signal(mate, Commit, mark, nil)
	}
}

// answerQuestions comes after the tail has committed what it can, so that one standstill after another starves no write.
func (r *Replica) answerQuestions() {
	if r.wanted && !r.standsStill() {
		r.maybeStandStill()
	}
	if !r.anyOwed || !r.knowsCommitPoint() {
		return
	}
	r.anyOwed = false
	for i := range r.questions {
		if q := &r.questions[i]; q.owed {
			q.owed = false
			r.answer(&r.mates[i], q)
		}
	}
}

// maybeStandStill also answers each member's last question again. The member then
// has the new commit point and the new promise without having to ask for them.
func (r *Replica) maybeStandStill() {
	r.wanted = false
	if r.standstill.Period == 0 || !r.isOpen() || r.paid < leastWritesPaid*r.standstill.ReadsPerWrite {
		return
	}
	r.stillUntil = r.now + r.standstill.Period
	r.standstills++
	r.host.TickAfter(r.standstill.Period)
	for i := range r.questions {
		r.questions[i].owed = r.questions[i].id != 0
	}
	r.anyOwed = true
}

// knowsCommitPoint is true once the view is open. Before that, an earlier tail may have committed any entry
// whose mark this member passed. So it answers early only if it knows all of those to be committed (R2).
func (r *Replica) knowsCommitPoint() bool {
	return r.isOpen() || r.Proven() && r.gate.newest(nil) <= r.log.committed
}

// answer counts a standstill from when the question came. The asker counts it from
// when the question left, which is earlier, so their clocks need not agree (R6).
func (r *Replica) answer(to *mate, q *question) {
	m := Message{Kind: Answer, ID: q.id, Asked: q.asked, Commit: r.log.committed}
	if r.standsStill() {
		m.Still = r.stillUntil - q.received
	}
	r.answersGiven++
	r.send(to, m)
}
