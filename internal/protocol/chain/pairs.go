package chain

import (
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
)

// Pairs renews the promises between one node and each of its peers, with one ask and
// one grant in a beat, however many chains the two share (L9 to L11).
//
// A chain's own Grant makes a promise stand, and each PairGrant then repeats all that stand. Neither side
// lists those. They agree on a number instead, the term, which the giver changes whenever it withdraws one.
//
// All replicas of a node share one Pairs. It is safe for concurrent use, and never calls into a Replica.
type Pairs struct {
	// Agenda says which replicas want a Tick.
	Agenda

	host    PairHost
	clock   *timeofday.Clock
	process view.Incarnation

	mu     sync.Mutex
	now    Time
	lease  Time
	period Time // which eighth of a lease the last beat fell in
	// beats counts rounds of asking. Silence is measured in these rather than in
	// time, so a process that wakes from a pause accuses nobody.
	beats    uint64
	lastTerm uint64
	askers   []*asker
	givers   []*giver
	probed   []probedLink
}

// PairHost is what Pairs needs of a node. Host says what each method does.
type PairHost interface {
	Send(node string, m Message)
	SlowDisk() bool
	NearlyFull() bool
	Exhausted() bool
}

// asker is a process to which promises of this node stand.
type asker struct {
	node    string
	process view.Incarnation
	term    uint64
	chains  map[view.ChainID]struct{}
	until   Time // when all that the PairGrants have promised it ends
}

// giver is a node whose promises to this one stand.
type giver struct {
	node   string
	term   uint64
	chains map[view.ChainID]*standing
	renewal
	// awaited says that no answer has come since the last beat, and missed that a whole beat has passed so.
	awaited, missed bool
}

// renewal is what a node's PairGrants have said.
type renewal struct {
	until    Time
	answered uint64 // the last beat
	disk     diskState
	distance
}

type diskState struct{ slow, nearlyFull, exhausted bool }

// standing is one replica's hold on a giver's renewals.
type standing struct {
	chain view.ChainID
	since uint64  // the beat in which it was taken up
	giver *giver  // nil once the promise no longer stands
	last  renewal // what it had come to by then
}

// NewPairs takes a random number that tells this process from all others. Its terms count on from that.
func NewPairs(host PairHost, clock *timeofday.Clock, process view.Incarnation) *Pairs {
	return &Pairs{host: host, clock: clock, process: process, lastTerm: uint64(process)}
}

// Process returns the number that NewPairs was given.
func (p *Pairs) Process() view.Incarnation { return p.process }

func (p *Pairs) configure(lease Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lease = lease
}

// Tick lets time pass. It returns the chains whose replicas must now be given a Tick, and when it wants the next.
func (p *Pairs) Tick(now Time) (due []view.ChainID, next Time) {
	_, next = p.beat(now)
	latest, doubt := p.clock.Read().At(now)
	return p.take(now, surroundings{slowDisk: p.host.SlowDisk(), dayOffset: millis(latest-doubt.Span) - now}), next
}

// beat asks every giver if a new beat has begun. It returns the beat's number, and when to look again.
func (p *Pairs) beat(now Time) (beats uint64, next Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now = max(p.now, now)
	if p.lease == 0 { // The node has had no replica yet.
		return 0, never
	}
	every := p.lease / beatsPerLease
	if period := p.now / every; period != p.period {
		p.period = period
		p.beats++
		for _, g := range p.givers {
			if g.awaited { // Each replica judges lateness and silence for itself.
				g.missed = true
				p.wakeHolders(g)
			}
			g.awaited = true
			p.host.Send(g.node, Message{Kind: PairAsk, From: p.process, ID: p.beats, Asked: p.now, Lease: p.lease})
		}
		p.sendProbes()
	}
	return p.beats, min((p.period+1)*every, p.now+quietTickEvery)
}

func (p *Pairs) wakeHolders(g *giver) {
	for id := range g.chains {
		p.Wake(id)
	}
}

// Receive handles a message that IsForPair, with a time that was read after it came. It reports whether a Tick should follow at once.
func (p *Pairs) Receive(now Time, from string, m *Message) (news bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now = max(p.now, now)
	if m.Kind == PairAsk {
		p.onAsk(from, m)
		return false
	}
	switch g := p.giver(from); {
	case m.Kind == PairGrant && m.Lease == 0 && m.To == p.process:
		p.onProbePassed(from)
		return false
	case g == nil || m.To != p.process: // An earlier process may have had another clock.
		return false
	case m.Kind == Withdraw:
		return p.onWithdraw(g, m)
	default:
		return p.onGrant(g, m)
	}
}

// The giver's side.

func (p *Pairs) asker(node string, process view.Incarnation) *asker {
	for _, a := range p.askers {
		if a.process == process && a.node == node {
			return a
		}
	}
	return nil
}

// offer makes a chain's promise stand, and returns the term to tell the asker (L9).
func (p *Pairs) offer(id view.ChainID, node string, process view.Incarnation) (*asker, uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.asker(node, process)
	if a == nil {
		p.lastTerm++
		a = &asker{node: node, process: process, term: p.lastTerm, chains: map[view.ChainID]struct{}{}}
		p.askers = append(p.askers, a)
	}
	a.chains[id] = struct{}{}
	return a, a.term
}

func (p *Pairs) onAsk(from string, m *Message) {
	grant := answerTo(m, p.host, p.clock.Read().Tell(p.now))
	grant.Kind, grant.To = PairGrant, m.From
	if a := p.asker(from, m.From); a != nil {
		a.until = max(a.until, p.now+m.Lease)
		grant.Term = a.term
	}
	p.host.Send(from, grant)
}

// withdraw has no later PairGrant repeat a chain's promise, and returns when the earlier ones end (L10).
func (p *Pairs) withdraw(id view.ChainID, a *asker) Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endTerm(id, a)
	return a.until
}

// Disown has no promise of a chain stand any longer, in either direction. Its replica and
// the mates then ask each other again, so if it takes no events, they find it silent (L10).
func (p *Pairs) Disown(id view.ChainID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range slices.Clone(p.askers) {
		p.endTerm(id, a)
	}
	for _, g := range slices.Clone(p.givers) {
		p.end(g.chains[id])
	}
}

func (p *Pairs) endTerm(without view.ChainID, a *asker) {
	if _, stands := a.chains[without]; !stands {
		return
	}
	delete(a.chains, without)
	ended := a.term
	p.lastTerm++
	a.term = p.lastTerm
	p.host.Send(a.node, Message{Kind: Withdraw, Chain: without, To: a.process, ID: ended, Term: a.term})
	if len(a.chains) == 0 {
		p.askers = slices.DeleteFunc(p.askers, func(other *asker) bool { return other == a })
	}
}

// The asker's side.

func (p *Pairs) giver(node string) *giver {
	for _, g := range p.givers {
		if g.node == node {
			return g
		}
	}
	return nil
}

// hold takes up a promise that stood in the given term. It returns nil if the node's other promises stand in another (L11).
func (p *Pairs) hold(v *view.View, node string, term uint64) *standing {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.giver(node)
	if g == nil {
		g = &giver{node: node, term: term, chains: map[view.ChainID]*standing{}}
		p.givers = append(p.givers, g)
	}
	if g.term != term {
		return nil
	}
	s := g.chains[v.Chain]
	if s == nil {
		s = &standing{chain: v.Chain, since: p.beats, giver: g}
		g.chains[v.Chain] = s
	}
	return s
}

// release gives up a hold, which may be nil.
func (p *Pairs) release(s *standing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end(s)
}

func (p *Pairs) end(s *standing) {
	if s == nil || s.giver == nil {
		return
	}
	g := s.giver
	s.giver, s.last = nil, g.renewal
	delete(g.chains, s.chain)
	p.Wake(s.chain)
	if len(g.chains) == 0 {
		p.givers = slices.DeleteFunc(p.givers, func(other *giver) bool { return other == g })
	}
}

// onWithdraw carries the other chains' promises into the next term. If a term was missed, onGrant ends them all.
func (p *Pairs) onWithdraw(g *giver, m *Message) (news bool) {
	if m.ID != g.term {
		return false
	}
	p.end(g.chains[m.Chain])
	g.term = m.Term
	return true
}

func (p *Pairs) onGrant(g *giver, m *Message) (news bool) {
	if m.ID <= g.measuredIn {
		return false
	}
	if m.Term != g.term { // L11
		for _, s := range g.chains {
			p.end(s)
		}
		return true
	}
	disk, nextAsk := diskState{m.SlowDisk, m.NearlyFull, m.Exhausted}, p.now+p.lease/beatsPerLease
	lapsed := g.until <= p.now
	news = g.missed || lapsed || disk != g.disk
	g.disk = disk
	if jammed := p.hearLocked(g.node); !jammed && inTime(m, p.now) { // M10
		g.answered, g.awaited, g.missed = m.ID, false, false
	}
	if until := promiseEnds(m.Asked, m.Lease); !lapsed || until >= nextAsk { // A later promise would only make leases flicker (L2).
		g.until = max(g.until, until)
	}
	g.measure(m, p.now)
	p.clock.Hear(g.node, m.word(), m.Asked, p.now)
	if news {
		p.wakeHolders(g)
	}
	return news
}

// renewed returns what the PairGrants have made of a promise, and whether it still stands. The hold may be nil.
func (p *Pairs) renewed(s *standing) (_ renewal, stands bool) {
	if s == nil {
		return renewal{}, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.giver == nil {
		return s.last, false
	}
	return s.giver.renewal, true
}
