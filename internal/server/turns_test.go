package server

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/server/throttle"
)

// fillWindow has savers queue for many turns behind a chain that does not commit. It returns what lets them all finish.
func fillWindow(c *cluster, node string) (finish func()) {
	const savers = 40
	f := c.chains[0]
	f.hold()
	var clients []*client
	for range savers {
		clients = append(clients, c.connect(node).pour(encode("SET", "{b}save", medium)))
	}
	return func() {
		f.locked(func() { f.held = false })
		f.commit()
		for _, client := range clients {
			client.want("+OK")
		}
	}
}

// underWay returns how many writes await their commit, once all else has come to rest.
func (f *fakeChain) underWay() (writes int) {
	synctest.Wait()
	f.locked(func() { writes = len(f.writes) })
	return writes
}

func TestAPipelineOfPurchasesDoesNotQueueBehindSaves(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const purchases = 200
		finish, began := fillWindow(c, node), time.Now()
		c.chains[1].hold()
		buyer := c.connect(node).pour(bytes.Repeat(encode("INCR", "a"), purchases))
		if started := c.chains[1].underWay(); started != purchases || time.Since(began) > 0 {
			t.Errorf("%d purchases have started, after %v", started, time.Since(began))
		}
		finish()
		c.chains[1].locked(func() { c.chains[1].held = false })
		c.chains[1].commit()
		buyer.want(slices.Repeat([]string{":..."}, purchases)...)
	})
}

func TestAPatchIsChargedForItsWholeValue(t *testing.T) {
	const size, patchers = 500_000, 40
	for _, patch := range []string{
		"APPEND {b}save x", fmt.Sprint("SETRANGE {b}new ", size, " x"), "TXN {b} id%d 4 SETRANGE {b}save 0 x",
	} {
		simulate(t, func(t *testing.T, c *cluster) {
			f := c.chains[0]
			c.connect("a").pour(encode("SET", "{b}save", mib[:size])).want("+OK")
			f.hold()
			f.moving.Store(true)
			var clients []*client
			for i := range patchers {
				clients = append(clients, c.connect("a").send(string(bytes.Replace([]byte(patch), []byte("%d"), []byte(strconv.Itoa(i)), 1))))
			}
			if started := f.underWay(); started*size > throttle.WriteWindow+2*size {
				t.Errorf("%s: %d are under way", patch, started)
			}
			time.Sleep(time.Second) // The window is stuck, and lets some pass.
			if started := f.underWay(); started > patchers/2 {
				t.Errorf("%s: %d have passed a stuck window", patch, started)
			}
			f.locked(func() { f.held = false })
			f.commit()
			for _, client := range clients {
				if reply := client.reply(); reply[0] != ':' && reply[0] != '*' {
					t.Errorf("%s: %s", patch, reply)
				}
			}
		})
	}
}

func deadlineIn(wait time.Duration) []byte {
	return encode("PICKET", "DEADLINE", strconv.FormatInt(time.Now().Add(wait).UnixMilli(), 10))
}

func TestWritesThatMissTheirDeadlineAreRefusedWithoutAHole(t *testing.T) { // P5
	const refused = "-UNAVAILABLE the node is busy..."
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		finish, began := fillWindow(c, node), time.Now()
		client := c.connect(node).pour(deadlineIn(30*time.Millisecond), encode("INCR", "a"), encode("SET", "{a}save", medium), encode("GET", "a"))
		client.want("+OK", ":1", refused, "$1 1")
		if took := time.Since(began); took != 30*time.Millisecond {
			t.Errorf("the refusal came after %v", took)
		}
		finish()
		client.send("INCR a", "INCR b", "MULTI", "INCR a", "EXEC", "GET {a}save").want(refused, refused, "+OK", "+QUEUED", refused, "$-1")
		client.send("PICKET DEADLINE 0", "INCR a").want("+OK", ":2")
	})
}

func TestAnIdleNodeRefusesNothingForADeadline(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").pour(deadlineIn(-time.Hour), encode("SET", "{a}save", medium), encode("INCR", "a"))
		client.want("+OK", "+OK", ":1")
		client.send("PICKET DEADLINE 500", "PICKET DEADLINE soon", "PICKET DEADLINE 9223372036854775807", "INCR a")
		client.want("-ERR the deadline must...", "-ERR the deadline must...", "+OK", ":2")
	})
}

// Each transaction's reply is large, so it waits to be first. Together they have all that patches may take meanwhile.
func TestAPatchIsNotHeldUpByThoseThatWaitBehindIt(t *testing.T) {
	const size, patchers = 1_000_000, 12
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").pour(encode("SET", "{a}save", mib[:size]), encode("SET", "{b}save", mib[:size])).want("+OK", "+OK")
		c.dirty(t)
		var clients sync.WaitGroup
		for range patchers {
			client := c.connect("b").send("GET b", "APPEND {b}save x", "MULTI", "APPEND {a}save x", "GET {a}save", "EXEC")
			clients.Go(func() { client.want("$...", ":...", "+OK", "+QUEUED", "+QUEUED", "*2 :...") })
		}
		time.Sleep(500 * time.Millisecond) // The window is stuck, and lets them pass.
		c.chains[0].locked(func() { c.chains[0].held = false })
		c.chains[0].commit()
		clients.Wait()
	})
}
