package server

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/server/forward"
)

//ci:long
func TestCallersThatWaitShareTheirCode(t *testing.T) {
	const callers, calls = 200, 5
	padding := "--" + mib[:200_000] + "\n"
	source := padding + "return redis.call('INCR', KEYS[1])"
	library := "#!lua name=l\n" + padding + "redis.register_function('add', function(k) return redis.call('INCR', k[1]) end)\n" +
		"redis.register_function{function_name='size', flags={'no-writes'}, callback=function(k) return redis.call('STRLEN', k[1]) end}"
	multi := func(command string) []string {
		return slices.Concat([]string{"MULTI"}, slices.Repeat([]string{command}, calls), []string{"EXEC"})
	}
	evalsha := "EVALSHA " + script.SHA([]byte(source)) + " 1 b"
	for name, requests := range map[string][]string{
		"functions in a TXN":   {"TXN b id" + strings.Repeat(" 4 FCALL add 1 b", calls)},
		"scripts in a TXN":     {"TXN b id" + strings.Repeat(" 4 "+evalsha, calls)},
		"functions in a MULTI": multi("FCALL add 1 b"),
		"scripts in a MULTI":   multi(evalsha),
		"reads":                multi("FCALL_RO size 1 b"),
	} {
		t.Run(name, func(t *testing.T) {
			eachRoute(t, func(t *testing.T, c *cluster, node string) {
				c.chains[0].format = format.Known.Newest
				c.connect(node).pour(encode("FUNCTION", "LOAD", library), encode("SCRIPT", "LOAD", source), encode("FCALL", "add", "1", "b")).
					want("$1 l", "$40...", ":1")
				c.dirty(t)
				before := liveHeap()
				var clients []*client
				for range callers {
					clients = append(clients, c.connect(node).send(requests...))
				}
				synctest.Wait()
				// A copy for each would take 190 MiB.
				if held := liveHeap() - before; held > 96<<20 {
					t.Errorf("%d callers hold %d MiB", callers, held>>20)
				}
				c.chains[0].locked(func() {
					c.chains[0].held = false
					c.chains[0].commitLocked()
				})
				for _, client := range clients {
					for range requests[1:] {
						client.want("+...")
					}
					client.want("*5 :...")
				}
				c.wantNothingHeld()
			})
		})
	}
}

// loadLongScript returns the name of a script of 200 KB.
func loadLongScript(c *cluster, node, body string) string {
	source := "--" + mib[:200_000] + "\n" + body
	c.chains[0].format = format.Known.Newest
	c.connect(node).pour(encode("SCRIPT", "LOAD", source)).want("$40...")
	return script.SHA([]byte(source))
}

func TestForwardedReadsWithMuchCodeWaitTogetherAndTakeNoRelays(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const reads = 5
		sha := loadLongScript(c, "d", "return redis.call('GET', KEYS[1])")
		relays := c.nodes["d"].server.shared.Budget.Relays
		free := relays.Free()
		c.dirty(t)
		client := c.connect("d").send(slices.Repeat([]string{"EVALSHA_RO " + sha + " 1 b"}, reads)...)
		c.chains[0].wantWaiting(t, 1, reads)
		if taken := free - relays.Free(); taken != 0 {
			t.Errorf("they hold %d bytes of the memory for relays", taken)
		}
		c.chains[0].commit()
		client.want(slices.Repeat([]string{"$1 1"}, reads)...)
	})
}

// stalledLink writes nothing long until it is let go.
type stalledLink struct {
	net.Conn
	goes chan struct{}
}

func (l stalledLink) Write(p []byte) (int, error) {
	if len(p) > 1000 {
		<-l.goes
	}
	return l.Conn.Write(p)
}

func TestAStalledLinkHoldsNoCopiesOfCode(t *testing.T) {
	for _, command := range []string{"EVALSHA", "EVALSHA_RO"} {
		simulate(t, func(t *testing.T, c *cluster) {
			const callers = 100
			goes := make(chan struct{})
			c.nodes["d"].wrapLink = func(link net.Conn) net.Conn { return stalledLink{link, goes} }
			sha := loadLongScript(c, "d", "return ARGV[1]")
			before := liveHeap()
			var clients []*client
			for i := range callers {
				clients = append(clients, c.connect("d").send(fmt.Sprintf("%s %s 1 b %03d", command, sha, i)))
			}
			time.Sleep(forward.PingEvery * 5 / 2) // By now writes pass the write window with no turn, and reads have been sent again.
			synctest.Wait()
			if held := liveHeap() - before; held > 4<<20 {
				t.Errorf("%d callers of %s hold %d KiB", callers, command, held>>10)
			}
			close(goes)
			for i, client := range clients {
				client.want(fmt.Sprintf("$3 %03d", i))
			}
			c.wantNothingHeld()
		})
	}
}
