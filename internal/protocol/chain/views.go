package chain

import (
	"unique"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/protocol/question"
)

// membership is a replica's place in its newest view.
type membership struct {
	incarnation view.Incarnation
	view        *view.View
	place       int    // index in view.Members, or -1
	mates       []mate // the view's members on other nodes, in order
	// marker is the Seq of this view's marker, or 0 until this member holds it.
	marker view.Seq
	// opened is the newest view that this incarnation has seen open, and openedAt when.
	opened   view.Number
	openedAt Time
}

// history is what the newest map says of the chain's past.
type history struct {
	// halted says that the chain has two histories, or may have, and so serves no client (C5).
	halted bool
	// past and fallback are from the newest map. The replica may know later views than that does.
	past     lineage.Past
	fallback bool
}

// mate is another member of the view.
type mate struct {
	view.Member
	knowsView view.Number
	index     int // among the mates
	// stranded is set if it lacks entries that this member, which feeds it, no longer keeps.
	stranded bool
	// It has said that it holds every committed write of view holdsIn, when asked at holdsAsOf (C7).
	holdsIn   view.Number
	holdsAsOf Time
	contact
}

// View returns the newest view that the replica knows. It must not be changed.
func (r *Replica) View() *view.View { return r.view }

// sizes are the view's, and not those of the settings, which may be older or newer (L8).
func (r *Replica) sizes() view.Sizes { return r.settings.SizesOf(r.view) }

func (r *Replica) isMember() bool { return r.place >= 0 }
func (r *Replica) isHead() bool   { return r.place == 0 }
func (r *Replica) isTail() bool   { return r.stream.IsTail() }
func (r *Replica) isOpen() bool   { return r.marker > 0 && r.log.committed >= r.marker }

// Proven reports whether this is a member that holds every committed write, in
// a chain that is past its provisional views.
func (r *Replica) Proven() bool {
	return r.isMember() && r.opened >= r.since() && !r.view.Provisional
}

func (r *Replica) since() view.Number {
	if !r.isMember() {
		return 0
	}
	return r.view.Members[r.place].Since
}

func (r *Replica) tail() *mate { return &r.mates[len(r.mates)-1] }

func (r *Replica) mate(node string, incarnation view.Incarnation) *mate {
	for i := range r.mates {
		if m := &r.mates[i]; m.Incarnation == incarnation && m.Node == node {
			return m
		}
	}
	return nil
}

// Assign takes the manager's word on the chain, which may be out of date.
func (r *Replica) Assign(now Time, a *view.Assignment) {
	r.observe(now)
	r.adopt(new(a.View)) // A copy, or it would keep the whole map alive.
	wasSurplus := r.isSurplus()
	r.past, r.fallback = lineage.PastOf(a), a.Fallback
	r.setHalted(a.Halted)
	r.assignLearner(a.Learners)
	if a.View.Number == r.view.Number && a.Recovering && r.isMember() { // C3
		r.enter(r.view, -1)
	}
	if a.View.Number == r.view.Number && !r.isMember() && (!r.learning || a.Recovering) { // R5
		r.giveUpKeptReplies()
	}
	if r.answerWithheld && !r.mayFallBack() {
		r.answerWithheld, r.majorityInFlight = false, false
		r.repeatMajorityQuestion()
	}
	if !wasSurplus {
		r.askWhoHolds()
	}
	r.advance()
}

// setHalted voids the tickets too, since what a halted chain would read may lack an acknowledged write.
func (r *Replica) setHalted(halted bool) {
	if r.halted = halted; halted {
		r.gate.generation.Store(0)
		r.readsMayMove = true
	} else {
		r.openGate()
	}
}

// Hear takes a view that a node outside the chain has passed on (V3).
func (r *Replica) Hear(now Time, v *view.View) {
	r.observe(now)
	r.adopt(v)
	r.advance()
}

// adopt moves to a view if it is newer (V3).
func (r *Replica) adopt(v *view.View) {
	if v.Number > r.view.Number {
		r.enter(v, v.Index(r.node, r.incarnation))
	}
}

// enter takes a place in a view, or none.
func (r *Replica) enter(v *view.View, place int) {
	wasHead, since, wasProvisional := r.isHead(), r.since(), r.view.Provisional
	leaving := r.isMember() && place < 0
	cutOff := leaving && !r.hasLease()
	r.view, r.place, r.marker = v, place, 0
	r.publishSlots()
	r.meetMates()
	r.withdrawPromises(r.mayNotRepeat)
	r.clock.SetMember(r.chain, r.isMember())

	if wasProvisional {
		r.log.committed = r.log.applied.Seq // V6: the next head need not hold what committed here.
	}
	r.startReplication()
	if r.since() != since || wasProvisional {
		r.gate.close(r.log.applied.Seq)
		r.restartReads() // R5
	}
	r.undone = r.failReplies(r.undone, never)
	if cutOff { // R5. One that still has its lease may be stepping aside (A5).
		r.giveUpKeptReplies()
	}
	if leaving {
		r.retire()
	}
	if r.isHead() != wasHead {
		r.changeHead()
	}
	r.answers, r.level = question.NewTail(r.standstill), false
	r.forgetAnswers()
	if r.isShort() {
		r.firstMajorityQuestion = r.lastMajorityQuestion + 1
	}
	if r.since() != since {
		r.blockedSince = never // A new view alone does not end the trouble, or renew anyone's patience.
	}
	r.publishLease()
	r.publishStanding()
	r.openGate()
	r.askForPromises()
	r.host.Changed()
}

// meetMates keeps what is known of the members that stay.
func (r *Replica) meetMates() {
	var mates []mate
	for _, member := range r.view.Members {
		if member.Node == r.node {
			continue
		}
		next := mate{contact: contact{answered: r.beats}}
		if known := r.mate(member.Node, member.Incarnation); known != nil {
			next = *known
		}
		next.Member, next.index, next.stranded = member, len(mates), false
		next.Node = unique.Make(next.Node).Value() // Every message reads it. One copy for all chains stays in the processor's cache.
		mates = append(mates, next)
	}
	for _, m := range r.mates {
		if r.view.Index(m.Node, m.Incarnation) < 0 {
			r.pairs.release(m.standing)
		}
	}
	r.mates = mates
	r.reviewDistances()
	r.noteSilence()
}

// retire ends this incarnation. The gate is closed by now, so it can hand back
// the promises it holds, and the next view need not wait for them (L3).
func (r *Replica) retire() {
	for i := range r.mates {
		r.send(&r.mates[i], Message{Kind: HandBack})
		r.pairs.release(r.mates[i].standing)
		r.mates[i].knowsView, r.mates[i].contact = 0, contact{answered: r.beats}
	}
	r.incarnation, r.opened = r.host.NewIncarnation(), 0
	r.noteSilence()
}

// appendMarker starts a new view at its head (V4). An empty head may start only
// a new chain: a chain that has held data never restarts empty (C3).
func (r *Replica) appendMarker() {
	if r.isHead() && r.marker == 0 && !r.replacing && (r.view.Provisional || r.log.last().Seq > 0) {
		r.append(nil, r.turn().Time)
		r.noteMarker()
	}
}

// noteMarker looks for this view's marker, from which on entries are sent on (V4).
func (r *Replica) noteMarker() {
	if r.marker > 0 {
		return
	}
	for _, e := range r.log.entries {
		if e.View == r.view.Number {
			r.marker = e.Seq
			r.stream.NoteSent(e.Seq - 1)
			return
		}
	}
}

// learnCommit raises the commit point to one that a member of this open view has reached.
func (r *Replica) learnCommit(point view.Seq) {
	if r.marker == 0 || point < r.marker || point <= r.log.committed {
		return
	}
	r.log.committed = min(point, r.log.last().Seq)
	if r.opened < r.stream.View() {
		r.opened, r.openedAt = r.view.Number, r.now
		r.openGate()
		r.host.Changed()
	}
}

func (r *Replica) openGate() {
	if r.Proven() && !r.sealedWhole() && !r.halted {
		r.gate.open()
		r.readsMayMove = true
	}
}
