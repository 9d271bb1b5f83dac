package test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

//ci:long
func TestThreeRegionsWorkWithDefaultSettings(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 6, TLS: true, Geography: wan.Continents(), Settings: view.Settings{Chains: 6, Replicas: 5, Lease: time.Second}})
	ctx := clustertest.Context(t)
	status := await(t, c, "the round trips", func(s *control.Status) bool { return len(s.RoundTrips) == 3 && s.Whole() })
	for i, real := range wan.Continents().Trips {
		if got := status.RoundTrips[i]; got.From != real.From || got.To != real.To || got.Takes < real.Takes*9/10 {
			t.Errorf("status has %v, want about %v", got, real)
		}
	}

	const players = 60
	for _, seed := range c.Nodes()[:3] {
		stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed.Addr}, TLSConfig: c.Access().TLS, Password: c.Access().Password})
		defer stock.Close()
		eventually(t, func(ctx context.Context) error {
			_, err := stock.Pipelined(ctx, func(p redis.Pipeliner) error {
				for n := range players {
					p.Set(ctx, player(n)+":seen-in", seed.Region, 0)
				}
				return nil
			})
			return err
		})
		clustertest.Must(t, stock.ForEachShard(ctx, func(_ context.Context, shard *redis.Client) error {
			addr := shard.Options().Addr
			if !slices.ContainsFunc(c.Nodes(), func(p *cluster.Process) bool {
				return p.Region == seed.Region && (addr == p.Addr || addr == view.ReplicaPort.At(p.Addr))
			}) {
				return fmt.Errorf("a client in %s was told of %s", seed.Region, addr)
			}
			return nil
		}))
		if found := scanMasters(t, stock); found != players {
			t.Errorf("a tour of the masters in %s found %d keys of %d", seed.Region, found, players)
		}
		eventually(t, func(ctx context.Context) error {
			if size, err := stock.DBSize(ctx).Result(); size != players {
				return fmt.Errorf("DBSIZE in %s adds up to %d: %v", seed.Region, size, err)
			}
			return nil
		})
	}

	admin := []string{"--managers", managers(c), "--certs", c.Access().AdminCerts}
	run(t, clustertest.Binary(t), append([]string{"backup", filepath.Join(t.TempDir(), "backup")}, admin...)...)
	if out := run(t, clustertest.Binary(t), append([]string{"status", "--wait", "1m"}, admin...)...); !strings.Contains(out, "ms to asia") {
		t.Errorf("status shows no round trips:\n%s", out)
	}
}

func scanMasters(t *testing.T, stock *redis.ClusterClient) int {
	var mu sync.Mutex
	found := map[string]bool{}
	eventually(t, func(ctx context.Context) error {
		return stock.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
			keys := master.Scan(ctx, 0, "", 1000).Iterator()
			for key := range keys.Vals(ctx) {
				mu.Lock()
				found[key] = true
				mu.Unlock()
			}
			return keys.Err()
		})
	})
	return len(found)
}

//ci:long
func TestInitNamesTheLeaseThatTheDistanceNeeds(t *testing.T) {
	c, err := cluster.Launch(cluster.Config{Dir: t.TempDir(), Binary: clustertest.Binary(t), Nodes: 6, Cache: "16MiB", Geography: wan.Continents()})
	clustertest.Must(t, err)
	defer c.Close()
	expectRefusal(t, "Run `picket settings --lease ", "init", "--managers", managers(c), "--nodes", "6", "--chains", "3", "--lease", "200ms", "--timeout", "2m")
	picket(t, c, "settings", "--lease", "2s")
	await(t, c, "the problem to end", func(s *control.Status) bool { return s.Whole() && len(s.Problems) == 0 })
}
