package server

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"
)

// flood has each connection send so many reads from the disk at once, and returns a function that waits for their replies.
func flood(t *testing.T, c *cluster, connections, reads int) (wait func()) {
	var batch []byte
	for i := range reads {
		batch = append(batch, encode("GET", fmt.Sprint("key", i))...)
	}
	for _, chain := range c.chains {
		chain.diskDelay.Store(int64(diskDelay))
	}
	var clients sync.WaitGroup
	for range connections {
		client := c.connect("a")
		go io.Copy(client.socket, bytes.NewReader(batch))
		clients.Go(func() {
			defer client.socket.Close()
			for range reads {
				if reply := client.reply(); reply != "$-1" {
					t.Errorf("the flood got %q", reply)
					return
				}
			}
		})
	}
	return clients.Wait
}

// A stock client sends a refused write again after those that it had pipelined behind it. So the order holds only if none is refused.
func TestAConnectionsWritesKeepTheirOrderUnderAFlood(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		defer flood(t, c, 4, 20_000)()
		var writes []string
		for i := range 10 {
			writes = append(writes, fmt.Sprint("SET b ", i))
		}
		client := c.connect("a")
		for range 20 {
			time.Sleep(20 * time.Millisecond)
			client.send(append(writes, "SET b last")...).want(slices.Repeat([]string{"+OK"}, 11)...).send("GET b").want("$4 last")
		}
	})
}
