package peer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func TestAProbeDoesNotWaitBehindEntries(t *testing.T) {
	network, probed := new(echo), make(chan struct{})
	network.mesh = NewMesh(t.Context(), Options{
		Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
		Lookup: func(string) string { return "n1:7000" },
		Now:    func() chain.Time { return 0 },
		Deliver: func(_ chain.Time, _ string, m *chain.Message) {
			if m.IsProbe() {
				close(probed)
			}
			<-t.Context().Done() // Each connection gets one message through.
		},
	})
	for _, kind := range []chain.Kind{chain.Append, chain.Ask, chain.PairAsk} {
		network.mesh.Send("n1", &chain.Message{Kind: kind})
	}
	network.mesh.Flush()
	select {
	case <-probed:
	case <-time.After(time.Minute):
		t.Fatal("the probe shares a connection with entries or leases")
	}
}
