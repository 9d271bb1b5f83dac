package test

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Clients that never read their replies, or never finish their requests, take only so much of a
// node's memory, whether it serves them itself or forwards for them. Other clients are still served.
//
//ci:long
func TestClientsCannotTakeANodesMemory(t *testing.T) {
	t.Parallel()
	mib := strings.Repeat("x", 1<<20)
	hugeReads := strings.Repeat(encode(append([]string{"MGET"}, slices.Repeat([]string{"big"}, 100)...)...), 4)
	largeWriteReplies := strings.Repeat(encode("SET", "big", "v", "NX", "GET"), 100)
	for name, attack := range map[string]struct {
		connections int
		request     string
		forwarded   bool
	}{
		"huge replies":                 {40, hugeReads, false},
		"huge replies, forwarded":      {40, hugeReads, true},
		"replies behind a write":       {40, encode("SET", "{big}other", "v") + hugeReads, false},
		"many replies":                 {400, strings.Repeat(encode("GET", "big"), 100), false},
		"replies to writes":            {40, largeWriteReplies, false},
		"replies to writes, forwarded": {40, largeWriteReplies, true},
		"half-received requests":       {500, encode("MSET", "a", mib, "a", mib, "a", mib, "a", mib)[:4<<20], false},
	} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Replicas: 1, Chains: 1}})
			members, err := c.Members(clustertest.Context(t), "big")
			must(t, err)
			node := c.Nodes()[slices.IndexFunc(c.Nodes(), func(p *cluster.Process) bool { return (p != members[0]) == attack.forwarded })]
			polite := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1, ReadTimeout: clustertest.Patience})
			defer polite.Close()
			ctx := clustertest.Context(t)
			must(t, polite.Set(ctx, "big", mib, 0).Err())

			for range attack.connections {
				go io.WriteString(connect(t, node.Addr), attack.request)
			}
			var slowest time.Duration
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				for _, node := range c.Nodes() {
					expectPeakMemoryBelow(t, node, withDetector(1500<<20))
				}
				began := time.Now()
				must(t, polite.Incr(ctx, "small").Err())
				must(t, polite.Get(ctx, "small").Err())
				slowest = max(slowest, time.Since(began))
			}
			t.Logf("the slowest small write and read took %v", slowest)
			// Large requests and replies get room too, at the expense of the clients that do not keep up.
			eventually(t, func(ctx context.Context) error { return polite.Set(ctx, "large", mib, 0).Err() })
			eventually(t, func(ctx context.Context) error { return polite.MGet(ctx, slices.Repeat([]string{"big"}, 20)...).Err() })
			for _, node := range c.Nodes() {
				t.Logf("%s peaked at %d MiB", node.Name, expectPeakMemoryBelow(t, node, withDetector(1500<<20))>>20)
			}
		})
	}
}

// withDetector allows for the race detector, if it is built in. It keeps two bytes of its own for each of the program's.
func withDetector(limit int) int {
	if clustertest.RaceDetector() {
		return 3 * limit
	}
	return limit
}

// expectPeakMemoryBelow returns the most memory that the process has had resident.
func expectPeakMemoryBelow(t *testing.T, p *cluster.Process, limit int) int {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib int
	_, err = fmt.Sscan(rest, &kib)
	must(t, err)
	if kib<<10 > limit {
		t.Fatalf("%s has taken %d MiB", p.Name, kib>>10)
	}
	return kib << 10
}
