package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/duty"
)

// replica is the chain.Host of one chain.Replica.
type replica struct {
	*node
	oracle  *oracle
	logic   *chain.Replica
	courier *carrier

	// What the oracle has seen of it.
	log         []kv.Entry // the whole log, synced or not
	incarnation view.Incarnation
	checked     view.Position // its commit point
	hasNews     bool
	executed    map[*byte]*attempt // whose effects, by their first byte, it has yet to log
	inherited   time.Duration      // until when the promises of the node's earlier processes hold
	// stale is set while it handles a message from a view older than its own.
	stale bool
}

func (n *node) startReplica(id view.ChainID) *replica {
	if n.disk.chains[id] == nil {
		n.disk.chains[id] = &stored{}
	}
	s := n.disk.chains[id]
	r := &replica{node: n, oracle: n.chains[id], log: slices.Clone(s.entries), executed: map[*byte]*attempt{}}
	r.inherited = r.oracle.pledgeOf(n).asMember
	r.logic = chain.New(chain.Config{
		Chain: id, Node: n.info.Name, Settings: n.latest.Settings, Standstill: n.shape.standstill, Started: n.started, Clock: n.day, Pairs: n.pairs,
		RoundTrip: func(mate string) chain.Time { return n.latest.RoundTrip(n.info.Name, mate) },
		Applied:   positionAt(s.entries, s.applied), Unapplied: s.entries[s.applied:],
		Duties: func() []chain.Duty { return duty.All(r.logic.Settings, new(duty.Pacer), duty.InMemory) },
	}, r)
	n.replicas, r.oracle.replicas = append(n.replicas, r), append(r.oracle.replicas, r)
	n.changed()
	return r
}

func (r *replica) String() string { return fmt.Sprintf("%v/chain %d", r.node, r.oracle.id) }

func (r *replica) stored() *stored { return r.disk.chains[r.oracle.id] }

// place is the replica's index in its newest view, or -1.
func (r *replica) place() int { return r.logic.View().Index(r.info.Name, r.incarnation) }

func (r *replica) Send(name string, m chain.Message) { r.sendAfter(0, name, m, nil) }

// sendAfter checks a message and sends it after a wait in its link, in its short form if it has one.
func (r *replica) sendAfter(wait time.Duration, name string, m chain.Message, short *chain.Signal) {
	sent, to := m, r.byName[name]
	sent.Entries = slices.Clone(m.Entries)
	if r.now < r.pairsFrom {
		sent.Term = 0
	}
	r.work.chainMessages++
	if m.Promised && r.logic.View().Index(name, m.To) < 0 {
		r.fail(OnlyMembers, "%v promises %s, which is not in %v", r, name, r.logic.View())
	}
	if p := r.oracle.pledgeOf(r.node); m.Promised {
		p.asMember = max(p.asMember, r.now+r.logic.Settings().Lease*98/100) // L less 1/32, on the slowest clock
	}
	if last := positionAt(r.log, view.Seq(len(r.log))); m.Kind == chain.Append && last.View < m.View {
		r.fail(MarkerHeld, "%v sends to %s in view %d, and its log ends at %v", r, name, m.View, last)
	}
	if m.Mark > 0 && positionAt(r.log, m.Mark).View != m.View {
		r.fail(MarkerFirst, "%v passes mark %d in view %d", r, m.Mark, m.View)
	}
	r.reachIf(m.Kind == chain.HandBack, HandedBack)
	r.reachIf(m.Kind == chain.Answer, TailAnswered)
	r.reachIf(m.Still > 0, TailStoodStill)
	r.reachIf(m.Kind == chain.Majority, MajorityRelayed)
	if !r.passes(r.node, to, &m) {
		return
	}
	deliver := func() {
		if receiver := to.replica(sent.Chain); receiver != nil {
			receiver.receive(r.info.Name, &sent, short)
		} else if r.node.replica(sent.Chain) == r && !r.node.paused && r.chance(0.1) {
			r.logic.Refused(r.time(), name)
			r.inspect()
		}
	}
	if wait > 0 {
		r.after(wait, func() { r.transmit(r.node, to, deliver) })
	} else {
		r.transmit(r.node, to, deliver)
	}
}

func (r *replica) receive(from string, m *chain.Message, short *chain.Signal) {
	if r.options.Verbose {
		r.tracef("    %v <- %s: %s", r, from, describe(m))
	}
	before := r.logic.View().Number
	r.stale = m.View < before
	if short != nil {
		r.logic.ReceiveSignal(r.time(), from, short)
	} else {
		r.logic.Receive(r.time(), from, m)
	}
	after := r.logic.View().Number
	if m.NewView != nil && after < m.NewView.Number {
		r.fail(NewestView, "%v was sent view %d, but stays in %d", r, m.NewView.Number, after)
	}
	r.reachIf(after > before && !r.manager.leading, ViewSpreadAlone)
	r.inspect()
	r.stale = false
}

func describe(m *chain.Message) string {
	kinds := []string{"", "News", "Ask", "Grant", "HandBack", "Append", "Want", "Commit", "Question", "Answer", "AskMajority", "Majority", "Fetch", "Feed",
		"PairAsk", "PairGrant", "Withdraw", "Mark"}
	return fmt.Sprintf("%s view=%d id=%d entries=%d last=%v matched=%v mark=%d commit=%d promised=%t too-far=%t",
		kinds[m.Kind], m.View, m.ID, len(m.Entries), m.Last, m.Matched, m.Mark, m.Commit, m.Promised, m.TooFar)
}

func (r *replica) Append(entries []kv.Entry, ticket uint64) {
	if e := entries[0]; len(e.Effects) > 0 && r.executed[&e.Effects[0]] != nil {
		r.executed[&e.Effects[0]].noteLogged(e.Position)
		delete(r.executed, &e.Effects[0])
	}
	r.oracle.checkAppend(r, entries)
	r.oracle.checkDestroyed(r.node, r.log, r.log[:entries[0].Seq-1])
	r.log = spliced(r.log, entries)
	r.disk.append(job{r, slices.Clone(entries), ticket})
}

func (r *replica) Apply(entries []kv.Entry) {
	r.disk.apply(job{replica: r, entries: slices.Clone(entries)})
}

// Entries returns just a few, so that a catch-up takes several messages.
func (r *replica) Entries(from view.Seq, _ int) []kv.Entry {
	if s := r.stored(); from > s.trimmed && from <= s.applied {
		return slices.Clone(s.entries[from-1 : min(s.applied, from-1+r.geography.entriesPerRead())])
	}
	return nil
}

type reading struct{ *kv.Memory }

func (reading) Err() error { return nil }
func (reading) Close()     {}

func (r *replica) Underlay() kv.Reading { return r.State() }

func (r *replica) State() kv.Reading   { return reading{r.stored().open()} }
func (r *replica) Overloaded() bool    { return r.disk.overloaded }
func (r *replica) Warm() bool          { return true }
func (r *replica) NearlyFull() bool    { return false }
func (r *replica) Exhausted() bool     { return false }
func (r *replica) MayNeed(string) bool { return false }
func (r *replica) OutOfRoom() bool     { return false }
func (r *replica) SlowDisk() bool      { return r.disk.slow }

func (r *replica) RunAside(w *chain.LongWrite) {
	number := r.logic.View().Number
	r.after(r.upTo(20*ms), func() {
		w.Run(r.State())
		r.after(r.upTo(20*ms), func() {
			r.reachIf(r.logic.View().Number > number, LongWriteAcrossViews)
			r.logic.Ran(r.time(), w)
			r.inspect()
		})
	})
}

func (r *replica) FetchSnapshot(name string) {
	source := r.byName[name]
	r.after(r.hop(), func() {
		from := source.replica(r.oracle.id)
		if from == nil || source.paused || !r.linked(r.node, source) || !r.linked(source, r.node) || !from.logic.Proven() {
			r.after(200*ms, r.replaced)
			return
		}
		snapshot := slices.Clone(from.stored().entries[:from.stored().applied])
		from.stored().heldUntil = r.now + 2*r.shape.copyTime + time.Second
		r.after(r.about(r.shape.copyTime), func() { r.install(snapshot) })
	})
}

func (r *replica) install(snapshot []kv.Entry) {
	// The node stops a copy that is no longer wanted, but may be too late.
	stopped := !r.logic.Copied(view.Progress{Done: 1, Total: 1}) && r.chance(0.5)
	if stopped || !r.logic.Install(r.time(), positionAt(snapshot, view.Seq(len(snapshot)))) {
		r.replaced()
		return
	}
	r.reach(SnapshotInstalled)
	r.replace(snapshot)
	r.inspect()
}

func (r *replica) Drop() {
	if v := r.logic.View(); len(v.Members) < r.latest.Settings.Replicas {
		r.fail(ShortKeeps, "%v drops its copy in %v", r, v)
	}
	r.reach(CopyDropped)
	r.replace(nil)
}

func (r *replica) replace(snapshot []kv.Entry) {
	r.tracef("%v replaces its data by %d entries", r, len(snapshot))
	r.oracle.checkDestroyed(r.node, r.log, snapshot)
	r.log = snapshot
	r.after(r.about(20*ms), func() {
		r.disk.replace(r.oracle.id, snapshot)
		r.replaced()
	})
}

func (r *replica) replaced() {
	r.logic.Replaced(r.time())
	r.inspect()
}

func (r *replica) ConfirmMajority(q chain.MajorityQuestion) {
	life := r.life
	r.transmit(r.node, nil, func() {
		if !r.manager.leading {
			return
		}
		r.transmit(nil, r.node, func() {
			if r.life == life {
				r.logic.MajorityConfirmed(r.time(), q)
				r.inspect()
			}
		})
	})
}

func (r *replica) Changed() {
	r.hasNews = true
	r.changed()
}

// TickAfter waits long enough for the slowest clock.
func (r *replica) TickAfter(d time.Duration) { r.tickWithin(d + d/32) }

func (r *replica) NewIncarnation() view.Incarnation {
	r.incarnation = view.Incarnation(1 + r.rand.Uint64N(1<<53))
	return r.incarnation
}
