package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/server/traffic"
)

func encode(words ...string) []byte {
	var request [][]byte
	for _, word := range words {
		request = append(request, []byte(word))
	}
	return resp.AppendRequest(nil, request)
}

func TestAHugePipelineIsWrittenBeforeAnyReplyIsRead(t *testing.T) {
	checkHugePipeline(t, newClient(t, newCluster(t, Options{}).dial("a")))
}

func checkHugePipeline(t *testing.T, client *client) {
	text := strings.Repeat("x", 100_000)
	client.socket.SetWriteDeadline(time.Now().Add(time.Minute))
	if _, err := client.socket.Write(bytes.Repeat(encode("ECHO", text), 300)); err != nil {
		t.Fatal(err)
	}
	client.want(slices.Repeat([]string{"$100000 " + text}, 300)...)
}

func TestAnOversizedRequestFailsAlone(t *testing.T) {
	client := newClient(t, newCluster(t, Options{}).dial("a"))
	client.socket.Write(slices.Concat(encode("SET", "b", "1"), encode("SET", "b", strings.Repeat("x", maxRequest)), encode("GET", "b")))
	client.want("+OK", "-ERR request exceeds...", "$1 1")
}

func TestMaxClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, Options{MaxClients: 1})
		first := c.connect("a").send("PING").want("+PONG")
		c.connect("a").want("-ERR max number of clients reached")
		c.connect("d").send("SET b 1").want("+OK") // Other nodes do not count.
		first.socket.Close()
		synctest.Wait()
		c.connect("a").send("PING").want("+PONG")
	})
}

func TestShutdownAnswersWhatItHasRead(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		c.chains[1].hold()
		idle, busy := c.connect("a"), c.connect("a").send("SET b 1", "SET a 1")
		c.chains[1].wantWaiting(t, 1, 0)
		stopped := make(chan error)
		go func() { stopped <- c.nodes["a"].server.Shutdown(t.Context()) }()
		idle.want("EOF")
		c.chains[0].commit()
		c.chains[1].commit()
		busy.want("+OK", "+OK", "EOF")
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
}

func TestShutdownCutsAClientThatDoesNotRead(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("PING")
		synctest.Wait() // for the request to be read
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		if err := c.nodes["a"].server.Shutdown(ctx); err != context.DeadlineExceeded || time.Since(start) != time.Second {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestStatsTellWritesThatSucceed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		socket := c.pipe("a")
		go io.Copy(io.Discard, socket)
		socket.Write([]byte("SET k word\nINCR k\nGET k\n"))
		time.Sleep(time.Second)
		if stats := c.nodes["a"].server.Stats(); stats.Writes != 2 || stats.Written != 1 {
			t.Errorf("%+v", stats)
		}
	})
}

func TestStatsFindTheHotKey(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		socket := c.pipe("a")
		go io.Copy(io.Discard, socket)
		const pairs = 20_000
		var requests []byte
		for i := range pairs {
			requests = fmt.Appendf(requests, "GET hot\nGET cold%d\n", i)
		}
		socket.Write(requests)
		time.Sleep(traffic.HotKeysWindow)
		stats := c.nodes["a"].server.Stats()
		if stats.Reads != 2*pairs || stats.ReadLatency == (traffic.Histogram{}) || len(stats.HotKeys) != 1 || stats.HotKeys[0].Key != "hot" {
			t.Fatalf("%+v", stats)
		}
		if share := stats.HotKeys[0].Rate * traffic.HotKeysWindow.Seconds() / pairs; share < 0.5 || share > 1.5 {
			t.Errorf("the estimate is %.2f of the true rate", share)
		}
	})
}

// Each client pipelines INCRs and GETs of counters of its own, while heads move, links
// break and leases lapse. Every reply must fit with all the replies before it.
func TestOrderHoldsThroughChanges(t *testing.T) {
	checkOrderThroughChanges(t, func(key string, write bool) string { return map[bool]string{true: "INCR ", false: "GET "}[write] + key })
}

// The same, with requests that outgrow their room, and so are paused, resumed, dropped and run again.
func TestOrderHoldsThroughChangesWithLargeReplies(t *testing.T) {
	checkOrderThroughChanges(t, func(key string, write bool) string {
		filler := key[:len("{a}")] + []string{"none", "none", "none", "none", "medium", "large"}[rand.N(6)]
		if write {
			return fmt.Sprintf("PICKET.EXEC 0 2 GET %[1]s 2 GET %[1]s 2 INCR %s", filler, key)
		}
		return fmt.Sprintf("MGET %[1]s %[1]s %[1]s %s", filler, key)
	})
}

// checkOrderThroughChanges needs requests whose replies end in the counter's value.
func checkOrderThroughChanges(t *testing.T, request func(key string, write bool) string) {
	c := newCluster(t, Options{})
	for _, tag := range []string{"{a}", "{b}"} {
		c.connect("a").send("SET "+tag+"medium "+mib[:1000], "SET "+tag+"large "+mib[:40_000]).want("+OK", "+OK")
	}
	names := []string{"a", "b", "c", "d"}
	var changes atomic.Int64
	var clients, faults sync.WaitGroup
	for i := range 8 {
		client := newClient(t, c.dial(names[i%4]))
		clients.Go(func() {
			counters := []*counter{{key: fmt.Sprint("{a}", i)}, {key: fmt.Sprint("{b}", i)}}
			sent, checked := 0, 0
			for (sent < 500 || changes.Load() < 50) && !t.Failed() {
				size := 1 + rand.N(20)
				sent, checked = sent+size, checked+checkBatch(t, client, counters, size, request)
				if client.broken {
					client = newClient(t, c.dial(names[i%4]))
				}
			}
			if checked < sent/2 {
				t.Errorf("only %d of %d requests succeeded", checked, sent)
			}
		})
	}
	ctx, stop := context.WithCancel(t.Context())
	for _, chain := range c.chains {
		chain.hold()
	}
	faults.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Microsecond) {
			switch chain := c.chains[rand.N(2)]; rand.N(30) {
			case 0:
				order := rand.Perm(3)
				chain.setMembers(names[order[0]], names[order[1]])
				changes.Add(1)
			case 1, 2:
				c.tell(names[rand.N(4)])
			case 3:
				c.nodes[names[rand.N(3)]].cut(false)
			case 4:
				chain.unconfirm.Store(3)
			default:
				chain.commit()
			}
		}
	})
	clients.Wait()
	stop()
	faults.Wait()
	c.wantNothingHeld()
}

// counter is what a client can know of a key that only it increments.
type counter struct {
	key         string
	least, most int
}

func isStreamed(request string) bool {
	return strings.HasPrefix(request, "MGET") && strings.Contains(request, "large")
}

func checkBatch(t *testing.T, client *client, counters []*counter, size int, request func(string, bool) string) (checked int) {
	var requests []string
	var targets []*counter
	for range size {
		target := counters[rand.N(len(counters))]
		requests, targets = append(requests, request(target.key, rand.N(2) == 0)), append(targets, target)
	}
	client.send(requests...)
	for i, target := range targets {
		reply, write := client.reply(), strings.Contains(requests[i], "INCR")
		// Only half of a streamed reply may cost the connection, and with it the replies that were not yet read.
		closed := reply == "EOF" || strings.HasSuffix(reply, "connection reset by peer") // if some of its input was unread
		client.broken = client.broken || closed && slices.ContainsFunc(requests[i:], isStreamed)
		if client.broken && !write || !client.broken && strings.HasPrefix(reply, "-UNAVAILABLE") {
			continue
		}
		if write && (client.broken || strings.HasPrefix(reply, "-INDOUBT")) {
			target.most++
			continue
		}
		if write {
			target.least, target.most = target.least+1, target.most+1
		}
		n, err := strconv.Atoi(reply[strings.LastIndexAny(reply, ": ")+1:])
		if !strings.HasSuffix(reply, "$-1") && err != nil || n < target.least || n > target.most {
			t.Errorf("request %d of %q got %.200q, want %d to %d", i+1, requests, reply, target.least, target.most)
			return checked
		}
		target.least = n
		checked++
	}
	for _, target := range counters {
		if target.most > target.least { // A write in doubt may land at any time, and would blunt the check.
			*target = counter{key: fmt.Sprint(target.key[:len("{a}")], rand.Uint64())}
		}
	}
	return checked
}

// Replies are built in pooled buffers, and one that goes back too early shows a client another's data.
func TestLargeRepliesOfDifferentClientsDoNotMix(t *testing.T) {
	c := newCluster(t, Options{})
	var clients sync.WaitGroup
	for i := range 8 {
		client := c.connect("a")
		clients.Go(func() {
			digit := fmt.Sprint(i)
			client.send("SET {b}" + digit + " " + strings.Repeat(digit, 60_000)).want("+OK")
			small, large := strings.Repeat(digit, 60_000), strings.Repeat(digit, 135_000)
			for range 20 {
				client.socket.Write(slices.Concat(bytes.Repeat(encode("GET", "{b}"+digit), 3), encode("ECHO", large)))
				for _, text := range []string{small, small, small, large} {
					if reply := client.reply(); !strings.HasSuffix(reply, " "+text) {
						t.Errorf("client %d got %.100q", i, strings.ReplaceAll(reply, digit, ""))
						return
					}
				}
			}
		})
	}
	clients.Wait()
}
