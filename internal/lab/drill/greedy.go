package drill

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var greedy = Drill{
	Name:    "greedy",
	Summary: "Run each kind of greedy client beside ordinary ones",
	nodes:   5,
	rate:    2000,
	script: func(r *run) {
		before, began := r.status(), history.Now()
		r.beside("nobody", func() { r.wait(greedFor) })
		for _, kind := range []func(*run) greed{saves, coldWrites, getFlood, largeValues, largeHashes, oneCounter, hugeSet} {
			g := kind(r)
			r.beside(g.name, func() { r.indulge(g) })
		}
		r.beside("stalled requests", r.stallInsideRequests)
		expectBoundedMemory(r)
		r.expectNoRemoval("no view changes", before)
		r.expectService(r.claim(history.Recovers, "every chain serves with no error throughout"), everyChain(before), began)
	},
}

const greedFor = 4 * time.Second

// greed is some connections that each keep a deep pipeline full.
type greed struct {
	name               string
	connections, depth int
	// via is the nodes that they connect to, in turn.
	via group
	// exchange returns a connection's nth request, and how its reply must start. It is called twice for each, from several goroutines.
	exchange func(connection, n int) (request []byte, reply string)
	// requests, if set, is how many each connection sends. Otherwise they send for greedFor.
	requests int
}

func saves(r *run) greed {
	save := strings.Repeat("s", 50_000)
	return greed{name: "saves of 50 KB", connections: 20, depth: 256, via: r.nodes(), exchange: func(connection, n int) ([]byte, string) {
		return encode("SET", fmt.Sprint("save:", connection, ":", n%100), save), "+OK"
	}}
}

// coldWrites changes keys that are twice the size of the cache, so that the heads have to read their disks.
func coldWrites(r *run) greed {
	const connections, size = 16, 900
	const keys = 2 * cacheMiB << 20 / size / connections
	key := func(connection, n int) string { return fmt.Sprint("cold:", connection, ":", n%keys) }
	padding := strings.Repeat("p", size)
	r.prepare(greed{connections: connections, requests: keys, exchange: func(connection, n int) ([]byte, string) {
		return encode("HSET", key(connection, n), "padding", padding), ":"
	}})
	return greed{name: "writes that miss the cache", connections: connections, depth: 2000, via: r.nodes(), exchange: func(connection, n int) ([]byte, string) {
		return encode("HINCRBY", key(connection, n), "count", "1"), fmt.Sprintf(":%d\r", 1+n/keys)
	}}
}

func getFlood(r *run) greed {
	get := encode("GET", "absent")
	return greed{name: "a flood of GETs", connections: 16, depth: 20_000, via: r.nodes()[:1], exchange: func(int, int) ([]byte, string) {
		return get, "$-1"
	}}
}

func largeValues(r *run) greed {
	r.prepare(greed{connections: 1, requests: 1, exchange: func(int, int) ([]byte, string) {
		return encode("SET", "large", strings.Repeat("v", 1<<20)), "+OK"
	}})
	return greed{name: "GETs of 1 MiB", connections: 4, depth: 200, via: r.nodes()[:1], exchange: func(int, int) ([]byte, string) {
		return encode("GET", "large"), "$1048576\r"
	}}
}

func largeHashes(r *run) greed {
	r.fill("HSET", "hash", 60_000)
	return greed{name: "HGETALLs of 30,000 fields", connections: 1, depth: 2000, requests: 2000, via: r.nodes()[:1], exchange: func(int, int) ([]byte, string) {
		return encode("HGETALL", "hash"), "*60000\r"
	}}
}

func oneCounter(r *run) greed {
	const increments = 200_000
	return greed{name: "INCRs of one key", connections: 1, depth: increments, requests: increments, via: r.membersOf("counter")[1:], exchange: func(_, n int) ([]byte, string) {
		return encode("INCR", "counter"), fmt.Sprintf(":%d\r", n+1)
	}}
}

// hugeSet has each read follow a write of its slot, and so share a link with everyone's writes.
func hugeSet(r *run) greed {
	r.fill("SADD", "set", 1_000_000)
	return greed{name: "SMEMBERS of a million", connections: 1, depth: 4, via: r.membersOf("set")[1:], exchange: func(_, n int) ([]byte, string) {
		if n%2 == 0 {
			return encode("SET", "{set}other", "v"), "+OK"
		}
		return encode("SMEMBERS", "set"), "*1000000\r"
	}}
}

// fill adds so many numbers to a collection.
func (r *run) fill(command, key string, words int) {
	const each = 500
	r.prepare(greed{connections: 1, requests: words / each, exchange: func(_, n int) ([]byte, string) {
		request := []string{command, key}
		for i := range each {
			request = append(request, strconv.Itoa(n*each+i))
		}
		return encode(request...), ":"
	}})
}

// prepare writes the data that a greedy client needs, in pipelines that are short enough to be no test themselves.
func (r *run) prepare(g greed) {
	g.depth, g.via = 8*g.connections, r.nodes()
	served, _ := r.pour(g)
	addCases(r.claim(history.Tested, "the greedy clients' data was written"), &served)
}

func (r *run) indulge(g greed) {
	r.event(harm, "%s", g.name)
	began := time.Now()
	served, bytes := r.pour(g)
	seconds := time.Since(began).Seconds()
	r.event(cure, "that is over")
	addCases(r.claim(history.Recovers, "%s get no error, and keep their order", g.name), &served)
	r.figure("Greedy: "+g.name, "%d errors; %.0f requests and %.0f MB a second were served",
		served.Failures, float64(served.Cases-served.Failures)/seconds, float64(bytes)/1e6/seconds)
}

// pour runs the connections to their end. It returns how their requests fared, and the bytes of those that were served.
func (r *run) pour(g greed) (served history.Finding, bytes int) {
	var mu sync.Mutex
	var pouring sync.WaitGroup
	for i := range g.connections {
		l := r.dial(g.via[i%len(g.via)])
		l.SetDeadline(time.Now().Add(patience))
		open := make(chan struct{}, g.depth)
		pouring.Go(func() { g.send(l, i, open) })
		pouring.Go(func() {
			own, ownBytes := g.receive(l, i, open)
			mu.Lock()
			defer mu.Unlock()
			addCases(&served, &own)
			bytes += ownBytes
		})
	}
	pouring.Wait()
	return served, bytes
}

// send puts a token in open for each request.
func (g greed) send(l *line, connection int, open chan<- struct{}) {
	defer close(open)
	out, end := bufio.NewWriter(l), time.Now().Add(greedFor)
	defer out.Flush()
	for n := 0; n < g.requests || g.requests == 0 && time.Now().Before(end); n++ {
		if len(open) == cap(open) {
			out.Flush()
		}
		open <- struct{}{}
		request, _ := g.exchange(connection, n)
		if _, err := out.Write(request); err != nil {
			return
		}
	}
}

func (g greed) receive(l *line, connection int, open <-chan struct{}) (served history.Finding, size int) {
	defer l.Close()
	for range open {
		request, want := g.exchange(connection, served.Cases)
		reply, err := l.receive()
		if !bytes.HasPrefix(reply, []byte(want)) {
			served.Case(false, "%.40q got %.100q (%v)", request, reply, err)
			continue
		}
		served.Cases++
		size += len(request) + len(reply)
	}
	return served, size
}

// stallInsideRequests has more clients stop in the middle of a large SET than a node has memory for.
// It must cut some off, and say so.
func (r *run) stallInsideRequests() {
	node, request := r.nodes()[0], encode("SET", "stalled", strings.Repeat("v", 1_000_000))
	r.event(harm, "400 clients of %s stall inside a request", node.Name)
	stop := r.background(func(ctx context.Context) {
		var stalling sync.WaitGroup
		for range 400 {
			stalling.Go(func() { stall(ctx, node, request[:len(request)-100]) })
		}
		stalling.Wait()
	})
	r.wait(greedFor)
	stop()
	r.event(cure, "that is over")
	log, err := os.ReadFile(node.LogPath())
	r.must(err)
	r.claim(history.Recovers, "a client that stalls is cut off, with a line in the log").Case(bytes.Contains(log, []byte("cut off a client")), "%s has none", node.LogPath())
}

// stall starts again whenever it is cut off.
func stall(ctx context.Context, node *cluster.Process, half []byte) {
	for ctx.Err() == nil {
		l, err := dialLine(node)
		if err != nil {
			return // A node that has died fails the drill anyway.
		}
		stop := context.AfterFunc(ctx, func() { l.Close() })
		l.Write(half)
		io.Copy(io.Discard, l)
		stop()
		l.Close()
	}
}
