package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// BenchmarkSilentDeath stops a node, and has the kernel drop every packet to or from its ports. It reports the slowest
// write of the Go client, of `picket bench`, and of plain clients that send everything to one other node. Run it as
//
//	TEST_IN_OWN_NETWORK=1 unshare -Urn go test ./test -run - -bench SilentDeath -benchtime 1x
func BenchmarkSilentDeath(b *testing.B) {
	if os.Getenv(ownNetwork) == "" {
		b.Skip("this needs a network namespace of its own")
	}
	run(b, "ip", "link", "set", "lo", "up")
	c := clustertest.Start(b, cluster.Config{Nodes: 7, Settings: view.Settings{Chains: 35, Lease: time.Second}})
	awaitWhole(b, c)
	victim, ledger := c.Nodes()[3], newLedger(b, c)
	finishBench := startBench(b, c, "--rate=10000")

	ctx, stop := context.WithCancel(b.Context())
	var plain sync.WaitGroup
	var mu sync.Mutex
	var forwarded time.Duration
	store := redis.NewClient(&redis.Options{Addr: c.Nodes()[0].Addr, MaxRetries: -1, PoolSize: 100})
	defer store.Close()
	for p := range 100 {
		plain.Go(func() {
			for key, n := fmt.Sprint("plain-", p), 0; ctx.Err() == nil; n++ {
				began := time.Now()
				for ctx.Err() == nil && store.Do(ctx, "TXN", key, fmt.Sprint(key, "-", n), 2, "INCR", key).Err() != nil {
				}
				mu.Lock()
				forwarded = max(forwarded, time.Since(began))
				mu.Unlock()
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	slowest := ledger.during(func() {
		time.Sleep(2 * time.Second)
		_, first, _ := net.SplitHostPort(victim.Addr)
		_, last, _ := net.SplitHostPort(view.NodeAdminPort.At(victim.Addr))
		run(b, "nft", fmt.Sprintf("flush ruleset; add table inet death; add chain inet death in { type filter hook input priority 0; };"+
			"add rule inet death in tcp sport %[1]s-%[2]s drop; add rule inet death in tcp dport %[1]s-%[2]s drop", first, last))
		victim.Pause()
		time.Sleep(4 * time.Second)
	})
	stop()
	plain.Wait()
	victim.Kill()
	run(b, "nft", "flush ruleset")
	result := finishBench()
	b.Log("picket bench met", result.Errors)
	b.ReportMetric(float64(slowest.Milliseconds()), "go-client-ms")
	b.ReportMetric(float64(forwarded.Milliseconds()), "forwarded-ms")
	b.ReportMetric(result.Writes.MaxMs, "bench-ms")
	b.ReportMetric(float64(result.Reads.Failed), "bench-failed-reads")
}
