package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/server/auth"
)

func TestARemovedUserBeginsNoRequestAndStaysListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, root := filepath.Join(t.TempDir(), "users"), userLine("root", auth.ReadWrite, "p", 1)
		os.WriteFile(path, []byte(root+"\n"+userLine("partner", auth.ReadWrite, "p", 1)+"\n"), 0o600)
		users, err := auth.LoadUsers(path)
		if err != nil {
			t.Fatal(err)
		}
		c := newCluster(t, Options{Users: users})
		operator := c.connect("a").send("AUTH root p").want("+OK").send(wire("SET", "{b}save", strings.Repeat("x", 1<<20))).want("+OK")
		partner := c.connect("a").send("AUTH partner p").want("+OK")
		const reads = 100 // whose replies hold up what follows
		partner.send(append(strings.Split(strings.Repeat(",GET {b}save", reads), ",")[1:], "DBSIZE", "GET b", "SET b 1")...)
		synctest.Wait()

		os.WriteFile(path, []byte(root+"\n"), 0o600)
		if err := users.Reload(); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if listed := len(c.nodes["a"].server.connections()); listed != 2 {
			t.Errorf("%d of 2 connections are listed", listed)
		}
		for range reads + 1 {
			partner.want("...")
		}
		partner.want("-UNAVAILABLE...", "-UNAVAILABLE...")
		operator.send("EXISTS b").want(":0")
	})
}
