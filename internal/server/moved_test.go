package server

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A library would send the whole pipeline again if its connection ended, and has few redirections to spend.
func TestAConnectionGoesOnWhenAMovedSlotsHeadComesBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("CLUSTER SLOTS").want("*2...")
		c.chains[0].setMembers("b", "c", "a")
		c.tell("a")
		client.send("SET b 1").want("-MOVED 3300 b:7000")
		c.chains[0].setMembers("a", "b", "c")
		c.tell("a")
		for range 10 {
			time.Sleep(time.Millisecond)
			client.send("SET b 2", "GET b", "SET f 1").want("+OK", "$1 2", "+OK")
		}
	})
}

// whileDraining runs a story while node a is about to stop.
func whileDraining(t *testing.T, c *cluster, story func()) {
	c.chains[0].setMembers("b", "c")
	c.chains[1].setMembers("b", "c")
	c.tell("a", "b", "c")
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
			other.send("SET b 1").want(moved).send("WATCH f", "SET b 2").want("+OK", moved)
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
			client.send("MULTI", "INCR b", "EXEC").want("+OK", "+QUEUED", unwatched)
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
