package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
)

// trackedConn is the socket under a TLS connection, which Credentials.Reload may have to close.
type trackedConn struct {
	net.Conn
	owner *Credentials
	// replacement, once it is set, carries the bytes in place of Conn. A Close may come at any moment, even then.
	replacement atomic.Pointer[net.Conn]
	// stranger bounds a caller's input until its handshake has shown who it is. Only TLS's reader uses it.
	stranger *Appetite
}

// ReplaceSocket has replace take over a connection's socket, from under its TLS if it has any. It returns the connection to use.
func ReplaceSocket(conn net.Conn, replace func(socket net.Conn) net.Conn) net.Conn {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return replace(conn)
	}
	tracked := secure.NetConn().(*trackedConn)
	tracked.owner.mu.Lock() // or a Reload could close just the socket that is being given up
	defer tracked.owner.mu.Unlock()
	tracked.replacement.Store(new(replace(tracked.Conn)))
	return conn
}

func (t *trackedConn) socket() net.Conn {
	if replacement := t.replacement.Load(); replacement != nil {
		return *replacement
	}
	return t.Conn
}

func (t *trackedConn) Read(p []byte) (int, error) {
	if t.stranger != nil {
		return t.stranger.Read(t.socket().Read, p)
	}
	return t.socket().Read(p)
}

func (t *trackedConn) Write(p []byte) (int, error) { return t.socket().Write(p) }

func (c *Credentials) track(socket net.Conn) *trackedConn {
	conn := &trackedConn{Conn: socket, owner: c}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[conn] = nil
	return conn
}

// established notes which CA vouched for the other end. It may have been dropped during the handshake.
func (t *trackedConn) established(state tls.ConnectionState) {
	if len(state.VerifiedChains) == 0 {
		return
	}
	chain, c := state.VerifiedChains[0], t.owner
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, open := c.open[t]; open {
		c.open[t] = chain[len(chain)-1]
		c.current.Load().closeUnlessTrusted(t, c.open[t])
	}
}

func (t *trackedConn) Close() error {
	t.owner.mu.Lock()
	delete(t.owner.open, t)
	t.owner.mu.Unlock()
	return t.socket().Close()
}

// closeUnlessTrusted closes only the socket. Whoever uses the connection sees it break, and closes the rest.
func (c *identity) closeUnlessTrusted(conn *trackedConn, authority *x509.Certificate) {
	if authority == nil {
		return
	}
	if _, err := authority.Verify(x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err != nil {
		conn.socket().Close()
	}
}
