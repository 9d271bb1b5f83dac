package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

// acceptPeers serves the peer port until the listener is closed.
func (n *node) acceptPeers(listener net.Listener) {
	// Each new connection takes the place of the oldest, and closes it if that has not greeted yet.
	ungreeted := make([]atomic.Pointer[net.Conn], footprint.OpenFiles().Strangers)
	for i := 0; ; i++ {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // Most likely out of file descriptors, which passes.
			n.Logger.Warn("cannot accept a peer", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		place := &ungreeted[i%len(ungreeted)]
		if oldest := place.Swap(&conn); oldest != nil {
			(*oldest).Close()
		}
		n.background(func() {
			defer conn.Close()
			defer context.AfterFunc(n.ctx, func() { conn.Close() })()
			purpose, err := transport.ReadGreeting(conn)
			place.CompareAndSwap(&conn, nil)
			if err == nil {
				err = n.servePeer(conn, purpose)
			}
			if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, errNotJoined) && n.ctx.Err() == nil {
				n.Logger.Warn("dropped a peer's connection", "remote", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

// topTimeout is longer than a manager waits.
const topTimeout = 5 * time.Second

func (n *node) servePeer(conn net.Conn, purpose transport.Purpose) error {
	if purpose != transport.Operator && !transport.Holds(transport.Server, conn) {
		return fmt.Errorf("only a server may ask for %q", purpose)
	}
	if purpose == transport.Witness {
		n.witness.Serve(conn, n.Info.Name, n.session.TakesNote) // M3: even before this node has joined.
		return nil
	}
	if purpose == transport.Arbiter {
		n.arbiter.Serve(conn, n.session)
		return nil
	}
	c := n.cluster.Load()
	if c == nil {
		return errNotJoined
	}
	if purpose == transport.Operator {
		return n.serveOperator(c, conn)
	}
	from, err := c.mesh.ReadHello(conn)
	if err != nil {
		return err
	}
	switch purpose {
	case transport.Messages:
		return n.receive(c.mesh.NewReceiver(from), conn)
	case transport.Snapshot:
		return n.serveCopy(conn)
	case transport.Supply:
		return n.serveSupply(c, conn)
	case transport.Move:
		return n.serveMove(c, conn)
	case transport.Views:
		return c.serveViews(conn)
	case transport.Map:
		return n.session.ServeMap(conn)
	case transport.Top:
		conn.SetDeadline(time.Now().Add(topTimeout))
		return json.NewEncoder(conn).Encode(n.server.Busiest())
	case transport.Wakes:
		n.wakes.Serve(conn)
		return nil
	case transport.Forward:
		n.server.ServeForwarded(conn)
		return nil
	case transport.Exit:
		return n.serveExit(from, conn)
	case transport.Relay:
		return n.serveRelay(conn)
	}
	return fmt.Errorf("%s asked for %q, which this release does not know", from, purpose)
}

// receive delivers a link's messages until it ends.
//
// A link for leases keeps this goroutine, where no client can hold it up. The other kind moves to the event loop,
// so that an answer or a commit reaches the client that waits for it without waking a thread.
func (n *node) receive(receiver *peer.Receiver, conn net.Conn) error {
	for !receiver.CarriesData() {
		if err := receiver.Receive(conn); err != nil {
			return err
		}
	}
	task, ended := n.loop.NewTask(), make(chan error, 1)
	conn = transport.ReplaceSocket(conn, task.AttachUrgent) // A write crosses six links, and would wait at each.
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { conn.Close() })()
	task.Start(func() {
		var err error
		for err == nil && !task.SliceUsed() {
			err = receiver.Receive(conn)
		}
		if err == nil {
			task.Wake()
		} else if err != eventloop.ErrWouldBlock {
			task.End()
			ended <- err
		}
	})
	return <-ended
}

// dialWakes is a wake.Dial. Nobody waits for a stream before the node has a map.
func (n *node) dialWakes(ctx context.Context, node string) (net.Conn, error) {
	return n.cluster.Load().mesh.Dial(ctx, node, transport.Wakes)
}
