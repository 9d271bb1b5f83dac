package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/duty"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
)

// world is one chain's replicas with nothing left to chance: whatever is not
// held back happens at once, in order.
type world struct {
	id           view.ChainID
	restart      view.Restart
	settings     view.Settings
	standstill   chain.Standstill
	now          chain.Time
	clockJump    time.Duration
	nodes        []*node
	roster       *view.Map // has only the nodes
	newest       view.View
	gaps         []view.Gap
	noMajority   bool
	forked, era  view.Number
	unstored     bool
	star         bool
	arbiters     view.Arbiters
	incarnations view.Incarnation
	learners     chain.Learners // as if all were on one node

	holds   []hold
	pending []step
	out     strings.Builder
}

// step is something that will happen as soon as it is not held back.
type step struct {
	hold
	on *node
	do func()
}

// hold names steps: a kind of message on a link, or a node's "disk". Empty parts match all.
type hold struct{ from, to, what string }

func (h hold) covers(s hold) bool {
	match := func(pattern, name string) bool { return pattern == "" || pattern == name }
	return match(h.from, s.from) && match(h.to, s.to) && (h.what == s.what || h.what == "" && s.what != "disk")
}

func (w *world) settle() {
	for {
		i := slices.IndexFunc(w.pending, func(s step) bool {
			return !s.on.paused && !slices.ContainsFunc(w.holds, func(h hold) bool { return h.covers(s.hold) })
		})
		if i < 0 {
			return
		}
		next := w.pending[i]
		w.pending = slices.Delete(w.pending, i, i+1)
		next.do()
	}
}

func (w *world) wait(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += chain.TickEvery
		for _, n := range w.nodes {
			if !n.paused {
				n.tickClock()
				n.Tick(w.now)
			}
		}
		w.settle()
	}
}

func (w *world) node(name string) *node {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name }); i >= 0 {
		return w.nodes[i]
	}
	n := &node{world: w, name: name}
	n.wipe()
	n.start()
	w.nodes = append(w.nodes, n)
	w.roster = &view.Map{Nodes: map[string]view.NodeInfo{}}
	for _, n := range w.nodes {
		w.roster.Nodes[n.name] = view.NodeInfo{Name: n.name}
	}
	return n
}

func (w *world) printf(format string, args ...any) { fmt.Fprintf(&w.out, format+"\n", args...) }

// node is a chain.Host.
type node struct {
	*chain.Replica
	*world
	name      string
	paused    bool
	cold      bool
	full      bool
	exhausted bool
	outOfRoom bool
	damaged   bool
	skew      time.Duration // of its time of day
	clock     *timeofday.Clock
	excess    map[string]int // on its link to each node

	log     []kv.Entry // what is synced; the first entry has Seq floor+1
	saved   []kv.Entry // an earlier log
	floor   view.Seq
	applied view.Position
	state   *kv.Memory
}

func (n *node) wipe() { n.log, n.floor, n.applied, n.state = nil, 0, view.Position{}, kv.NewMemory() }

func (n *node) start() {
	n.pending = slices.DeleteFunc(n.pending, func(s step) bool { return s.on == n })
	n.paused, n.clock = false, new(timeofday.Clock)
	n.clock.Locate(n.name, func() *view.Map { return n.roster })
	n.tickClock()
	n.Replica = chain.New(chain.Config{
		Chain: n.id, Node: n.name, Settings: n.settings, Standstill: n.standstill, Started: n.now, Learners: &n.learners, Clock: n.clock,
		Applied: n.applied, Unapplied: n.log[n.applied.Seq-n.floor:],
		RoundTrip: func(string) time.Duration { return n.settings.Distance.Trip },
		Duties:    func() []chain.Duty { return duty.All(n.Settings, new(duty.Pacer), duty.InMemory) },
	}, n)
}

// startFrom restarts the node with a whole log, and nothing applied.
func (n *node) startFrom(log []kv.Entry) {
	n.wipe()
	n.log = log
	n.start()
}

func (n *node) later(what string, do func()) {
	n.pending = append(n.pending, step{hold{n.name, n.name, what}, n, do})
}

var kinds = strings.Fields("- news ask grant hand-back append want commit question answer ask-majority majority fetch feed - - - mark")

func (n *node) Send(to string, m chain.Message) {
	sent, receiver := m, n.world.node(to)
	sent.Entries = slices.Clone(m.Entries)
	if m.IsForPair() { // A probe is as large as an entry, and meets the same holds.
		n.pending = append(n.pending, step{hold{n.name, to, "append"}, receiver, func() { receiver.OwnPairs().Receive(receiver.now, n.name, &sent) }})
		return
	}
	n.pending = append(n.pending, step{hold{n.name, to, kinds[m.Kind]}, receiver, func() {
		receiver.Receive(n.now, n.name, &sent)
	}})
}

// link is a chain.Link.
type link struct{ from, to *node }

func (n *node) Link(to string) chain.Link { return link{n, n.world.node(to)} }

func (l link) Excess() int { return l.from.excess[l.to.name] }

func (l link) Await(view.ChainID) { l.from.printf("%s awaits its link to %s", l.from.name, l.to.name) }

func (l link) Signal(s chain.Signal) {
	s.Entries = slices.Clone(s.Entries)
	l.from.pending = append(l.from.pending, step{hold{l.from.name, l.to.name, kinds[s.Kind]}, l.to, func() {
		l.to.ReceiveSignal(l.to.now, l.from.name, &s)
	}})
}

func (n *node) Append(entries []kv.Entry, ticket uint64) {
	entries = slices.Clone(entries)
	n.later("disk", func() {
		n.log = append(slices.Clone(n.log[:entries[0].Seq-1-n.floor]), entries...)
		n.Synced(n.now, ticket)
	})
}

func (n *node) Apply(entries []kv.Entry) {
	for _, e := range entries {
		n.later("apply", func() {
			n.state.Apply(e.Effects)
			n.applied = e.Position
			n.Applied(n.now, e.Seq)
		})
	}
}

func (n *node) Entries(from view.Seq, _ int) []kv.Entry {
	if from <= n.floor {
		return nil
	}
	return n.log[from-1-n.floor : n.applied.Seq-n.floor]
}

// trim forgets the applied entries, as a node does with its oldest.
func (n *node) trim() { n.log, n.floor = n.log[n.applied.Seq-n.floor:], n.applied.Seq }

type reading struct{ *kv.Memory }

func (reading) Err() error { return nil }
func (reading) Close()     {}

func (n *node) Underlay() kv.Reading { return n.State() }

func (n *node) State() kv.Reading   { return reading{n.state} }
func (n *node) Overloaded() bool    { return false }
func (n *node) NearlyFull() bool    { return n.full }
func (n *node) Exhausted() bool     { return n.exhausted }
func (n *node) MayNeed(string) bool { return n.damaged }
func (n *node) OutOfRoom() bool     { return n.outOfRoom }
func (n *node) Warm() bool          { return !n.cold }
func (n *node) SlowDisk() bool      { return false }
func (n *node) Changed()            {}

func (n *node) TickAfter(time.Duration) {} // It gets one every TickEvery.

func (n *node) RunAside(w *chain.LongWrite) {
	n.later("long", func() {
		w.Run(n.State())
		n.Ran(n.now, w)
	})
}

func (n *node) FetchSnapshot(name string) {
	source := n.world.node(name)
	position, state := source.applied, source.state.Clone()
	n.later("snapshot", func() {
		if n.Install(n.now, position) {
			n.printf("%s installs a snapshot at %v", n.name, position)
			n.log, n.floor, n.applied, n.state = nil, position.Seq, position, state
		} else {
			n.printf("%s ignores a snapshot at %v", n.name, position)
		}
		n.Replaced(n.now)
	})
}

func (n *node) Drop() {
	n.later("disk", func() {
		n.printf("%s drops its copy", n.name)
		n.wipe()
		n.Replaced(n.now)
	})
}

func (n *node) SetAside(entries []kv.Entry) {
	for _, e := range entries {
		n.printf("%s sets %v aside", n.name, e.Position)
	}
}

func (n *node) AppliedEntry(seq view.Seq) []kv.Entry {
	entries := n.Entries(seq, 0)
	return entries[:min(len(entries), 1)]
}

func (n *node) SetStateAside() {
	n.later("disk", func() {
		if !n.full {
			n.printf("%s sets its state at %v aside", n.name, n.applied)
			n.StateSetAside()
		}
		n.Replaced(n.now)
	})
}

func (n *node) AskArbiters(v *view.View, asked chain.Time) {
	for _, a := range v.Arbiters.All() {
		n.pending = append(n.pending, step{hold{a.Name, n.name, "promise"}, n, func() { n.ArbiterPromised(n.now, a, asked, n.settings.Lease) }})
	}
}

func (n *node) ConfirmMajority(q chain.MajorityQuestion) {
	if !n.noMajority {
		n.pending = append(n.pending, step{hold{"manager", n.name, "majority"}, n, func() { n.MajorityConfirmed(n.now, q) }})
	}
}

func (n *node) NewIncarnation() view.Incarnation {
	n.incarnations++
	return n.incarnations
}

func (n *node) tickClock() {
	n.clock.Tick(n.now, time.Duration(n.settings.Created.UnixNano())+n.now+n.clockJump+n.skew)
}

// request is a client's command, as a chain.Write or a chain.Read.
type request struct {
	command.Request
	at    *node
	text  string
	long  bool
	reply []byte
}

func (n *node) request(text string) error {
	r := &request{at: n, text: text}
	text, r.long = strings.CutPrefix(text, "long ")
	var words [][]byte
	for word := range strings.FieldsSeq(text) {
		words = append(words, []byte(word))
	}
	if err := r.Parse(words); err != nil {
		return err
	}
	if r.IsWrite() {
		n.Write(n.now, r)
	} else if ticket, ok := n.Gate().Admit(r.Keys(), chain.JustNow); !ok || !r.answer(ticket) {
		n.Await(n.now, r)
	}
	return nil
}

func (r *request) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	if r.long && turn.Budget != nil {
		*turn.Budget = -1
	}
	effects, r.reply = r.Request.Execute(state, turn, command.RESP2, nil)
	return effects
}

func (r *request) Done(err error) {
	reply := strings.TrimSpace(strings.ReplaceAll(string(r.reply), "\r\n", " "))
	if err != nil {
		reply, _, _ = strings.Cut(err.Error(), ";")
	}
	r.at.printf("%s: %s => %s", r.at.name, r.text, reply)
}

func (r *request) Arrived() chain.Time { return chain.JustNow }

func (r *request) Ready(ticket chain.Ticket, err error) {
	if err != nil {
		r.Done(err)
		return
	}
	r.at.later("client", func() {
		if !r.answer(ticket) {
			r.at.Await(r.at.now, r)
		}
	})
}

func (r *request) TimeOfDay() (kv.Timestamp, kv.Doubt) { return r.at.clock.Read().At(r.at.now) }

func (r *request) answer(ticket chain.Ticket) bool {
	r.reply = r.Read(r.at.state, r, command.RESP2, nil)
	ok := r.at.Gate().Confirm(r.at.now, ticket)
	if ok {
		r.Done(nil)
	}
	return ok
}
