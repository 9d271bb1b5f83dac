package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store"
)

// unlinkedHost notes the kinds of message that it is given to send.
type unlinkedHost struct {
	host
	sent *[]chain.Kind
	// inTick runs in the middle of the next tick, if it is set.
	inTick *func()
}

func (h unlinkedHost) SlowDisk() bool {
	if run := *h.inTick; run != nil {
		*h.inTick = nil
		run()
	}
	return false
}

func (h unlinkedHost) Send(_ string, m chain.Message) { *h.sent = append(*h.sent, m.Kind) }
func (unlinkedHost) Changed()                         {}

// replicaWithStandingPromise has promised process 9 of node a.
func replicaWithStandingPromise(t *testing.T) (*replica, unlinkedHost) {
	s, err := store.Open(store.Options{Dir: t.TempDir(), CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Events: make(syncs)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	n, c, settings := &node{store: s, ctx: t.Context()}, &cluster{mesh: peer.NewMesh(t.Context(), peer.Options{})}, view.DefaultSettings()
	c.latest.Store(&view.Map{Settings: settings})
	n.cluster.Store(c)
	n.readTimeOfDay()
	r := &replica{node: n, disk: s.Chain(0)}
	h := unlinkedHost{host{r}, new([]chain.Kind), new(func())}
	n.pairs = chain.NewPairs(h, &n.clock, 1)
	r.logic = chain.New(chain.Config{Node: "b", Settings: settings, Clock: &n.clock, Pairs: n.pairs}, h)
	at, self := now(), r.logic.Report(now()).Incarnation
	v := &view.View{Number: 1, Members: []view.Member{{Node: "a", Incarnation: 7}, {Node: "b", Incarnation: self}}}
	r.logic.Receive(at, "a", &chain.Message{Kind: chain.Ask, From: 7, To: self, View: 1, NewView: v, Lease: time.Second, Term: 9})
	return r, h
}

func TestANodeStopsAnsweringForAReplicaThatIsStuck(t *testing.T) {
	r, h := replicaWithStandingPromise(t)
	at := now()
	r.mu.Lock()
	defer r.node.workers.Wait()
	defer r.mu.Unlock()
	for _, waited := range []chain.Time{0, stuckAfter, 2 * stuckAfter} {
		r.tick(at + waited)
		if withdrawn := slices.Contains(*h.sent, chain.Withdraw); withdrawn != (waited > stuckAfter) {
			t.Errorf("a tick has waited for %v, and withdrawn is %v", waited, withdrawn)
		}
	}
}

func TestANodeWhoseTickerHangsFallsSilent(t *testing.T) {
	r, h := replicaWithStandingPromise(t)
	answers := func(at chain.Time) bool {
		*h.sent = nil
		r.node.deliver(at, "a", &chain.Message{Kind: chain.PairAsk, From: 9, Lease: time.Second})
		return len(*h.sent) > 0
	}
	began, late := now(), 2*r.node.Map().Settings.Lease
	var got []bool
	*h.inTick = func() { got = append(got, answers(began), answers(now()+late)) }
	r.tick(began)
	got = append(got, answers(now()+late))
	if want := []bool{true, false, true}; !slices.Equal(got, want) {
		t.Errorf("early in the tick, late in it and after it, the node answers: %v, want %v", got, want)
	}
}

func TestTheTickerWatchesATickThatIsNotItsOwn(t *testing.T) {
	r, h := replicaWithStandingPromise(t)
	r.node.pairs.Tick(now()) // The agenda is then empty, as if the replica were at rest.
	var due []view.ChainID
	*h.inTick = func() { due, _ = r.node.pairs.Tick(now()) }
	r.tickNow()
	if !slices.Contains(due, r.id) {
		t.Error("the ticker would never find the replica stuck")
	}
}
