package backup

import (
	"crypto/tls"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

func TestNoCommandWaitsForASilentS3ForEver(t *testing.T) {
	defer func(reading, writing time.Duration) { readingSilence, writingSilence = reading, writing }(readingSilence, writingSilence)
	readingSilence, writingSilence = 200*time.Millisecond, 200*time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "100")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "picket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
	ctx := clustertest.Context(t)
	for _, create := range []bool{false, true} {
		s, err := openStorage(ctx, "s3://bucket/monday?region=us-east-1&use_path_style=true&endpoint="+server.URL, create)
		clustertest.Must(t, err)
		defer s.Close()
		if _, err := s.manifest(ctx); err == nil || ctx.Err() != nil {
			t.Fatalf("the read ends with %v", err)
		}
	}
}

// Other requests would hide the silence of one that shared their connection.
func TestNoRequestsToS3ShareAConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 {
			t.Errorf("a request comes in %s", r.Proto)
		}
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	authority := filepath.Join(t.TempDir(), "ca.crt")
	clustertest.Must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", authority)
	t.Setenv("AWS_ACCESS_KEY_ID", "picket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
	ctx := clustertest.Context(t)
	s, err := openStorage(ctx, "s3://bucket/monday?region=us-east-1&use_path_style=true&endpoint="+server.URL, true)
	clustertest.Must(t, err)
	defer s.Close()
	clustertest.Must(t, s.putJSON(ctx, cutName(1), Cut{}))
	s.giveUpAfter(archivingSilence)
	clustertest.Must(t, s.putJSON(ctx, cutName(2), Cut{}))
}

func TestARequestThatS3NeverAnswersIsGivenUp(t *testing.T) {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); !asked.Swap(true) {
			<-r.Context().Done()
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "picket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
	ctx := clustertest.Context(t)
	s, err := openStorage(ctx, "s3://bucket/monday?region=us-east-1&use_path_style=true&endpoint="+server.URL, true)
	clustertest.Must(t, err)
	defer s.Close()
	s.giveUpAfter(200 * time.Millisecond)
	for s.putJSON(ctx, cutName(1), Cut{}) != nil { // A busy machine may be silent for that long too.
		clustertest.Must(t, ctx.Err())
	}
}
