package drill

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const ordinaryWait = 1500 * time.Millisecond

// ordinary is a client that asks for little, and never retries. It has no cluster
// mode, so most of its writes are forwarded, on the same links as everyone else's.
type ordinary struct {
	*line
	run            *run
	name           string
	reads, writes  latencies
	served, prompt history.Finding
}

// beside runs some load with two ordinary clients on each node, and holds the cluster to serving all their requests.
func (r *run) beside(name string, load func()) {
	clients := make([]*ordinary, 2*len(r.nodes()))
	for i := range clients {
		clients[i] = &ordinary{line: r.dial(r.nodes()[i/2]), run: r, name: fmt.Sprint(r.random.Uint64()), reads: newLatencies(), writes: newLatencies()}
	}
	stop := r.background(func(ctx context.Context) {
		var shopping sync.WaitGroup
		for _, c := range clients {
			shopping.Go(func() { c.shop(ctx) })
		}
		shopping.Wait()
	})
	load()
	stop()

	reads, writes, failures := newLatencies(), newLatencies(), 0
	for _, c := range clients {
		c.Close()
		reads.Merge(c.reads.Histogram)
		writes.Merge(c.writes.Histogram)
		failures += c.served.Failures
		addCases(r.claim(history.Recovers, "beside %s, ordinary clients get no error, and their writes keep their order", name), &c.served)
		if r.options.Aims {
			addCases(r.claim(history.Recovers, "beside %s, an ordinary client never waits for over %v", name, ordinaryWait), &c.prompt)
		}
	}
	r.figure("Ordinary clients beside "+name, "%d errors, %d purchases; median, p99 and worst: reads %.1f, %.1f and %.0f ms, purchases %.1f, %.1f and %.0f ms",
		failures, writes.TotalCount(), reads.ms(50), reads.ms(99), reads.ms(100), writes.ms(50), writes.ms(99), writes.ms(100))
}

func (r *run) dial(node *cluster.Process) *line {
	l, err := dialLine(node)
	r.must(err)
	r.onClose(func() { l.Close() })
	return l
}

// shop has one new player after another make a purchase and read their wallet. Every tenth sends a short pipeline too.
func (c *ordinary) shop(ctx context.Context) {
	for n := 0; wait.Sleep(ctx, 2*time.Millisecond); n++ {
		key := fmt.Sprintf("{%s:%d}", c.name, n)
		if c.expect(c.writes, "*2\r\n:5\r\n:1\r\n", "TXN", key, key, "3", "INCRBY", key, "5", "4", "HINCRBY", key+"bag", "sword", "1") {
			c.expect(c.reads, "$1\r\n5\r\n", "GET", key)
		}
		if n%10 == 0 {
			c.overwrite(key)
		}
	}
}

func (c *ordinary) expect(times latencies, want string, words ...string) bool {
	began := history.Now()
	reply, err := c.ask(encode(words...))
	took := history.Now().Sub(began)
	times.add(took, 1)
	c.prompt.Case(c.run.inTime(began, took, ordinaryWait), "%s took %v", words[0], took)
	c.served.Case(reply == want, "%s got %q (%v)", words[0], reply, err)
	return reply == want
}

// overwrite pipelines ten values of one key, and each must replace the one before it.
func (c *ordinary) overwrite(key string) {
	var requests [][]byte
	for i := range 10 {
		requests = append(requests, encode("SET", key+"order", strconv.Itoa(i), "GET"))
	}
	err := c.send(slices.Concat(requests...))
	for i := 0; i < len(requests) && err == nil; i++ {
		var reply []byte
		want := "$-1\r\n"
		if i > 0 {
			want = fmt.Sprintf("$1\r\n%d\r\n", i-1)
		}
		reply, err = c.receive()
		c.served.Case(string(reply) == want, "write %d of a pipeline got %q (%v)", i, reply, err)
	}
}
