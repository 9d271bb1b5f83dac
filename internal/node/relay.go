package node

import (
	"context"
	"io"
	"maps"
	"net"
	"slices"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/server/forward"
)

var _ forward.Relayer = (*node)(nil)

// DialRelayed is DialForward by way of another node.
func (n *node) DialRelayed(ctx context.Context, via, node string) (net.Conn, error) {
	conn, err := n.cluster.Load().mesh.Dial(transport.AllowingBackpressure(ctx), via, transport.Relay)
	if err != nil {
		return nil, err
	}
	if err := peer.WriteJSON(conn, node); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// Relays returns all the other nodes.
func (n *node) Relays() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(n.cluster.Load().latest.Load().Nodes)), func(name string) bool { return name == n.Info.Name })
}

// serveRelay is the other side of DialRelayed. It passes bytes until either end hangs up, and leaves every failure to the caller.
func (n *node) serveRelay(near net.Conn) error {
	var node string
	if err := peer.ReadJSON(near, &node); err != nil {
		return err
	}
	if far, err := n.DialForward(n.ctx, node); err == nil {
		defer far.Close()
		defer context.AfterFunc(n.ctx, func() { far.Close() })()
		n.background(func() {
			io.Copy(far, near)
			far.Close()
		})
		io.Copy(near, far)
	}
	return nil
}
