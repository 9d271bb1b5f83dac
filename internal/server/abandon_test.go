package server

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func TestWhatHasNotBegunIsDroppedOnceItsClientHasGone(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f := c.chains[0]
		f.locked(func() { f.backlogged = true })
		client := c.connect(node).pour(bytes.Repeat(encode("INCR", "b"), 2000))
		client.socket.Close()
		synctest.Wait()
		f.runBacklog(1) // Its reply shows that nobody is listening.
		synctest.Wait()
		f.locked(func() { f.backlogged = false })
		f.runBacklog(2000)
		synctest.Wait()
		c.connect(node).send("GET b").want("$1 1")
		if stats := c.nodes[node].server.Stats(); stats.Clients != 1 || stats.Errors["UNAVAILABLE"] > 0 {
			t.Errorf("%d clients are connected, and %d were told to try again", stats.Clients, stats.Errors["UNAVAILABLE"])
		}
	})
}

// This is what nc does at the end of its input.
func TestAClientThatHasOnlyStoppedSendingIsServedToTheEnd(t *testing.T) {
	for _, node := range []string{"a", "d"} {
		const writes = 5000
		c := newCluster(t, Options{})
		c.chains[0].hold()
		c.chains[0].moving.Store(true)
		client := newClient(t, c.dial(node))
		client.socket.Write(bytes.Repeat([]byte("INCR b\n"), writes))
		client.socket.(*net.TCPConn).CloseWrite()
		time.Sleep(20 * time.Millisecond)
		c.chains[0].locked(func() { c.chains[0].held = false })
		c.chains[0].commit()
		for i := range writes {
			client.want(fmt.Sprint(":", i+1))
		}
		client.want("EOF")
	}
}

func TestAResetIsNoticedWithNoReplyToSend(t *testing.T) {
	c := newCluster(t, Options{})
	f := c.chains[0]
	f.locked(func() { f.backlogged = true })
	client := newClient(t, c.dial("d")).send("INCR b")
	await := func(done func() bool) {
		for !done() {
			time.Sleep(time.Millisecond)
		}
	}
	await(func() bool { return c.nodes["a"].server.Stats().QueuedBytes > 0 })
	client.socket.(*net.TCPConn).SetLinger(0)
	client.socket.Close()
	await(func() bool { return c.nodes["d"].server.Stats().Clients == 0 })
	f.runBacklog(1)
	newClient(t, c.dial("d")).send("GET b").want("$-1")
}

// Clients keep more writes open than a slow head can run before they lose patience, close their connections, and send them again.
//
//ci:long
func TestASlowHeadKeepsItsGoodputUnderImpatientClients(t *testing.T) {
	// The higher rate is that of the full-size cluster's slowest head, while it was loaded.
	for _, perSecond := range []int{1000, 6500} {
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) { testImpatientClients(t, perSecond) })
	}
}

func testImpatientClients(t *testing.T, perSecond int) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const clients, depth, seconds = 240, 512, 10
		f := c.chains[0]
		f.locked(func() { f.backlogged = true })
		ctx, stop := context.WithTimeout(context.Background(), seconds*time.Second)
		defer stop()
		var answered [clients]atomic.Int64
		var running sync.WaitGroup
		for i := range clients {
			running.Go(func() {
				for ctx.Err() == nil {
					client := c.connect(node)
					time.AfterFunc(2*time.Second, func() { client.socket.Close() })
					go client.socket.Write(bytes.Repeat(encode("INCR", "b"), depth))
					for strings.HasPrefix(client.reply(), ":") && ctx.Err() == nil {
						answered[i].Add(1)
					}
				}
			})
		}
		for wait.Sleep(ctx, 10*time.Millisecond) {
			f.runBacklog(perSecond / 100)
		}
		running.Wait()
		f.locked(func() { f.backlogged = false })
		f.runBacklog(1 << 30)
		total, least := 0, int64(perSecond*seconds)
		for i := range answered {
			total, least = total+int(answered[i].Load()), min(least, answered[i].Load())
		}
		t.Logf("%d of %d writes were answered, and at least %d of each client's", total, perSecond*seconds, least)
		if total < perSecond*seconds*9/10 || least < int64(perSecond*seconds/clients/2) {
			t.Fail()
		}
	})
}

// A write that is not light waits for a round of all the clients. One who gives up before that starts at the back again, for ever.
func TestARoundOfTheWindowIsShortHoweverManyClientsTakeTurns(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const clients, perSecond = 220, 3300 // as at the slowest head of the full-size cluster
		f := c.chains[0]
		f.locked(func() { f.backlogged = true })
		ctx, stop := context.WithCancel(context.Background())
		var running sync.WaitGroup
		for range clients {
			client := c.connect(node)
			context.AfterFunc(ctx, func() { client.socket.Close() })
			go client.socket.Write(bytes.Repeat(encode("INCR", "b"), 2000))
			running.Go(func() {
				for strings.HasPrefix(client.reply(), ":") {
				}
			})
		}
		running.Go(func() {
			for wait.Sleep(ctx, 10*time.Millisecond) {
				f.runBacklog(perSecond / 100)
			}
		})
		time.Sleep(3 * time.Second)
		began := time.Now()
		c.connect(node).send("SET b2{b} " + strings.Repeat("x", 20_000)).want("+OK")
		if took := time.Since(began); took > time.Second {
			t.Errorf("a save took %v", took)
		}
		stop()
		running.Wait()
		f.locked(func() { f.backlogged = false })
		f.runBacklog(1 << 30)
	})
}

// A broken connection's writes all end with UNAVAILABLE, even those that have run. So it must be closed before it counts as broken.
func TestAClientThatIsBeingCutOffIsNotToldThatItsWriteHadNoEffect(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, server := c.chains[0], c.nodes["a"].server
		f.hold()
		f.moving.Store(true)
		ours, theirs := net.Pipe()
		go server.serve(slowToClose{theirs}, view.HeadPort)
		client := newClient(t, ours).send("INCR b")
		synctest.Wait()
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		go server.Shutdown(ended)
		synctest.Wait()
		f.commit()
		if reply := client.reply(); strings.HasPrefix(reply, "-UNAVAILABLE") {
			t.Errorf("a write that was applied got %s", reply)
		}
		time.Sleep(time.Minute)
	})
}

// slowToClose stands for a goroutine that loses its core just before it closes a connection.
type slowToClose struct{ net.Conn }

func (s slowToClose) Close() error {
	time.Sleep(time.Second)
	return s.Conn.Close()
}
