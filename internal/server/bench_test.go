package server

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// alwaysDirty admits a batch only after an Await, which it answers at once, so that only the server's own cost shows.
type alwaysDirty struct{ backend.Replica }

func (alwaysDirty) Admit(_ [][]byte, arrived chain.Time) (chain.Ticket, bool) {
	return 1, arrived != chain.JustNow
}

const cannedReply = "$3\r\n300\r\n"

func readCluster(t testing.TB, dirty bool) *cluster {
	c := newCluster(t, Options{})
	c.connect("a").send("SET {b}:wallet 300").want("+OK")
	if dirty {
		c.nodes["a"].replicas[0] = alwaysDirty{c.nodes["a"].replicas[0]}
	}
	return c
}

const batchSize = 32

func TestABatchOfReadsTakesOneWrite(t *testing.T) {
	for _, dirty := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			socket := readCluster(t, dirty).pipe("a")
			defer socket.Close()
			socket.Write(bytes.Repeat(encode("GET", "{b}:wallet"), batchSize))
			// A pipe never joins two writes.
			if n, _ := socket.Read(make([]byte, 4096)); n != batchSize*len(cannedReply) {
				t.Errorf("dirty %v: the first write had %d bytes", dirty, n)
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
