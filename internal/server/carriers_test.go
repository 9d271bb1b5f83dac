package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/auth"
	"github.com/tallow-arcade/picket/internal/server/backend"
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

// loggedWrites is a feed, which the fake replicas lack.
type loggedWrites []kv.Entry

func (l loggedWrites) Newest() view.Position            { return l[len(l)-1].Position }
func (l loggedWrites) Oldest() view.Position            { return l[0].Position }
func (l loggedWrites) Entries(from view.Seq) []kv.Entry { return l[from-1:] }
func (l loggedWrites) GiveUp(view.Seq)                  {}

type nodeWithFeed struct {
	*fakeNode
	feed loggedWrites
}

type replicaWithFeed struct {
	backend.Replica
	feed loggedWrites
}

func (r replicaWithFeed) History() kv.History { return r.feed }

func (n nodeWithFeed) Replica(id view.ChainID) backend.Replica {
	if replica := n.fakeNode.Replica(id); replica != nil {
		return replicaWithFeed{replica, n.feed}
	}
	return nil
}

// everyWrite runs each request on keys of each type, alone and in a TXN, and then has a TXN refused for each key.
func everyWrite(requests, keys []string) loggedWrites {
	log := loggedWrites{{Position: view.Position{View: 1, Seq: 1}}}
	run := func(state *kv.Memory, line string) kv.Batch {
		var r command.Request
		if r.Parse(bytes.Fields([]byte(line))) != nil {
			return nil
		}
		effects, _ := r.Execute(state, kv.Turn{Time: 1000, Format: format.Known.Newest, Chains: 2}, command.RESP2, nil)
		state.Apply(effects)
		return effects
	}
	for _, key := range keys {
		requests = append(requests, "REQUIRE EQ other GET "+key, "SPEND "+key+" 100")
	}
	for _, seed := range []string{"DEL %s", "SET %s 1", "HSET %s 1 1", "SADD %s 1", "ZADD %s 1 1", "RPUSH %s 1", "XADD %s 1 1 1"} {
		for _, request := range requests {
			for _, line := range []string{request, fmt.Sprint("TXN {b}own id 2 INCR {b}own ", len(strings.Fields(request)), " ", request)} {
				state := kv.NewMemory()
				for _, key := range keys {
					run(state, fmt.Sprintf(seed, key))
				}
				if effects := run(state, line); len(effects) > 0 {
					log = append(log, kv.Entry{Position: view.Position{View: 1, Seq: view.Seq(len(log) + 1)}, PrevView: 1, Effects: effects})
				}
			}
		}
	}
	return log
}

func TestAKeyThatIsRefusedAloneIsNotInTheFeed(t *testing.T) {
	random, requests, keys := rand.New(rand.NewPCG(1, 2)), shortestRequests(), []string{"{b}1", "{b}2", "{b}3"}
	var lines []string
	rules := make([]string, 24)
	for i := range rules {
		rules[i] = randomRules(random, requests) + " +get +picket"
		lines = append(lines, userLine(fmt.Sprint("u", i), auth.ByRules, "p", 1)+" "+rules[i])
	}
	feed, cursorIn := everyWrite(requests, keys), regexp.MustCompile(`^\*\d \$\d+ (\S+) `)
	synctest.Test(t, func(t *testing.T) {
		users, err := loadUsers(t, lines...)
		if err != nil {
			t.Fatal(err)
		}
		c := newCluster(t, Options{Users: users})
		for _, node := range c.nodes {
			node.server.Shutdown(t.Context())
			options := node.server.Options
			options.Backend = nodeWithFeed{node, feed}
			node.server = New(options)
		}
		met := map[bool]int{}
		for i, rule := range rules {
			user := c.connect([]string{"a", "c", "d"}[i%3]).send(fmt.Sprint("AUTH u", i, " p")).want("+OK")
			read := func(options string) (pages string) {
				for last, cursor := "", "OLDEST"; cursor != last; {
					page := user.send("PICKET FEED 0 " + cursor + options).reply()
					pages, last = pages+page, cursor
					if next := cursorIn.FindStringSubmatch(page); next != nil {
						cursor = next[1]
					}
				}
				return pages
			}
			plain := read("")
			all := plain + read(" MOVES USERS") + read(" RAW") + read(" KEYS ~*")
			for _, key := range keys {
				refused := deniedRight.MatchString(user.send("GET " + key).reply())
				met[refused]++
				if at := strings.Index(all, key); refused && at >= 0 {
					t.Fatalf("%s: %s is refused alone, but the feed has %s", rule, key, all[max(at-80, 0):min(at+80, len(all))])
				} else if !refused && !strings.Contains(plain, key) {
					t.Fatalf("%s: %s may be read, but the feed lacks it: %.200s", rule, key, plain)
				}
			}
		}
		if met[true] == 0 || met[false] == 0 {
			t.Errorf("%d keys were refused, and %d were not", met[true], met[false])
		}
	})
}
