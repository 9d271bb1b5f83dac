package chain

import (
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is a replica's side of the promises that Pairs renews (L9 to L12).

// pairedLease is the view lease as far as standing promises make it up (L2). It is worked
// out when a read needs it, so a PairGrant need visit no replica. It is safe for concurrent use.
type pairedLease struct {
	ends  atomic.Int64 // when it was last worked out to end
	pairs *Pairs
	held  []*standing // one for each mate, or nil
	spare int         // how many promises the lease can do without
}

func (l *pairedLease) holds(now Time) bool {
	if l == nil {
		return false
	}
	if int64(now) < l.ends.Load() {
		return true
	}
	ends := make([]Time, 0, 8)
	for _, s := range l.held {
		renewed, _ := l.pairs.renewed(s)
		ends = append(ends, renewed.until)
	}
	slices.Sort(ends)
	until := allBut(l.spare, ends)
	l.ends.Store(int64(until))
	return now < until
}

// publishStanding follows a change of the view, or of which promises stand.
func (r *Replica) publishStanding() {
	if !r.isMember() {
		r.gate.paired.Store(nil)
		return
	}
	lease := &pairedLease{pairs: r.pairs, spare: r.sizes().MinReplicas - 1, held: make([]*standing, len(r.mates))}
	for i := range r.mates {
		lease.held[i] = r.mates[i].standing
	}
	r.gate.paired.Store(lease)
}

// letStand has Pairs renew a promise to the given process, and returns the term (L9).
func (r *Replica) letStand(p *promise, process view.Incarnation) uint64 {
	to, term := r.pairs.offer(r.chain, p.node, process)
	if p.standsTo != nil && p.standsTo != to { // Pairs has disowned it, and has since forgotten what it promised.
		p.until = max(p.until, r.pairs.withdraw(r.chain, p.standsTo))
	}
	p.standsTo = to
	return term
}

// holdStanding takes up a mate's offer to have its promise renewed with the pair's.
func (r *Replica) holdStanding(giver *mate, term uint64) {
	if s := r.pairs.hold(r.view, giver.Node, term); s != nil && s != giver.standing {
		giver.standing = s
		r.publishStanding()
	}
}

// hearPairs takes what the PairGrants have said, as if each mate had said it in a Grant.
func (r *Replica) hearPairs() {
	var heard, ended bool
	for i := range r.mates {
		m := &r.mates[i]
		if m.standing == nil {
			continue
		}
		heard = true
		renewed, stands := r.pairs.renewed(m.standing)
		m.promisedUntil = max(m.promisedUntil, renewed.until)
		if renewed.answered >= m.answered {
			m.answered, m.slowDisk = min(renewed.answered, r.beats), renewed.disk.slow
			// News of a full disk may be newer than this (W8), so only the mate's own Grant takes that back.
			m.nearlyFull, m.exhausted = m.nearlyFull || renewed.disk.nearlyFull, m.exhausted || renewed.disk.exhausted
		}
		if !stands {
			m.standing, ended = nil, true
		}
	}
	if heard {
		r.noteSilence()
		r.publishLease()
	}
	if ended {
		r.publishStanding()
		r.askForPromises()
	}
}

// leavesToPair reports whether the chain's own Ask and Grant would say no more than the pair's (L12).
func (r *Replica) leavesToPair(m *mate) bool {
	mayHaveMissedCommit := r.log.committed < min(r.loggedByLastBeat, r.log.last().Seq)
	return m.standing != nil && m.knowsView == r.view.Number && !m.refused && !m.nearlyFull && !m.exhausted &&
		r.isOpen() && !mayHaveMissedCommit && r.host.Warm()
}

// withdrawPromises gives each standing promise that matches a fixed end again (L10).
func (r *Replica) withdrawPromises(match func(promise) bool) {
	for i := range r.given {
		if p := &r.given[i]; p.standsTo != nil && match(*p) {
			renewedUntil := r.pairs.withdraw(r.chain, p.standsTo)
			p.until, p.standsTo = max(p.until, renewedUntil), nil
		}
	}
}

// mayNotRepeat reports whether L1 would now refuse the promise.
func (r *Replica) mayNotRepeat(p promise) bool {
	return !r.isMember() || r.mate(p.node, p.incarnation) == nil
}

// seemsStuck reports whether the promise is to a mate that has stopped answering for
// itself. If its node went on renewing the promise, the next view would wait a whole lease.
func (r *Replica) seemsStuck(p promise) bool {
	m := r.mate(p.node, p.incarnation)
	return m != nil && m.standing == nil && m.unanswered(r.beats) > 0
}
