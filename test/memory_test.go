package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// numbered returns a request that ends in so many copies of some words, each with its number in place of a %d.
func numbered(start []string, count int, words ...string) []string {
	for i := range count {
		for _, word := range words {
			if strings.Contains(word, "%") {
				word = fmt.Sprintf(word, i)
			}
			start = append(start, word)
		}
	}
	return start
}

// strain is what one kind of client sends.
type strain struct {
	name     string
	requests [][]string
}

func (s strain) wire() (out []byte) {
	for _, request := range s.requests {
		var words [][]byte
		for _, word := range request {
			words = append(words, []byte(word))
		}
		out = resp.AppendRequest(out, words)
	}
	return out
}

// strains returns each kind of request at about its limit, and the data that they need. Add to it for a new kind.
func strains() (data strain, kinds []strain) {
	w, mib, kib := strings.Fields, strings.Repeat("x", 1<<20-1024), strings.Repeat("x", 900)
	kind := func(name string, requests ...[]string) strain { return strain{name, requests} }
	multi := func(name string, requests ...[]string) strain {
		return strain{name, slices.Concat([][]string{{"MULTI"}}, requests, [][]string{{"EXEC"}})}
	}
	const saves = "return redis.call('MGET', unpack(KEYS))"
	library := "#!lua name=l\nredis.register_function{function_name='saves', flags={'no-writes'}, callback=function(KEYS) " + saves + " end}\n" +
		"redis.register_function('count', function(keys) return redis.call('INCR', keys[1]) end)\n--" + mib[:200_000]
	data = kind("data", []string{"FUNCTION", "LOAD", library},
		numbered(w("ZADD {a}top"), 70_000, "%d.5", "player:%018d"), numbered(w("SADD {a}set"), 70_000, "player:%018d"),
		numbered(w("MSET"), 120_000, "{many}%d", "0123456789"))
	for i := range 30 {
		data.requests = append(data.requests, []string{"SET", fmt.Sprint("{a}", i), mib}, []string{"XADD", "{a}ledger", "*", "line", mib},
			numbered(w("HSET {a}hash"), 1000, fmt.Sprint(i, ":%d"), kib), numbered(w("MSET"), 1000, fmt.Sprint("{guild}", i, ":%d"), kib))
	}
	return data, []strain{
		kind("a value", w("GET {a}0")),
		kind("large values", numbered(w("MGET"), 30, "{a}%d")),
		kind("many keys", numbered(w("MGET"), 120_000, "{many}%d")),
		kind("a hash", w("HGETALL {a}hash")),
		kind("a stream", w("XRANGE {a}ledger - +"), w("XREAD BLOCK 0 STREAMS {a}ledger 0")),
		kind("a ranking", w("ZRANGE {a}top 0 -1 WITHSCORES")),
		kind("unions", w("ZUNION 1 {a}top WITHSCORES"), w("SUNION {a}set {a}none")),
		kind("picks", w("SRANDMEMBER {a}set 70000"), w("HRANDFIELD {a}hash 30000 WITHVALUES")),
		kind("exports", w("TAGEXPORT {a}")),
		kind("exports of many keys", w("TAGEXPORT {guild}"), w("TAGEXPORT {many}")),
		kind("pages", w("SCAN 0 COUNT 1000000"), w("TAGSCAN {many} 0 COUNT 1000000"), w("HSCAN {a}hash 0 COUNT 1000000")),
		kind("the feed", w("PICKET FEED 0 OLDEST COUNT 1000")),
		kind("a script's reply", numbered([]string{"EVAL_RO", saves, "8"}, 8, "{a}%d")),
		kind("a function's reply", numbered(w("FCALL_RO saves 8"), 8, "{a}%d")),
		multi("results late in an EXEC", w("MGET {a}0 {a}1"), w("ZUNION 1 {a}top WITHSCORES"), w("SRANDMEMBER {a}set 70000")),
		kind("large writes", numbered(w("MSET"), 4, "{w}%d", mib)),
		kind("writes of many words", numbered(w("HSET {w}hash"), 100_000, "%d", "v")),
		kind("replies to writes", w("SET {a}0 v NX GET")),
		kind("long TXNs", numbered(w("TXN {w} order"), 30_000, "3", "SET", "{w}step%d", "v")),
		kind("transfers", w("INCR {w}coins"), append(w("TRANSFER {w} gift 4 GIVE {w}coins {x}coins 1 3 SET {x}gift"), mib[:60_000])),
		multi("transactions", slices.Repeat([][]string{{"SET", "{w}0", mib}}, 3)...),
		kind("watched keys", numbered(w("WATCH"), 3500, "{a}%d"+kib), w("XREAD BLOCK 1000 STREAMS {a}quiet $")),
	}
}

// connectSlowReader returns a socket whose replies are read at 1 MB a second, until ctx ends.
func connectSlowReader(ctx context.Context, t *testing.T, addr string, running *sync.WaitGroup) net.Conn {
	socket := connect(t, addr).(*net.TCPConn)
	must(t, socket.SetReadBuffer(64<<10))
	must(t, socket.SetLinger(0))
	context.AfterFunc(ctx, func() { socket.Close() })
	running.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			io.CopyN(io.Discard, socket, 100<<10)
		}
	})
	return socket
}

// strainNode has so many clients of each kind repeat their requests, and read slowly, while the store's tables turn over.
func strainNode(t *testing.T, addr string, clients int, kinds ...strain) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var wires [][]byte
	for _, kind := range kinds {
		wires = append(wires, kind.wire())
	}
	writer, write := connect(t, addr), strain{requests: [][]string{numbered([]string{"MSET"}, 100, "{p}%d", strings.Repeat("v", 900))}}.wire()
	context.AfterFunc(ctx, func() { writer.Close() })
	running.Go(func() { io.Copy(io.Discard, writer) })
	running.Go(func() {
		for range 1000 {
			writer.Write(write)
		}
	})
	const rounds = 20
	for range rounds {
		for _, wire := range slices.Repeat(wires, clients/rounds) {
			socket := connectSlowReader(ctx, t, addr, &running)
			running.Go(func() {
				for range 8 {
					socket.Write(wire)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// awaitFewClients keeps what is left of one kind of client from holding the next back. Its patience only catches a hang.
func awaitFewClients(t *testing.T, client *redis.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for wait.Sleep(ctx, 20*time.Millisecond) {
		info := client.InfoMap(ctx, "clients")
		must(t, info.Err())
		if clients, err := strconv.Atoi(info.Item("Clients", "connected_clients")); err == nil && clients < 10 {
			return
		}
	}
	t.Fatal("the node still counts the clients that have gone")
}

// memoryLimit is what a node with a cache of 64 MiB may take.
const memoryLimit = 64<<20 + 1<<30

func startMeasuredNode(t *testing.T) (*cluster.Process, *redis.Client) {
	c := clustertest.Launch(t, cluster.Config{Binary: clustertest.Plain(t), Managers: 1, Nodes: 1, Cache: "64MiB", Settings: view.Settings{Replicas: 1, Chains: 2}})
	must(t, c.Init(clustertest.Context(t)))
	must(t, c.WaitWritable(clustertest.Context(t)))
	node := c.Nodes()[0]
	client := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1, ReadTimeout: clustertest.Patience, Protocol: 2})
	t.Cleanup(func() { client.Close() })
	return node, client
}

// Each of these readers begins at another memtable, which its reply would keep for as long as it lasts.
//
//ci:long
func TestSlowReadersOfManyMomentsTakeNoNodePastItsCacheAndAGigabyte(t *testing.T) {
	t.Parallel()
	const readers, writesPerMemtable = 20, 80
	node, client := startMeasuredNode(t)
	value := strings.Repeat("v", 900)
	eventually(t, func(ctx context.Context) error {
		return client.HSet(ctx, "catalog", numbered(nil, 1000, "%d", value)).Err()
	})
	read := strain{requests: slices.Concat([][]string{{"MULTI"}}, slices.Repeat([][]string{{"HGETALL", "catalog"}}, 80), [][]string{{"EXEC"}})}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for range readers {
		socket := connectSlowReader(ctx, t, node.Addr, &running)
		must(t, socket.SetDeadline(time.Time{}))
		_, err := socket.Write(read.wire())
		must(t, err)
		for i := range writesPerMemtable {
			saves := numbered(nil, 1000, fmt.Sprint("{p", i%20, "}%d"), value)
			eventually(t, func(ctx context.Context) error { return client.MSet(ctx, saves).Err() })
		}
		expectPeakMemoryBelow(t, node, memoryLimit)
	}
	t.Logf("the peak is %d MiB", expectPeakMemoryBelow(t, node, memoryLimit)>>20)
}

//ci:long
func TestNoKindOfRequestTakesANodePastItsCacheAndAGigabyte(t *testing.T) {
	t.Parallel()
	node, client := startMeasuredNode(t)
	data, kinds := strains()
	for _, kind := range append([]strain{data}, kinds...) { // A request that is refused would strain nothing.
		conn := client.Conn()
		for _, request := range append(kind.requests, []string{"UNWATCH"}) {
			var words []any
			for _, word := range request {
				words = append(words, word)
			}
			eventually(t, func(ctx context.Context) error {
				if err := conn.Do(ctx, words...).Err(); redis.HasErrorPrefix(err, "UNAVAILABLE") || redis.HasErrorPrefix(err, "INDOUBT") {
					return err
				} else if err != nil && err != redis.Nil {
					t.Fatalf("%s: %s: %v", kind.name, request[0], err)
				}
				return nil
			})
		}
		must(t, conn.Close())
	}
	for _, kind := range kinds {
		t.Log(kind.name)
		strainNode(t, node.Addr, 300, kind)
		awaitFewClients(t, client)
		t.Logf("the peak so far is %d MiB", expectPeakMemoryBelow(t, node, memoryLimit)>>20)
	}
	strainNode(t, node.Addr, 40, kinds...)
	t.Logf("with all at once, the peak is %d MiB", expectPeakMemoryBelow(t, node, memoryLimit)>>20)
}
