package server

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The fake chains expire nothing by themselves, so these tests delete what is due, as late as a real head may.
const expiryLag = 125 * time.Millisecond

// Some field of the hash is overdue at every instant, so a read that always went by the present time would never be answered.
func TestReadsOfAHashWhoseFieldsKeepExpiringAreAnswered(t *testing.T) {
	const fields, gap, reads = 300, 10 * time.Millisecond, 30
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		head, began := c.connect("a"), time.Now()
		for i := range fields {
			deadline := began.Add(time.Duration(i+1) * gap).UnixMilli()
			head.send(fmt.Sprint("HSET b ", i, " 1"), fmt.Sprint("HPEXPIREAT b ", deadline, " FIELDS 1 ", i)).want(":1", "*1 :1")
		}
		reader := c.connect(node)
		time.Sleep(10*gap + time.Millisecond)
		reader.send(slices.Repeat([]string{"HLEN b"}, reads)...)
		for i := range fields {
			time.Sleep(time.Until(began.Add(time.Duration(i+1)*gap + expiryLag)))
			head.send(fmt.Sprint("HDEL b ", i)).want(":1")
		}
		for range reads {
			var length int
			if reply := reader.reply(); reply[0] != ':' {
				t.Fatal(reply)
			} else if fmt.Sscanf(reply, ":%d", &length); length > fields-10 {
				t.Fatalf("%d fields are shown, though 10 of %d were due", length, fields)
			}
		}
	})
}

func TestALaterReadDoesNotGoByTheTimeOfOneThatWaits(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		head, reader := c.connect("a"), c.connect(node)
		head.send("SET {b}first 1 PX 10", "SET {b}second 1 PX 50").want("+OK", "+OK")
		time.Sleep(20 * time.Millisecond)
		reader.send("GET {b}first")
		time.Sleep(40 * time.Millisecond)
		reader.send("GET {b}second")
		time.Sleep(expiryLag)
		head.send("DEL {b}first").want(":1")
		reader.want("$-1", "-UNAVAILABLE a deadline has passed...")
	})
}

// With many chains, a wait for each one's next turn of expiry would outlast the request.
func TestKeysWaitsOnlyForWhatWasDueAtItsStart(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[1].setMembers("a", "b", "c")
		c.tell("a", "b", "c", "d")
		head, reader := c.connect("a"), c.connect("a")
		head.send("SET b 1 PX 10", "SET a 1 PX 50").want("+OK", "+OK")
		time.Sleep(20 * time.Millisecond)
		reader.send("KEYS *")
		time.Sleep(expiryLag)
		head.send("DEL b").want(":1")
		reader.want("*1 $1 a")
	})
}

func TestAShortMGETShowsNoKeyPastItsDeadline(t *testing.T) { // E3
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		head := c.connect("a").send("SET {b}kept 1", "SET b 2 PX 100").want("+OK", "+OK")
		reader := c.connect(node).send("MGET {b}kept b").want("*2 $1 1 $1 2")
		time.Sleep(200 * time.Millisecond)
		reader.send("MGET {b}kept b")
		time.Sleep(expiryLag)
		head.send("DEL b").want(":...")
		reader.want("*2 $1 1 $-1")
	})
}
