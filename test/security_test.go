package test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

//ci:long
func TestSecurity(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true})
	ctx, binary, access := clustertest.Context(t), clustertest.Binary(t), c.Access()
	node, manager := c.Nodes()[0], c.Managers()[0]
	host, port, _ := net.SplitHostPort(node.Addr)
	ledger := newLedger(t, c)
	ledger.payEveryone()

	// Credentials made as docs/run/security.md says: some by this cluster's CA, some by another.
	dir := t.TempDir()
	member, admin, otherCA, foreigner := dir+"/member", dir+"/admin", dir+"/ca", dir+"/foreigner"
	run(t, binary, "certs", "server", "--ca", filepath.Dir(access.CAFile), "--out", member, host)
	run(t, binary, "certs", "admin", "--ca", filepath.Dir(access.CAFile), "--out", admin, "on-call")
	run(t, binary, "certs", "ca", otherCA)
	run(t, binary, "certs", "server", "--ca", otherCA, "--out", foreigner, host)
	expectRefusal(t, "left as it is", "certs", "ca", otherCA)

	// Views, promises and entries travel over these doors, and over no others.
	t.Run("only servers reach the protocol", func(t *testing.T) {
		for _, door := range []struct{ name, addr, knock, answer string }{
			{"the peer port", view.PeerPort.At(node.Addr), greeting(transport.Witness) + `{"witness":"` + node.Name + "\"}\n", `{"term"`},
			{"the reports", manager.Addr, post(control.SessionPath, ""), "HTTP/1.1 101"},
			{"the notes", manager.Addr, post(control.NotesPath, fmt.Sprintf(`{"manager":"m2","addr":%q,"knows":{"newest":%d}}`, c.Managers()[1].Addr, format.Known.Newest)), "HTTP/1.1 200"},
			// An empty greeting, long enough to fill a TLS header. Any answer will do.
			{"Raft", view.RaftPort.At(manager.Addr), "p\x00\x04{  }", ""},
		} {
			for who, credentials := range map[string]string{
				"a server": member, "an admin": admin, "another cluster's server": foreigner, "a client": "", "plain TCP": "",
			} {
				conn := connect(t, door.addr)
				if who != "plain TCP" {
					conn = presenting(t, conn, credentials)
				}
				io.WriteString(conn, door.knock)
				answer := make([]byte, max(len(door.answer), 1))
				_, err := io.ReadFull(conn, answer)
				if entered := err == nil && strings.HasPrefix(string(answer), door.answer); entered != (who == "a server") {
					t.Errorf("%s answers %s with %q, %v", door.name, who, answer, err)
				}
			}
		}
	})

	t.Run("admin commands need credentials", func(t *testing.T) {
		run(t, binary, "status", "--json", "--managers", managers(c), "--certs", admin)
		expectRefusal(t, "--certs", "status", "--managers", managers(c))
		expectRefusal(t, "unknown authority", "status", "--managers", managers(c), "--certs", foreigner)
		for _, credentials := range []string{"", foreigner} {
			conn := presenting(t, connect(t, manager.Addr), credentials)
			io.WriteString(conn, post(control.StatusPath, "{}"))
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				t.Errorf("the manager answers the holder of %q", credentials)
			}
		}
	})

	t.Run("profiles are for admins, and health for anyone", func(t *testing.T) {
		for _, addr := range []string{view.NodeAdminPort.At(node.Addr), view.ManagerAdminPort.At(manager.Addr)} {
			for _, try := range []struct{ path, credentials, want string }{
				{"/healthz", "", "200"},
				{"/debug/pprof/heap", admin, "200"},
				{"/debug/pprof/heap", member, "403"},
				{"/debug/pprof/heap", "", "403"},
				{"/metrics", "", "403"},
			} {
				conn := presenting(t, connect(t, addr), try.credentials)
				fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", try.path)
				var version, status string
				if fmt.Fscan(conn, &version, &status); status != try.want {
					t.Errorf("%s%s answers the holder of %q with %q", addr, try.path, try.credentials, status)
				}
			}
		}
	})

	t.Run("clients need TLS and a password", func(t *testing.T) {
		for name, options := range map[string]client.Options{
			"no password":      {TLS: access.TLS},
			"a wrong password": {TLS: access.TLS, Password: "guess"},
		} {
			if _, err := client.Dial(ctx, c.NodeAddrs(), options); !errors.Is(err, client.ErrDenied) {
				t.Errorf("with %s: %v", name, err)
			}
		}
		if _, err := client.Dial(ctx, c.NodeAddrs(), client.Options{Password: access.Password}); err == nil {
			t.Error("a client got in without TLS")
		}
		got := run(t, "redis-cli", "--tls", "--cacert", access.CAFile, "--pass", access.Password, "-h", host, "-p", port, "GET", player(0))
		if got != "1\n" {
			t.Errorf("redis-cli read %q", got)
		}
	})

	t.Run("a read-only user cannot write", func(t *testing.T) {
		reader, err := client.Dial(ctx, c.NodeAddrs(), client.Options{TLS: access.TLS, Username: cluster.Reader, Password: access.Password})
		must(t, err)
		defer reader.Close()
		if coins, err := reader.GetInt(ctx, player(0)); coins != 1 || err != nil {
			t.Errorf("it read %d, %v", coins, err)
		}
		if _, err := reader.Commit(ctx, client.NewTxn().Del(player(0))); !errors.Is(err, client.ErrDenied) {
			t.Errorf("its write: %v", err)
		}
		// Nor through a node that would forward the write, over a link that needs no AUTH.
		for _, addr := range c.NodeAddrs() {
			host, port, _ := net.SplitHostPort(addr)
			got := run(t, "redis-cli", "--tls", "--cacert", access.CAFile, "--user", cluster.Reader, "--pass", access.Password,
				"-h", host, "-p", port, "DEL", player(0))
			if !strings.HasPrefix(got, "NOPERM") {
				t.Errorf("%s answers its DEL with %q", addr, got)
			}
		}
	})

	t.Run("no listening beyond loopback without protection", func(t *testing.T) {
		// The address is reserved for documentation, so a process that is allowed to listen fails to.
		const public, allowed = "192.0.2.1:7000", "cannot assign requested address"
		certified, _, _ := strings.Cut(node.Addr, ":")
		node := []string{"node", "--name", "x", "--dir", t.TempDir(), "--listen", public, "--advertise", certified, "--managers", managers(c)}
		manager := []string{"manager", "--name", "x", "--dir", t.TempDir(), "--listen", public}
		with := func(args []string, flags ...string) []string { return slices.Concat(args, flags) }
		users := filepath.Join(dir, "users")
		must(t, os.WriteFile(users, []byte(run(t, binary, "user", "shop", "read-write")), 0o600))

		expectRefusal(t, "without --certs", manager...)
		expectRefusal(t, "without --certs", with(node, "--users", users)...)
		expectRefusal(t, "without --users", with(node, "--certs", member)...)
		expectRefusal(t, "picket-admin", with(manager, "--certs", admin)...)
		expectRefusal(t, allowed, with(manager, "--insecure")...)
		expectRefusal(t, allowed, with(node, "--insecure")...)
		expectRefusal(t, allowed, with(node, "--certs", member, "--users", users)...)
	})

	t.Run("bench", func(t *testing.T) {
		var result workload.Result
		must(t, json.Unmarshal([]byte(picket(t, c, "bench", "--json", "--addr", node.Addr, "--tls-ca", access.CAFile, "--password", access.Password,
			"--players", "20", "--rate", "200", "--warmup", "0s", "--duration", "1s")), &result))
		if !result.Ledger.Correct || result.Server.Managers.Processes != 3 {
			t.Errorf("the ledger is %+v, and the servers %+v", result.Ledger, result.Server)
		}
	})

	t.Run("a node is rebuilt over TLS", func(t *testing.T) {
		must(t, node.Wipe())
		awaitRemoval(t, c, node)
		must(t, node.Start())
		awaitWhole(t, c)
	})
	ledger.check()
}

// presenting speaks TLS with the certificate in a folder, or with none, and believes any server.
func presenting(t *testing.T, conn net.Conn, credentials string) net.Conn {
	var pair tls.Certificate
	if credentials != "" {
		var err error
		pair, err = tls.LoadX509KeyPair(filepath.Join(credentials, transport.CertificateFile), filepath.Join(credentials, transport.KeyFile))
		must(t, err)
	}
	return tls.Client(conn, &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	})
}

func greeting(purpose transport.Purpose) string {
	var sent strings.Builder
	transport.Greet(&sent, purpose)
	return sent.String()
}

func post(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: picket\r\nPicket-Protocol: %d\r\nContent-Length: %d\r\n\r\n%s",
		path, format.Known.Newest, len(body), body)
}
