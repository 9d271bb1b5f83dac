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
type TCP struct{}

func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if ctx.Value(backpressureKey{}) != nil {
		return newSocket(new(net.Dialer).DialContext(ctx, "tcp", addr))
	}
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		var err error
		return cmp.Or(socket.Control(func(fd uintptr) { err = limitRetransmission(int(fd)) }), err)
	}}
	return newSocket(dialer.DialContext(ctx, "tcp", addr))
}

func (TCP) Listen(addr string) (net.Listener, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; a process uses up to four ports in a row, so free this one or choose others", err)
	}
	return socketListener{listener}, nil
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) { return newSocket(l.Listener.Accept()) }

// TryWriter is a connection that can write without waiting, as those of TCP can.
type TryWriter interface {
	// TryWrite writes as much as the connection takes at once, which may be nothing.
	TryWrite([]byte) (int, error)
}
