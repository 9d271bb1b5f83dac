package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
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
