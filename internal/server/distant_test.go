package server

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
)

// manyValues stores a value at the only member of its chain. It returns a read that gives so many MB of it, and the reply.
func (c *cluster) manyValues(megabytes int) (read, reply string) {
	c.chains[0].setMembers("a")
	c.tell("a", "d")
	value, count := strings.Repeat("x", 10_000), 100*megabytes
	c.connect("a").pour(encode("SET", "b", value)).want("+OK")
	return "MGET" + strings.Repeat(" b", count), fmt.Sprint("*", count, strings.Repeat(" $10000 "+value, count))
}

// lateWrites has a round trip of slowBy on the fake clock.
type lateWrites struct{ net.Conn }

func (l lateWrites) Write(p []byte) (int, error) {
	time.Sleep(slowBy)
	return l.Conn.Write(p)
}

// heldReplies counts what a link reads, and reads nothing while it is held.
type heldReplies struct {
	net.Conn
	held  atomic.Bool
	bytes atomic.Int64
}

func (h *heldReplies) Read(p []byte) (int, error) {
	if h.held.Load() {
		time.Sleep(forward.PingEvery)
		return 0, os.ErrDeadlineExceeded
	}
	n, err := h.Conn.Read(p)
	h.bytes.Add(int64(n))
	return n, err
}

func TestAStreamBetweenRegionsTakesATripForEachMiB(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const megabytes = 10
		read, reply := c.manyValues(megabytes)
		distant := *c.nodes["a"].Map()
		distant.Settings.Distance = view.Distance{Trip: slowBy}
		c.nodes["a"].known.Store(&distant)
		c.nodes["d"].wrapLink = func(link net.Conn) net.Conn { return lateWrites{link} }
		began := time.Now()
		c.connect("d").send(read).want(reply)
		if trips := time.Since(began) / slowBy; trips > megabytes+3 { // the greeting, the request and its credit
			t.Errorf("the reply took %d trips", trips)
		}
		c.wantNothingHeld()
	})
}

func TestARepeatedReadDoesNotWaitForTheStreamOfItsFirstTry(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		read, reply := c.manyValues(3)
		var link heldReplies
		c.nodes["d"].wrapLink = func(socket net.Conn) net.Conn {
			link.Conn = socket
			return &link
		}
		client := c.connect("d").send("EXISTS b").want(":1")
		link.held.Store(true)
		time.Sleep(forward.PingEvery * 3 / 2) // The read that is under way ends.
		client.send(read, "EXISTS b")
		time.Sleep(4 * forward.PingEvery) // Its node gives the reads up, and has only the same member to try.
		link.held.Store(false)
		client.want(reply, ":1")
		synctest.Wait()
		if sent := link.bytes.Load(); sent > int64(len(reply))*11/10 {
			t.Errorf("%d bytes were sent for a reply of %d", sent, len(reply))
		}
		c.wantNothingHeld()
	})
}

// turnsAwayOnce is a replica that does not serve its first read.
type turnsAwayOnce struct {
	backend.Replica
	done atomic.Bool
}

func (r *turnsAwayOnce) Admit(keys [][]byte, arrived chain.Time) (chain.Ticket, bool) {
	ticket, ok := r.Replica.Admit(keys, arrived)
	return ticket, ok && r.done.Load()
}

func (r *turnsAwayOnce) Await(read chain.Read) {
	r.done.Store(true)
	read.Ready(0, chain.ErrElsewhere)
}

func TestAReadThatIsTurnedAwayDoesNotWaitForThoseBehindALargeOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		read, reply := c.manyValues(2)
		synctest.Wait()
		c.nodes["a"].replicas[0] = &turnsAwayOnce{Replica: c.nodes["a"].replicas[0]}
		c.connect("d").send("EXISTS b", read, "EXISTS b").want(":1", reply, ":1")
		c.wantNothingHeld()
	})
}
