package server

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/server/auth"
)

func loadUsers(t *testing.T, lines ...string) (*auth.Users, error) {
	path := filepath.Join(t.TempDir(), "users")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	return auth.LoadUsers(path)
}

// userLine is auth.UserLine with a cheaper hash.
func userLine(name string, access auth.Access, password string, rounds int) string {
	hash, _ := pbkdf2.Key(sha256.New, password, []byte(name), rounds, sha256.Size)
	return fmt.Sprintf("%s %s pbkdf2-sha256:%d:%x:%x", name, access, rounds, name, hash)
}

func testUsers(t *testing.T) *auth.Users {
	shop := userLine("default", auth.ReadWrite, "secret", 10)
	viewer := userLine("viewer", auth.ReadOnly, "look", 10)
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

		large := strings.Repeat("x", maxRequestBeforeLogin)
		shop := c.connect("d").send("AUTH secret", "SET b 1", "ECHO "+large).want("+OK", "+OK", "$...")
		c.connect("d").send("AUTH look").want("-WRONGPASS...") // Although the right one is now remembered.
		c.connect("d").send("HELLO 3 AUTH viewer look", "GET b", "DEL b", "FCALL txn 1 b id 2 DEL b").
			want("%7...", "$1 1", "-NOPERM User viewer has no permissions to run the 'del' command", "-NOPERM...").
			send("TRANSFER {b} id 4 GIVE {c} {b} 1", "OUTCOME {b} id").want("-NOPERM...", "_")

		flood := c.connect("d")
		go flood.socket.Write(encode("ECHO", large))
		flood.want("-NOAUTH...", "EOF")

		time.Sleep(loginTimeout)
		stranger.want("EOF")
		shop.send("GET b").want("$1 1")
	})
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
