package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/server/throttle"
	"github.com/tallow-arcade/picket/internal/sys/wait"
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

// eachRoute runs a test on the head of chain 0, and on a node that forwards to it.
func eachRoute(t *testing.T, test func(t *testing.T, c *cluster, node string)) {
	for _, node := range []string{"a", "d"} {
		t.Run(node, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				c.chains[0].setMembers("a")
				c.tell("a", "d")
				test(t, c, node)
				c.wantNothingHeld()
			})
		})
	}
}

// wantNothingHeld ends all connections, and checks that the nodes have all their shares back.
func (c *cluster) wantNothingHeld() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, name := range []string{"d", "c", "b", "a"} {
		server := c.nodes[name].server
		server.Shutdown(ctx)
		got := append(free(server.shared.Budget), server.shared.Window.Free())
		want := append(free(resp.NewBudget(nil)), server.shared.Window.Size())
		if !slices.Equal(got, want) {
			c.t.Errorf("node %s has %v free, want %v", name, got, want)
		}
	}
}

func free(b *resp.Budget) []int {
	parts := []int{int(b.Queued.Free()), int(b.Unread.Free())}
	for _, memory := range []*wait.Semaphore{b.Openings, b.Requests, b.Words[0], b.Words[1], b.Words[2], b.Transactions, b.Overdraft, b.Replies, b.Relays, b.Streams, b.BriefStreams, b.Results} {
		parts = append(parts, memory.Free())
	}
	return parts
}

// pour sends requests for as long as the node takes to read them.
func (c *client) pour(requests ...[]byte) *client {
	go c.socket.Write(slices.Concat(requests...))
	synctest.Wait()
	return c
}

var mib = strings.Repeat("x", command.MaxValue)

func TestSaversTakeTurnsAndPurchasesDoNotWait(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const savers, saves, size = 20, 30, 50_000
		f := c.chains[0]
		f.hold()
		var clients sync.WaitGroup
		var saved [savers]atomic.Int64
		for i := range savers {
			client := c.connect(node).pour(bytes.Repeat(encode("SET", "{b}save", mib[:size]), saves))
			clients.Go(func() {
				for range saves {
					client.want("+OK")
					saved[i].Add(1)
				}
			})
		}
		buyer := c.connect(node)
		for round := 1; len(f.writes) > 0; round++ {
			buyer.send("INCR b")
			if synctest.Wait(); len(f.effects) > throttle.WriteWindow+2*size {
				t.Fatalf("%d bytes are under way", len(f.effects))
			}
			f.commit()
			buyer.want(fmt.Sprint(":", round))
			synctest.Wait()
			for i := range saved {
				if lead := saved[i].Load() - saved[savers-1].Load(); lead > saves/2 || lead < -saves/2 {
					t.Fatalf("saver %d is %d saves ahead of the last", i, lead)
				}
			}
		}
		clients.Wait()
	})
}

func TestTheWindowIsAsLargeAsPurchasesCanAfford(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, window := c.chains[0], c.nodes["a"].server.shared.Window
		f.hold()
		saver, buyer := c.connect("a"), c.connect("a")
		go io.Copy(io.Discard, saver.socket)
		go func() {
			for save, err := encode("SET", "{b}save", medium), error(nil); err == nil; {
				_, err = saver.socket.Write(save)
			}
		}()
		buy := func(times int, takes time.Duration) {
			for range times {
				buyer.send("INCR b")
				time.Sleep(takes)
				f.commit()
				buyer.want(":...")
			}
		}
		if buy(60, 15*time.Millisecond); window.Size() < 4*throttle.WriteWindow {
			t.Errorf("with purchases in time, the window has grown only to %d", window.Size())
		}
		if buy(6, 40*time.Millisecond); window.Size() > throttle.WriteWindow {
			t.Errorf("with purchases late, the window is still %d", window.Size())
		}
		saver.socket.Close()
		f.commit()
	})
}

// Many nodes may be forwarding to one head, and its queue is the sum of their windows.
func TestTheWindowShrinksWhileAnotherHeadIsSlow(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, window := c.chains[0], c.nodes["d"].server.shared.Window
		f.locked(func() { f.backlogged = true })
		for range 4 {
			client := c.connect("d").pour(bytes.Repeat(encode("INCR", "b"), 10_000))
			go io.Copy(io.Discard, client.socket)
		}
		run := func(perSecond int) {
			for range 300 {
				time.Sleep(10 * time.Millisecond)
				f.runBacklog(perSecond / 100)
			}
		}
		if run(300); window.Size() > throttle.WriteWindow/4 {
			t.Errorf("with a slow head, the window is %d", window.Size())
		}
		if run(10_000); window.Size() < throttle.WriteWindow {
			t.Errorf("with that over, the window is %d", window.Size())
		}
		f.locked(func() { f.backlogged = false })
		f.runBacklog(1 << 30)
	})
}

// While syncs are slow, the rate is the window over the latency. A smaller window would only add a queue in front of it.
func TestTheWindowDoesNotShrinkForSlowCommits(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, window := c.chains[0], c.nodes["a"].server.shared.Window
		f.hold()
		for range 4 {
			client := c.connect("a").pour(bytes.Repeat(encode("INCR", "b"), 2000))
			go io.Copy(io.Discard, client.socket)
		}
		for range 5 {
			time.Sleep(400 * time.Millisecond)
			f.commit()
		}
		if synctest.Wait(); window.Size() < throttle.WriteWindow {
			t.Errorf("the window is %d", window.Size())
		}
		f.locked(func() { f.held = false })
		f.commit()
	})
}

// Were each to have its full allowance, the head's queue would grow with their number. Clients would then
// time out and connect again, which adds to it, and the node would never recover.
func TestManyWritersShareTheirAllowance(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const writers, writes, size = 500, 20, 1000
		f := c.chains[0]
		f.hold()
		var clients sync.WaitGroup
		for range writers {
			client := c.connect("a").pour(bytes.Repeat(encode("SET", "b", mib[:size]), writes))
			clients.Go(func() { client.want(slices.Repeat([]string{"+OK"}, writes)...) })
		}
		f.commit()
		synctest.Wait()
		if len(f.writes) < writers || len(f.effects) > 5*throttle.WriteWindow {
			t.Errorf("%d writes of %d bytes in all are under way", len(f.writes), len(f.effects))
		}
		for ; len(f.writes) > 0; synctest.Wait() {
			f.commit()
		}
		clients.Wait()
	})
}

func TestAQueueThatMovesFailsNothing(t *testing.T) { // W7
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		c.chains[0].hold()
		c.chains[0].moving.Store(true)
		client := c.connect(node).send("INCR b", "GET b", "INCR b")
		time.Sleep(time.Minute)
		c.chains[0].commit()
		client.want(":1", "$1 1", ":2")
	})
}

//ci:long
func TestRepliesOfAnySizeKeepTheirPlaceAmongWrites(t *testing.T) {
	for _, size := range []int{3000, 100_000, 530_000, 560_000, len(mib)} {
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			value := fmt.Sprintf("$%d %s", size, mib[:size])
			client := c.connect(node).pour(encode("SET", "b", mib[:size])).want("+OK")
			var requests, replies []string
			for i := 1; i < 8; i += 2 {
				requests = append(requests, "INCR {b}n", "MGET b {b}n b", "INCR {b}n", "SET b 1 NX GET", "GET a", "GET b",
					"MULTI", "GET b", "PING", "GET {b}n", "GET b", "EXEC")
				replies = append(replies, fmt.Sprint(":", i), fmt.Sprintf("*3 %s $1 %d %[1]s", value, i), fmt.Sprint(":", i+1), value, "$-1", value,
					"+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", fmt.Sprintf("*4 %s +PONG $1 %d %[1]s", value, i+1))
			}
			c.chains[0].hold()
			client.pour([]byte(strings.Join(requests, "\n") + "\n"))
			c.chains[0].locked(func() { c.chains[0].held = false })
			c.chains[0].commit()
			client.want(replies...)
		})
	}
}

// hugeRead has a reply that is larger than an output buffer can be.
func hugeRead() []byte {
	return encode(append([]string{"MGET"}, slices.Repeat([]string{"b"}, 70)...)...)
}

func TestAStreamedReplyIsOfOneInstantAndHoldsUpNobodyElse(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		other := c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		slow := c.connect(node).pour(hugeRead(), encode("INCR", "{b}n"))
		time.Sleep(resp.StallLimit / 2)
		if stats := c.nodes[node].server.Stats(); stats.BufferedBytes > 66<<20 || stats.BufferedBytes < 60<<20 {
			t.Errorf("%d bytes are unread", stats.BufferedBytes)
		}
		other.send("GET b", "SET b new", "GET {b}n").want("$1048576 x...", "+OK", "$-1")
		slow.want("*70"+strings.Repeat(" $1048576 "+mib, 70), ":1")
	})
}

func TestHalfAReplyIsNeverFollowedByAnother(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].setMembers("a")
		c.tell("a", "d")
		slow := c.connect("d").pour(encode("SET", "b", mib)).want("+OK").pour(hugeRead(), encode("PING"))
		c.nodes["a"].cut(false)
		slow.want("EOF")
		c.wantNothingHeld()
	})
}

func TestAStreamThatMeetsDamageIsNotPassedOffAsWhole(t *testing.T) { // D1
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		slow := c.connect(node).pour(encode("SET", "b", mib)).want("+OK").pour(hugeRead(), bytes.Repeat(encode("PING"), 100))
		c.chains[0].damaged.Store(true)
		slow.want("EOF")
	})
}

func TestAWholeLargeReplyChecksTheLease(t *testing.T) { // R1
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		client := c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		c.chains[0].hold()
		c.chains[0].unconfirm.Store(1)
		client.send("GET b")
		c.chains[0].wantWaiting(t, 0, 1)
		c.chains[0].commit()
		client.want("$1048576 " + mib)
	})
}

func TestAStreamChecksTheLeaseBeforeItsFirstPiece(t *testing.T) { // R1
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		client := c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		c.chains[0].hold()
		c.chains[0].unconfirm.Store(1)
		client.send("MGET b b")
		c.chains[0].wantWaiting(t, 0, 1)
		c.chains[0].commit()
		client.want("*2" + strings.Repeat(" $1048576 "+mib, 2))
	})
}

// medium is about the largest value whose reply needs no claim.
var medium = mib[:60_000]

func TestRepliesDoNotPileUpBehindAWrite(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const reads = 400
		client, server := c.connect("a").pour(encode("SET", "a", medium)).want("+OK"), c.nodes["a"].server
		c.chains[0].hold()
		client.pour(encode("SET", "b", "1"), bytes.Repeat(encode("GET", "a"), reads))
		if queued := server.Stats().QueuedBytes; queued < 1<<20 || queued > 5<<20 {
			t.Errorf("%d bytes of replies wait behind the write", queued)
		}
		c.chains[0].commit()
		client.want("+OK").want(slices.Repeat([]string{"$60000 x..."}, reads)...)
	})
}

func TestWithNoMemoryToSpareAQueueIsShort(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const writes = 100
		server := c.nodes[node].server
		server.shared.Budget.Queued.Used.Add(1 << 30)
		c.chains[0].hold()
		client := c.connect(node).pour(bytes.Repeat(encode("SET", "b", mib[:1000]), writes))
		for left := writes; left > 0; {
			synctest.Wait()
			waiting := len(c.chains[0].writes)
			if queued := server.Stats().QueuedBytes; waiting == 0 || queued > 36<<10 {
				t.Fatalf("%d writes are under way, and %d bytes queued", waiting, queued)
			}
			c.chains[0].commit()
			client.want(slices.Repeat([]string{"+OK"}, waiting)...)
			left -= waiting
		}
		server.shared.Budget.Queued.Used.Add(-1 << 30)
	})
}

//ci:long
func TestAClientThatDoesNotReadIsHeldBack(t *testing.T) {
	for _, value := range []string{medium, mib[:960_000]} { // Small and large replies take different paths.
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			const limit = 64 << 20
			reads, beyond := limit*3/2/len(value), int64(1<<20)
			if node == "d" { // The replies to the reads that it has forwarded, a queue's share of 4 MiB, are yet to come.
				beyond += 4 << 20
			}
			client := c.connect(node).pour(encode("SET", "b", value)).want("+OK").pour(bytes.Repeat(encode("GET", "b"), reads), encode("INCR", "{b}n"))
			time.Sleep(resp.StallLimit / 2)
			if unread := c.nodes[node].server.Stats().BufferedBytes; unread < limit || unread > limit+beyond {
				t.Errorf("%d bytes of replies are unread, and the limit is %d", unread, limit)
			}
			c.connect(node).send("GET {b}n").want("$-1")
			client.want(slices.Repeat([]string{fmt.Sprintf("$%d x...", len(value))}, reads)...).want(":1")
		})
	}
}

func TestAClientThatReadsNothingIsCutOffEvenWithMemoryToSpare(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		server, deaf := c.nodes["a"].server, c.connect("a").send("PING")
		if time.Sleep(resp.StallLimit - time.Second); server.Stats().Stalled != 0 {
			t.Error("it was cut off early")
		}
		if time.Sleep(2 * time.Second); server.Stats().Stalled != 1 || server.Stats().BufferedBytes != 0 {
			t.Errorf("it has not been cut off: %d bytes are unread", server.Stats().BufferedBytes)
		}
		deaf.want("EOF")
	})
}

func TestOnlyAClientThatHasStoppedIsCutOff(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		server, save := c.nodes[node].server, encode("SET", "{b}save", mib)
		c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		deaf, mute := c.connect(node).send("GET b"), c.connect(node).pour(save[:len(save)/2])
		steady, idle := c.connect(node).send("GET b"), c.connect(node)
		var slowly sync.WaitGroup
		slowly.Go(func() {
			for piece := range slices.Chunk(save, resp.Small) {
				time.Sleep(resp.StallLimitWhenShort / 2)
				steady.socket.Write(piece)
			}
		})
		slowly.Go(func() { io.Copy(io.Discard, pace{steady.socket}) })
		time.Sleep(2 * resp.StallLimitWhenShort)
		if n := server.Stats().Stalled; n != 0 {
			t.Errorf("%d clients were cut off while nobody needed their memory", n)
		}
		server.shared.Budget.Unread.Used.Add(1 << 30)
		time.Sleep(resp.StallLimit)
		server.shared.Budget.Unread.Used.Add(-1 << 30)
		if n := server.Stats().Stalled; n != 2 {
			t.Errorf("%d clients were cut off, want 2", n)
		}
		deaf.want("EOF")
		mute.want("EOF")
		idle.send("STRLEN {b}save").want(":1048576")
		steady.socket.Close()
		slowly.Wait()
	})
}

// pace reads at twice the speed that counts as progress when memory is short.
type pace struct{ io.Reader }

func (p pace) Read(buffer []byte) (int, error) {
	const step = resp.Small / 8
	time.Sleep(resp.StallLimitWhenShort / 16)
	return p.Reader.Read(buffer[:step])
}

func TestWithNoMemoryToSpareLargeRequestsWaitAndSmallOnesGoOn(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		budget := c.nodes[node].server.shared.Budget
		var others []*wait.Claim
		for _, memory := range []*wait.Semaphore{budget.Requests, budget.Replies, budget.Relays} {
			others = append(others, memory.NewClaim(nil))
			others[len(others)-1].Take(memory.Free())
		}
		budget.Queued.Used.Add(1 << 30)
		reader, swapper := c.connect(node).send("GET b", "GET b"), c.connect(node).send("SET b 1 NX GET")
		writer := c.connect(node).pour(encode("SET", "{b}other", mib))
		c.connect(node).pour(bytes.Repeat([]byte("INCR {b}n\nGET a\n"), 100)).want(slices.Repeat([]string{":...", "$-1"}, 100)...)
		time.Sleep(time.Minute)
		c.connect(node).send("EXISTS {b}other").want(":0")
		synctest.Wait()
		if unread := c.nodes[node].server.Stats().BufferedBytes; unread > 0 {
			t.Errorf("%d bytes of large replies were made", unread)
		}
		for _, claim := range others {
			claim.Release()
		}
		budget.Queued.Used.Add(-1 << 30)
		reader.want("$1048576 x...", "$1048576 x...")
		swapper.want("$1048576 x...")
		writer.want("+OK")
	})
}

func TestSlowReadersOfHugeRepliesHoldUpNoSave(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		server := c.nodes[node].server
		other := c.connect(node).pour(encode("SET", "b", mib), encode("SET", "{b}save", mib[:100_000])).want("+OK", "+OK")
		server.shared.Budget.Unread.Used.Add(1 << 30) // So each has only one piece unread.
		defer server.shared.Budget.Unread.Used.Add(-1 << 30)
		var slowly sync.WaitGroup
		defer slowly.Wait()
		for range 30 {
			slow := c.connect(node).pour(hugeRead())
			defer slow.socket.Close()
			slowly.Go(func() { io.Copy(io.Discard, pace{slow.socket}) })
		}
		began := time.Now()
		other.send("GET {b}save", "GET b", "MGET {b}save {b}save", "SET b 1 NX GET").
			want("$100000 x...", "$1048576 "+mib, "*2"+strings.Repeat(" $100000 "+mib[:100_000], 2), "$1048576 "+mib)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the saves took %v", waited)
		}
		if time.Sleep(2 * resp.StallLimitWhenShort); server.Stats().Stalled > 0 {
			t.Error("a client that reads steadily was cut off")
		}
	})
}

func TestOpenTransactionsHoldUpNoSave(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		var idle []*client
		for range 50 {
			client := c.connect(node).pour(encode("MULTI"), encode("SET", "b", mib[:200_000]))
			go io.Copy(io.Discard, client.socket)
			idle = append(idle, client)
		}
		began := time.Now()
		// The size of the second is not known until its end.
		c.connect(node).pour(encode("SET", "b", mib), encode("SET", "b", mib, "NX")).want("+OK", "$-1")
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the saves took %v", waited)
		}
		for _, client := range idle {
			client.socket.Close()
		}
	})
}

//ci:long
func TestSlowReadersHoldUpAnotherStreamForOnePieceAtMost(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const pieceTakes = command.MaxValue / (2 * resp.Small) * resp.StallLimitWhenShort
		server := c.nodes[node].server
		other := c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		server.shared.Budget.Unread.Used.Add(1 << 30) // So each has only one piece unread.
		defer server.shared.Budget.Unread.Used.Add(-1 << 30)
		var slowly sync.WaitGroup
		defer slowly.Wait()
		before := liveBytes()
		for range 55 {
			slow := c.connect(node).pour(hugeRead())
			defer slow.socket.Close()
			slowly.Go(func() { io.Copy(io.Discard, pace{slow.socket}) })
		}
		if held := liveBytes() - before; held > (48+55+10)<<20 { // the pieces, the fake's copies, and a little
			t.Errorf("the streams hold %d MiB", held>>20)
		}
		began := time.Now()
		other.send("MGET b b").want("*2" + strings.Repeat(" $1048576 "+mib, 2))
		if waited := time.Since(began); waited > 4*pieceTakes { // It has a first try, two pieces and an end.
			t.Errorf("the reply took %v", waited)
		}
		if server.Stats().Stalled > 0 {
			t.Error("a client that reads steadily was cut off")
		}
	})
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

//ci:long
func TestIdleTransactionsHoldUpALargeOneOnlyUntilTheyAreCutOff(t *testing.T) {
	for size, longest := range map[int]time.Duration{200_000: 0, len(mib): 5 * resp.StallLimitWhenShort} {
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			for range 50 {
				idle := c.connect(node).pour(encode("MULTI"), encode("SET", "b", mib[:size]))
				defer idle.socket.Close()
				go io.Copy(io.Discard, idle.socket)
			}
			began, save := time.Now(), encode("SET", "b", mib)
			c.connect(node).pour(encode("MULTI"), save, save, save, encode("EXEC")).want("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*3 +OK +OK +OK")
			if waited := time.Since(began); waited > longest {
				t.Errorf("beside transactions of %d bytes, it took %v", size, waited)
			}
		})
	}
}

// Each holds a part of what it needs, and together they need several times the memory that there is.
func TestLargeTransactionsDoNotWaitForEachOtherForEver(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		var clients sync.WaitGroup
		for range 60 {
			client, save := c.connect("a"), encode("SET", "b", mib[:500_000])
			clients.Go(func() {
				for _, request := range [][]byte{encode("MULTI"), save, save, save, save} {
					client.socket.Write(request)
					client.want("+...")
					time.Sleep(10 * time.Millisecond)
				}
				client.send("EXEC").want("*4...")
			})
		}
		clients.Wait()
	})
}

func TestAPageOfAScanWaitsForItsMemory(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		relays := c.nodes["a"].server.shared.Budget.Relays
		others := relays.NewClaim(nil)
		others.Take(relays.Free())
		client := c.connect("a").send("SET b 1", "KEYS *").want("+OK")
		time.AfterFunc(10*time.Second, others.Release)
		began := time.Now()
		if client.want("*1 $1 b"); time.Since(began) != 10*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		c.wantNothingHeld()
	})
}

func TestAHeadWithNoMemoryToSpareLeavesALinkUnreadAndAlive(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const writes = 300
		f, head := c.chains[0], c.nodes["a"].server
		head.shared.Budget.Queued.Used.Add(1 << 30)
		f.hold()
		f.moving.Store(true)
		client := c.connect("d").pour(bytes.Repeat(encode("SET", "b", mib[:100]), writes))
		time.Sleep(10 * time.Second)
		if queued := head.Stats().QueuedBytes; queued > 36<<10 {
			t.Errorf("the head has queued %d bytes", queued)
		}
		f.locked(func() { f.held = false })
		f.commit()
		client.want(slices.Repeat([]string{"+OK"}, writes)...)
		head.shared.Budget.Queued.Used.Add(-1 << 30)
		c.wantNothingHeld()
	})
}

func TestAPausedCallDoesNotOpenItsLinkToAllElse(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const writes = 300
		f, head := c.chains[0], c.nodes["a"].server
		c.connect("d").pour(encode("SET", "{b}large", mib)).want("+OK")
		relays := c.nodes["d"].server.shared.Budget.Relays
		others := relays.NewClaim(nil)
		others.Take(relays.Free())
		paused := c.connect("d").send("GETDEL {b}large") // Its node has no room for the reply.
		synctest.Wait()

		head.shared.Budget.Queued.Used.Add(1 << 30)
		f.hold()
		f.moving.Store(true)
		client := c.connect("d").pour(bytes.Repeat(encode("SET", "b", mib[:100]), writes))
		time.Sleep(10 * time.Second)
		if queued := head.Stats().QueuedBytes; queued > 128<<10 {
			t.Errorf("the head has queued %d bytes", queued)
		}
		others.Release() // The note that says so is behind the writes.
		f.locked(func() { f.held = false })
		f.commit()
		client.want(slices.Repeat([]string{"+OK"}, writes)...)
		paused.want("$1048576 x...")
		head.shared.Budget.Queued.Used.Add(-1 << 30)
		c.wantNothingHeld()
	})
}

// Load is never a reason to refuse, and the streams that wait must hold nothing that the open ones need in order to end.
//
//ci:long
func TestStreamsBeyondTheLimitWaitTheirTurn(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		budget := c.nodes["a"].server.shared.Budget
		for _, streams := range []*wait.Semaphore{budget.Streams, budget.BriefStreams} {
			others := streams.NewClaim(nil)
			others.Take(streams.Free() - 1) // So one at a time is open.
			defer others.Release()
		}
		var clients sync.WaitGroup
		for range 40 {
			client := c.connect(node)
			clients.Go(func() { client.send("MGET b b b").want("*3" + strings.Repeat(" $1048576 "+mib, 3)) })
		}
		clients.Wait()
	})
}

func TestABriefStreamDoesNotWaitForLongOnesToEnd(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		streams := c.nodes["a"].server.shared.Budget.Streams
		others := streams.NewClaim(nil)
		others.Take(streams.Free())
		defer others.Release()
		waiting := c.connect(node).send("MGET" + strings.Repeat(" b", 12))
		synctest.Wait()
		c.connect(node).send("MGET b b b").want("*3" + strings.Repeat(" $1048576 "+mib, 3))
		if !streams.Contended() {
			t.Error("the long one has not waited its turn")
		}
		others.Release()
		waiting.want("*12" + strings.Repeat(" $1048576 "+mib, 12))
	})
}
