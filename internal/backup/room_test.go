package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/transport"
)

// diverted is a Network on which a proxy stands in for the managers.
type diverted struct {
	transport.Network
	managers []string
	proxy    string
}

func (d diverted) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if slices.Contains(d.managers, addr) {
		addr = d.proxy
	}
	return d.Network.Dial(ctx, addr)
}

// withFree returns options under which the status says that a node has only so much room.
func (s *shop) withFree(node string, free int64) backup.Options {
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", s.ManagerAddrs()[0] },
		ModifyResponse: func(r *http.Response) error {
			if r.StatusCode != http.StatusOK {
				return nil
			}
			defer r.Body.Close()
			var status control.Status
			if err := json.NewDecoder(r.Body).Decode(&status); err != nil {
				return err
			}
			for i := range status.Nodes {
				if status.Nodes[i].Name == node {
					status.Nodes[i].Disk = control.Disk{FreeBytes: free, SizeBytes: 1 << 30}
				}
			}
			text, err := json.Marshal(status)
			r.Body = io.NopCloser(bytes.NewReader(text))
			r.Header.Del("Content-Length")
			return err
		},
	})
	s.t.Cleanup(proxy.Close)
	options := s.options()
	options.Network = diverted{options.Network, options.Managers, proxy.Listener.Addr().String()}
	return options
}

func TestALargePlayerIsNotBegunWithoutRoom(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann := s.on(0, 0, "")
	for i := range 18 {
		s.commit(client.NewTxn().Set(fmt.Sprint(ann, "save", i), strings.Repeat("x", 1<<19)))
	}
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.commit(client.NewTxn().Set(ann+"junk", "1"))
	must(t, s.WaitWhole(ctx))
	_, err = backup.RestoreTag(ctx, s.withFree("n2", 30<<20), dir, ann)
	expectError(t, err, "n2 has 30 MiB free", "nothing was changed")
	s.expectNumber(ann+"junk", 1)
}
