package server

import (
	"crypto/tls"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func loadUsers(t *testing.T, lines ...string) (*Users, error) {
	path := filepath.Join(t.TempDir(), "users")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadUsers(path)
}

func testUsers(t *testing.T) *Users {
	shop, _ := userLine("default", ReadWrite, "secret", 10)
	viewer, _ := userLine("viewer", ReadOnly, "look", 10)
	users, err := loadUsers(t, "# who may connect", shop, "", viewer)
	if err != nil {
		t.Fatal(err)
	}
	return users
}

func TestUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, Options{Users: testUsers(t)})
		stranger := c.connect("d")
		for _, request := range []string{"GET b", "SET b 0", "PING", "INFO", "SCAN 0", "CLUSTER SLOTS", "PICKET VIEW b", "HELLO 3"} {
			stranger.send(request).want("-NOAUTH...")
		}
		for _, request := range []string{"AUTH look", "AUTH nobody secret", "HELLO 3 AUTH viewer secret"} {
			stranger.send(request, "GET b").want("-WRONGPASS...", "-NOAUTH...")
		}

		large := strings.Repeat("x", maxStrangerRequest)
		shop := c.connect("d").send("AUTH secret", "SET b 1", "ECHO "+large).want("+OK", "+OK", "$...")
		c.connect("d").send("AUTH look").want("-WRONGPASS...") // Although the right one is now remembered.
		c.connect("d").send("HELLO 3 AUTH viewer look", "GET b", "DEL b", "FCALL txn 1 b id 2 DEL b").
			want("%7...", "$1 1", "-NOPERM User viewer has no permissions to run the 'del' command", "-NOPERM...")

		flood := c.connect("d")
		go flood.socket.Write(encode("ECHO", large))
		flood.want("-NOAUTH...", "EOF")

		time.Sleep(strangerTime)
		stranger.want("EOF")
		shop.send("GET b").want("$1 1")
	})
}

func TestBadUsersFiles(t *testing.T) {
	good, _ := userLine("shop", ReadWrite, "secret", 10)
	for text, want := range map[string]string{
		"":                       "names no user",
		"shop read-write secret": "users:1: want NAME ACCESS",
		good[:len(good)-2]:       "users:1: want NAME ACCESS",
		good + "\n" + good:       "users:2: the user shop is named twice",
		strings.Replace(good, "read-write", "admin", 1): "must be read-only or read-write",
	} {
		if _, err := loadUsers(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	if _, err := UserLine("two words", ReadOnly, "secret"); err == nil {
		t.Error("a name with a space was accepted")
	}
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // only for its certificate
	issuer.Close()
	c := newCluster(t, Options{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}})

	client := newClient(t, tls.Client(c.dial("d"), &tls.Config{InsecureSkipVerify: true}))
	checkHugePipeline(t, client)
	client.send("SET b 1", "GET b", "QUIT").want("+OK", "$1 1", "+OK", "EOF")

	if reply := newClient(t, c.dial("d")).send("GET b").reply(); reply == "$1 1" {
		t.Error("a client without TLS was served")
	}
}
