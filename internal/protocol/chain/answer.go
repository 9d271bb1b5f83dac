package chain

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/question"
)

// This file is the tail's side of the W and R rules.

// Standstill says when the tail promises to commit nothing for a while, and for how long (R6).
type Standstill = question.Standstill

// DefaultStandstill fits a period into the 25 ms that a write may take. It leaves out a key that is
// merely popular, at the usual 24 reads a write: journal/hot-keys.md shows that it gains nothing there.
var DefaultStandstill = Standstill{Period: 10 * time.Millisecond, ReadsPerWrite: 32}

func (r *Replica) standsStill() bool { return r.answers.StandsStill(r.now) }

// commit is the tail's commit of all up to its durable mark (W3, W4).
func (r *Replica) commit(mark view.Seq) {
	r.answers.NoteCommits(int(mark - min(mark, r.log.committed)))
	r.learnCommit(mark)
	for mate := range r.stream.Mates() {
		r.signal(mate, Commit, mark, nil)
	}
}

// answerQuestions comes after the tail has committed what it can, so that one standstill after another starves no write.
func (r *Replica) answerQuestions() {
	if !r.isTail() {
		return
	}
	if r.answers.BeginStandstill(r.now, r.isOpen()) {
		r.standstills++
		r.host.TickAfter(r.standstill.Period)
	}
	if !r.answers.OwesAnswers() || !r.knowsCommitPoint() {
		return
	}
	for mate, a := range r.answers.Answers(r.now) {
		r.answersGiven++
		r.send(&r.mates[mate], Message{Kind: Answer, ID: a.ID, Asked: a.Asked, Still: a.Still, Commit: r.log.committed})
	}
}

// knowsCommitPoint is true once the view is open. Before that, an earlier tail may have committed any entry
// whose mark this member passed. So it answers early only if it knows all of those to be committed (R2).
func (r *Replica) knowsCommitPoint() bool {
	return r.isOpen() || r.Proven() && r.gate.newest(nil) <= r.log.committed
}
