package cli

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/server/auth"
)

// serverSecurity is the flags that nodes and managers share.
type serverSecurity struct {
	// Certs gains safety, and costs 3 to 7% of the operations per CPU second at the peak (journal/switches.md).
	// It is off only because it needs credentials. Turn it on for anything beyond loopback.
	Certs    string `group:"Security" placeholder:"DIR" help:"Credentials from 'picket certs server'. They turn on TLS for every port."`
	Insecure bool   `group:"Security" help:"Listen beyond loopback even without TLS and passwords."`
}

// renewalWarning is how long before its certificate expires a starting process says so.
const renewalWarning = 30 * 24 * time.Hour

// secure returns the network of a process that is to listen on an address, and is known by another.
// A sole manager may be reached by a name that it was never told, so its certificate need not cover that address.
func (f serverSecurity) secure(listen listenAddr, advertised string, soleManager bool, plain transport.Network) (transport.Network, error) {
	if f.Certs == "" {
		return plain, f.allowOpen(listen, "--certs", "forge views and entries")
	}
	credentials, err := transport.LoadCredentials(f.Certs, transport.Server)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(advertised)
	if err := credentials.Serves(host); err != nil && soleManager {
		slog.Warn("nobody can connect by this address, since the certificate does not cover it", "address", advertised, "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("the credentials in %s would let nobody connect: %w; make them with `picket certs server`", f.Certs, err)
	}
	if expiry := credentials.Expiry(); time.Until(expiry) < renewalWarning {
		slog.Warn("the certificate, or its CA's, expires soon; issue a new one and send SIGHUP", "expires", expiry)
	}
	return transport.TLS{Inner: plain, Credentials: credentials}, nil
}

func (f serverSecurity) allowOpen(listen listenAddr, missing, harm string) error {
	if f.Insecure || transport.IsLoopback(listen.String()) {
		return nil
	}
	return fmt.Errorf("refusing to listen on %s without %s: anyone who reaches it could %s; "+
		"see docs/run/security.md, or give --insecure on a network that you trust", listen, missing, harm)
}

// nodeSecurity adds what a node needs for its clients.
type nodeSecurity struct {
	serverSecurity
	Users string `group:"Security" placeholder:"FILE" help:"Lines from 'picket user'. Clients must then AUTH."`
}

// forClients returns server.Options' TLS and Users, given what secure returned.
func (f nodeSecurity) forClients(listen listenAddr, network transport.Network) (config *tls.Config, users *auth.Users, err error) {
	if secure, ok := network.(transport.TLS); ok {
		config = secure.Credentials.ForClients()
	}
	if f.Users == "" {
		return config, nil, f.allowOpen(listen, "--users", "read and write every key")
	}
	users, err = auth.LoadUsers(f.Users)
	return config, users, err
}
