package node

import (
	"log/slog"
	"testing"

	"github.com/tallow-arcade/picket/internal/view"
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
