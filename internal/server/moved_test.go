package server

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The head may come back amid a pipeline, and a later write would then pass one that had been sent elsewhere.
func TestANodeThatStaysForwardsAndNeverSaysMoved(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("CLUSTER SLOTS", "READONLY").want("*2...", "+OK")
		for _, members := range [][]string{{"b", "c", "a"}, {"b", "c"}, {"a", "b", "c"}} {
			c.chains[0].setMembers(members...)
			c.tell("a", "b", "c")
			for range 150 {
				time.Sleep(100 * time.Millisecond)
				client.send("SET b 1").want("+OK").send("GET b").want("$1 1")
			}
		}
	})
}

func TestAMovedSlotStaysMovedToTheSameNode(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const moved = "-MOVED 3300 b:7000"
		client := c.connect("a").send("CLUSTER SLOTS").want("*2...")
		whileDraining(t, c, func() {
			client.send("GET b").want(moved)
			for _, members := range [][]string{{"c", "b"}, {"b", "c", "a"}, {"a", "b", "c"}} {
				c.chains[0].setMembers(members...)
				c.tell("a", "b", "c")
				client.send("GET b", longSave, "MULTI", "SET b 2", "EXEC").want(moved, moved, "+OK", moved, "-EXECABORT...")
			}
		})
		c.connect("a").send("GET b").want("$-1")
	})
}

// phpredis says nothing of itself, and learns one slot from each MOVED.
func TestAStoppingNodeMovesEverySlotOfAClientThatAMapMayHaveLed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		silent, follower := c.connect("a"), c.connect("a").send("READONLY").want("+OK")
		whileDraining(t, c, func() {
			silent.send("SET b 1").want("-MOVED...").send("GET f").want("-MOVED...")
			follower.send("GET a", "SET b 1").want("-MOVED...", "-MOVED...")
		})
	})
}

// Node a has never been the master of the key "a".
func TestAStoppingNodeServesAClientThatHasNoMap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		plain := c.connect("a")
		whileDraining(t, c, func() {
			plain.send("SET b 1", "SET a 1", "SET f 1", "SET b 2").want("-MOVED...", "+OK", "+OK", "-MOVED...")
		})
	})
}

// The node may have been the master of every key. A library that has a name would have fetched a new map by now.
func TestAStoppingNodeServesANamedClientThatIgnoresMoved(t *testing.T) {
	for library, want := range map[string]int{"go-redis": 8, `""`: 20} {
		simulate(t, func(t *testing.T, c *cluster) {
			client, moved := c.connect("a").send("CLIENT SETINFO LIB-NAME "+library).want("+OK"), 0
			whileDraining(t, c, func() {
				c.nodes["a"].Map().Chain(1).FormerHeads = []string{"a"}
				for i := range 20 {
					moved += strings.Count(client.send(fmt.Sprint("GET key", i)).reply(), "MOVED")
				}
			})
			if moved != want {
				t.Errorf("%s got MOVED %d times, and not %d", library, moved, want)
			}
		})
	}
}

// StackExchange.Redis would follow a MOVED to the same port, and fail at the second.
func TestAStoppingReplicaServesToTheEnd(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		socket, theirs := net.Pipe()
		go c.nodes["a"].server.serve(theirs, view.ReplicaPort)
		client := newClient(t, socket).send("READONLY", "CLUSTER SLOTS").want("+OK", "*2...")
		whileDraining(t, c, func() { client.send("GET a", "SET b 1", "GET b").want("$-1", "+OK", "$1 1") })
	})
}

// whileDraining runs a story while node a is about to stop.
func whileDraining(t *testing.T, c *cluster, story func()) {
	c.chains[0].setMembers("b", "c")
	c.chains[1].setMembers("b", "c")
	c.tell("a", "b", "c")
	c.nodes["a"].Map().Chain(0).FormerHeads = []string{"a"}
	var draining sync.WaitGroup
	draining.Go(func() { c.nodes["a"].server.Drain(t.Context()) })
	synctest.Wait()
	story()
	draining.Wait()
}

func TestNoWatchedTransactionPassesAMovedWrite(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const moved = "-MOVED 3300 b:7000"
		client, other := c.connect("a").send("READONLY").want("+OK"), c.connect("a")
		whileDraining(t, c, func() {
			client.send("SET b 1", "WATCH b", "MULTI", "SET b 2", "EXEC").want(moved, moved, "+OK", moved, "-EXECABORT...")
			other.send("SET b 1").want(moved)
			c.chains[1].setMembers("a", "b", "c")
			c.tell("a", "b", "c")
			other.send("WATCH a", "SET b 2").want("+OK", moved)
		})
		c.connect("b").send("GET b").want("$-1")
	})
}

func TestADrainingNodeHasTransactionsRefreshTheMap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const moved, goRedis = "-MOVED 3300 b:7000", "CLIENT SETINFO LIB-NAME go-redis(,go1.26)"
		pooled, watcher := c.connect("a"), c.connect("a")
		first, retry := c.connect("a").send(goRedis).want("+OK"), c.connect("a").send(goRedis).want("+OK")
		whileDraining(t, c, func() {
			pooled.send("MULTI", "SET b 1", "EXEC").want("+OK", moved, "-EXECABORT...")
			watcher.send("WATCH b").want(moved)
			first.send("WATCH b").want("-READONLY ...")
			retry.send("WATCH b").want(moved)
		})
	})
}

func TestAMovedWatchDoomsOnlyATransactionOfItsSlot(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const moved = "-MOVED 3300 b:7000"
		client := c.connect("a").send("READONLY").want("+OK")
		whileDraining(t, c, func() {
			client.send("WATCH b").want(moved)
			c.chains[1].setMembers("a", "b", "c")
			c.tell("a", "b", "c")
			client.send("MULTI", "INCR a", "EXEC").want("+OK", "+QUEUED", "*1 :1")
			client.send("WATCH b").want(moved)
			c.chains[0].setMembers("a", "b", "c")
			c.tell("a", "b", "c")
			client.send("MULTI", "INCR b", "EXEC").want("+OK", moved, "-EXECABORT...")
		})
		c.connect("b").send("GET b").want("$-1")
	})
}

func TestAMovedWatchSparesAWatchedTransactionOfAnotherSlot(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("READONLY").want("+OK")
		whileDraining(t, c, func() {
			client.send("WATCH b").want("-MOVED 3300 b:7000")
			c.chains[1].setMembers("a", "b", "c")
			c.tell("a", "b", "c")
			client.send("WATCH a", "MULTI", "INCR a", "EXEC").want("+OK", "+OK", "+QUEUED", "*1 :1")
		})
	})
}
