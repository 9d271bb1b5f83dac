package server

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
)

// sendAside sends from another goroutine, since the node may stop reading before the end.
func (c *client) sendAside(requests []string) *client {
	var batch []byte
	for _, request := range requests {
		batch = append(batch, encode(strings.Fields(request)...)...)
	}
	go c.socket.Write(batch)
	return c
}

func TestHundredsOfReadsAreForwardedAtOnceIfEveryNodeHeedsTheirCredit(t *testing.T) {
	const reads = 400
	for _, level := range []format.Level{format.Known.Oldest, format.Eleven} {
		simulate(t, func(t *testing.T, c *cluster) {
			m := *c.nodes["d"].Map()
			m.Settings.Format = level
			c.nodes["d"].known.Store(&m)
			c.dirty(t)
			client := c.connect("d").sendAside(slices.Repeat([]string{"GET b"}, reads))
			synctest.Wait()
			c.chains[0].locked(func() {
				if waiting := len(c.chains[0].reads); level == format.Eleven && waiting != reads || level < format.Eleven && waiting > 64 {
					t.Errorf("at format %d, %d of %d reads were forwarded at once", level, waiting, reads)
				}
				c.chains[0].held = false
			})
			c.chains[0].commit()
			client.want(slices.Repeat([]string{"$1 1"}, reads)...)
		})
	}
}

// pauseCounter is a link's end that counts the calls which the other node pauses.
type pauseCounter struct {
	net.Conn
	pauses *atomic.Int64
}

func (l pauseCounter) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	l.pauses.Add(int64(bytes.Count(p[:n], []byte(":-"))))
	return n, err
}

func TestAForwardedReplyThatExceedsItsCreditAsksForMore(t *testing.T) {
	for _, read := range []struct{ request, before string }{{"GET %s", ""}, {"GETRANGE %s 0 -1", ""}, {"MGET %s %[1]s:none", "*2 "}} {
		for _, from := range []string{"memory", "the disk", "a dirty key"} {
			simulate(t, func(t *testing.T, c *cluster) {
				var pauses atomic.Int64
				c.nodes["d"].wrapLink = func(link net.Conn) net.Conn { return pauseCounter{link, &pauses} }
				var requests, replies []string
				for i := range 300 {
					key, size := fmt.Sprintf("{%c}%d", "ab"[i%2], i), 10
					if i%100 >= 98 {
						size = []int{5_000, 60_000, 200_000}[i/100]
					}
					value := strings.Repeat(string(rune('a'+i%26)), size)
					c.connect("ba"[i%2:][:1]).sendAside([]string{"SET " + key + " " + value}).want("+OK")
					requests = append(requests, fmt.Sprintf(read.request, key))
					if replies = append(replies, fmt.Sprintf("%s$%d %s", read.before, size, value)); read.before != "" {
						replies[i] += " $-1"
					}
				}
				for id, chain := range c.chains {
					for _, node := range []string{"a", "b", "c"} {
						if c.nodes[node].slow.Store(true); from == "a dirty key" {
							c.nodes[node].replicas[id] = alwaysDirty{c.nodes[node].replicas[id]}
						}
					}
					if from == "the disk" {
						chain.diskDelay.Store(int64(time.Microsecond))
					}
				}
				client := c.connect("d").sendAside(requests[:200]).want(replies[:200]...)
				if pauses.Load() != 4 {
					t.Errorf("%q from %s: %d replies asked for room, want 4", read.request, from, pauses.Load())
				}
				client.sendAside(requests).want(replies...)
			})
		}
	}
}
