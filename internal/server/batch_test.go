package server

import (
	"fmt"
	"testing"
	"time"
)

func TestReadsThatShareALookAtTheClockAreEachConfirmed(t *testing.T) { // R1
	for _, node := range []string{"c", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			client := c.connect(node).send("SET a 1", "SET b 2").want("+OK", "+OK")
			c.chains[0].hold()
			c.chains[0].unconfirm.Store(1 << 30)
			client.send("GET a", "GET b", "STRLEN a", "HLEN a", "EXISTS b", "PING", "GET a")
			client.want("$1 1", "-UNAVAILABLE...", ":1", "-WRONGTYPE...", "-UNAVAILABLE...", "+PONG", "$1 1")
		})
	}
}

func TestAQueuedReadKeepsItsWordsWhileTheInputMovesOn(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		writer := c.connect("a").send("HSET b f0 0 f1 1 f2 2").want(":3")
		c.chains[0].hold()
		writer.send("HSET b f3 3")
		c.chains[0].wantWaiting(t, 1, 0)
		client := c.connect("b")
		for i := range 3 {
			client.send(fmt.Sprint("HGET b f", i))
			time.Sleep(time.Millisecond)
		}
		c.chains[0].commit()
		client.want("$1 0", "$1 1", "$1 2")
	})
}
