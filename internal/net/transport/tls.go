package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"
)

const handshakeTimeout = 5 * time.Second

// TLS is a Network with mutual TLS. It talks only to servers, and only servers
// get in, except on a listener from ListenFor.
type TLS struct {
	Inner       Network
	Credentials *Credentials
}

func (t TLS) Dial(ctx context.Context, addr string) (net.Conn, error) {
	socket, err := t.Inner.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return t.secure(ctx, socket, addr)
}

// DialWithin gives each of a dial's round trips the limit: TCP's, and that of TLS. It is for callers that cannot know how far they dial.
func DialWithin(ctx context.Context, limit time.Duration, network Network, addr string) (net.Conn, error) {
	t, secure := network.(TLS)
	if secure {
		network = t.Inner
	}
	connecting, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	socket, err := network.Dial(connecting, addr)
	if err != nil || !secure {
		return socket, err
	}
	securing, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return t.secure(securing, socket, addr)
}

func (t TLS) secure(ctx context.Context, socket net.Conn, addr string) (net.Conn, error) {
	config := t.Credentials.current.Load().mutual(Server)
	config.ServerName, _, _ = net.SplitHostPort(addr)
	tracked := t.Credentials.track(socket)
	conn := tls.Client(tracked, config)
	if err := handshake(ctx, conn, tracked); err != nil {
		tracked.Close()
		return nil, fmt.Errorf("TLS with %s: %w", addr, err)
	}
	return conn, nil
}

func (t TLS) Listen(addr string) (net.Listener, error) {
	return t.listen(addr, ServersOnly)
}

// Access says who besides servers may connect to a port.
type Access int

const (
	ServersOnly Access = iota
	Admins             // holders of an Admin certificate
	Anyone             // also monitors, and callers with no certificate, such as health checks
)

// ListenFor is network.Listen for a port that may let in others than servers. Whatever
// is not for all of them must be behind Only or Holds.
func ListenFor(access Access, network Network, addr string) (net.Listener, error) {
	t, secure := network.(TLS)
	if !secure {
		return network.Listen(addr)
	}
	return t.listen(addr, access)
}

func (a Access) config(own *identity) *tls.Config {
	switch a {
	case Anyone:
		config := own.mutual(Server, Admin, Monitor)
		config.ClientAuth = tls.VerifyClientCertIfGiven
		return config
	case Admins:
		return own.mutual(Server, Admin)
	}
	return own.mutual(Server)
}

// Only keeps a handler from callers whose certificate lacks the role and all the others. A cluster
// without TLS has no roles, and lets everyone through.
func Only(role Role, handler http.Handler, others ...Role) http.Handler {
	roles := append([]Role{role}, others...)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && (len(r.TLS.PeerCertificates) == 0 || !hasRole(r.TLS.PeerCertificates[0], roles...)) {
			http.Error(w, fmt.Sprintf("this needs a %s certificate", role), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// Holds is Only for a connection that has been read from.
func Holds(role Role, conn net.Conn) bool {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return true
	}
	certificates := secure.ConnectionState().PeerCertificates
	return len(certificates) > 0 && hasRole(certificates[0], role)
}

// Caller names the other end of a connection for the log. state is nil without TLS, and then only the address is known.
func Caller(state *tls.ConnectionState, addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	if state == nil || len(state.PeerCertificates) == 0 {
		return "anonymous at " + host
	}
	subject := state.PeerCertificates[0].Subject
	return fmt.Sprintf("%s (%s) at %s", subject.CommonName, strings.Join(subject.OrganizationalUnit, ", "), host)
}

// CallerOf is Caller for a connection that has been read from.
func CallerOf(conn net.Conn) string {
	if secure, ok := conn.(*tls.Conn); ok {
		return Caller(new(secure.ConnectionState()), conn.RemoteAddr().String())
	}
	return Caller(nil, conn.RemoteAddr().String())
}

// IsLoopback reports whether only this machine can reach an address.
func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func (t TLS) listen(addr string, access Access) (net.Listener, error) {
	inner, err := t.Inner.Listen(addr)
	if err != nil {
		return nil, err
	}
	return listener{inner, t.Credentials, access}, nil
}

type listener struct {
	net.Listener
	credentials *Credentials
	access      Access
}

// Accept does not wait for the handshake, or one silent stranger would hold up
// everyone. The connection's first Read or Write waits, and gets its error.
func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tracked := l.credentials.track(socket)
	tracked.stranger = new(Appetite)
	config := l.access.config(l.credentials.current.Load())
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		tracked.stranger = nil
		return verify(state)
	}
	conn := tls.Server(tracked, config)
	go handshake(context.Background(), conn, tracked)
	return conn, nil
}

// handshake closes the connection if it runs out of time.
func handshake(ctx context.Context, conn *tls.Conn, tracked *trackedConn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	tracked.established(conn.ConnectionState())
	return nil
}
