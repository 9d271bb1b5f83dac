package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/auth"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// These tests are about what a connection can make its node hold.

func wire(words ...string) string {
	out := command.AppendArray(nil, len(words))
	for _, word := range words {
		out = command.AppendBulk(out, word)
	}
	return string(out)
}

func liveHeap() int {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAnIdleConnectionKeepsNoRequest(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const connections = 64
		request, before := wire("SET", "b", strings.Repeat("v", command.MaxValue)), liveHeap()
		for range connections {
			c.connect("a").send(request).want("+OK")
		}
		if synctest.Wait(); liveHeap()-before > connections*command.MaxValue/2 {
			t.Errorf("%d idle connections hold %d MiB", connections, (liveHeap()-before)>>20)
		}
	})
}

func TestIdleScannersKeepNoPageAndNoSocket(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const connections = 64
		writer := c.connect("a")
		for i := range 500 {
			writer.send(fmt.Sprintf("SET {b}%01000d 1", i)).want("+OK")
		}
		before := liveHeap()
		for range connections {
			scanner := c.connect("d").send("PICKET SCAN 0 COUNT 1000").want("*2...")
			scanner.replies = nil
		}
		if links, held := c.nodes["d"].openLinks(), liveHeap()-before; links > 1 || held > connections*250_000 {
			t.Errorf("%d idle scanners hold %d links and %d MiB", connections, links, held>>20)
		}
		if time.Sleep(time.Minute); c.nodes["d"].openLinks() > 0 {
			t.Error("an idle link stays open")
		}
	})
}

func TestAScanPassesASilentMember(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("d")
		c.connect("a").send("SET b 1").want("+OK")
		client.send("PICKET SCAN 0").want("*2...")
		c.nodes["c"].gagged.Store(true)
		c.nodes["b"].gagged.Store(true)
		for range 3 {
			client.send("PICKET SCAN 0").want("*2...")
		}
		c.nodes["a"].cut(false) // The idle link to it is now dead.
		client.send("PICKET SCAN 0").want("*2...")
	})
}

func TestRequestsOfManyWordsTakeTurns(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const connections, keys = 8, 200_000 // so many that one fills its connection's queue
		request := wire(append([]string{"EXISTS"}, slices.Repeat([]string{"b"}, keys)...)...)
		head := c.chains[0]
		head.hold()
		c.connect("a").send("SET b 1") // The reads wait for this.
		head.wantWaiting(t, 1, 0)
		var clients []*client
		for range connections {
			clients = append(clients, c.connect("a"))
			go io.WriteString(clients[len(clients)-1].socket, request)
		}
		synctest.Wait()
		var parsed int
		if head.locked(func() { parsed, head.held = len(head.reads), false }); parsed < 2 || parsed > connections/2 {
			t.Errorf("%d requests of %d keys are parsed at once", parsed, keys)
		}
		c.connect("a").send(wire(append([]string{"EXISTS"}, slices.Repeat([]string{"a"}, 5000)...)...)).want(":0")
		head.commit()
		for _, client := range clients {
			client.want(fmt.Sprint(":", keys))
		}
	})
}

func TestRequestsOfSomeWordsTakeTurns(t *testing.T) {
	const connections, keys = 100, 9000
	words := append([]string{"EXISTS"}, slices.Repeat([]string{"b"}, keys)...)
	for _, request := range []string{wire(words...), strings.Join(words, " ") + "\r\n"} {
		simulate(t, func(t *testing.T, c *cluster) {
			queues := &c.nodes["a"].server.shared.Budget.Queued
			queues.Used.Add(queues.Free()) // as by thousands of others
			for range 1000 {
				c.connect("a")
			}
			head := c.chains[0]
			head.hold()
			c.connect("a").send("SET b 1") // The reads wait for this.
			head.wantWaiting(t, 1, 0)
			var clients []*client
			for range connections {
				clients = append(clients, c.connect("a").pour([]byte(request)))
			}
			var parsed int
			if head.locked(func() { parsed, head.held = len(head.reads), false }); parsed < 2 || parsed > connections/3 {
				t.Errorf("%d requests of %d keys are parsed at once", parsed, keys)
			}
			c.connect("a").send(wire(append([]string{"EXISTS"}, slices.Repeat([]string{"a"}, 2000)...)...)).want(":0") // It does not wait for those.
			head.commit()
			for _, client := range clients {
				client.want(fmt.Sprint(":", keys))
			}
		})
	}
}

func TestATransactionsOwnRepliesCountAsQueued(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		c.connect("a").pour(encode("SET", "b", "1"), encode("MULTI"), encode("ECHO", mib), encode("GET", "a"), encode("EXEC"))
		if queued := c.nodes["a"].server.shared.Budget.Queued.Used.Load(); queued < command.MaxValue {
			t.Errorf("%d bytes count as queued", queued)
		}
		c.chains[0].commit()
	})
}

// A web page can have a browser send these to a node on loopback, which needs no password.
func TestAnHTTPRequestRunsNoCommand(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for _, start := range []string{"POST / HTTP/1.1\r\n", "PUT / HTTP/1.1\r\nHost: localhost\r\n"} {
			client := c.connect("a").pour([]byte(start + "\r\nSET b 1\r\n"))
			go io.Copy(io.Discard, client.socket)
			synctest.Wait()
			c.connect("a").send("GET b").want("$-1")
		}
	})
}

func TestAClientIsNotCutOffWhileItsNodeReadsNothing(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		budget := c.nodes["a"].server.shared.Budget
		large, value := wire("SET", "{b}2", strings.Repeat("v", 4*resp.Small)), strings.Repeat("v", command.MaxValue)
		client := c.connect("a").send(wire("SET", "b", value)).want("+OK")
		// The GET is answered only once the node has waited for the rest of the next request. Its reply then fills the output.
		c.chains[0].diskDelay.Store(int64(100 * time.Millisecond))
		budget.Unread.Used.Add(budget.Unread.Free())
		io.WriteString(client.socket, "GET b\r\n"+large[:2*resp.Small])
		time.Sleep(200 * time.Millisecond)
		go io.WriteString(client.socket, large[2*resp.Small:])
		for range command.MaxValue / resp.Small { // It reads slowly, but never stalls.
			time.Sleep(resp.StallLimitWhenShort / 2)
			if _, err := io.CopyN(io.Discard, client.socket, resp.Small); err != nil {
				t.Fatal(err)
			}
		}
		client.replies.Fill() // the reply's last bytes
		if stalled := budget.Stalled.Load(); stalled > 0 {
			t.Error("it was cut off")
		}
	})
}

// closedSoon reports whether the other side closes a connection, long before any of its timeouts.
func closedSoon(conn net.Conn) bool {
	conn.SetDeadline(time.Now().Add(loginTimeout / 3))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestAStrangersUnreadRepliesAreFew(t *testing.T) {
	users, err := loadUsers(t, userLine("default", auth.ReadWrite, "secret", 1))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, Options{Users: users})
		stranger := c.pipe("a")
		defer stranger.Close()
		go io.WriteString(stranger, strings.Repeat("HELLO\n", 100_000))
		if synctest.Wait(); c.nodes["a"].server.Stats().BufferedBytes > resp.Small {
			t.Errorf("it holds %d bytes", c.nodes["a"].server.Stats().BufferedBytes)
		}
	})
}

// afterHello passes on a ClientHello, and then sends most of the largest certificate in place of whatever follows.
type afterHello struct {
	net.Conn
	greeted bool
}

func (a *afterHello) Write(p []byte) (int, error) {
	if !a.greeted {
		a.greeted = true
		return a.Conn.Write(p)
	}
	for record := range slices.Chunk(append([]byte{11, 4, 0, 0}, make([]byte, 200<<10)...), 1<<14) {
		a.Conn.Write(append([]byte{22, 3, 3, byte(len(record) >> 8), byte(len(record))}, record...))
	}
	return 0, io.EOF
}

func TestAHandshakeIsShort(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // only for its certificate
	issuer.Close()
	socket := newCluster(t, Options{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}}).dial("a")
	defer socket.Close()
	tls.Client(&afterHello{Conn: socket}, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}).Handshake()
	if !closedSoon(socket) {
		t.Error("the node waits for the rest")
	}
}
