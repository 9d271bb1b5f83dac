package backup_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// startS3 runs versitygw, which `make test-long` builds. It returns a location, and the folder in which the server keeps it.
func startS3(t *testing.T) (location, dir string) {
	server, err := exec.LookPath("../../../bin/versitygw")
	if err != nil {
		t.Skip("run `make bin/versitygw` first")
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	addr, root := free.Addr().String(), t.TempDir()
	free.Close()
	must(t, os.Mkdir(filepath.Join(root, "bucket"), 0o700))
	t.Setenv("AWS_ACCESS_KEY_ID", "picket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
	cmd := exec.CommandContext(t.Context(), server, "--access", "picket", "--secret", "only-for-this-test", "--port", addr, "--quiet",
		"posix", "--sidecar", t.TempDir(), root)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	eventually(t, "the S3 server listens", func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	return fmt.Sprintf("s3://bucket/monday?region=us-east-1&use_path_style=true&endpoint=http://%s", addr), filepath.Join(root, "bucket", "monday")
}

// The server stores each object, but its first answer is lost.
//
//ci:long
func TestS3sClientMaySendAFileTwice(t *testing.T) {
	location, _ := startS3(t)
	location, endpoint, _ := strings.Cut(location, "endpoint=")
	server, err := url.Parse(endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(server)
	var sent sync.Map
	proxy.ModifyResponse = func(answer *http.Response) error {
		if r := answer.Request; r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "changes/") {
			if _, before := sent.LoadOrStore(r.URL.Path, true); !before {
				answer.StatusCode = http.StatusInternalServerError
			}
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	location += "endpoint=" + front.URL
	_, err = backup.Take(clustertest.Context(t), start(t, cluster.Config{}).options(), location)
	must(t, err)
	must(t, check(t, location))
}

//ci:long
func TestBackupToS3(t *testing.T) {
	location, dir := startS3(t)
	ctx, old := clustertest.Context(t), start(t, cluster.Config{})
	identities := map[string]string{}
	var recipient *age.HybridRecipient
	for _, name := range []string{"wrong", "right"} {
		identity, err := age.GenerateHybridIdentity()
		must(t, err)
		identities[name], recipient = filepath.Join(t.TempDir(), name), identity.Recipient()
		must(t, os.WriteFile(identities[name], []byte(identity.String()), 0o600))
	}
	recipients := filepath.Join(t.TempDir(), "recipients")
	must(t, os.WriteFile(recipients, []byte(recipient.String()), 0o600))
	written, traffic := old.fill(), old.startTraffic()
	old.expectOutput([]string{"as of the cut"}, "backup", location, "--encrypt-to", recipients)
	if out, err := old.picket("archive", location); err == nil || !strings.Contains(out, "--encrypt-to") {
		t.Errorf("adding plain changes to an encrypted backup: %v\n%s", err, out)
	}
	options := old.options()
	options.Recipients = []age.Recipient{recipient}
	a := old.startArchive(options, location)
	a.await(1)
	old.commit(client.NewTxn().Set(key(0, "later"), "1"))
	before := traffic.counts()
	a.await(1)
	a.stop()
	traffic.stop()
	old.KillAll()

	decompressor, _ := zstd.NewReader(nil)
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		if plain, _ := decompressor.DecodeAll(data, nil); len(plain) > 0 || bytes.Contains(data, []byte("{p:")) {
			t.Errorf("%s is not encrypted", path)
		}
		return err
	}))
	if feed := printed(t, "feed", location, "--identity", identities["right"], "--match", "*later"); strings.Count(feed, "\n") != 1 {
		t.Errorf("the archive's feed has %q", feed)
	}
	fresh := start(t, cluster.Config{})
	for saying, flags := range map[string][]string{"give --identity": nil, "cannot be decrypted": {"--identity", identities["wrong"]}} {
		if out, err := fresh.picket(append([]string{"restore", location}, flags...)...); err == nil || !strings.Contains(out, saying) {
			t.Errorf("restoring with %v: %v\n%s", flags, err, out)
		}
	}
	fresh.expectOutput([]string{"restored backup"}, "restore", location, "--identity", identities["right"])
	fresh.expectNumber(key(0, "later"), 1)
	for name, want := range written {
		if got, err := fresh.store.Get(ctx, name); got != want {
			t.Errorf("%s came back with %d bytes: %v", name, len(got), err)
		}
	}
	for p := range players {
		expectOneCommitPoint(t, fresh, p, before[p])
	}
}
