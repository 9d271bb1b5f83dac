package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/server/wake"
)

func (n *fakeNode) dialWakes(_ context.Context, name string) (net.Conn, error) {
	other := n.cluster.nodes[name]
	other.mu.Lock()
	defer other.mu.Unlock()
	if other.down {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	other.sockets = append(other.sockets, theirs)
	go other.server.Wakes.Serve(theirs)
	return ours, nil
}

// waits sends requests, and lets all come to rest.
func (c *client) waits(requests ...string) *client {
	c.send(requests...)
	synctest.Wait()
	return c
}

// wantWithin is want with a limit on the fake clock, which tells a hint from a look that would have come anyway.
func (c *client) wantWithin(limit time.Duration, replies ...string) {
	c.t.Helper()
	start := time.Now()
	c.want(replies...)
	if took := time.Since(start); took > limit {
		c.t.Fatalf("%q took %v", replies, took)
	}
}

func (c *cluster) wantNoWaits() {
	c.t.Helper()
	synctest.Wait()
	for name, n := range c.nodes {
		if waiters, listed := n.server.Wakes.Waiters(), n.server.Wakes.Listed(); waiters+listed != 0 {
			c.t.Fatalf("%s is left with %d waiters and %d streams", name, waiters, listed)
		}
	}
}

// linesOfB is XREAD's reply for the stream b.
func linesOfB(ids ...int) string {
	reply := fmt.Sprintf("*1 *2 $1 b *%d", len(ids))
	for _, id := range ids {
		reply += fmt.Sprintf(" *2 $3 %d-0 *2 $1 k $1 v", id)
	}
	return reply
}

func TestABlockedReadKeepsItsPlaceAndShowsOnlyWhatHasCommitted(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		writer := c.connect("a")
		client.waits("XADD b 1 k v", "XREAD BLOCK 0 STREAMS {b}other b $ $", "INCR a", "PING").want("$3 1-0")
		time.Sleep(time.Minute)
		writer.send("GET a").want("$-1")
		c.chains[0].moving.Store(true)
		c.chains[0].hold()
		writer.waits("XADD b 2 k v")
		time.Sleep(lookAnywayWithin)
		c.connect("a").send("GET a").want("$-1")
		c.chains[0].commit()
		client.wantWithin(0, linesOfB(2), ":1", "+PONG")
		c.wantNoWaits()
	})
}

func TestWhatEndsABlockedRead(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		writer := c.connect("a")
		client.waits("XREAD BLOCK 0 STREAMS b +")
		writer.waits("SET b text").want("+OK")
		time.Sleep(lookAnywayWithin)
		writer.send("DEL b", "XADD b 1 k v").want(":1", "$3 1-0")
		client.wantWithin(0, linesOfB(1))

		client.waits("XREAD COUNT 1 BLOCK 0 STREAMS b 2")
		writer.waits("XADD b 2 k v").want("$3 2-0")
		writer.send("TXN b id 5 XADD b 3 k v 5 XADD b 4 k v").want("*2...")
		client.wantWithin(0, linesOfB(3))
		client.send("XREAD BLOCK 0 STREAMS b +", "XREAD BLOCK 0 STREAMS b 2").wantWithin(0, linesOfB(4), linesOfB(3, 4))

		client.waits("XREAD BLOCK 0 STREAMS b $")
		writer.send("XADD {b}new 5 k v", "RENAME {b}new b").want("$3 5-0", "+OK")
		client.wantWithin(0, linesOfB(5))

		start := time.Now()
		client.send("XREAD BLOCK 12345 STREAMS b b $ $", "GET a", "SLOWLOG LEN").want("*-1", "$-1", ":0")
		if took := time.Since(start); took != 12345*time.Millisecond {
			t.Errorf("it timed out after %v", took)
		}
		if stats := client.send("INFO commandstats").reply(); !strings.Contains(stats, "cmdstat_xread:calls=6,usec=0,") {
			t.Errorf("the looks or the waits were counted: %s", stats)
		}
		c.wantNoWaits()
	})
}

func TestABlockedReadWithALargeReply(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		value, want := strings.Repeat("+", 700_000), "*1 *2 $1 b *4"
		client.waits("XREAD BLOCK 0 STREAMS b $", "PING")
		for _, id := range []string{"1-0", "2-0", "3-0", "4-0"} {
			c.connect("a").send(wire("XADD", "{b}new", id, "k", value)).want("$3 " + id)
			want += " *2 $3 " + id + " *2 $1 k $700000 " + value
		}
		c.connect("a").send("COPY {b}new b").want(":1")
		client.want(want, "+PONG")
	})
}

func TestWhereAReadDoesNotBlock(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		const read = "XREAD BLOCK 0 STREAMS b $"
		client.send("MULTI", read, "EXEC", "TXN b id 6 "+read).wantWithin(0, "+OK", "+QUEUED", "*1 *-1", "*1 ...")
		client.send(wire("EVAL", "return redis.call('xread', 'block', 0, 'streams', KEYS[1], '$')", "1", "b")).wantWithin(0, "$-1")
		client.send("XREAD BLOCK 0 STREAMS a b 0 0", "XREAD BLOCK 0 STREAMS b x", "SET b 1", read).
			wantWithin(0, "-CROSSSLOT...", "-ERR Invalid stream ID...", "+OK", "-WRONGTYPE...")
		client.send("XREAD BLOCK 0 STREAMS" + strings.Repeat(" 0", 2*65)).want("-ERR XREAD with BLOCK takes at most 64 streams")
		client.send("COMMAND GETKEYS XREAD COUNT 1 STREAMS a b 0 0", "PICKET NOWAIT", read).want("*2 $1 a $1 b", "+OK", "-WOULDWAIT...")
		c.wantNoWaits()
	})
}

func TestABlockedReadFollowsItsChain(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const soon = 50 * time.Millisecond
		writer, far := c.connect("a"), c.connect("d").waits("XREAD BLOCK 0 STREAMS b $")
		c.nodes["c"].cut(true) // It is the tail, from which d gets its hints.
		writer.send("XADD b 1 k v").want("$3 1-0")
		far.wantWithin(soon, linesOfB(1))

		former := c.connect("b").waits("XREAD BLOCK 0 STREAMS b $")
		c.chains[0].setMembers("a")
		writer.send("XADD b 2 k v").want("$3 2-0")
		c.tell("a", "b")
		former.wantWithin(soon, linesOfB(2))

		far.waits("XREAD BLOCK 0 STREAMS b $") // Its view is stale, so no hint will come.
		writer.send("XADD b 3 k v").want("$3 3-0")
		far.wantWithin(lookAnywayWithin+soon, linesOfB(3))
	})
}

func TestABlockedReadOutlastsAShortOutageAndReportsALongOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		cut := func(down bool) {
			for _, name := range []string{"a", "b", "c"} {
				c.nodes[name].cut(down)
			}
		}
		client := c.connect("d").waits("XREAD BLOCK 0 STREAMS b $")
		cut(true)
		c.connect("a").send("XADD b 1 k v").want("$3 1-0")
		time.Sleep(8 * time.Second)
		cut(false)
		client.wantWithin(time.Second, linesOfB(1))

		client.waits("XREAD BLOCK 0 STREAMS b $")
		brief := c.connect("d").waits("XREAD BLOCK 100 STREAMS b $")
		cut(true)
		brief.want("-UNAVAILABLE...") // A nil would say that there is no entry.
		client.want("-UNAVAILABLE...")
		c.wantNoWaits()
	})
}

func TestABlockedClientThatGoes(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		admin, killed := c.connect("d"), c.connect("d")
		killed.waits("CLIENT SETNAME waiter", "XREAD BLOCK 0 STREAMS b $", "INCR a").want("+OK")
		if line := admin.send("CLIENT LIST NAME waiter").reply(); !strings.Contains(line, "flags=b db=0 cmd=xread") {
			t.Errorf("it is listed as %s", line)
		}
		admin.send("CLIENT KILL NAME waiter").want(":1")
		killed.want("EOF")
		c.connect("d").waits("XREAD BLOCK 0 STREAMS b $", "INCR a").socket.Close()
		c.wantNoWaits()
		admin.send("GET a").want("$-1")
	})
}

func TestANodeThatStopsAnswersItsBlockedReads(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		exact, relative := c.connect("d").waits("XREAD BLOCK 0 STREAMS b 7"), c.connect("d").waits("XREAD BLOCK 0 STREAMS b $")
		c.nodes["d"].server.Drain(t.Context())
		go c.nodes["d"].server.Shutdown(context.Background())
		exact.wantWithin(0, "-MOVED 3300 a:7000")
		relative.wantWithin(0, "-UNAVAILABLE this connection is closing...")
		c.wantNoWaits()
	})
}

func TestADirectWaitIsRedirectedOnlyIfSendingItAgainSkipsNothing(t *testing.T) {
	for id, want := range map[string]string{"7": "-MOVED 3300 a:7000", "$": "-UNAVAILABLE...", "+": "-UNAVAILABLE..."} {
		simulate(t, func(t *testing.T, c *cluster) {
			read := "XREAD BLOCK 0 STREAMS b " + id
			client := c.connect("b").waits("PICKET DIRECT", read).want("+OK")
			c.chains[0].setMembers("a")
			c.tell("a", "b")
			client.wantWithin(time.Second, want)
			client.send(read).want("-MOVED 3300 a:7000") // It has not begun to wait.
			c.wantNoWaits()
		})
	}
}

func TestTheLimitOnWaits(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		board := c.nodes["a"].server.Wakes
		others, err := board.Add(0, make([][]byte, wake.MaxWaits-1), func() {})
		if err != nil {
			t.Fatal(err)
		}
		c.connect("a").send("XREAD BLOCK 1 STREAMS b {b}2 0 0", "XREAD BLOCK 1 STREAMS b 0").want("-ERR this node's clients already wait...", "*-1")
		board.Remove(others)
		c.wantNoWaits()
	})
}

func TestABlockedReadBehindASlowRequestGetsALineThatCameInTime(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		c.chains[1].hold()
		client.waits("INCR a", "XREAD BLOCK 100 STREAMS b 0")
		c.connect("a").send("XADD b 1 k v").want("$3 1-0")
		time.Sleep(200 * time.Millisecond)
		c.chains[1].commit()
		client.want(":1", linesOfB(1))
	})
}
