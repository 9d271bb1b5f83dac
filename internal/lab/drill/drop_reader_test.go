package drill

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// TestWrongReadsOfADropAreCaught plays a node that answers a drop's readers as it is told.
func TestWrongReadsOfADropAreCaught(t *testing.T) {
	for replies, failures := range map[string]int{
		":5\r\n$1\r\n7\r\n": 0,
		":4\r\n:5\r\n":      1, // older than what was acknowledged
		":6\r\n:5\r\n":      1, // back in time
		":5\r\n:8\r\n":      1, // more than was sent
		":5\r\n$-1\r\n":     1,
	} {
		d := &drop{key: "k"}
		d.floor.Store(5)
		d.sent.Store(7)
		client, node := net.Pipe()
		go io.Copy(io.Discard, node)
		reader := newReader(&line{client, resp.NewReplyReader(strings.NewReader(replies))}, newLatencies(), 0, false, d, d)
		clustertest.Must(t, reader.readBatch())
		client.Close()
		if reader.current.Failures != failures {
			t.Errorf("%q gave %d failures, want %d", replies, reader.current.Failures, failures)
		}
	}
}
