package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Each change runs under traffic that may lose no request. With -v it shows the slowest write.
//
//ci:long
func TestPlannedChanges(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ledger := newLedger(t, c)
	change := func(name string, events func()) {
		t.Logf("%s: the slowest write took %v", name, ledger.during(events))
		ledger.check()
	}

	change("a rolling restart", func() { restartEach(t, c) })

	change("a new node", func() {
		_, err := c.AddNode()
		must(t, err)
		await(t, c, "six nodes share 40 replicas and 8 heads evenly", func(s *control.Status) bool {
			return s.Whole() && len(s.Nodes) == 6 && !slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool {
				return n.Replicas < 6 || n.Replicas > 7 || n.Heads < 1 || n.Heads > 2
			})
		})
	})

	change("a drain", func() {
		old := c.Nodes()[0]
		picket(t, c, "node", "drain", old.Name)
		status, err := c.Status(clustertest.Context(t))
		must(t, err)
		if n := replicasOn(status, old); n > 0 {
			t.Errorf("drain returned while %s was in %d chains", old.Name, n)
		}
		must(t, old.Wipe())
		awaitWhole(t, c)
	})
	expectRefusal(t, "start another node first", "node", "drain", c.Nodes()[1].Name, "--managers", managers(c))
}

// BenchmarkRollingRestart restarts a cluster of default settings under about 7,000 writes a second.
func BenchmarkRollingRestart(b *testing.B) {
	b.Run("plain", func(b *testing.B) { benchmarkRollingRestart(b, false) })
	b.Run("tls", func(b *testing.B) { benchmarkRollingRestart(b, true) })
}

func benchmarkRollingRestart(b *testing.B, tls bool) {
	c := clustertest.Start(b, cluster.Config{Settings: view.DefaultSettings(), TLS: tls})
	ledger := newLedger(b, c)
	calm := ledger.during(func() { time.Sleep(5 * time.Second) })
	var slowest time.Duration
	for b.Loop() {
		slowest = max(slowest, ledger.during(func() { restartEach(b, c) }))
	}
	ledger.check()
	b.ReportMetric(float64(calm.Milliseconds()), "calm-slowest-ms")
	b.ReportMetric(float64(slowest.Milliseconds()), "slowest-write-ms")
}

func restartEach(t testing.TB, c *cluster.Cluster) {
	for _, p := range c.Processes() {
		must(t, p.Stop())
		if p.Role == cluster.Node {
			// It has left by itself: nobody has had to find it dead.
			status := await(t, c, "there is a leader", func(s *control.Status) bool { return s.Leader != "" })
			if n := replicasOn(status, p); n > 0 {
				t.Errorf("%s stopped while it was in %d chains", p.Name, n)
			}
		}
		must(t, p.Start())
		picket(t, c, "status", "--wait", clustertest.Patience.String())
	}
}
