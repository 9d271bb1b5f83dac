package node

import (
	"log/slog"
	"testing"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/view"
)

// Clients are served as soon as the node has joined. One that found no views would be told that there are no keys.
func TestANodeJoinsWithTheViewsOfItsFirstMap(t *testing.T) {
	n := &node{Options: Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(), session: control.NewSession(control.SessionOptions{})}
	n.rounds = newRounds(0, n.holdLinks, func() bool { return false })
	if err := n.openStore(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.workers.Wait(); n.store.Close() })
	n.join(&view.Map{Settings: view.Settings{Chains: 1}, Chains: []view.Assignment{{View: view.View{Number: 7, Members: []view.Member{{Node: "n1"}}}}}})
	if v := n.View(0); v.Number != 7 {
		t.Errorf("it serves with view %+v", v)
	}
}
