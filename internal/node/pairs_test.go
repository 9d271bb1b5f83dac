package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/peer"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/view"
)

// unlinkedHost notes the kinds of message that it is given to send.
type unlinkedHost struct {
	host
	sent *[]chain.Kind
}

func (h unlinkedHost) Send(_ string, m chain.Message) { *h.sent = append(*h.sent, m.Kind) }
func (unlinkedHost) Changed()                         {}

func TestANodeStopsAnsweringForAReplicaThatIsStuck(t *testing.T) {
	s, err := store.Open(store.Options{Dir: t.TempDir(), CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Events: make(syncs)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	n, c, settings := &node{store: s}, &cluster{mesh: peer.NewMesh(t.Context(), peer.Options{})}, view.DefaultSettings()
	c.latest.Store(&view.Map{Settings: settings})
	n.cluster.Store(c)
	n.readTimeOfDay()
	r := &replica{node: n, disk: s.Chain(0)}
	h := unlinkedHost{host{r}, new([]chain.Kind)}
	n.pairs = chain.NewPairs(h, &n.clock, 1)
	r.logic = chain.New(chain.Config{Node: "b", Settings: settings, Clock: &n.clock, Pairs: n.pairs}, h)
	at, self := now(), r.logic.Report(now()).Incarnation
	v := &view.View{Number: 1, Members: []view.Member{{Node: "a", Incarnation: 7}, {Node: "b", Incarnation: self}}}
	r.logic.Receive(at, "a", &chain.Message{Kind: chain.Ask, From: 7, To: self, View: 1, NewView: v, Lease: time.Second, Term: 9})

	r.mu.Lock()
	defer n.workers.Wait()
	defer r.mu.Unlock()
	for _, waited := range []chain.Time{0, stuckAfter, 2 * stuckAfter} {
		r.tick(at + waited)
		if withdrawn := slices.Contains(*h.sent, chain.Withdraw); withdrawn != (waited > stuckAfter) {
			t.Errorf("a tick has waited for %v, and withdrawn is %v", waited, withdrawn)
		}
	}
}
