package cluster

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/net/certs"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/server/auth"
)

// The users of a cluster with Config.TLS. They share one password.
const (
	Writer = "default"
	Reader = "reader"
)

// Access is what it takes to get into a cluster. Without Config.TLS, only Network is set.
type Access struct {
	// Network reaches the managers, with the credentials in AdminCerts.
	Network    transport.Network
	AdminCerts string
	// TLS reaches the nodes' client ports, and trusts CAFile.
	TLS    *tls.Config
	CAFile string
	// Password is the Writer's and the Reader's, and is kept in PasswordFile.
	Password     string
	PasswordFile string
}

// Access says how to get in.
func (c *Cluster) Access() Access { return c.access }

// secret returns the path of one of the cluster's credentials.
func (c *Config) secret(name string) string { return filepath.Join(c.Dir, "secrets", name) }

// openAccess makes the cluster's credentials, unless an earlier run has.
func (c *Config) openAccess() (Access, error) {
	if !c.TLS {
		return Access{Network: transport.TCP{}}, nil
	}
	a := Access{AdminCerts: c.secret("admin"), CAFile: c.secret("ca/" + transport.AuthorityFile), PasswordFile: c.secret("password")}
	password, err := os.ReadFile(a.PasswordFile)
	if errors.Is(err, fs.ErrNotExist) {
		password = []byte(rand.Text())
		err = c.makeSecrets(string(password))
	}
	if err != nil {
		return a, err
	}
	credentials, err := transport.LoadCredentials(a.AdminCerts, transport.Admin)
	if err != nil {
		return a, err
	}
	roots, err := transport.LoadAuthorities(a.CAFile)
	a.Network = transport.TLS{Inner: transport.TCP{}, Credentials: credentials}
	a.TLS, a.Password = &tls.Config{RootCAs: roots}, string(password)
	return a, err
}

// makeSecrets writes the password last, so that an interrupted run starts over.
func (c *Config) makeSecrets(password string) error {
	const life = 10 * 365 * 24 * time.Hour
	if err := os.RemoveAll(c.secret("")); err != nil {
		return err
	}
	authority, err := certs.NewAuthority(c.secret("ca"))
	if err != nil {
		return err
	}
	writer, badWriter := auth.UserLine(Writer, auth.ReadWrite, password)
	reader, badReader := auth.UserLine(Reader, auth.ReadOnly, password)
	if err := errors.Join(badWriter, badReader,
		os.WriteFile(c.secret("users"), []byte(writer+"\n"+reader+"\n"), 0o600),
		authority.Issue(c.secret("server"), certs.Request{Role: transport.Server, Name: "local", Hosts: []string{c.Host}, Life: life}),
		authority.Issue(c.secret("admin"), certs.Request{Role: transport.Admin, Name: "admin", Life: life}),
	); err != nil {
		return err
	}
	return os.WriteFile(c.secret("password"), []byte(password), 0o600)
}
