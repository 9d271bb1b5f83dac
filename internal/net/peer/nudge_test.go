package peer

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// kernel is an echo whose connections count their writes, and say what a TCP socket would.
type kernel struct {
	echo
	soon, awaitsAck bool
	writes          atomic.Int32
}

type kernelSocket struct {
	net.Conn
	*kernel
}

func (k *kernel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := k.echo.Dial(ctx, addr)
	return kernelSocket{conn, k}, err
}

func (s kernelSocket) Write(b []byte) (int, error) { s.writes.Add(1); return s.Conn.Write(b) }
func (s kernelSocket) RetransmitsSoon() bool       { return s.soon }
func (s kernelSocket) AwaitsAck() bool             { return s.awaitsAck }

var _ transport.Retransmitter = kernelSocket{}

func TestOnlyALastWriteThatMayBeLostForLongIsNudged(t *testing.T) {
	for name, test := range map[string]struct {
		soon, awaitsAck bool
		kind            chain.Kind
		nudges          int32
	}{
		"on an old kernel":       {false, true, chain.News, 1},
		"once acknowledged":      {false, false, chain.News, 0},
		"on a new kernel":        {true, true, chain.News, 0},
		"on the link for leases": {false, true, chain.Ask, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var delivered atomic.Int32
			network := &kernel{soon: test.soon, awaitsAck: test.awaitsAck}
			network.mesh = NewMesh(t.Context(), Options{
				Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
				Lookup:  func(string) string { return "n1:7000" },
				Now:     func() chain.Time { return 0 },
				Deliver: func(chain.Time, string, *chain.Message) { delivered.Add(1) },
			})
			for range 2 { // The second message shows that the receiver has got over the nudge.
				network.mesh.Send("n1", &chain.Message{Kind: test.kind})
				network.mesh.Flush()
				synctest.Wait()
				before := network.writes.Load()
				time.Sleep(time.Second)
				if nudges := network.writes.Load() - before; nudges != test.nudges {
					t.Errorf("%s: %d nudges followed", name, nudges)
				}
			}
			if delivered.Load() != 2 {
				t.Errorf("%s: %d messages came for 2", name, delivered.Load())
			}
		})
	}
}
