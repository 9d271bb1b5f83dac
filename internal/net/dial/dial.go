// Package dial is the one way in which Picket's processes and its Go client connect to a host by name.
//
// Every dial looks the name up again, so a caller that has reached the wrong process need only hang up.
// The lookup runs apart from the dial and outlasts it, and the last good answer stands in while the resolver is slow or failing.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"
)

// nextAddressAfter is how long one of a name's addresses is tried alone. It fits several into the shortest limit on a dial.
const nextAddressAfter = 150 * time.Millisecond

// These are for RetransmitAfter. journal/lost-packets.md has the figures.
const (
	// TimeoutWithAnyone outlasts the 40 ms for which the other side may hold an acknowledgement back.
	TimeoutWithAnyone = 50 * time.Millisecond
	// TimeoutAmongServers is for sockets that both have it. Any other would be sent most packets twice.
	TimeoutAmongServers = 5 * time.Millisecond
)

// Dial connects to a HOST:PORT. The dialer's Timeout does not count the lookup.
func (n *Names) Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || !isName(host) {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	ips, err := n.Lookup(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, dialer, ips, port)
}

// dialAny returns the first connection that is made, or else the first error.
func dialAny(ctx context.Context, dialer *net.Dialer, ips []string, port string) (_ net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	attempts, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	try := func(ip string) {
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
		select {
		case attempts <- attempt{conn, err}:
		case <-returned:
			if err == nil {
				conn.Close()
			}
		}
	}
	for started, failed := 0, 0; failed < len(ips); {
		var next <-chan time.Time
		if started < len(ips) {
			go try(ips[started])
			started++
			next = time.After(nextAddressAfter)
		}
		select {
		case <-next:
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			err = cmp.Or(err, a.err)
			failed++
		}
	}
	return nil, err
}

// Server is System.Dial, followed by a TLS handshake unless config is nil.
func Server(ctx context.Context, addr string, dialer *net.Dialer, config *tls.Config) (net.Conn, error) {
	socket, err := System.Dial(ctx, dialer, addr)
	if err != nil {
		return nil, err
	}
	RetransmitAfter(socket, TimeoutWithAnyone)
	if config == nil {
		return socket, nil
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	if dialer.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dialer.Timeout)
		defer cancel()
	}
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}
