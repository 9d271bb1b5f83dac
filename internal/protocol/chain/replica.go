// Package chain is one replica of one chain: the V, L, W, E, R and C rules of
// docs/design/protocol.md.
//
// It does no I/O and reads no clock. Each method of Replica is an event, with
// the time at which it happened, and whatever must follow goes out through the
// Host. The node and the simulator are both Hosts, and so run the same code.
//
// An event only records what it learned and then calls advance, which does
// everything that has become possible. No rule thus depends on which event
// happened to come last.
package chain

import (
	"cmp"
	"math"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/question"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
	"github.com/tallow-arcade/picket/internal/sys/invariants"
)

// Time is a reading of a clock that never jumps and runs through a suspend (L2).
type Time = time.Duration

const never Time = math.MaxInt64

const (
	// TickEvery is how often a replica wants a Tick while its chain is changing.
	TickEvery = 25 * time.Millisecond
	// quietTickEvery is how late a request's deadline may be noticed otherwise.
	quietTickEvery = 125 * time.Millisecond
)

// Host is the world around a replica. No method may block for long, or call
// back into the Replica before it returns.
type Host interface {
	// Send may lose, delay, repeat or reorder the message. It must not keep
	// m.Entries, though it may keep what they point to.
	Send(node string, m Message)
	// Link returns the way to a node, which the replica may keep.
	Link(node string) Link

	// Append logs the entries, replacing any from the first one's Seq on, and
	// then calls Synced with the ticket, which identifies this append and has nothing
	// to do with a read's Ticket. It must not keep the slice.
	Append(entries []kv.Entry, ticket uint64)
	// Apply adds committed entries to the state, and then calls Applied.
	// It must not keep the slice.
	Apply(entries []kv.Entry)
	// Entries returns applied entries from the disk, or nil if from is no longer kept.
	Entries(from view.Seq, maxBytes int) []kv.Entry
	// AppliedEntry returns that one entry, from wherever the disk still has it, or none.
	AppliedEntry(view.Seq) []kv.Entry
	// State opens the applied state.
	State() kv.Reading
	// Underlay is State for a write, which reads it under the overlay. So each field may be as of an instant of its own.
	Underlay() kv.Reading
	// RunAside runs the write on the applied state, outside the Replica, and then calls Ran.
	RunAside(*LongWrite)
	// Overloaded reports whether the disk has more work queued than it should.
	Overloaded() bool
	// SlowDisk reports whether syncs have been slow for some time (M2).
	SlowDisk() bool
	// NearlyFull reports whether the disk is down to its reserve (W8).
	NearlyFull() bool
	// Exhausted reports whether half of that is gone too.
	Exhausted() bool
	// OutOfRoom reports whether nearly all of it is.
	OutOfRoom() bool
	// MayNeed is told of a node that would drop its copy. It reports whether this one is damaged, so that the other may have what it lacks (D6).
	MayNeed(node string) bool

	// Warm reports whether the state is in memory, as far as it will be.
	Warm() bool

	// FetchSnapshot copies the chain from a node, offers the copy to Install,
	// installs it if told to, and in any case ends with Replaced.
	FetchSnapshot(source string)
	// Drop deletes the log and the state, and then calls Replaced.
	Drop()
	// SetAside keeps entries for an operator, and returns only once they are on disk.
	// That takes a sync, but it happens only after a chain has gone on without a disk (C7).
	SetAside(entries []kv.Entry)
	// SetStateAside keeps the applied state for an operator, calls StateSetAside if it could, and in any case ends with Replaced.
	SetStateAside()

	// AskArbiters asks each of the view's arbiters for a promise, and calls
	// ArbiterPromised for each that gives one (L5). It is called only from Tick.
	AskArbiters(v *view.View, asked Time)
	// ConfirmMajority asks the leading manager to confirm its majority, and
	// calls MajorityConfirmed if it does (W5).
	ConfirmMajority(MajorityQuestion)
	// Changed says that the manager should get a new Report.
	Changed()
	// TickAfter asks for one more Tick, as soon after the given time as can be. It replaces the last such request.
	TickAfter(time.Duration)

	NewIncarnation() view.Incarnation
}

// Config is what a replica starts from.
type Config struct {
	Chain      view.ChainID
	Node       string
	Settings   view.Settings
	Standstill Standstill
	// Started is when the process started. Its predecessor may have made promises until then (L3).
	Started Time
	// Applied and Unapplied are what the disk holds.
	Applied   view.Position
	Unapplied []kv.Entry
	// Duties is called each time that the replica becomes the head.
	Duties func() []Duty
	// Learners is shared by all replicas of a node. It may be nil.
	Learners *Learners
	// Clock is shared by them too. The node must have given it a Tick.
	Clock *timeofday.Clock
	// Pairs is shared too, and says when the replica wants a Tick. If it is nil, the replica asks for every promise itself.
	Pairs *Pairs
	// RoundTrip returns the map's round trip to a node. It is called only in a cluster that spans regions.
	RoundTrip func(node string) Time
}

// Replica is not safe for concurrent use, but its Gate is.
type Replica struct {
	gate  Gate
	host  Host
	chain view.ChainID
	// steady says that the chain could commit when advance last looked.
	steady bool
	// resting says that the replica has asked for no more ticks.
	resting bool
	// sealed is set while the chain holds only part of a backup.
	sealed bool
	// sealUnknown says that the replica is sealed because damage hides whether it should be (D1).
	sealUnknown bool
	// tapped says that Tap has a function.
	tapped bool
	// dutiesDue is set by a tick and by an applied entry. Other events are many, and would find no more work.
	dutiesDue bool
	// readsMayMove is set by whatever may release a waiting read.
	readsMayMove bool
	// replacing is set while the Host replaces or drops the data, or sets it aside.
	replacing bool
	// now never goes back, even if events arrive with their times out of order.
	now Time
	// movedAt is when the chain last did work that requests may be waiting for, and movedTo was the commit point then.
	movedAt Time
	movedTo view.Seq
	// lastStep is no less than the newest entry that is a step of a move.
	lastStep view.Seq

	membership
	log log
	replication

	// Entries and marks need the fields above. A sync or a commit needs these too. See PrefetchFields.
	forCommits struct{}
	answers    question.Tail
	reads
	writes

	seldomUsed struct{}
	node       string
	// blockedSince is when the chain stopped being able to commit, or never.
	blockedSince Time
	// patience is how long a request may wait for a chain in trouble.
	patience     Time
	answersGiven uint64
	standstill   Standstill
	micros       micros
	lastWant     want
	leases
	history
	settings  view.Settings
	duties    []duty // none unless it is the head
	clock     *timeofday.Clock
	pairs     *Pairs
	roundTrip func(node string) Time
	majority
	newDuties   func() []Duty
	reported    summary
	standstills uint64
	arbitration
	learner
	doubt
	tenancy
}

// New starts a replica as a new incarnation, which is in no view (C2).
func New(config Config, host Host) *Replica {
	r := &Replica{host: host, chain: config.Chain, node: config.Node, settings: config.Settings, blockedSince: never}
	r.standstill, r.newDuties = config.Standstill, config.Duties
	r.log.reset(config.Applied)
	r.log.add(config.Unapplied)
	r.log.synced = r.log.last().Seq
	r.view, r.place = &view.View{Chain: config.Chain}, -1
	r.learners = cmp.Or(config.Learners, new(Learners))
	r.incarnation = host.NewIncarnation()
	r.started, r.clock = config.Started, config.Clock
	r.roundTrip, r.patience = config.RoundTrip, r.settings.Timing().Patience()
	r.clock.Configure(r.settings)
	if r.pairs = config.Pairs; r.pairs == nil {
		r.pairs = NewPairs(host, r.clock, 0)
	}
	r.pairs.configure(r.settings.Lease)
	r.resting = true // until its first event, before which the Host may not be able to find it
	r.unconfirmedSince, r.overlay = never, new(kv.Overlay)
	r.reviewSeal()
	return r
}

// Configure takes the settings of a new map, ahead of its Assign.
func (r *Replica) Configure(settings view.Settings) {
	if settings.Lease != r.settings.Lease {
		r.host.Changed() // for an early Tick, since the next beat may now be due sooner
	}
	r.settings, r.patience = settings, settings.Timing().Patience()
	r.clock.Configure(settings)
	r.pairs.configure(settings.Lease)
}

// Settings returns the newest that the replica has been given.
func (r *Replica) Settings() view.Settings { return r.settings }

// Gate returns the part of the replica that clean reads use.
func (r *Replica) Gate() *Gate { return &r.gate }

// Tick lets time pass. It must follow each Pairs.Tick that names the chain, and returns when the replica wants the
// next of those. It wants one within TickEvery of calling Host.Changed, too. Extra ones do no harm.
func (r *Replica) Tick(now Time) (next Time) {
	r.glance(now)
	beats, next := r.pairs.beat(r.now)
	isNew := r.joinBeat(beats)
	r.hearPairs()
	if isNew {
		r.beat()
	}
	r.fetchDue, r.dutiesDue = true, true
	r.advance()
	r.releaseReads()
	r.expireWrites()
	r.reportChanges()
	if invariants.Enabled {
		r.CheckInvariants()
	}
	r.restIfQuiet()
	if r.isLearner() || r.isMember() && !r.isOpen() || r.isBehind(r.turn()) {
		return r.now + TickEvery
	}
	return next
}

// beat is the heartbeat: it renews the lease, and sends again whatever may have been lost.
func (r *Replica) beat() {
	r.renewLease()
	r.repeatFlow()
	r.lastWant = want{}
	r.asker.WriteOff()
	r.repeatMajorityQuestion()
	r.repeatFetch()
	r.askWhoHolds()
	r.keepStrandedKeys()
	r.clearNamesake()
	r.reviewWarmMate()
	if r.sealUnknown {
		r.reviewSeal()
	}
}

// Receive handles a message from a replica on another node. The clock must have been read after
// the message came, since a promise (L1) and a standstill (R6) are both counted from then.
func (r *Replica) Receive(now Time, from string, m *Message) {
	r.observe(now)
	if m.NewView != nil {
		r.adopt(m.NewView) // V3
	}
	r.dispatch(from, m)
	switch {
	case m.NewView != nil:
		r.advance()
	case m.Kind == Append || m.Kind == Mark || m.Kind == Commit || m.Kind == Question || m.Kind == Answer:
		r.flow()
	case m.Kind != Ask: // Giving a promise makes nothing possible, and is half of an idle node's work.
		r.advance()
	}
}

func (r *Replica) dispatch(from string, m *Message) {
	sender := r.mate(from, m.From)
	if sender != nil {
		sender.knowsView = max(sender.knowsView, m.View)
	}
	forUs := m.To == r.incarnation && m.View <= r.view.Number
	switch {
	case m.Kind == HandBack:
		r.onHandBack(from, m)
	// A promise names no view, so leases need not lapse while news of one spreads.
	case forUs && m.Kind == Ask:
		r.onAsk(from, sender, m)
	case forUs && m.Kind == Grant && sender != nil && m.Lease == 0:
		r.onHolder(sender, m)
	case forUs && m.Kind == Grant && sender != nil:
		r.onGrant(sender, m)
	case m.View < r.view.Number:
		r.reply(from, m, Message{Kind: News}) // V3
	case !forUs:
	case m.Kind == Fetch:
		r.onFetch(from, m)
	case m.Kind == Feed:
		r.onFeed(from, m)
	case sender != nil && r.isMember():
		r.fromMate(sender, m)
	}
}

// fromMate handles a message between two members of the same view.
func (r *Replica) fromMate(sender *mate, m *Message) {
	switch m.Kind {
	case News:
		sender.nearlyFull, sender.exhausted = sender.nearlyFull || m.NearlyFull, sender.exhausted || m.Exhausted
	case Append:
		r.onAppend(sender, m)
	case Mark:
		if r.stream.IsStar() {
			r.stream.Gather(sender.index, m.Mark)
		}
	case Want:
		r.onWant(sender, m)
	case Commit:
		r.learnCommit(m.Commit)
	case Question:
		if r.isTail() {
			r.answers.Hear(r.now, sender.index, m.ID, m.Asked, int(m.Reads))
		}
	case Answer:
		r.onAnswer(m)
	case AskMajority:
		r.host.ConfirmMajority(MajorityQuestion{Node: sender.Node, Incarnation: sender.Incarnation, ID: m.ID})
	case Majority:
		r.onMajority(m.ID)
	}
}

// observe begins an event that may leave work for a Tick.
func (r *Replica) observe(now Time) {
	r.glance(now)
	if r.resting {
		r.wake()
	}
}

// glance begins one that leaves none.
func (r *Replica) glance(now Time) { r.now = max(r.now, now) }

// advance does all that the rules now allow.
func (r *Replica) advance() {
	r.steady = false
	r.countAsLearner()
	r.flow()
}

// flow is advance after an event of the flow of reads and writes. Such an event cannot change the view,
// or whether a member is silent. So a chain that could commit before it still can, unless time has ended the lease.
func (r *Replica) flow() {
	if r.isMember() {
		r.appendMarker()
		r.askForMissing()
		r.passMark()
		r.answerQuestions()
		if !r.steady || !r.hasLease() {
			r.noteBlockage()
		}
		r.noteMovement()
		r.runWrites()
		r.forward()
		r.releaseReplies()
	} else {
		r.fetch()
		r.followKeptReplies()
	}
	r.applyCommitted()
	if r.readsMayMove {
		r.releaseReads()
	}
	r.assertInvariants()
}

// blockage says why the chain cannot commit a new entry, as far as this member can tell.
func (r *Replica) blockage() TryAgain {
	switch {
	case r.halted:
		return ErrHalted
	case r.anySilent || len(r.view.Members) < r.sizes().MinReplicas: // C3 may leave so few.
		return ErrMemberMissing
	case !r.hasLease():
		return ErrNoLease
	case !r.isOpen() || r.view.Provisional: // V5, V6
		return ErrChanging
	}
	return ""
}

func (r *Replica) noteBlockage() {
	r.steady = r.blockage() == ""
	if r.steady {
		if r.blockedSince != never && r.isHead() && r.needsMajority() {
			r.askMajority() // For writes, the trouble lasts until this is answered.
			r.unconfirmedSince = min(r.unconfirmedSince, r.blockedSince)
		}
		r.blockedSince = never
	} else {
		r.blockedSince = min(r.blockedSince, r.now)
	}
	if failing := r.anySilent || !r.isOpen() && r.boundByPromise() && !r.expectsHandBack(); failing != r.gate.FailingOver() {
		r.gate.failingOver.Store(failing)
	}
}

// expectsHandBack is for a view that waits for promises to end (L3). A member that was not silent has most likely left by plan, and hands them back within a beat.
func (r *Replica) expectsHandBack() bool {
	return !r.gate.FailingOver() && r.now-r.blockedSince < r.beatEvery()
}

// deadline is when a request that arrives now gives up. Once a chain has been
// blocked for longer than a failover takes, requests fail at once: replies keep
// their order, so waiting would stall a connection's other chains as well.
func (r *Replica) deadline() Time { return min(r.now, r.blockedSince) + r.patience }

// noteMovement counts a commit as work done, and a long write or a large entry's apply as work under way.
func (r *Replica) noteMovement() {
	if r.log.committed != r.movedTo || r.log.applying > r.log.applied.Seq || r.long != nil && !r.long.ran {
		r.movedAt, r.movedTo = r.now, r.log.committed
	}
}

// moving reports whether requests are merely queued behind other work. If so they
// outlast their deadlines, since load is never a reason to refuse (W7).
func (r *Replica) moving() bool { return r.isMember() && r.now < r.movingUntil() }

func (r *Replica) movingUntil() Time {
	return min(r.movedAt+r.patience, r.deadline(), r.majorityDeadline())
}

// trouble says why a request has run out of time.
func (r *Replica) trouble() TryAgain {
	switch {
	case r.blockage() != "":
		return r.blockage()
	case r.needsMajority() && r.unconfirmedSince != never:
		return ErrNoMajority
	}
	return ErrStalled
}
