package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/redistest"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Node a is the head of the key b, c is its tail, and d is not in its chain.
func onEachKindOfNode(t *testing.T, test func(t *testing.T, c *cluster, client *client)) {
	for _, node := range []string{"a", "c", "d"} {
		t.Run(node, func(t *testing.T) { simulate(t, func(t *testing.T, c *cluster) { test(t, c, c.connect(node)) }) })
	}
}

func TestMulti(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		const queued = "+QUEUED"
		client.send("MULTI", "SET b 1", "PING", "HGET b f", "MULTI", "WATCH b", "INCR b", "SELECT 1", "EXEC", "GET b").
			want("+OK", queued, queued, queued, "-ERR MULTI calls...", "-ERR WATCH inside...", queued, queued).
			want("*5 +OK +PONG -WRONGTYPE Operation against a key holding the wrong kind of value :2 -ERR SELECT...", "$1 2")
		client.send("MULTI", "GET b", "ECHO hi", "EXEC").want("+OK", queued, queued, "*2 $1 2 $2 hi")
		client.send("MULTI", "EXEC", "MULTI", "UNWATCH", "EXEC").want("+OK", "*0", "+OK", queued, "*1 +OK")
		client.send("MULTI", "DEL b", "DISCARD", "DISCARD", "EXEC").want("+OK", queued, "+OK", "-ERR DISCARD without...", "-ERR EXEC without...")
		client.send("MULTI", "DEL b", "DEL a", "EXEC").want("+OK", queued, queued, "-CROSSSLOT...")
		client.send("WATCH a", "MULTI", "DEL b", "EXEC").want("+OK", "+OK", queued, "-CROSSSLOT...")
		for _, wrong := range []string{"GET", "LPUSH b x", "MGET a b", "DBSIZE", "CLIENT SETNAME x", "PICKET.WATCH b", "ECHO"} {
			client.send("MULTI", "DEL b", wrong, "DEL b", "EXEC").want("+OK", queued, "-...", queued, "-EXECABORT...")
		}
		client.send("GET b").want("$1 2")
		// Half a reply, were it passed on, would garble a link that other clients share.
		client.send("PICKET.EXEC 0 2 GET b 2 PICKET.REPLY *9", "PICKET.REPLY *9").want("-ERR...", "-ERR unknown...")
		client.send("MULTI", "PICKET.EXEC 0 2 GET b 2 PICKET.REPLY *9", "EXEC").want("+OK", "-ERR...", "-EXECABORT...")
	})
}

func TestWatch(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		other := c.connect("b").send("SET b 1").want("+OK")
		exec := func(reply string) {
			t.Helper()
			client.send("MULTI", "INCR {b}n", "EXEC").want("+OK", "+QUEUED", reply)
		}
		client.send("WATCH b {b}none").want("+OK")
		other.send("SET {b}other 1", "SETNX b 2").want("+OK", ":0")
		exec("*1 :1")

		client.send("WATCH b").want("+OK")
		other.send("INCR b", "DECR b").want(":2", ":1")
		client.send("WATCH b").want("+OK")
		exec("*-1")
		exec("*1 :2")

		client.send("WATCH {b}none").want("+OK")
		other.send("SET {b}none 1", "DEL {b}none").want("+OK", ":1")
		exec("*-1")

		client.send("WATCH b", "SET b 1", "UNWATCH").want("+OK", "+OK", "+OK")
		exec("*1 :3")

		// All in one batch, so EXEC is read before WATCH has been answered.
		client.send("WATCH b", "GET b", "MULTI", "INCR {b}n", "EXEC").want("+OK", "$1 1", "+OK", "+QUEUED", "*1 :4")
		client.send("WATCH b", "SET b 1", "MULTI", "EXEC").want("+OK", "+OK", "+OK", "*-1")

		client.send("WATCH b").want("+OK")
		c.chains[0].locked(func() { c.chains[0].watches = kv.Watches{} }) // as at a new head
		exec("*-1")

		c.chains[0].locked(func() { c.chains[0].refusal = chain.ErrNoLease })
		client.send("WATCH b").want("-UNAVAILABLE...")
		c.chains[0].locked(func() { c.chains[0].refusal = nil })
		exec(unwatched)
		exec("*1 :5")
	})
}

const unwatched = "-EXECABORT Transaction discarded because a WATCH..."

func TestAFailedWatchAbortsOnlyWhatMayRestOnIt(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, caller *client) {
		const queued = "+QUEUED"
		refuse := func(err error) { c.chains[0].locked(func() { c.chains[0].refusal = err }) }
		afterFailure := func(requests ...string) *client {
			refuse(chain.ErrNoLease)
			caller.send("WATCH b").want("-UNAVAILABLE...")
			refuse(nil)
			return caller.send(requests...)
		}
		afterFailure("MULTI", "INCR a", "EXEC").want("+OK", queued, "*1 :1")
		afterFailure("MULTI", "INCR {b}n", "EXEC").want("+OK", queued, unwatched)
		afterFailure("MULTI", "EXEC").want("+OK", unwatched)
		afterFailure("MULTI", wire("EVAL", "return redis.call('INCR', 'b')", "0"), "EXEC").want("+OK", queued, unwatched)
		afterFailure("WATCH b", "MULTI", "INCR b", "EXEC").want("+OK", "+OK", queued, "*-1")
		caller.send("WATCH b f", "MULTI", "INCR a", "EXEC").want("-CROSSSLOT...", "+OK", queued, unwatched)

		refuse(chain.ErrNoLease) // The commands are queued before the WATCH has been answered.
		caller.send("WATCH b", "MULTI", "INCR b", "EXEC").want("-UNAVAILABLE...", "+OK", queued, unwatched)
		refuse(nil)
		caller.send("GET a", "GET b").want("$1 1", "$-1")
	})
}

func TestAWatchThatIsTooLargeAbortsItsExec(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a")
		for _, keys := range []int{4100, 6000} { // for the parser of commands, and for the reader of the socket
			client.send(wire(append([]string{"WATCH"}, slices.Repeat([]string{strings.Repeat("k", 1024)}, keys)...)...)).want("-ERR request exceeds...")
			client.send("MULTI", "SET b 1", "EXEC").want("+OK", "+QUEUED", unwatched)
			client.send(wire("SET", "b", strings.Repeat("v", keys<<10))).want("-ERR request exceeds...")
			client.send("MULTI", "SET b 1", "EXEC").want("+OK", "+QUEUED", "*1 +OK")
		}
	})
}

// ioredis answers UNAVAILABLE or MOVED by sending MULTI to EXEC again, which would then run with no WATCH.
func TestAWatchedExecThatCannotRunIsAborted(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("d").send("WATCH b").want("+OK")
		direct := c.connect("b").send("PICKET DIRECT", "WATCH a").want("+OK", "+OK")
		c.chains[0].locked(func() { c.chains[0].refusal = chain.ErrNoLease })
		client.send("MULTI", "SET b 1", "EXEC").want("+OK", "+QUEUED", "*-1")
		client.send("MULTI", "SET b 1", "EXEC").want("+OK", "+QUEUED", "-UNAVAILABLE...")
		c.chains[1].setMembers("c", "a", "b")
		direct.send("MULTI", "SET a 1", "EXEC").want("+OK", "+QUEUED", "*-1")
	})
}

func TestNoMovedComesBetweenAWatchAndItsExec(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("d").send("READONLY").want("+OK").send("WATCH b").want("+OK")
		c.nodes["d"].server.commands.Draining.Store(true)
		client.send("GET b").want("$-1").send("MULTI").want("+OK").send("SET b 1").want("+QUEUED").send("EXEC").want("*1 +OK")
		client.send("GET b").want("-MOVED...")
	})
}

// Two connections, on nodes that are not the head, take turns at random, here and on a real Redis.
func TestTransactionsAgainstRedis(t *testing.T) {
	c, dialRedis := newCluster(t, Options{}), redistest.Start(t)
	requests := strings.Split("MULTI,MULTI,EXEC,EXEC,EXEC,DISCARD,WATCH b,WATCH {b}s,WATCH b {b}s,UNWATCH,WATCH,PING,NOSUCH,GET,"+
		"GET b,SET b 1,SETNX b x,INCR b,DECR b,DEL b,RENAME b {b}s,SADD {b}s 1,SREM {b}s 1,SMEMBERS {b}s,HELLO 2,HELLO 3", ",")
	var ours, theirs [2]*client
	for i, node := range []string{"c", "d"} {
		ours[i], theirs[i] = c.connect(node), newClient(t, dialRedis())
	}
	var inMulti [2]bool
	var story []string
	for random := rand.New(rand.NewPCG(1, 2)); len(story) < 5000; {
		i, request := random.IntN(2), requests[random.IntN(len(requests))]
		hello := strings.HasPrefix(request, "HELLO")
		if hello && inMulti[i] {
			continue // Redis queues it, and we refuse it.
		}
		inMulti[i] = request == "MULTI" || inMulti[i] && request != "EXEC" && request != "DISCARD"
		story = append(story, fmt.Sprint(i, ": ", request))
		if got, want := ours[i].send(request).reply(), theirs[i].send(request).reply(); got != want && !hello {
			t.Fatalf("after %q\n  got: %s\nRedis: %s", story[max(0, len(story)-30):], got, want)
		}
	}
}

func TestATransactionHoldsBoundedMemory(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		set := func(size int) string {
			return string(command.AppendBulk(command.AppendBulk(command.AppendBulk(command.AppendArray(nil, 3), "SET"), "b"), strings.Repeat("v", size)))
		}
		requests := c.nodes["d"].server.shared.Budget.Transactions
		all := requests.Free()
		used := func() int { return all - requests.Free() }
		client := c.connect("d").send("MULTI").want("+OK")
		for range 3 {
			client.send(set(command.MaxValue)).want("+QUEUED")
		}
		if synctest.Wait(); used() < 2*command.MaxValue {
			t.Errorf("the budget knows of only %d bytes", used())
		}
		client.send(set(command.MaxValue)).want("-ERR transaction exceeds...").send("EXEC").want("-EXECABORT...")
		if synctest.Wait(); used() > 2*command.MaxValue {
			t.Errorf("%d bytes are still counted", used())
		}
		// A request that is too large to be read is refused elsewhere, and must doom the transaction too.
		client.send("MULTI", "SET b 1").want("+OK", "+QUEUED").send(set(6 << 20)).want("-ERR request exceeds...")
		client.send("EXEC", "GET b").want("-EXECABORT...", "$-1")
	})
}

func TestKeysRandomKeyAndWait(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("RANDOMKEY", "KEYS *").want("$-1", "*0")
		client.send("SET a 1", "SET b 1", "WAIT 1 100", "WAITAOF 1 1 0", "WAIT x 0").want("+OK", "+OK", ":2", "*2 :1 :2", "-ERR value...")
		for range 20 {
			client.send("RANDOMKEY").want("$1 b")
		}
		client.send("SET {b}x 1", "KEYS ?", "KEYS *x").want("+OK", "*1 $1 b", "*1 $4 {b}x")
		client.send("GEOADD z 1 a").want("-ERR unknown command 'GEOADD': Picket has no geospatial commands")
	})
}

// A head of an earlier release may know nothing of them, so they stay with the session, however long the rest is.
func TestASessionsOwnRepliesAreNotSentToTheHead(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		const queued = "+QUEUED"
		c.chains[0].hold()
		client.send("MULTI", "PING", "INCR {b}n", "ECHO hi", "EXEC").want("+OK", queued, queued, queued)
		synctest.Wait()
		c.chains[0].locked(func() {
			if words := c.chains[0].writes[0].(interface{ Words() [][]byte }).Words(); len(words) != 5 {
				t.Errorf("the head was sent %q", words)
			}
		})
		c.chains[0].commit()
		client.want("*3 +PONG :1 $2 hi")
		c.chains[0].locked(func() { c.chains[0].held = false })

		client.pour(encode("SET", "b", mib)).want("+OK")
		value := " $1048576 " + mib
		client.send("MULTI", "PING", "MGET b {b}none b", "ECHO hi", "GET b", "GET b", "PING", "EXEC").want("+OK", queued, queued, queued, queued, queued, queued).
			want("*6 +PONG *3" + value + " $-1" + value + " $2 hi" + value + value + " +PONG")
		client.send("WATCH b", "MULTI", "PING", "EXEC").want("+OK", "+OK", queued, "*1 +PONG")
	})
}

func TestALibraryThatCanLoseAWatchGetsNone(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for _, library := range []string{"GlideJS", "GlidePy", "ioredis", "ioredis(shop)"} {
			client := c.connect("a").send("CLIENT SETINFO LIB-NAME " + library).want("+OK")
			client.send("WATCH b", "MULTI", "SET b 1", "EXEC", "GET b").want("-ERR ...", "+OK", "+QUEUED", unwatched, "$-1")
			client.send("MULTI", "SET f 1", "EXEC").want("+OK", "+QUEUED", "*1 +OK")
		}
		client := c.connect("a").send("CLIENT SETINFO LIB-NAME node-redis").want("+OK")
		client.send("WATCH b", "MULTI", "SET b 1", "EXEC").want("+OK", "+OK", "+QUEUED", "*1 +OK")
	})
}
