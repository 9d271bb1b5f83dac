package node

import (
	"log/slog"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAMendWaitsForAMapThatHasItsChain(t *testing.T) {
	n, c := &node{Options: Options{Logger: slog.New(slog.DiscardHandler)}}, new(cluster)
	c.latest.Store(&view.Map{Chains: view.Entries(view.Assignment{})})
	c.chains.grow(2)
	n.cluster.Store(c)
	h := holders{n, c}
	if past := h.Past(1); len(h.Holders(1)) > 0 || past.View() != 0 {
		t.Errorf("it would ask %v, and go by %+v", h.Holders(1), past)
	}
}

func TestANodeWantsANewerMapOnceItsOwnRoutesToAChainThatHasGone(t *testing.T) {
	c, members := new(cluster), []view.Member{{Node: "n1"}}
	c.latest.Store(&view.Map{Settings: view.Settings{Chains: 1}, Chains: view.Entries(view.Assignment{View: view.View{Number: 2, Members: members}})})
	c.chains.grow(1)
	for _, heard := range []view.View{{Number: 3, Members: members}, {Number: 4}} {
		c.chains.noteView(&heard)
		if gone := len(heard.Members) == 0; c.routesToGone() != gone {
			t.Errorf("after %v it wants a map: %t", heard, !gone)
		}
	}
}
