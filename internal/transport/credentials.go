package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The files in a folder of credentials. The names are those that cert-manager uses.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// Role is what a certificate lets its holder do. It is the subject's
// organizational unit. A certificate with neither role is good for nothing, so
// a CA that also signs other things lets nobody in by accident.
type Role string

const (
	// Server is a node or a manager. One role serves both, because any node may
	// pass a view on (V3): a second role would promise more than it could keep.
	Server Role = "picket-server"
	// Admin is an operator, who may give commands and take backups and profiles,
	// but can send no view, promise, entry, report or vote.
	Admin Role = "picket-admin"
)

func hasRole(certificate *x509.Certificate, roles ...Role) bool {
	return slices.ContainsFunc(certificate.Subject.OrganizationalUnit, func(unit string) bool {
		return slices.Contains(roles, Role(unit))
	})
}

// Credentials are a certificate with its key, and the CAs that it trusts.
type Credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
}

// LoadAuthorities reads a file of CA certificates.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate in PEM form", path)
	}
	return authorities, nil
}

// LoadCredentials reads a folder that `picket certs` made. It fails now for
// what would otherwise fail every handshake: the wrong role or CA, or expiry.
func LoadCredentials(dir string, roles ...Role) (*Credentials, error) {
	c, err := loadCredentials(dir, roles)
	if err != nil {
		return nil, fmt.Errorf("the credentials in %s cannot be used: %w; make them with `picket certs`", dir, err)
	}
	return c, nil
}

func loadCredentials(dir string, roles []Role) (c *Credentials, err error) {
	c = new(Credentials)
	if c.authorities, err = LoadAuthorities(filepath.Join(dir, AuthorityFile)); err != nil {
		return nil, err
	}
	if c.certificate, err = tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile)); err != nil {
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
	_, err = c.certificate.Leaf.Verify(x509.VerifyOptions{
		Roots: c.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return c, err
}

// Certificate returns the holder's own certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.certificate.Leaf }

// ForClients configures a node's client ports. Clients prove themselves with AUTH.
func (c *Credentials) ForClients() *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{c.certificate}}
}

// mutual configures either end of a connection whose other end must have one of the roles.
func (c *Credentials) mutual(roles ...Role) *tls.Config {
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
