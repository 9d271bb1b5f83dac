package transport_test

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/net/certs"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestCredentialsEndWithTheirCAAndServeOnlyTheirHosts(t *testing.T) {
	dir := t.TempDir()
	ca := must(certs.NewAuthority(dir))
	caEnds := must(tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))).Leaf.NotAfter
	for life, want := range map[time.Duration]time.Time{time.Hour: time.Now().Add(time.Hour), 2 * time.Until(caEnds): caEnds} {
		credentials := must(transport.LoadCredentials(issue(t, ca, transport.Server, life, "db-1"), transport.Server))
		if got := credentials.Expiry(); got.Sub(want).Abs() > 10*time.Minute {
			t.Errorf("with a life of %v they end at %v, want %v", life, got, want)
		}
		if credentials.Serves("db-1") != nil || credentials.Serves("db-2") == nil {
			t.Error("they are not good for just db-1")
		}
	}
}
