// Package certs makes a cluster's certificate authority and the credentials
// that package transport loads.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

const (
	// authorityKeyFile lies beside transport.AuthorityFile, in the authority's folder only.
	authorityKeyFile = "ca.key"
	authorityLife    = 10 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind use a new certificate.
	backdating = time.Hour
)

// Authority signs certificates.
type Authority struct {
	dir  string
	pair tls.Certificate
}

// NewAuthority makes a CA in a folder. It never replaces one.
func NewAuthority(dir string) (*Authority, error) {
	template := &x509.Certificate{
		// The random part tells one cluster's CA from another's in an error message.
		Subject:               pkix.Name{CommonName: "Picket CA " + rand.Text()[:8]},
		NotAfter:              time.Now().Add(authorityLife),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	if err := create(template, nil, filepath.Join(dir, transport.AuthorityFile), filepath.Join(dir, authorityKeyFile)); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority reads the CA in a folder.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := transport.LoadKeyPair(filepath.Join(dir, transport.AuthorityFile), filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s holds no usable CA: %w; make one with `picket certs ca`", dir, err)
	}
	return &Authority{dir: dir, pair: pair}, nil
}

// Trust has the CA's file, and so the credentials that it issues, trust an older CA as well.
func (a *Authority) Trust(older *Authority) error { return a.publish(a.pair.Leaf, older.pair.Leaf) }

// RetireOthers takes Trust back.
func (a *Authority) RetireOthers() error { return a.publish(a.pair.Leaf) }

// publish rewrites the CA's file. Its own certificate must come first, since that one goes with the key.
func (a *Authority) publish(trusted ...*x509.Certificate) error {
	var text []byte
	for _, certificate := range trusted {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	path := filepath.Join(a.dir, transport.AuthorityFile)
	if err := durable.ReplaceFile(path, text); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

// Request describes credentials to issue.
type Request struct {
	Role transport.Role
	Name string
	// Hosts are the names and IP addresses at which a server is reached.
	// Credentials without any can connect, but cannot be connected to.
	Hosts []string
	Life  time.Duration
}

// Issue makes a folder of credentials. It never replaces a key.
func (a *Authority) Issue(dir string, request Request) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: request.Name, OrganizationalUnit: []string{string(request.Role)}},
		NotAfter:    time.Now().Add(request.Life),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, host := range request.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if len(request.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	if err := create(template, &a.pair, filepath.Join(dir, transport.CertificateFile), filepath.Join(dir, transport.KeyFile)); err != nil {
		return err
	}
	trusted, err := os.ReadFile(filepath.Join(a.dir, transport.AuthorityFile))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, transport.AuthorityFile), trusted, 0o644)
}

// create writes a new key and its certificate, which signs itself if there is no signer.
func create(template *x509.Certificate, signer *tls.Certificate, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // Unlike Ed25519, browsers and every Redis client take it.
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(keyPath), 0o755); err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate, 0o644)
}

func writePEM(path, kind string, der []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; it was left as it is; choose another folder", err)
	} else if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: kind, Bytes: der}), file.Close())
}
