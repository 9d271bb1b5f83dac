package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
)

// MaxDrift is how much faster or slower than true time any clock may run.
// It is the only assumption about time that safety rests on.
const MaxDrift = 0.01

const (
	beatsPerLease = view.BeatsPerLease
	// marginDivisor takes 1/32 off a held promise, which is more than twice MaxDrift (L2).
	marginDivisor = 32
	// silentAfter unanswered asks, a mate is reported. That leaves a third of the
	// lease for the manager to remove it before reads would stop.
	silentAfter = 4
	// A mate's lateness rises by two for each ask that it answers after the next
	// beat, and falls by one for each that it answers in time.
	slowLateness = 16
	maxLateness  = 24
	// A learner complains sooner, since it takes less to keep a node out than to throw it out (M6).
	unsteadyLateness = 4
)

type leases struct {
	beats            uint64 // the last of the node's beats that this replica took part in
	loggedByLastBeat view.Seq
	stall            stall

	leaseEnds Time // L2
	anySilent bool // set by noteSilence
	given     []promise
	started   Time // see Config
}

// promise is "until then, I will help open no view that leaves you out" (L1).
type promise struct {
	node        string
	incarnation view.Incarnation
	process     view.Incarnation // the one that asked, or 0 if it did not say (L13)
	until       Time
	standsTo    *asker // set while Pairs renews it, and until does not tell its end (L9)
}

// contact is how a mate has been answering.
type contact struct {
	promisedUntil Time
	standing      *standing // nil unless Pairs renews its promise
	answered      uint64    // the last beat that it answered
	lateness      int
	distance
	heard      bool
	slowDisk   bool
	nearlyFull bool
	exhausted  bool
	cold       bool
	refused    bool // its node has refused a connection since it last answered
	exited     bool // its process has, for certain (L13)
}

func (r *Replica) beatEvery() Time { return r.settings.Lease / beatsPerLease }

func (r *Replica) hasLease() bool {
	return int64(r.now) < r.gate.leaseEnds.Load() || r.gate.paired.Load().holds(r.now)
}

func (r *Replica) isSilent(m mate) bool { return m.silent(r.beats) }

func (c *contact) silent(beats uint64) bool {
	return c.exited || c.refused || c.unanswered(beats) >= silentAfter
}

// unanswered leaves out the newest beats, whose answers are still on their way.
func (c *contact) unanswered(beats uint64) uint64 {
	return max(beats-c.answered, 1+c.underWay) - 1 - c.underWay
}

func (r *Replica) asks() bool { return r.isMember() || r.learning }

// joinBeat reports whether the node has begun a new beat. Those in which a mate was not asked are not held against it.
func (r *Replica) joinBeat(beats uint64) bool {
	if beats == r.beats {
		return false
	}
	unasked := beats - r.beats
	if r.asks() {
		unasked--
	}
	for i := 0; i < len(r.mates) && unasked > 0; i++ {
		m := &r.mates[i]
		if _, stands := r.pairs.renewed(m.standing); !stands {
			m.answered += unasked
		} else if m.standing.since > r.beats { // The node has asked for this replica only from then on.
			m.answered += min(unasked, m.standing.since-r.beats)
		}
	}
	r.beats = beats
	return true
}

func (r *Replica) renewLease() {
	r.given = slices.DeleteFunc(r.given, func(p promise) bool { return p.until <= r.now && p.standsTo == nil })
	if !r.asks() {
		return
	}
	r.reviewDistances()
	for i := range r.mates {
		switch m := &r.mates[i]; {
		case m.unanswered(r.beats) == 0:
			m.lateness = max(m.lateness-1, 0)
		case !m.silent(r.beats):
			m.lateness = min(m.lateness+2, maxLateness)
		}
	}
	r.noteSilence()
	r.withdrawPromises(r.seemsStuck)
	r.askForPromises()
	r.askArbiters()
	r.watchCommits()
	r.loggedByLastBeat = r.log.last().Seq
}

// noteSilence follows whatever may have made a mate silent, or heard again.
func (r *Replica) noteSilence() {
	r.anySilent = slices.ContainsFunc(r.mates, r.isSilent)
	if lost := r.place > 0 && r.isSilent(r.mates[0]); !lost {
		r.gate.headLostAt.Store(0)
	} else {
		r.gate.headLostAt.CompareAndSwap(0, int64(r.now))
	}
}

// askForPromises is L1. A learner asks too, to find out whether every member
// hears it: if not, it would only be removed again as soon as it had joined.
func (r *Replica) askForPromises() {
	if !r.asks() {
		return
	}
	ask := Message{Kind: Ask, ID: r.beats, Asked: r.now, Lease: r.settings.Lease}
	if len(r.view.Members) < timeofday.ClocksNeeded { // E1
		ask.TimeOfDay = r.clock.Read().Tell(r.now).TimeOfDay
	}
	ask.Term = uint64(r.pairs.process)
	for i := range r.mates {
		if m := &r.mates[i]; !r.leavesToPair(m) {
			r.send(m, ask)
		}
	}
}

// answerTo returns a Grant that promises nothing yet.
func answerTo(ask *Message, host PairHost, word timeofday.Word) Message {
	return Message{Kind: Grant, ID: ask.ID, Asked: ask.Asked, Lease: ask.Lease, SlowDisk: host.SlowDisk(), NearlyFull: host.NearlyFull(), Exhausted: host.Exhausted(),
		TimeOfDay: word.TimeOfDay, TrustedTime: word.Trusted, DoubtFor: word.DoubtFor}
}

func (m *Message) word() timeofday.Word {
	return timeofday.Word{TimeOfDay: m.TimeOfDay, Trusted: m.TrustedTime, DoubtFor: m.DoubtFor}
}

// onAsk promises only to a member of the newest view (L1), and for as long as that one asks (L7).
func (r *Replica) onAsk(from string, sender *mate, m *Message) {
	if sender != nil && sender.exited { // This ask was overtaken by the proof, and a promise would hold the next view up (L13).
		return
	}
	if m.TimeOfDay != 0 { // A sole member asks nobody, so it hears no other clock than its learners'.
		r.clock.Overhear(from, m.TimeOfDay, r.now)
	}
	if fromLearner := sender == nil && m.View == r.view.Number && m.Lease != 0; fromLearner && r.pairs.hear(from) {
		return // It must not join while entries would not reach it (M10).
	}
	grant := answerTo(m, r.host, r.clock.Read().Tell(r.now))
	grant.Cold = !r.host.Warm()
	if sender != nil {
		grant.Promised = true
		p := r.promise(from, m.From, r.now+m.Lease)
		p.process = view.Incarnation(m.Term)
		if m.Term != 0 && r.isMember() {
			grant.Term = r.letStand(p, view.Incarnation(m.Term))
		}
	}
	if asksToDrop := m.Lease == 0; r.isOpen() && (!asksToDrop || !r.host.MayNeed(from)) {
		grant.Commit = r.log.committed // in case the tail's own word was lost
	}
	r.reply(from, m, grant)
}

func (r *Replica) promise(node string, incarnation view.Incarnation, until Time) *promise {
	for i := range r.given {
		if p := &r.given[i]; p.incarnation == incarnation && p.node == node {
			p.until = max(p.until, until)
			return p
		}
	}
	r.given = append(r.given, promise{node: node, incarnation: incarnation, until: until})
	return &r.given[len(r.given)-1]
}

// promiseEnds counts a promise from when it was asked for (L2).
func promiseEnds(asked, lease Time) Time { return asked + lessDrift(lease) }

// startupEnds is until when this replica has promised everyone, as the process before it may have (L3).
// Its own settings may be older than that one's. A view that names it cannot be (L7).
func (r *Replica) startupEnds() Time {
	return r.started + max(r.settings.LongestLease(), r.view.LongestLease)
}

// lessDrift returns how long this clock may take for what another measures as the given time, at the least.
func lessDrift(promised Time) Time { return promised - promised/marginDivisor }

// inTime reports whether a grant's promise lasts until the next one comes. A mate whose answers are all later keeps the chain from holding a lease.
func inTime(grant *Message, now Time) bool {
	return now-grant.Asked <= lessDrift(grant.Lease)-grant.Lease/beatsPerLease
}

func (r *Replica) onGrant(sender *mate, m *Message) {
	if jammed := r.pairs.hear(sender.Node); !jammed && inTime(m, r.now) { // M10
		sender.answered, sender.heard = max(sender.answered, m.ID), true
	}
	sender.refused, sender.nearlyFull, sender.exhausted = false, m.NearlyFull, m.Exhausted
	sender.cold, sender.slowDisk = m.Cold, m.SlowDisk
	sender.measure(m, r.now)
	if r.anySilent {
		r.noteSilence()
	}
	r.clock.Hear(sender.Node, m.word(), m.Asked, r.now)
	if m.Promised {
		sender.promisedUntil = max(sender.promisedUntil, promiseEnds(m.Asked, m.Lease))
		r.publishLease()
	}
	if m.Term != 0 && r.isMember() {
		r.holdStanding(sender, m.Term)
	}
	if m.View == r.view.Number {
		r.learnCommit(m.Commit)
	}
}

// Refused says that nothing listens at a node's address. Its process is almost
// surely dead, so it counts as silent at once. That is only evidence for the
// manager (M2): a firewall can say the same, so promises to it still stand.
func (r *Replica) Refused(now Time, node string) {
	r.observe(now)
	for i := range r.mates {
		if m := &r.mates[i]; m.Node == node && m.heard && !m.refused {
			m.refused = true
			r.noteSilence()
			r.host.Changed()
			r.advance()
		}
	}
}

func (r *Replica) onHandBack(from string, m *Message) {
	handedBack := func(p promise) bool { return p.node == from && p.incarnation == m.From }
	r.withdrawPromises(handedBack)
	r.given = slices.DeleteFunc(r.given, handedBack)
}

// publishLease works out when the view lease ends. The next view keeps MinReplicas members, so
// promises from all but fewer than that many suffice (L2). The arbiters can make up for more (L5).
func (r *Replica) publishLease() {
	had := r.hasLease()
	ends := make([]Time, 0, 8)
	for i := range r.mates {
		renewed, _ := r.pairs.renewed(r.mates[i].standing)
		ends = append(ends, max(r.mates[i].promisedUntil, renewed.until))
	}
	slices.Sort(ends)
	byMates := allBut(r.sizes().MinReplicas-1, ends)
	byArbiters := min(allBut(r.mayLack(), ends), r.arbitersPromiseUntil())
	switch until := max(byMates, byArbiters); {
	case !r.isMember():
		r.leaseEnds = 0
	case !had && until < r.now+r.beatEvery():
		r.leaseEnds = 0 // A promise so late would only make the lease flicker.
	default:
		r.leaseEnds = until
	}
	r.gate.leaseEnds.Store(int64(r.leaseEnds))
	r.readsMayMove = r.readsMayMove || !had
}

// allBut returns until when all but so many of the promises hold. Their ends must be sorted.
func allBut(spare int, ends []Time) Time {
	if spare >= len(ends) {
		return never
	}
	return ends[spare]
}

// boundByPromise reports whether someone that this view leaves out may still
// hold this replica's promise (L3).
func (r *Replica) boundByPromise() bool {
	return r.now < r.startupEnds() || slices.ContainsFunc(r.given, func(p promise) bool {
		return r.now < p.until && r.view.Index(p.node, p.incarnation) < 0
	})
}
