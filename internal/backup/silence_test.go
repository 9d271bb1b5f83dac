package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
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
