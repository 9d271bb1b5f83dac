package importer

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/redis/rueidis"
)

func TestAddressesAreReadAsMeantOrRefusedWithoutThePassword(t *testing.T) {
	for address, want := range map[string]string{
		"host":                            "[host:6379]   0",
		"REDIS://u:hunter@2@host:1/":      "[host:1] u hunter@2 0",
		"rediss://:hunter%2F%23@[::1]/3":  "[[::1]:6379]  hunter/# 3",
		"unix://:hunter@/run/r.sock?db=2": "[/run/r.sock]  hunter 2",
	} {
		o, err := ParseAddress(address)
		if got := fmt.Sprintf("%v %s %s %d", o.InitAddress, o.Username, o.Password, o.SelectDB); err != nil || got != want {
			t.Errorf("%s gives %q (%v)", address, got, err)
		}
	}
	for _, address := range []string{"redis://:12#hunter@host", "redis://:12/hunter@host", "redis://:?hunter@host", "redis://:hunter%@host", "redis://:hunter",
		"http://:hunter@host", "a:1,b:2", "host:1,password=hunter", "host?password=hunter", "host/hunter", "host:70000", "redis://", "::1"} {
		if _, err := ParseAddress(address); err == nil || strings.Contains(err.Error(), "hunter") {
			t.Errorf("%s gives %v", address, err)
		}
	}
}

func TestACertificateMustHaveOneOfAServersNames(t *testing.T) {
	server := httptest.NewTLSServer(nil) // Its certificate is for example.com and 127.0.0.1.
	defer server.Close()
	trusted := x509.NewCertPool()
	trusted.AddCert(server.Certificate())
	for _, c := range []struct {
		first, addr, announced string
		roots                  *x509.CertPool
		accepted               bool
	}{
		{"example.com:1", "127.0.0.2:1", "", trusted, true},
		{"other:1", "127.0.0.2:1", "example.com", trusted, true},
		{"other:1", "127.0.0.1:1", "another", trusted, true},
		{"other:1", "127.0.0.2:1", "", trusted, false},
		{":1", ":1", "", trusted, false},
		{"example.com:1", "127.0.0.1:1", "", x509.NewCertPool(), false},
	} {
		options := reaching(rueidis.ClientOption{InitAddress: []string{c.first}, TLSConfig: &tls.Config{RootCAs: c.roots}}, c.addr, c.announced)
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), options.TLSConfig)
		if err == nil {
			conn.Close()
		}
		if (err == nil) != c.accepted {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestAPasswordWithAPercentSignGetsAHint(t *testing.T) {
	s := newSides(t, "--requirepass", "hunter%41")
	for password, hinted := range map[string]bool{"hunter%41": true, "hunter": false} {
		address := "redis://:" + password + "@" + s.redis.Options().Addr
		var err error
		s.Source, err = ParseAddress(address)
		must(t, err)
		_, err = Run(t.Context(), s.Options)
		if text := WithEscapeHint(address, err).Error(); strings.Contains(text, "%25") != hinted || strings.Contains(text, "hunter") {
			t.Errorf("%s gives %s", password, text)
		}
	}
}
