package chain

import "github.com/tallow-arcade/picket/internal/model/view"

// majority is W5: a chain that lacks a member takes writes only while the
// manager has a majority. The manager only ever answers yes.
type majority struct {
	lastMajorityQuestion uint64
	lastMajorityAnswer   uint64
	majorityInFlight     bool
	// No answer to a question before firstMajorityQuestion counts, and answerWithheld says that one was ignored. See mayFallBack.
	firstMajorityQuestion uint64
	answerWithheld        bool
	// unconfirmedSince is when the oldest unanswered question was asked, or never.
	unconfirmedSince Time
	// relaying is set while the head seems unable to reach the manager by itself.
	relaying bool
}

// MajorityQuestion says who is to hear the manager's answer.
type MajorityQuestion struct {
	Node        string
	Incarnation view.Incarnation
	ID          uint64
}

func (r *Replica) isShort() bool       { return len(r.view.Members) < r.sizes().Replicas }
func (r *Replica) needsMajority() bool { return r.isShort() && !r.settings.ShortChainWrites }

// isSmall reports whether the view has fewer than three members of five, or just one.
func (r *Replica) isSmall() bool { return len(r.view.Members) < max(r.sizes().Quorum(), 2) }

// mayFallBack reports whether the managers would restart the chain from former members, if this view's disks went.
// Those would lack what it acknowledges, so the manager's yes counts only once it has stored that the view opened.
func (r *Replica) mayFallBack() bool {
	return r.isShort() && (r.past.View() != r.view.Number || r.fallback)
}

// awaitsMajority reports whether W5 holds a write up, and if so asks the manager.
func (r *Replica) awaitsMajority(w heldWrite) bool {
	if r.settings.ShortChainWrites { // A majority needs far less than a lease. With none, that is too long a wait for every failover.
		return r.isSmall() && r.mayFallBack() && r.now < r.openedAt+r.settings.Lease
	}
	waits := r.needsMajority() && r.lastMajorityAnswer < max(w.question, r.firstMajorityQuestion)
	if waits {
		r.askMajority()
	}
	return waits
}

// majorityDeadline is to an absent majority what deadline is to a blocked chain.
func (r *Replica) majorityDeadline() Time {
	if !r.needsMajority() {
		return never
	}
	return min(r.now, r.unconfirmedSince) + r.patience
}

// askMajority keeps one question in flight, which later writes cannot share (R3).
func (r *Replica) askMajority() {
	if r.majorityInFlight {
		return
	}
	r.majorityInFlight = true
	r.lastMajorityQuestion++
	r.unconfirmedSince = min(r.unconfirmedSince, r.now)
	r.host.ConfirmMajority(MajorityQuestion{r.node, r.incarnation, r.lastMajorityQuestion})
	if r.relaying {
		for i := range r.mates {
			r.send(&r.mates[i], Message{Kind: AskMajority, ID: r.lastMajorityQuestion})
		}
	}
}

// askAhead gives a write that has just arrived a question of its own, if waiting for the one in flight would cost it a trip between regions.
func (r *Replica) askAhead() {
	if r.settings.Timing().Distant() && r.steady && !r.relaying {
		r.majorityInFlight = false
		r.askMajority()
	}
}

// repeatMajorityQuestion asks whether or not there are writes, so that the head
// knows at once when the majority is gone, and when it is back.
func (r *Replica) repeatMajorityQuestion() {
	switch {
	case !r.isHead() && len(r.owed) == 0 || !r.needsMajority(): // A former head may still owe replies.
		r.majorityInFlight, r.unconfirmedSince = false, never
	case r.now-r.unconfirmedSince >= r.settings.Timing().Exchange(r.beatEvery()):
		r.majorityInFlight, r.relaying = false, true
		fallthrough
	default:
		r.askMajority()
	}
}

// MajorityConfirmed brings the answer to Host.ConfirmMajority.
func (r *Replica) MajorityConfirmed(now Time, q MajorityQuestion) {
	r.observe(now)
	if r.mayFallBack() {
		r.answerWithheld = true
	} else if asker := r.mate(q.Node, q.Incarnation); asker != nil {
		r.send(asker, Message{Kind: Majority, ID: q.ID})
	} else if q.Node == r.node && q.Incarnation == r.incarnation {
		r.relaying = false
		r.onMajority(q.ID)
		r.advance()
	}
}

func (r *Replica) onMajority(id uint64) {
	if id > r.lastMajorityAnswer {
		r.lastMajorityAnswer = id
		r.majorityInFlight, r.unconfirmedSince = false, never
		if id < r.lastMajorityQuestion && r.settings.Timing().Distant() {
			r.majorityInFlight, r.unconfirmedSince = true, r.now
		}
	}
}
