package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// The last write takes the whole window, and then has to be first in the queue for its large reply.
func TestAWriteIsNotStuckBehindTheTurnOfALaterOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		save, client := strings.Repeat("s", 900_000), c.connect("a")
		client.pour(encode("SET", "{a}save", save)).want("+OK")
		c.chains[0].diskDelay.Store(int64(50 * time.Millisecond))
		client.pour(append([]byte("GET b\r\nINCR b\r\n"), encode("GETSET", "{a}save", save)...)).want("$-1", ":1", "$900000...")
	})
}

func TestAWriteWhoseReplyKeepsGrowingGetsItsRoom(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, drainer, producer := c.chains[0], c.connect("a"), c.connect("a")
		producer.pour(encode("SET", "b", strings.Repeat("s", 100_000))).want("+OK")
		f.locked(func() { f.backlogged = true })
		drainer.send("GETDEL b")
		for range 5 { // Between any two tries, the value grows.
			synctest.Wait()
			producer.send("APPEND b x")
			synctest.Wait()
			f.runBacklog(2)
			producer.want(":...")
		}
		if producer.send("STRLEN b"); len(producer.reply()) > len(":5") {
			t.Error("it has not run after five tries")
		}
		f.locked(func() { f.backlogged = false })
		f.runBacklog(10)
		drainer.want("$1000...")
	})
}

func TestACleanReadThatNeedsTheDiskDoesNotGiveWay(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("b").send("SET b 1").want("+OK")
		c.chains[0].failingOver.Store(true)
		c.chains[0].diskDelay.Store(int64(100 * time.Millisecond))
		client.send("GET b").send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 1<<10)}, 64)...).want("$1 1")
	})
}

// go-redis sends a whole pipeline again if its first reply starts with CLUSTERDOWN and a space.
func TestGoRedisIsNotToldToRepeatAWriteThatWaitsForTheMap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].known.Store(nil)
		client := c.connect("a").send("hello 2").want("...")
		client.send("CLUSTER SLOTS").want("-CLUSTERDOWN: this node...")
		time.AfterFunc(200*time.Millisecond, func() { c.tell("a") })
		client.send("CLUSTER SLOTS", "INCR a").want("-CLUSTERDOWN: this node...", ":1")
	})
}

func TestNoWritePassesOneThatMeetsDamageOrAPendingTransfer(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node)
		client.send("SET {b}wallet 5", "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5").want("+OK", "+PENDING")
		for i, first := range []string{"TAGERASE {b}", "TXN {b} id 2 TAGERASE {b}", "INCR {b}bad"} {
			f.locked(func() { f.backlogged, f.damagedWrites = true, i/2 })
			client.send(first, "SET {b}after 1")
			synctest.Wait()
			f.locked(func() { f.backlogged = false })
			f.runBacklog(2)
			client.want("-UNAVAILABLE...", "-UNAVAILABLE...").send("GETDEL {b}after").want("$-1")
		}
		// The large write takes the whole window, so the last is still at the client's node when the head refuses.
		client.pour(slices.Concat([]byte("TAGERASE {b}\r\n"), encode("SET", "{b}save", strings.Repeat("s", 900_000)), []byte("SET {b}after 1\r\n")))
		client.want("-UNAVAILABLE...", "-UNAVAILABLE...", "-UNAVAILABLE...").send("EXISTS {b}save {b}after").want(":0")
	})
}

func TestNoWritePassesOneThatAShortChainRefuses(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, client := c.chains[0], c.connect("a")

		// The head gives up on the first, and then takes writes again.
		f.locked(func() { f.backlogged = true })
		client.send("SET b 1", "SET b 2", "GET {b}other")
		synctest.Wait()
		f.locked(func() {
			f.backlog[0].Done(chain.ErrNoMajority)
			f.backlog, f.backlogged = f.backlog[1:], false
		})
		f.runBacklog(2)
		client.want("-UNAVAILABLE...", "-UNAVAILABLE...", "$-1").send("GET b").want("$-1").send("SET b 3").want("+OK")
	})
}

func TestNoWritePassesAReadThatIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		c.chains[0].failingOver.Store(true)
		client := c.connect("a").send("GET b", "DEL b").send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 1<<10)}, 64)...)
		client.want("-UNAVAILABLE the key was being written...", "-UNAVAILABLE the key was being written...")
	})
}

// Run again, the first would delete what the second has written, or read it.
func TestWhatAWriteHasPassedIsNotRunAgain(t *testing.T) {
	for _, first := range []string{"DEL b", "GET b"} {
		for _, second := range []error{nil, chain.ErrInDoubt} {
			eachRoute(t, func(t *testing.T, c *cluster, node string) {
				f := c.chains[0]
				f.hold()
				client := c.connect(node).send("SET {b}other 1", first, "SET b 1")
				f.wantWaiting(t, 3, 0)
				for _, err := range []error{nil, chain.ErrNoLease, second} {
					f.locked(func() {
						f.writes[0].Done(err)
						f.writes = f.writes[1:]
					})
					synctest.Wait()
				}
				client.want("+OK", refused, map[bool]string{true: "+OK", false: "-INDOUBT..."}[second == nil])
				f.wantWaiting(t, 0, 0)
			})
		}
	}
}

func TestAStockClientWaitsForARestartedNodesMap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].known.Store(nil)
		client := c.connect("a")
		client.send("GET b").want("-UNAVAILABLE this node...")
		time.AfterFunc(200*time.Millisecond, func() { c.tell("a") })
		client.send("GET b", "INCR a").want("$-1", ":1")
	})
}

func TestAnErasureWaitsAMomentForATransfer(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node)
		client.send("SET {b}wallet 5", "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5").want("+OK", "+PENDING")
		client.send("TAGERASE {b}")
		time.Sleep(100 * time.Millisecond)
		client.send("SET {b}after 1")
		time.Sleep(100 * time.Millisecond)
		f.locked(func() {
			settled, err := command.SettleRestored(f.newest, kv.Turn{}, command.LastSerial(f.newest), nil)
			if f.newest.Apply(settled); err != nil {
				t.Error(err)
			}
		})
		client.want("*2 :1 :0", "+OK").send("GET {b}after").want("$1 1")
	})
}

func TestAWaitingErasureIsTriedOnlyAFewTimes(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node)
		client.send("SET {b}wallet 5", "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5").want("+OK", "+PENDING")
		client.send("TAGERASE {b}").want("-UNAVAILABLE a transfer...")
		f.locked(func() {
			if f.next.Seq > 15 {
				t.Errorf("the head has run %d writes", f.next.Seq)
			}
		})
	})
}

func TestAnErasureIsNotQueuedAsATxnsStep(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("MULTI", "TXN {b} id 2 TAGERASE {b}", "EXEC").want("+OK", "-ERR Command not allowed inside a transaction"+attemptOnly, "-EXECABORT...")
		c.connect("a").send("PICKET.EXEC 0 6 TXN {b} id 2 TAGERASE {b}").want("-ERR Command not allowed inside a transaction")
	})
}

func TestNoWritePassesOneThatExpiryPutsOff(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node)
		for i := range 1000 { // One write cannot clear them all.
			field := fmt.Sprintf("%01000d", i)
			client.send("HSET b "+field+" 1", "HPEXPIRE b 1000 FIELDS 1 "+field).want(":1", "*1 :1")
		}
		time.Sleep(time.Second)

		f.locked(func() { f.overdue, f.loneClock = true, true })
		client.send("DEL b", "SET {b}after 1").want("-UNAVAILABLE a deadline...", "-UNAVAILABLE...").send("INCR {b}after").want(":1")

		f.locked(func() { f.loneClock = false })
		client.send("DEL b", "HSET b champion archer", "HLEN b").want(":0", ":1", ":1")
	})
}
