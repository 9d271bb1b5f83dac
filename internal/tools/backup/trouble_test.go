package backup

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

func troubledStorage(t *testing.T, handler http.HandlerFunc) (*storage, *httptest.Server) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "picket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
	s, err := openStorage(t.Context(), "s3://bucket/monday?region=us-east-1&use_path_style=true&endpoint="+server.URL, true)
	clustertest.Must(t, err)
	t.Cleanup(func() { s.Close() })
	s.rideOutTrouble()
	return s, server
}

//ci:cores 1
func TestRequestsOutlastErrorsButNotAWrongAddress(t *testing.T) {
	var asked atomic.Int32
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); asked.Add(1) <= 4 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	ctx := clustertest.Context(t)
	clustertest.Must(t, s.putJSON(ctx, cutName(1), Cut{}))

	s, server := troubledStorage(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	if _, err := s.list(ctx, ""); err == nil || ctx.Err() != nil {
		t.Errorf("%s never answers, and the listing ends with %v", server.URL, err)
	}
}

func TestNoUploadIsLeftOpen(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var aborted atomic.Int32
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case r.Method == http.MethodPost && query.Has("uploads"):
			stop()
			io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>")
		case query.Has("uploads") && query.Get("prefix") == "monday/chain-":
			io.WriteString(w, "<ListMultipartUploadsResult><Upload><Key>monday/chain-0</Key><UploadId>7</UploadId></Upload></ListMultipartUploadsResult>")
		case r.Method == http.MethodDelete && r.URL.Path == "/bucket/monday/chain-0" && query.Get("uploadId") == "7":
			aborted.Add(1)
		}
	})
	err := s.put(ctx, "chain-0", func(w io.Writer) error {
		_, err := w.Write(make([]byte, 20<<20))
		return err
	})
	if err == nil || aborted.Load() != 1 {
		t.Errorf("a command that was stopped aborted %d uploads, and said %v", aborted.Load(), err)
	}
	if s.abortUploads(t.Context()); aborted.Load() != 2 {
		t.Error("a killed command's upload was not aborted")
	}
}
