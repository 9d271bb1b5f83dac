package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/textfile"
)

// The files in a folder of credentials. The names are those that cert-manager uses.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// Role is what a certificate lets its holder do. It is the subject's
// organizational unit. A certificate with none of these roles is good for nothing, so
// a CA that also signs other things lets nobody in by accident.
type Role string

const (
	// Server is a node or a manager. One role serves both, because any node may
	// pass a view on (V3): a second role would promise more than it could keep.
	Server Role = "picket-server"
	// Admin is an operator, who may give commands and take backups and profiles,
	// but can send no view, promise, entry, report or vote.
	Admin Role = "picket-admin"
	// Monitor is Prometheus, which may read metrics and nothing else.
	Monitor Role = "picket-monitor"
)

func hasRole(certificate *x509.Certificate, roles ...Role) bool {
	return slices.ContainsFunc(certificate.Subject.OrganizationalUnit, func(unit string) bool {
		return slices.Contains(roles, Role(unit))
	})
}

// Credentials are what a folder held when it was last read. They are safe for concurrent use.
type Credentials struct {
	dir   string
	roles []Role
	host  string // see Serves

	mu      sync.Mutex // is held to change current, and guards open
	current atomic.Pointer[identity]
	// open has the connections made with these credentials, each with the CA that vouched
	// for its other end. That is nil during the handshake, and for a caller with no certificate.
	open map[*trackedConn]*x509.Certificate
}

// identity is a certificate with its key, and the CAs that it trusts.
type identity struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiry      time.Time
	forClients  *tls.Config
}

// LoadAuthorities reads a file of CA certificates.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate in PEM form", path)
	}
	return authorities, nil
}

// LoadKeyPair reads a certificate and its key.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := textfile.Read(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := textfile.Read(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	} else if bytes.Contains(key, []byte("ENCRYPTED")) {
		return tls.Certificate{}, fmt.Errorf("%s has a passphrase; `openssl pkey` writes the key without one", keyPath)
	}
	return tls.X509KeyPair(certificate, key)
}

// LoadCredentials reads a folder that `picket certs` made. It fails now for
// what would otherwise fail every handshake: the wrong role or CA, or expiry.
func LoadCredentials(dir string, roles ...Role) (*Credentials, error) {
	c := &Credentials{dir: dir, roles: roles, open: map[*trackedConn]*x509.Certificate{}}
	if err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the folder again, and changes nothing if that fails. Open connections stay,
// unless their other end's CA is no longer trusted: dropping a CA is how a certificate is revoked.
func (c *Credentials) Reload() error {
	fresh, err := loadIdentity(c.dir, c.roles)
	if err != nil {
		return fmt.Errorf("the credentials in %s cannot be used: %w; make them with `picket certs`", c.dir, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.current.Load(); c.host != "" && old.serves(c.host) == nil {
		if err := fresh.serves(c.host); err != nil {
			return fmt.Errorf("the credentials in %s would let nobody connect: %w; make them with `picket certs server`", c.dir, err)
		}
	}
	c.current.Store(fresh)
	for conn, authority := range c.open {
		fresh.closeUnlessTrusted(conn, authority)
	}
	return nil
}

// Serves says where others reach this process, and returns why they would refuse its certificate there, if they would.
// Reload then gives up no certificate that is good for that host for one that is not.
func (c *Credentials) Serves(host string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.host = host
	return c.current.Load().serves(host)
}

func (c *identity) serves(host string) error {
	leaf := c.certificate.Leaf
	if len(leaf.ExtKeyUsage) > 0 && !slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth) && !slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageAny) {
		return errors.New("the certificate lacks the serverAuth usage")
	}
	return leaf.VerifyHostname(host)
}

func loadIdentity(dir string, roles []Role) (c *identity, err error) {
	c = new(identity)
	if c.authorities, err = LoadAuthorities(filepath.Join(dir, AuthorityFile)); err != nil {
		return nil, err
	}
	if c.certificate, err = LoadKeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile)); err != nil {
		return nil, err
	}
	if !hasRole(c.certificate.Leaf, roles...) {
		return nil, fmt.Errorf("the certificate is for %q, not %q", c.certificate.Leaf.Subject.OrganizationalUnit, roles)
	}
	intermediates := x509.NewCertPool()
	for _, der := range c.certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		intermediates.AddCert(intermediate)
	}
	chains, err := c.certificate.Leaf.Verify(x509.VerifyOptions{
		Roots: c.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	for _, chain := range chains { // Any one will do, and each ends with the first of its certificates.
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(c.expiry) {
			c.expiry = first.NotAfter
		}
	}
	c.forClients = c.configureForClients()
	return c, err
}

// Certificate returns the holder's own certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.current.Load().certificate.Leaf }

// Expiry returns when the holder's certificate ends, or a CA's that it rests on.
func (c *Credentials) Expiry() time.Time { return c.current.Load().expiry }

// ForClients configures a node's client ports. Clients prove themselves with AUTH.
func (c *Credentials) ForClients() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return c.current.Load().forClients, nil
	}}
}

// configureForClients lets clients resume their sessions. One that does so is shown no certificate,
// so each certificate has its own keys for tickets, and those open nothing once it has expired.
func (c *identity) configureForClients() *tls.Config {
	config := &tls.Config{Certificates: []tls.Certificate{c.certificate}}
	config.WrapSession = config.EncryptTicket
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		if time.Now().After(c.expiry) {
			return nil, nil
		}
		return config.DecryptTicket(ticket, state)
	}
	return config
}

// mutual configures either end of a connection whose other end must have one of the roles.
func (c *identity) mutual(roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{c.certificate},
		RootCAs:                c.authorities,
		ClientCAs:              c.authorities,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true, // Connections last, so there is little to resume.
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) > 0 && !hasRole(state.PeerCertificates[0], roles...) {
				return fmt.Errorf("the certificate of %q is not for %q", state.PeerCertificates[0].Subject, roles)
			}
			return nil
		},
	}
}
