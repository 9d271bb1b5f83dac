package server

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/view"
)

// alwaysDirty admits no read at once, but answers each Await at once, so that only the server's own cost shows.
type alwaysDirty struct{ Replica }

func (alwaysDirty) Admit([][]byte) (chain.Ticket, bool) { return 0, false }

const cannedReply = "$3\r\n300\r\n"

// endlessClient sends the same batch with every read, and counts the writes. No kernel is involved.
type endlessClient struct {
	net.Conn
	batch  []byte
	writes int
}

func (e *endlessClient) Read(p []byte) (int, error) { return copy(p, e.batch), nil }

func (e *endlessClient) Write(p []byte) (int, error) {
	e.writes++
	return len(p), nil
}

func readCluster(t testing.TB, dirty bool) *cluster {
	c := newCluster(t, Options{})
	c.connect("a").send("SET {b}:wallet 300").want("+OK")
	if dirty {
		c.nodes["a"].replicas[0] = alwaysDirty{c.nodes["a"].replicas[0]}
	}
	return c
}

const batchSize = 32

// batchRunner returns a function that serves one batch of reads to its end.
// The reads alternate between two spellings of the command.
func batchRunner(t testing.TB, dirty bool, spelling string) (func(), *endlessClient) {
	client := &endlessClient{batch: bytes.Repeat(append(encode("GET", "{b}:wallet"), encode(spelling, "{b}:wallet")...), batchSize/2)}
	c := newConn(readCluster(t, dirty).nodes["a"].server, nil, view.HeadPort)
	c.stream, c.requests, c.access = client, resp.NewRequestReader(client, maxRequest), ReadWrite
	t.Cleanup(c.stopPump)
	return func() {
		c.requests.Fill()
		c.serveBatch()
		c.lock()
		c.waitForReplies()
		c.unlock()
	}, client
}

func TestABatchOfReadsTakesOneWrite(t *testing.T) {
	for _, dirty := range []bool{false, true} {
		run, client := batchRunner(t, dirty, "get")
		if run(); client.writes != 1 {
			t.Errorf("dirty %v: %d writes", dirty, client.writes)
		}
	}
}

func BenchmarkReadInMemory(b *testing.B) {
	for _, reads := range []struct {
		name, spelling string
		dirty          bool
	}{{"clean", "GET", false}, {"dirty/different", "get", true}, {"dirty/identical", "GET", true}} {
		b.Run(reads.name, func(b *testing.B) {
			run, _ := batchRunner(b, reads.dirty, reads.spelling)
			b.ReportAllocs()
			b.ResetTimer()
			for i := 0; i < b.N; i += batchSize {
				run()
			}
		})
	}
}

// BenchmarkReadOverTCP includes the client and the kernel. With -cpu 1, its time is their CPU time too.
func BenchmarkReadOverTCP(b *testing.B) {
	for _, route := range []struct {
		name, node string
		dirty      bool
	}{{"clean", "a", false}, {"dirty", "a", true}, {"forwarded", "d", false}} {
		for _, depth := range []int{1, batchSize} {
			b.Run(fmt.Sprintf("%s/depth=%d", route.name, depth), func(b *testing.B) {
				socket := readCluster(b, route.dirty).dial(route.node)
				defer socket.Close()
				requests := bytes.Repeat(encode("GET", "{b}:wallet"), depth)
				want := bytes.Repeat([]byte(cannedReply), depth)
				got := make([]byte, len(want))
				b.ReportAllocs()
				b.ResetTimer()
				for i := 0; i < b.N; i += depth {
					socket.Write(requests)
					if io.ReadFull(socket, got); !bytes.Equal(got, want) {
						b.Fatalf("got %q", got)
					}
				}
			})
		}
	}
}

// BenchmarkIdleConnection gives the memory of a connection that has read and written, both ends together.
func BenchmarkIdleConnection(b *testing.B) {
	const connections = 400
	inUse := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc + memory.StackInuse)
	}
	for b.Loop() {
		c := newCluster(b, Options{})
		addr, before := c.listen("a"), inUse()
		for range connections {
			socket, err := net.Dial("tcp", addr)
			if err != nil {
				b.Fatal(err)
			}
			newClient(b, socket).send("SET b 1", "GET b").want("+OK", "$1 1")
		}
		b.ReportMetric((inUse()-before)/connections, "B/connection")
	}
}
