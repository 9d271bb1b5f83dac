package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// Clients are served as soon as the node has joined. One that found no views would be told that there are no keys.
func TestANodeJoinsWithTheViewsOfItsFirstMap(t *testing.T) {
	n := &node{Options: Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(), session: control.NewSession(control.SessionOptions{})}
	n.startRounds()
	t.Cleanup(n.loop.Close)
	if err := n.openStore(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.workers.Wait(); n.store.Close() })
	n.join(&view.Map{Settings: view.Settings{Chains: 1}, Chains: view.Entries(view.Assignment{View: view.View{Number: 7, Members: []view.Member{{Node: "n1"}}}})})
	if v := n.View(0); v.Number != 7 {
		t.Errorf("it serves with view %+v", v)
	}
}

func TestAScrubAsksTheManagersThatReplacedOthers(t *testing.T) {
	var asked atomic.Bool
	replacement := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.CompareAndSwap(false, r.URL.Path == control.StatusPath)
		http.NotFound(w, r)
	}))
	defer replacement.Close()
	hub := control.NewHub(control.HubOptions{OnReport: func() {}})
	hub.Introduce([]string{replacement.Listener.Addr().String()})
	first := httptest.NewServer(hub)
	t.Cleanup(first.Close)

	n := &node{Options: Options{Managers: []string{first.Listener.Addr().String()}, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler)},
		scrubs: scrubs{failed: map[view.ChainID]operator.Comparison{}}}
	n.session = control.NewSession(control.SessionOptions{Managers: n.Managers, Network: n.Network, Logger: n.Logger,
		Report: func() view.NodeReport { return view.NodeReport{} }})
	go n.session.Run(t.Context())
	for len(n.session.Managers()) < 2 {
		time.Sleep(time.Millisecond)
	}
	c := new(cluster)
	c.latest.Store(new(view.Map))
	n.cluster.Store(c)
	if n.scrub(t.Context(), 0); !asked.Load() {
		t.Error("it asked only those in its flags")
	}
}

func TestADifferenceOutlastsARestart(t *testing.T) {
	options := Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), ScrubEvery: time.Hour}
	found := operator.Comparison{Chain: 1, Seq: 7, Groups: [][]string{{"n1"}, {"n2"}}}
	(&node{Options: options}).saveDifferences(nil, map[view.ChainID]operator.Comparison{1: found})
	restarted := &node{Options: options, scrubs: scrubs{failed: map[view.ChainID]operator.Comparison{}}}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	restarted.scrubInTurn(ended, 2)
	if kept := restarted.scrubs.failures(); len(kept) != 1 || kept[0].Problem() != found.Problem() {
		t.Errorf("it knows of %v", kept)
	}
}
