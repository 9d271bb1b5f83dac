package test

import (
	"context"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

//ci:long
func TestRebuildAfterEveryManagersDiskIsLost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 7})
	ledger := newLedger(t, c)
	wipeManagers := func() {
		for _, m := range c.Managers() {
			m.Kill()
			must(t, m.Wipe())
		}
		must(t, c.StartAll())
	}
	var newest view.Number
	rebuild := func(args ...string) {
		t.Helper()
		picket(t, c, append([]string{"manager", "rebuild"}, args...)...)
		before := newest
		for _, chain := range await(t, c, "every chain is whole", (*control.Status).Whole).Chains {
			if newest = max(newest, chain.View); chain.View <= before {
				t.Errorf("chain %d is at view %d, but view %d had been issued", chain.ID, chain.View, before)
			}
		}
	}
	expectRefusal(t, "nothing to rebuild", "manager", "rebuild", "--managers", managers(c))

	// The nodes serve throughout.
	ledger.during(func() {
		wipeManagers()
		expectRefusal(t, "picket manager rebuild", "init", "--nodes", "7", "--managers", managers(c))
		rebuild()
	})
	ledger.check()

	// A call is repeated if its answer is slow, and must not then be told that there is nothing to rebuild.
	wipeManagers()
	request := control.RebuildRequest{ID: "twice", AcceptLoss: view.Chains{0, 1, 2, 3, 4, 5, 6, 7}}
	for range 2 {
		eventually(t, func(ctx context.Context) error {
			leader, _ := leaderAndFollowers(t, c)
			return c.Admin().Call(ctx, leader.Addr, control.RebuildPath, request, new(struct{}))
		})
	}
	awaitWhole(t, c)

	// Now everything stops too. One node returns on an old disk, and one never does.
	stale, gone := c.Nodes()[0], c.Nodes()[1]
	stale.Kill()
	restore, err := stale.SaveDisk()
	must(t, err)
	must(t, stale.Start())
	ledger.payEveryone()
	awaitWhole(t, c)
	c.KillAll()
	must(t, restore())
	for _, m := range c.Managers() {
		must(t, m.Wipe())
	}
	for _, p := range c.Processes() {
		if p != gone {
			must(t, p.Start())
		}
	}
	await(t, c, "six nodes report", func(s *control.Status) bool { return s.Leader != "" && len(s.Nodes) == 6 })
	expectRefusal(t, "missing: "+gone.Name, "manager", "rebuild", "--timeout", "2s", "--managers", managers(c))
	expectRefusal(t, "may lose acknowledged writes", "manager", "rebuild", "--lost", gone.Name, "--managers", managers(c))
	rebuild("--lost", gone.Name, "--accept-loss", "0-7")
	ledger.check()

	// The witnesses still hold the notes of the managers before, which must not bind these.
	for _, m := range c.Managers() {
		m.Kill()
	}
	for _, m := range c.Managers()[1:] {
		must(t, m.Start())
	}
	await(t, c, "a bare majority leads", func(s *control.Status) bool { return s.Leader != "" && s.Writable() })
}

// BenchmarkMajorityReturns times how soon 400 chains take writes once a bare majority
// is back. A node dies while it is away, so every chain needs a new view first.
func BenchmarkMajorityReturns(b *testing.B) {
	c := clustertest.Start(b, cluster.Config{Settings: view.DefaultSettings()})
	var slowest, total time.Duration
	for b.Loop() {
		for _, m := range c.Managers() {
			m.Kill()
		}
		victim := c.Nodes()[0]
		victim.Kill()
		time.Sleep(3 * time.Second)
		returned := time.Now()
		for _, m := range c.Managers()[1:] {
			must(b, m.Start())
		}
		awaitRemoval(b, c, victim)
		slowest, total = max(slowest, time.Since(returned)), total+time.Since(returned)
		must(b, c.StartAll())
		awaitWhole(b, c)
	}
	b.ReportMetric(total.Seconds()/float64(b.N), "mean-s")
	b.ReportMetric(slowest.Seconds(), "slowest-s")
}
