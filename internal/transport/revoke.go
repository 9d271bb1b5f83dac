package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
)

// trackedConn is the socket under a TLS connection, which Credentials.Reload may have to close.
type trackedConn struct {
	net.Conn
	owner *Credentials
}

func (c *Credentials) track(socket net.Conn) *trackedConn {
	conn := &trackedConn{socket, c}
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
	return t.Conn.Close()
}

// Segments implements SegmentCounter.
func (t *trackedConn) Segments() (Segments, bool) { return SegmentsOf(t.Conn) }

// closeUnlessTrusted closes only the socket. Whoever uses the connection sees it break, and closes the rest.
func (c *identity) closeUnlessTrusted(conn *trackedConn, authority *x509.Certificate) {
	if authority == nil {
		return
	}
	if _, err := authority.Verify(x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err != nil {
		conn.Conn.Close()
	}
}
