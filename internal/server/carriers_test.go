package server

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/acl"
	"github.com/tallow-arcade/picket/internal/auth"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/format"
)

var deniedRight = regexp.MustCompile("NOPERM|ACL failure in script")

const relayLibrary = "#!lua name=relay\nredis.register_function('relay', function(_, args) return redis.call(unpack(args)) end)"

// shortestRequests has one request for each command that the table's arity and keys describe.
func shortestRequests() (requests []string) {
	for _, info := range command.Table() {
		if slices.Contains(info.Flags, command.MovableKeys) || info.Name == "txn" || info.Name == "transfer" {
			continue
		}
		request := info.Name
		for at := 1; at < max(info.Arity, -info.Arity); at++ {
			if at >= info.FirstKey && (info.LastKey < 0 || at <= info.LastKey) && (at-info.FirstKey)%max(info.Step, 1) == 0 {
				request += fmt.Sprint(" {b}", at)
			} else {
				request += " 1"
			}
		}
		requests = append(requests, request)
	}
	return requests
}

// randomRules always grant the carriers, and one plain write, so that the exception for a user of carriers alone does not apply.
func randomRules(random *rand.Rand, requests []string) string {
	oneOf := func(list ...string) string { return list[random.IntN(len(list))] }
	rules := "~{b}own"
	for _, pattern := range []string{"{b}1", "{b}[2-9]"} {
		rules += " " + oneOf("~", "~", "%R~", "%W~", "~other") + pattern
	}
	rules += oneOf(" +@all", " +@read", " +@write", "")
	for range random.IntN(6) {
		rules += " " + oneOf("+", "-") + oneOf(strings.Fields(oneOf(requests...))[0], "@"+oneOf(acl.Categories...))
	}
	return rules + " +multi +exec +txn +eval +fcall +outcome +unlink"
}

// These are the carriers that the server binds. Package command has the same test for those that a request holds.
func TestWhatIsRefusedAloneIsRefusedInTransactionsFunctionsAndOutcomes(t *testing.T) {
	random, requests := rand.New(rand.NewPCG(1, 2)), shortestRequests()
	lines, rules := []string{userLine("root", auth.ReadWrite, "p", 1)}, make([]string, 24)
	for i := range rules {
		rules[i] = randomRules(random, requests)
		lines = append(lines, userLine(fmt.Sprint("u", i), auth.ByRules, "p", 1)+" "+rules[i])
	}
	synctest.Test(t, func(t *testing.T) {
		users, err := loadUsers(t, lines...)
		if err != nil {
			t.Fatal(err)
		}
		c := newCluster(t, Options{Users: users})
		c.chains[0].format, c.chains[1].format = format.Known.Newest, format.Known.Newest
		root := c.connect("a").send("AUTH root p", wire("FUNCTION", "LOAD", relayLibrary)).want("+OK", "$5 relay")

		ids, refusals := 0, map[string]int{}
		txn := func(step string) string {
			ids++
			return fmt.Sprint("TXN {b}own id", ids, " ", len(strings.Fields(step)), " ", step)
		}
		for i, rule := range rules {
			user := c.connect([]string{"a", "c", "d"}[i%3]).send(fmt.Sprint("AUTH u", i, " p")).want("+OK")
			ask := func(request string) string { return user.send(request).reply() }
			multi := func(request string) string {
				queued, ran := user.send("MULTI", request, "EXEC").want("+OK").reply(), user.reply()
				if strings.HasPrefix(ran, "-EXECABORT") {
					return queued
				}
				return strings.TrimPrefix(ran, "*1 ")
			}
			for _, request := range requests {
				if !deniedRight.MatchString(ask(request)) {
					continue
				}
				call, script := "FCALL relay 1 {b}own "+request, "EVAL return(redis.call(unpack(ARGV))) 1 {b}own "+request
				replies := map[string]string{
					"MULTI": multi(request), "function": ask(call), "function in MULTI": multi(call), "script in MULTI": multi(script),
					"function in TXN": ask(txn(call)), "TXN in MULTI": multi(txn(request)), "function in TXN in MULTI": multi(txn(call)),
				}
				if !strings.HasPrefix(root.send(txn(request)).reply(), "-") {
					replies["OUTCOME of another's TXN"] = ask(fmt.Sprint("OUTCOME {b}own id", ids))
				}
				for carrier, reply := range replies {
					if !strings.HasPrefix(reply, "-") {
						t.Fatalf("%s: %s is refused alone, but a %s gives %s", rule, request, carrier, reply)
					} else if deniedRight.MatchString(reply) {
						refusals[carrier]++
					}
				}
			}
			if reply := multi(txn("FCALL relay 1 {b}own UNLINK {b}own")); reply != "*1 :0" {
				t.Fatalf("%s: the carriers themselves are refused: %s", rule, reply)
			}
		}
		if t.Log(refusals); len(refusals) != 8 {
			t.Error("a carrier was never refused for lack of a right")
		}
	})
}
