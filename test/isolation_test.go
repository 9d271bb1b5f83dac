package test

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Two clients of one node write to two chains that have the same head elsewhere, and the tail of
// one chain is frozen. The healthy chain's write must be answered while the other still waits.
//
//ci:long
func TestAStalledChainHoldsUpNoForwardedWriteToAnother(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 5, Settings: view.Settings{Replicas: 2, Chains: 32, Lease: 10 * time.Second}})
	stalledKey, healthyKey, tail, via := chainsWithOneHead(t, c)
	stalled, healthy := connect(t, via.Addr), connect(t, via.Addr)
	healthyReplies := bufio.NewReader(healthy)
	write := func() {
		io.WriteString(healthy, encode("SET", healthyKey, "1"))
		if reply, err := healthyReplies.ReadString('\n'); reply != "+OK\r\n" {
			t.Fatalf("the healthy chain answered %q (%v)", reply, err)
		}
	}
	write()

	tail.Pause()
	defer tail.Resume()
	io.WriteString(stalled, encode("SET", stalledKey, "1"))
	time.Sleep(100 * time.Millisecond) // The stalled write goes first.
	began := time.Now()
	write()
	t.Logf("the healthy write took %v", time.Since(began))

	// Had the healthy write waited for the stalled one, that would have failed by now.
	tail.Resume()
	if reply, err := bufio.NewReader(stalled).ReadString('\n'); !strings.HasPrefix(reply, "+OK") {
		t.Errorf("the healthy write was not answered before the stalled one had given up with %q (%v)", reply, err)
	}
}

// chainsWithOneHead finds keys of two chains that share only their head, the first one's tail, and a node in neither.
func chainsWithOneHead(t *testing.T, c *cluster.Cluster) (first, second string, tail, outsider *cluster.Process) {
	keys, tails := map[*cluster.Process]string{}, map[*cluster.Process]*cluster.Process{}
	for i := range 1000 {
		key := fmt.Sprint("k", i)
		members, err := c.Members(clustertest.Context(t), key)
		must(t, err)
		head := members[0]
		if keys[head] == "" {
			keys[head], tails[head] = key, members[1]
		}
		for _, node := range c.Nodes() {
			if tails[head] != members[1] && node != tails[head] && !slices.Contains(members, node) {
				return keys[head], key, tails[head], node
			}
		}
	}
	t.Fatal("no two chains have the same head and different tails")
	return
}
