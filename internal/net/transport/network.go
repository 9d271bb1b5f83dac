// Package transport is how a cluster's processes reach each other. Every
// connection between them goes through a Network, so that TLS and the drills'
// faults each have one place to stand.
package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/internal/net/dial"
)

// Network dials and listens.
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
}

// unacknowledgedTimeout ends a connection that is cut off. Left alone, TCP would
// back off for minutes, and stay silent long after the partition had healed.
const unacknowledgedTimeout = 3 * time.Second

// AllowingBackpressure has a Dial leave out unacknowledgedTimeout, which also ends a connection that the other side has
// stopped reading. A node does that to those who send more than their share. They must notice silence by themselves.
func AllowingBackpressure(ctx context.Context) context.Context {
	return context.WithValue(ctx, backpressureKey{}, true)
}

type backpressureKey struct{}

// TCP is the plain Network.
type TCP struct {
	// Names is nil for those of the system's resolver.
	Names *dial.Names
	// Prompt is for servers among themselves: see dial.TimeoutAmongServers.
	Prompt bool
}

func (t TCP) names() *dial.Names { return cmp.Or(t.Names, dial.System) }

func (t TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if ctx.Value(backpressureKey{}) == nil {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			var err error
			return cmp.Or(socket.Control(func(fd uintptr) { err = limitRetransmission(int(fd)) }), err)
		}
	}
	return t.prepare(t.names().Dial(ctx, &dialer, addr))
}

func (t TCP) prepare(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	least := dial.TimeoutWithAnyone
	if t.Prompt {
		least = dial.TimeoutAmongServers
	}
	return newSocket(conn, dial.RetransmitAfter(conn, least) && t.Prompt)
}

// AwaitName returns once the network knows where addr is. Call it before a time limit on a dial begins: a name's first lookup
// may take many seconds. A caller that keeps trying can do without, since that lookup goes on and serves a later dial.
func AwaitName(ctx context.Context, network Network, addr string) error {
	switch network := network.(type) {
	case TCP:
		return network.names().Await(ctx, addr)
	case TLS:
		return AwaitName(ctx, network.Inner, addr)
	}
	return nil
}

func (t TCP) Listen(addr string) (net.Listener, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; a process uses up to four ports in a row, so free this one or choose others", err)
	}
	return socketListener{listener, t}, nil
}

type socketListener struct {
	net.Listener
	tcp TCP
}

func (l socketListener) Accept() (net.Conn, error) { return l.tcp.prepare(l.Listener.Accept()) }

// TryWriter is a connection that can write without waiting, as those of TCP can.
type TryWriter interface {
	// TryWrite writes as much as the connection takes at once, which may be nothing.
	TryWrite([]byte) (int, error)
}
