package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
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

//ci:long
func TestADiskThatFillsAmidARestoreClosesOnlyItsPlayer(t *testing.T) {
	ctx, dir, config := clustertest.Context(t), t.TempDir(), withChains(1)
	config.Prepare = func(p *cluster.Process) {
		if p.Name != "n2" {
			return
		}
		must(t, os.MkdirAll(p.Dir, 0o700))
		if err := syscall.Mount("tmpfs", p.Dir, "tmpfs", 0, "size=512m"); err != nil {
			t.Skipf("cannot mount a small file system: %v", err)
		}
		t.Cleanup(func() { must(t, syscall.Unmount(p.Dir, syscall.MNT_DETACH)) })
	}
	s, written := start(t, config), map[string]string{}
	for i := range 120 {
		name, value := fmt.Sprint("{ann}save", i), make([]byte, 1<<19)
		rand.Read(value)
		written[name] = string(value)
		s.commit(client.NewTxn().Set(name, written[name]))
	}
	s.commit(client.NewTxn().Set("{bob}wallet", "100").Set("{bob}junk", "1"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)

	sealed, filled, restored := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	options := s.atStage("restoring", func() { close(sealed); <-filled })
	options.Network = ignorant{options.Network, "stage-tag"} // The head would not wait for the disk to fill.
	go func() {
		_, err := backup.RestoreTag(ctx, options, dir, "{ann}")
		restored <- err
	}()
	select {
	case <-sealed:
	case err := <-restored:
		t.Fatalf("the restore ended before it began: %v", err)
	}
	var disk syscall.Statfs_t
	must(t, syscall.Statfs(s.Process("n2").Dir, &disk))
	filler := s.Process("n2").Dir + "/filler"
	must(t, os.WriteFile(filler, make([]byte, int64(disk.Bavail)*disk.Bsize-40<<20), 0o600))
	refuses := func(saying string, command ...any) {
		eventually(t, fmt.Sprint(command, " gets ", saying), func() bool {
			_, err := direct(t, s.headOf(0), command...)
			return err != nil && strings.Contains(err.Error(), saying)
		})
	}
	refuses("NOSPACE", "SET", "{bob}more", 1)
	close(filled)
	for range 50 { // The restore meanwhile takes what room it may.
		s.expectNumber("{bob}wallet", 100)
		time.Sleep(20 * time.Millisecond)
	}
	_, err = direct(t, s.headOf(0), "DEL", "{bob}junk")
	must(t, err)

	must(t, os.Remove(filler))
	must(t, <-restored)
	s.expectSaves(written)
	s.expectNumber("{bob}wallet", 100)
}
