// Package transport is how a cluster's processes reach each other. Every
// connection between them goes through a Network, so that TLS and the drills'
// faults each have one place to stand.
package transport

import (
	"context"
	"fmt"
	"net"
)

// Network dials and listens.
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
}

// TCP is the plain Network.
type TCP struct{}

func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func (TCP) Listen(addr string) (net.Listener, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; a process uses up to four ports in a row, so free this one or choose others", err)
	}
	return listener, nil
}
