package test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// TestReloadUnderLoad changes the users and replaces the CA as docs/run/security.md says. No process restarts, and no request fails.
//
//ci:long
func TestReloadUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true})
	ctx, binary, access, node := clustertest.Context(t), clustertest.Binary(t), c.Access(), c.Nodes()[0]
	oldCA, secrets, dir := filepath.Dir(access.CAFile), filepath.Dir(access.AdminCerts), t.TempDir()
	newCA, installed, usersFile := dir+"/ca", secrets+"/server", secrets+"/users"
	run(t, binary, "certs", "ca", newCA, "--replaces", oldCA)
	access.TLS.RootCAs.AppendCertsFromPEM([]byte(readFile(t, newCA+"/ca.crt")))
	ledger := newLedger(t, c)
	ledger.payEveryone()

	install := func(from string, names ...string) {
		for _, name := range names {
			must(t, os.WriteFile(filepath.Join(installed, name), []byte(readFile(t, filepath.Join(from, name))), 0o600))
		}
	}
	// logIn returns a connection that never dials again.
	logIn := func(user string) (net.Conn, string) {
		conn := presenting(t, connect(t, node.Addr), "")
		return conn, answerTo(conn, "AUTH "+user+" "+access.Password+"\r\n", 3)
	}
	const ping = "PING\r\n"

	ledger.during(func() {
		users := readFile(t, usersFile)
		writerAlone, _, _ := strings.Cut(users, "\n")
		reader, _ := logIn(cluster.Reader)
		writer, _ := logIn(cluster.Writer)

		must(t, os.WriteFile(usersFile, []byte("half a line"), 0o600))
		must(t, os.WriteFile(installed+"/ca.crt", nil, 0o600))
		hangUp(t, "cannot reload the users", node)
		if _, reply := logIn(cluster.Reader); reply != "+OK" || answerTo(reader, ping, 5) != "+PONG" {
			t.Errorf("bad files locked the reader out: %q", reply)
		}
		picket(t, c, "verify")
		install(oldCA, "ca.crt")

		must(t, os.WriteFile(usersFile, []byte(writerAlone), 0o600))
		hangUp(t, "reloaded the users", c.Nodes()...)
		if _, err := io.ReadAll(reader); err != nil {
			t.Errorf("the removed user's connection was not closed: %v", err)
		}
		if _, reply := logIn(cluster.Reader); reply != "-WR" {
			t.Errorf("the removed user's login got %q", reply)
		}
		if answerTo(writer, ping, 5) != "+PONG" {
			t.Error("an unchanged user's connection was closed")
		}
		must(t, os.WriteFile(usersFile, []byte(users), 0o600))
		hangUp(t, "reloaded the users", c.Nodes()...)
		if _, reply := logIn(cluster.Reader); reply != "+OK" {
			t.Errorf("the user was put back, and got %q", reply)
		}
	})

	ledger.during(func() {
		const reloaded = "reloaded the credentials"
		install(newCA, "ca.crt")
		hangUp(t, reloaded, c.Processes()...)

		run(t, binary, "certs", "server", "--ca", newCA, "--out", dir+"/server", c.Config().Host)
		run(t, binary, "certs", "admin", "--ca", newCA, "--out", dir+"/admin", "ada")
		install(dir+"/server", "tls.crt", "tls.key")
		hangUp(t, reloaded, c.Processes()...)
		thief := presenting(t, connect(t, c.Managers()[0].Addr), access.AdminCerts)
		if reply := answerTo(thief, post(control.StatusPath, "{}"), 12); reply != "HTTP/1.1 200" {
			t.Errorf("while both CAs are trusted, the old one's admin got %q", reply)
		}

		run(t, binary, "certs", "retire", newCA)
		install(newCA, "ca.crt")
		hangUp(t, reloaded, c.Processes()...)
		io.WriteString(thief, post(control.StatusPath, "{}"))
		if rest, _ := io.ReadAll(thief); strings.Contains(string(rest), "HTTP/1.1") {
			t.Error("a connection of the old CA's is still served")
		}
		if reply := answerTo(presenting(t, connect(t, c.Managers()[0].Addr), access.AdminCerts), post(control.StatusPath, "{}"), 1); reply != "" {
			t.Error("the old CA's admin still gets in")
		}
		run(t, binary, "status", "--wait", "1m", "--managers", managers(c), "--certs", dir+"/admin")
		run(t, binary, "verify", "--managers", managers(c), "--certs", dir+"/admin")
	})
	ledger.payEveryone()

	roots, err := transport.LoadAuthorities(newCA + "/ca.crt")
	must(t, err)
	fresh := redis.NewClient(&redis.Options{Addr: node.Addr, Password: access.Password, TLSConfig: &tls.Config{RootCAs: roots}})
	defer fresh.Close()
	must(t, fresh.Ping(ctx).Err())
}

//ci:long
func TestMonitorsOnlyReadAndAdminsAreLogged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true, Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 1}})
	binary, ca, dir := clustertest.Binary(t), filepath.Dir(c.Access().CAFile), t.TempDir()
	monitor, ada, node, manager := dir+"/monitor", dir+"/ada", c.Nodes()[0], c.Managers()[0]
	run(t, binary, "certs", "monitor", "--ca", ca, "--out", monitor, "prometheus")
	run(t, binary, "certs", "admin", "--ca", ca, "--out", ada, "ada")

	get := func(path string) string { return "GET " + path + " HTTP/1.0\r\n\r\n" }
	for _, try := range []struct{ addr, request, want string }{
		{view.NodeAdminPort.At(node.Addr), get("/metrics"), "HTTP/1.0 200"},
		{view.ManagerAdminPort.At(manager.Addr), get("/metrics"), "HTTP/1.0 200"},
		{view.NodeAdminPort.At(node.Addr), get("/debug/pprof/heap"), "HTTP/1.0 403"},
		{view.ManagerAdminPort.At(manager.Addr), get("/status.json"), "HTTP/1.0 403"},
		{manager.Addr, post(control.DrainPath, `{"node":"n1"}`), ""},
	} {
		if got := answerTo(presenting(t, connect(t, try.addr), monitor), try.request, 12); got != try.want {
			t.Errorf("%s answers a monitor's %q with %q", try.addr, try.request, got)
		}
	}
	operator := presenting(t, connect(t, view.PeerPort.At(node.Addr)), monitor)
	io.WriteString(operator, greeting(transport.Operator))
	if _, err := operator.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad certificate") {
		t.Errorf("the port for backups answers a monitor with %v", err)
	}

	as := []string{"--managers", managers(c), "--certs", ada}
	run(t, binary, append([]string{"backup", dir + "/backup"}, as...)...)
	run(t, binary, append([]string{"node", "drain", "n2"}, as...)...)
	expectRefusal(t, "n9", append([]string{"node", "drain", "n9"}, as...)...)
	var logs string
	for _, p := range c.Processes() {
		logs += readFile(t, p.LogPath())
	}
	for _, want := range []string{`action=backup by="ada (picket-admin) at 127.`, `action=drain by="ada (picket-admin) at 127.`,
		`n2\"}" outcome=done`, `n9\"}" outcome="`, `action=init by="admin (picket-admin)`} {
		if !strings.Contains(logs, want) {
			t.Errorf("no log has %s:\n%s", want, logs)
		}
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

// answerTo sends a request, and returns the first bytes of its answer, or "" if there is none.
func answerTo(conn net.Conn, request string, most int) string {
	io.WriteString(conn, request)
	answer := make([]byte, 512)
	n, _ := conn.Read(answer)
	return string(answer[:min(n, most)])
}

// hangUp sends SIGHUP to each process in turn, and waits until it has logged the words once more.
func hangUp(t *testing.T, words string, processes ...*cluster.Process) {
	t.Helper()
	for _, p := range processes {
		count := func() int { return strings.Count(readFile(t, p.LogPath()), words) }
		before := count()
		must(t, syscall.Kill(p.PID(), syscall.SIGHUP))
		eventually(t, func(context.Context) error {
			if count() == before {
				return fmt.Errorf("%s never logged %q", p.Name, words)
			}
			return nil
		})
	}
}
