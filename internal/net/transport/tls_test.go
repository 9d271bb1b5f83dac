package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/net/certs"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(t *testing.T, ca *certs.Authority, role transport.Role, life time.Duration, hosts ...string) string {
	dir := t.TempDir()
	if err := ca.Issue(dir, certs.Request{Role: role, Name: "test", Hosts: hosts, Life: life}); err != nil {
		t.Fatal(err)
	}
	return dir
}

// impostor presents its certificate whether or not it was asked for, and believes anyone.
func impostor(dir string) *tls.Config {
	config := &tls.Config{InsecureSkipVerify: true}
	if dir != "" {
		pair := must(tls.LoadX509KeyPair(filepath.Join(dir, transport.CertificateFile), filepath.Join(dir, transport.KeyFile)))
		config.Certificates = []tls.Certificate{pair}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	}
	return config
}

// echoOnce serves the listener until the test ends.
func echoOnce(t *testing.T, listener net.Listener) (addr string) {
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			io.CopyN(conn, conn, 1)
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func heard(conn net.Conn, err error) bool {
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.Write([]byte{'x'})
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func TestWhoGetsIn(t *testing.T) {
	const here = "127.0.0.1"
	ca, otherCA := must(certs.NewAuthority(t.TempDir())), must(certs.NewAuthority(t.TempDir()))
	ours := issue(t, ca, transport.Server, time.Hour, here)
	network := transport.TLS{Inner: transport.TCP{}, Credentials: must(transport.LoadCredentials(ours, transport.Server))}
	ports := map[string]string{
		"servers": echoOnce(t, must(network.Listen(here+":0"))),
		"admins":  echoOnce(t, must(transport.ListenFor(transport.Admins, network, here+":0"))),
		"anyone":  echoOnce(t, must(transport.ListenFor(transport.Anyone, network, here+":0"))),
	}

	for _, who := range []struct {
		name, dir string
		enters    string // the ports that let it in
		believed  bool   // when it answers our call
	}{
		{"a server", ours, "servers admins anyone", true},
		{"a server for another host", issue(t, ca, transport.Server, time.Hour, "elsewhere"), "servers admins anyone", false},
		{"an admin", issue(t, ca, transport.Admin, time.Hour, here), "admins anyone", false},
		{"another role of our CA's", issue(t, ca, "web", time.Hour, here), "", false},
		{"an expired server", issue(t, ca, transport.Server, -time.Minute, here), "", false},
		{"another cluster's server", issue(t, otherCA, transport.Server, time.Hour, here), "", false},
		{"no certificate", "", "anyone", false},
	} {
		for port, addr := range ports {
			if got := heard(tls.Dial("tcp", addr, impostor(who.dir))); got != strings.Contains(who.enters, port) {
				t.Errorf("%s on the port for %s: let in = %v", who.name, port, got)
			}
		}
		theirs := echoOnce(t, tls.NewListener(must(net.Listen("tcp", here+":0")), impostor(who.dir)))
		if got := heard(network.Dial(t.Context(), theirs)); got != who.believed {
			t.Errorf("calling %s: believed = %v", who.name, got)
		}
	}
}

func TestAStrangersHandshakeIsShort(t *testing.T) {
	ours := issue(t, must(certs.NewAuthority(t.TempDir())), transport.Server, time.Hour, "127.0.0.1")
	network := transport.TLS{Inner: transport.TCP{}, Credentials: must(transport.LoadCredentials(ours, transport.Server))}
	addr, config := echoOnce(t, must(network.Listen("127.0.0.1:0"))), impostor(ours)
	for range 250 {
		config.NextProtos = append(config.NextProtos, strings.Repeat("p", 250))
	}
	if heard(tls.Dial("tcp", addr, config)) {
		t.Error("a hello of 60 KiB was read whole")
	}
}

// The middle step of replacing a CA: both are trusted, and both have servers.
func TestTwoAuthoritiesAtOnce(t *testing.T) {
	var dirs []string
	var both []byte
	for range 2 {
		dir := issue(t, must(certs.NewAuthority(t.TempDir())), transport.Server, time.Hour, "127.0.0.1")
		dirs, both = append(dirs, dir), append(both, must(os.ReadFile(filepath.Join(dir, transport.AuthorityFile)))...)
	}
	network := func(dir string) transport.Network {
		os.WriteFile(filepath.Join(dir, transport.AuthorityFile), both, 0o644)
		return transport.TLS{Inner: transport.TCP{}, Credentials: must(transport.LoadCredentials(dir, transport.Server))}
	}
	if !heard(network(dirs[0]).Dial(t.Context(), echoOnce(t, must(network(dirs[1]).Listen("127.0.0.1:0"))))) {
		t.Error("they cannot talk")
	}
}

// A link between nodes sends past TLS, and receives through a socket that the event loop has put in place.
func TestALinkIsEncryptedAndCanBeRevoked(t *testing.T) {
	dir := issue(t, must(certs.NewAuthority(t.TempDir())), transport.Server, time.Hour, "127.0.0.1")
	network := func() transport.TLS {
		return transport.TLS{Inner: transport.TCP{}, Credentials: must(transport.LoadCredentials(dir, transport.Server))}
	}
	sender, receiver := network(), network()
	listener := must(receiver.Listen("127.0.0.1:0"))
	defer listener.Close()
	accepted := make(chan net.Conn)
	go func() { accepted <- must(listener.Accept()) }()
	socket, seal := transport.SplitWrites(must(sender.Dial(t.Context(), listener.Addr().String())))
	defer socket.Close()
	conn := <-accepted
	exchange := func(plain string) {
		sealed, got := seal([]byte(plain)), make([]byte, len(plain))
		socket.Write(sealed)
		if _, err := io.ReadFull(conn, got); string(got) != plain || strings.Contains(string(sealed), plain) {
			t.Fatalf("%q was sent as %q, and arrived as %q: %v", plain, sealed, got, err)
		}
	}
	exchange("the first message")

	replacement := &closeWatcher{closed: wait.NewSignal()}
	conn = transport.ReplaceSocket(conn, func(socket net.Conn) net.Conn {
		replacement.Conn = socket
		return replacement
	})
	exchange("the second message")
	for receiver.Credentials.Handshaking() { // The listener's own goroutine notes that.
		time.Sleep(time.Millisecond)
	}

	other := issue(t, must(certs.NewAuthority(t.TempDir())), transport.Server, time.Hour, "127.0.0.1")
	for _, file := range []string{transport.AuthorityFile, transport.CertificateFile, transport.KeyFile} {
		os.WriteFile(filepath.Join(dir, file), must(os.ReadFile(filepath.Join(other, file))), 0o600)
	}
	if err := receiver.Credentials.Reload(); err != nil {
		t.Fatal(err)
	}
	select {
	case <-replacement.closed:
	default:
		t.Error("the socket outlasted its CA")
	}
}

type closeWatcher struct {
	net.Conn
	closed wait.Signal
}

func (w *closeWatcher) Close() error {
	w.closed.Wake()
	return w.Conn.Close()
}

func TestUselessCredentialsAreRefusedAtOnce(t *testing.T) {
	ca := must(certs.NewAuthority(t.TempDir()))
	for want, dir := range map[string]string{
		"no such file":   t.TempDir(),
		`"picket-admin"`: issue(t, ca, transport.Admin, time.Hour),
		"expired":        issue(t, ca, transport.Server, -time.Minute, "host"),
	} {
		if _, err := transport.LoadCredentials(dir, transport.Server); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %s", err, want)
		}
	}
}

func TestAReloadKeepsACertificateThatWorks(t *testing.T) {
	ca := must(certs.NewAuthority(t.TempDir()))
	dir := filepath.Join(t.TempDir(), "current")
	install := func(host string) {
		os.Remove(dir)
		if err := os.Symlink(issue(t, ca, transport.Server, time.Hour, host), dir); err != nil {
			t.Fatal(err)
		}
	}
	install("db-1")
	credentials := must(transport.LoadCredentials(dir, transport.Server))
	credentials.Serves("db-1")
	install("db-2")
	if err := credentials.Reload(); err == nil || credentials.Certificate().VerifyHostname("db-1") != nil {
		t.Errorf("reloading another machine's certificate: %v", err)
	}
	install("db-1")
	if err := credentials.Reload(); err != nil {
		t.Error(err)
	}
}

func TestIsLoopback(t *testing.T) {
	for addr, want := range map[string]bool{
		"127.0.0.1:1": true, "127.9.9.9:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "10.0.0.1:1": false, "127.0.0.1.example.com:1": false,
	} {
		if transport.IsLoopback(addr) != want {
			t.Errorf("IsLoopback(%q) is not %v", addr, want)
		}
	}
}
