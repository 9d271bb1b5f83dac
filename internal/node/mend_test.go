package node

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestAChainAsksEveryNodeButTakesNoKeysFromBeforeAFork(t *testing.T) { // D2
	n := &node{Options: Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(), session: control.NewSession(control.SessionOptions{})}
	n.Info.Name = "self"
	n.startRounds()
	t.Cleanup(n.loop.Close)
	if err := n.openStore(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.workers.Wait(); n.store.Close() })
	short := view.Assignment{View: view.View{Number: 7, Members: []view.Member{{Node: "member"}}}, Learners: []view.Learner{{Node: "spare"}}, Forked: 5}
	whole := view.Assignment{View: view.View{Chain: 1, Number: 7, Members: short.View.Members}, Whole: true}
	n.join(&view.Map{Settings: view.Settings{Chains: 2}, Chains: view.Entries(short, whole),
		Nodes: map[string]view.NodeInfo{"self": {}, "member": {}, "spare": {}, "drained": {}}})
	h := holders{n, n.cluster.Load()}
	if !slices.Equal(h.Others(0), []string{"drained"}) || !slices.Equal(h.Others(1), []string{"drained", "spare"}) {
		t.Errorf("a short chain also asks %q, and a whole one %q", h.Others(0), h.Others(1))
	}
	before, after := view.Position{View: 4, Seq: 9}, view.Position{View: 5, Seq: 9}
	if got := [3]bool{h.heeds("drained", 0, before), h.heeds("drained", 0, after), h.heeds("member", 0, before)}; got != [3]bool{false, true, true} {
		t.Errorf("it heeds %v", got)
	}
}
