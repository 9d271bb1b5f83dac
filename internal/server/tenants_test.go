package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/server/auth"
)

const noKey = "-NOPERM No permissions to access a key..."

func noCommand(user, name string) string {
	return fmt.Sprintf("-NOPERM User %s has no permissions to run the '%s' command", user, name)
}

var tenantRules = map[string]string{
	"t1":      "~t1:* +@all +scan +keys +randomkey +picket|scan",
	"t1next":  "~t1:* ~more:* +@all",
	"t2":      "~t2:* %R~shared:* %W~drop:* +@all -del -evalsha -client|id +picket|scan",
	"chat":    "~t1:*:chat +@all",
	"owner":   "~{t3:* +@all",
	"shop":    "~* +txn +transfer -unlink",
	"nobody":  "~* -@all",
	"keyless": "+@all",
	"all":     "~* +@all",
}

// asTenants runs a test through a head, a replica, and a node that forwards everything.
func asTenants(t *testing.T, test func(t *testing.T, c *cluster, as func(user string) *client)) {
	lines := []string{userLine("root", auth.ReadWrite, "p", 1), userLine("viewer", auth.ReadOnly, "p", 1)}
	for name, rules := range tenantRules {
		lines = append(lines, userLine(name, auth.ByRules, "p", 1)+" "+rules)
	}
	for _, node := range []string{"a", "c", "d"} {
		t.Run(node, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				users, err := loadUsers(t, lines...)
				if err != nil {
					t.Fatal(err)
				}
				c := newCluster(t, Options{Users: users})
				c.chains[0].format, c.chains[1].format = format.Known.Newest, format.Known.Newest
				test(t, c, func(user string) *client { return c.connect(node).send("AUTH " + user + " p").want("+OK") })
			})
		})
	}
}

func TestRulesHoldOnEveryPath(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := as("root").send("MSET t1:{b} 7 shared:{b} 8 drop:{b} 9").want("+OK")
		t2 := as("t2").send("ACL WHOAMI", "SET t2:{b} 1", "GET shared:{b}", "SET drop:{b} 9", "COPY shared:{b} t2:{b}c").want("$2 t2", "+OK", "$1 8", "+OK", ":1")
		for _, request := range []string{
			"GET t1:{b}", "MGET t2:{b} t1:{b}", "INCR shared:{b}", "GET drop:{b}", "SET drop:{b} 1 GET", "RENAME drop:{b} t2:{b}", "HGETEX shared:{b} PERSIST FIELDS 1 f",
			"ZUNION 2 t2:{b}z t1:{b}", "OBJECT ENCODING t1:{b}", "EVAL_RO return 1 t1:{b}", "OUTCOME t1:{b} id", "TAGEXPORT t1:{b}", "TAGERASE t2:{b}",
			"TXN t1:{b} id 2 INCR t2:{b}", "TXN t2:{b} id 2 INCR t2:{b} 2 INCR t1:{b}", "TXN t2:{b} id 5 REQUIRE EQ 7 GET t1:{b}",
			"FCALL txn 1 t2:{b} id 2 GET t1:{b}", "TXN t2:{b} id 2 TAGERASE t2:{b}", "DBSIZE",
			"TRANSFER t2:{b} id 4 GIVE t1:{a} t2:{b} 1", "TRANSFER t2:{b} id 4 GIVE t2:{b} t1:{a} 1", "TRANSFER t2:{b} id 4 GIVE drop:{a} t2:{b} 1",
			"TRANSFER t2:{b} id 4 GIVE t2:{b} t2:{a} 1 2 INCR t1:{a}", "TRANSFER t1:{b} id 4 GIVE t2:{b} t2:{a} 1",
		} {
			t2.send("GET t2:{b}", request, "GET t2:{b}").want("$1 1", noKey, "$1 1")
		}
		t2.send("PICKET FEED 0 OLDEST", "SCAN 0").want("-NOPERM the feed could not tell this user of erasures...", noCommand("t2", "scan")+"...")
		as("owner").send("PICKET FEED 0 OLDEST RAW").want(noKey)
		t2.send("DEL t2:{b}", "TXN t2:{b} id 2 DEL t2:{b}", "CLIENT ID").want(noCommand("t2", "del"), noCommand("t2", "del")+attemptOnly, noCommand("t2", "client|id"))
		t2.send("PICKET.EXEC 0 2 GET t1:{b}", "PICKET.WATCH t1:{b}", "SCRIPT FLUSH").want("-NOPERM...", "-NOPERM...", "-NOPERM...")
		t2.send(wire("\x1froot", "GET", "t1:{b}"), "TRANSFER t2:{b} id @root 4 GIVE t2:{b} t2:{a} 1").want("-ERR unknown...", "-ERR expected a word count...")
		t2.send("MULTI", "INCR t2:{b}", "INCR t1:{b}", "EXEC").want("+OK", "+QUEUED", noKey, "-EXECABORT...")
		t2.send("WATCH t1:{b}", "MULTI", "INCR t2:{b}", "EXEC").want(noKey, "+OK", "+QUEUED", unwatched)

		const steal, failure = "EVAL return(redis.call([[incr]],[[t1:{b}]])) 1 t2:{b}", "-ERR ACL failure in script: No permissions to access a key..."
		t2.send(steal, "TXN t2:{b} steal 4 "+steal, "MULTI", steal, "EXEC").want(failure, failure, "+OK", "+QUEUED", "*1 "+failure)
		t2.send("EVAL return(redis.call([[del]],KEYS[1])) 1 t2:{b}").want("-ERR ACL failure in script: User t2 has no permissions to run the 'del' command...")
		bySHA := "EVALSHA " + t2.send("SCRIPT LOAD return(1)").reply()[len("$40 "):] + " 1 t2:{b}"
		t2.send(bySHA, "TXN t2:{b} sha 4 "+bySHA).want(noCommand("t2", "evalsha"), noCommand("t2", "evalsha")+attemptOnly)
		root.send("MGET t1:{b} t2:{b}").want("*2 $1 7 $1 1")
	})
}

func TestTenantsListOnlyTheirOwnKeys(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		as("root").send("MSET t1:{b} 1 t2:{b} 2", "MSET {t3:x}a 1 other{t3:x} 1").want("+OK", "+OK")
		t1 := as("t1").send("TAGEXPORT t1:{b}", "TAGSCAN t1:{b} 0").want("*1 *3 $3 SET $6 t1:{b} $1 1", "*2 $1 0 *1 $6 t1:{b}")
		if page := t1.send("PICKET SCAN 0").reply(); !strings.HasSuffix(page, " *1 $6 t1:{b}") {
			t.Errorf("PICKET SCAN gave %s", page)
		}
		head := c.connect("a").send("AUTH t1 p", "KEYS *").want("+OK", "*1 $6 t1:{b}")
		for range 20 {
			head.send("RANDOMKEY").want("$6 t1:{b}")
		}
		owner := as("owner").send("TAGERASE {t3:x}").want(noKey)
		as("root").send("DEL other{t3:x}").want(":1")
		owner.send("TAGERASE {t3:x}").want("*2 :1 :0")
	})
}

func TestTenantsThatShareATagHaveTheirOwnRequestIDs(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		const first, second, third = "TXN t1:{b} id 3 INCRBY t1:{b} 5", "TXN t2:{b} id 3 INCRBY t2:{b} 6", "TXN {b} id 3 INCRBY {b} 7"
		t1, t2, root := as("t1"), as("t2"), as("root")
		t1.send(first).want("*1 :5")
		t2.send("OUTCOME t2:{b} id").want("$-1")
		for range 2 {
			t2.send(second, "OUTCOME t2:{b} id", "TXN t2:{b}x id 2 INCR t2:{b}x").want("*1 :6", "*1 :6", "-IDREUSED applied...")
			root.send(third, "OUTCOME {b} id", "OUTCOME t2:{b} id", second).want("*1 :7", "*1 :7", "*1 :6", "*1 :6")
			as("t1next").send(first, "OUTCOME t1:{b} id").want("*1 :5", "*1 :5")
			as("chat").send("OUTCOME t1:{b}:chat id", "TXN t1:{b}:chat id 2 INCR t1:{b}:chat", first).want(noKey, noKey, noKey)
		}

		// An ID from before a user had rules is still spent.
		const old, peek = "TXN t1:{b} old 2 INCR t1:{b}", "TXN t2:{b} peek 4 EVAL return(redis.call([[get]],[[t1:{b}]])) 1 t2:{b}"
		root.send(old, peek).want("*1 :6", "*1 $1 6")
		t1.send(old, "TXN t1:{b} old 2 DECR t1:{b}").want("*1 :6", noKey)
		t2.send(peek, "OUTCOME t2:{b} old").want("-IDEXPIRED this request has run before, and may have been applied...", noKey)

		root.send("TAGERASE {b}", third).want("*2 :3 :0", "-IDERASED applied...")
		t1.send(first).want("-IDERASED applied...")
		t2.send(second).want("-IDERASED applied...")
	})
}

func TestAShopWritesOnlyUnderRequestIDs(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		shop := as("shop").send("TXN b id 5 REQUIRE GE 0 GET b 2 INCR b", "INCR b").want("*2 +OK :1", noCommand("shop", "incr"))
		for _, step := range []string{"2 unlink b", "2 tagerase {b}", "2 get b", "3 eval return 0"} {
			shop.send("TXN b other " + step).want(noCommand("shop", strings.Fields(step)[1]) + attemptOnly)
		}
	})
}

// A command that is added without a place in package acl's catalog, or without a check of its keys, fails here.
func TestRulesCoverEveryCommand(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		ask := func(user, request string) string { return as(user).send(request).reply() }
		var commands []string
		for word := range strings.FieldsSeq(ask("root", "COMMAND LIST")) {
			if word[0] == '*' || word[0] == '$' || word == "auth" || word == "hello" || word == "quit" {
				continue
			}
			if subcommands := strings.Split(ask("root", word+" HELP"), " +"+strings.ToUpper(word))[1:]; len(subcommands) == 0 {
				commands = append(commands, word)
			} else {
				for _, sub := range append(subcommands, " HELP") {
					commands = append(commands, word+sub)
				}
			}
		}
		special := map[string]string{
			"txn": " 1 id 2 INCR 1", "fcall": " txn 1 1 id 2 INCR 1", "transfer": " {b} id NOWAIT 4 GIVE {b} {a} 1", "object": " ENCODING 1",
			"xread": " BLOCK 1 STREAMS 1 0", "memory": " USAGE 1", "evalsha": " " + ask("root", "SCRIPT LOAD return")[len("$40 "):] + " 1 1",
		}
		special["evalsha_ro"] = special["evalsha"]
		for _, name := range commands {
			request := name + special[name]
			for !strings.HasPrefix(ask("nobody", request), "-NOPERM User nobody has no permissions") {
				if reply := ask("nobody", request); !strings.HasPrefix(reply, "-ERR") || len(request) > 80 {
					t.Fatalf("a user with no commands sent %s, and got %s", request, reply)
				}
				request += " 1"
			}
			if reply := ask("all", request); strings.HasPrefix(reply, "-NOPERM") {
				t.Errorf("+@all does not allow %s: %s", request, reply)
			}
			onKeys := slices.ContainsFunc(command.Table(), func(info command.Info) bool { return info.Name == name })
			if reply := ask("keyless", request); onKeys && strings.TrimSuffix(reply, attemptOnly)+"..." != noKey {
				t.Errorf("a user with no keys sent %s, and got %s", request, reply)
			}
		}
	})
}
