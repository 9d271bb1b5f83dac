package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/server/auth"
)

func TestOutcomeShowsEvidenceOnlyToAUserWhoMayReadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		users, err := loadUsers(t, userLine("shop", auth.ByRules, "p", 1)+" ~t1:* +@all",
			userLine("clerk", auth.ByRules, "p", 1)+" %R~t1:* +outcome", userLine("auditor", auth.ByRules, "p", 1)+" ~* +@read -@hash")
		if err != nil {
			t.Fatal(err)
		}
		c := newCluster(t, Options{Users: users})
		c.chains[0].format, c.chains[1].format = format.Known.Newest, format.Known.Newest
		c.connect("a").send("AUTH shop p", "HSET t1:{b} email secret", "TXN t1:{b} id 6 REQUIRE EQ x HGET t1:{b} email 2 INCR t1:{b}n").
			want("+OK", ":1", "-REFUSED...")
		for _, node := range []string{"a", "c", "d"} {
			for _, user := range []string{"shop", "clerk", "auditor"} {
				got := c.connect(node).send("AUTH " + user + " p").want("+OK").send("OUTCOME t1:{b} id").reply()
				if !strings.HasPrefix(got, "-REFUSED") || strings.Contains(got, "secret") != (user == "shop") {
					t.Errorf("on node %s, %s got %s", node, user, got)
				}
			}
		}
	})
}

func TestTheSlowLogKeepsNothingThatAnErasureShouldTake(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := as("root")
		c.chains[0].hold()
		root.send("HSET {b}:secret secret secret")
		time.Sleep(200 * time.Millisecond)
		c.chains[0].commit()
		if got := root.want(":1").send("SLOWLOG GET").reply(); !strings.Contains(got, "HSET") || strings.Contains(got, "secret") {
			t.Errorf("the slow log is %s", got)
		}
	})
}
