package transport_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/net/certs"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestAClientsSessionEndsWithItsCertificate(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		synctest.Test(t, func(t *testing.T) {
			ca := must(certs.NewAuthority(t.TempDir()))
			dir := issue(t, ca, transport.Server, time.Hour, "db")
			credentials := must(transport.LoadCredentials(dir, transport.Server))
			server, began := credentials.ForClients(), time.Now()
			client := &tls.Config{
				ServerName: "db", RootCAs: must(transport.LoadAuthorities(filepath.Join(dir, transport.AuthorityFile))),
				MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1),
				Time: func() time.Time { return began }, // Most clients do not look at the certificate again.
			}
			check := func(when string, resumes bool) {
				ours, theirs := net.Pipe()
				defer ours.Close()
				go tls.Server(theirs, server).Write([]byte{1})
				conn := tls.Client(ours, client)
				must(conn.Read(make([]byte, 1)))
				if state := conn.ConnectionState(); state.DidResume != resumes || !state.PeerCertificates[0].Equal(credentials.Certificate()) {
					t.Errorf("%s, TLS %x resumed: %t, with certificate %v", when, version, state.DidResume, state.PeerCertificates[0].SerialNumber)
				}
			}
			check("at first", false)
			check("the second time", true)

			must(0, os.RemoveAll(dir))
			must(0, os.Rename(issue(t, ca, transport.Server, time.Hour, "db"), dir))
			must(0, credentials.Reload())
			check("with a new certificate", false)
			check("with that one again", true)

			time.Sleep(2 * time.Hour)
			check("after its end", false)
		})
	}
}
