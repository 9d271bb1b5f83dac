package server

import (
	"strings"
	"sync"
	"testing"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// tracedReplica notes the first letter of each call that a write makes.
type tracedReplica struct {
	backend.Replica
	note func(letter string)
}

func (r tracedReplica) Expect([][]byte) { r.note("E") }

func (r tracedReplica) Holds(keys [][]byte) bool {
	r.note("H")
	return r.Replica.Holds(keys)
}

func (r tracedReplica) Write(w chain.Write) {
	r.note("W")
	r.Replica.Write(w)
}

func TestAConnectionsWritesTakeEachStepTogetherAndKeepTheirOrder(t *testing.T) { // P1
	simulate(t, func(t *testing.T, c *cluster) {
		var mu sync.Mutex
		var trace strings.Builder
		note := func(letter string) {
			mu.Lock()
			defer mu.Unlock()
			trace.WriteString(letter)
		}
		n := c.nodes["a"]
		n.replicas[0] = tracedReplica{n.replicas[0], note}
		c.connect("a").send("SET b 1", "INCR b", "GET b", "INCR {b}2").want("+OK", ":2", "$1 2", ":1")
		mu.Lock()
		defer mu.Unlock()
		if trace.String() != "EEEEHHHHWWWW" {
			t.Errorf("the steps were %s", trace.String())
		}
	})
}
