package test

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestATourOfTheMastersMissesNoKeyWhileHeadsMove(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*cluster.Process) error{
		"a planned restart": (*cluster.Process).Stop,
		"a crash":           func(p *cluster.Process) error { p.Kill(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 20}})
			ctx := clustertest.Context(t)
			var masters []*redis.Client
			for _, addr := range c.NodeAddrs() {
				master := redis.NewClient(&redis.Options{Addr: addr})
				defer master.Close()
				masters = append(masters, master)
			}
			missing := map[string]bool{}
			for i := range 100 {
				key := fmt.Sprint("key", i)
				missing[key] = true
				eventually(t, func(ctx context.Context) error { return masters[0].Set(ctx, key, 1, 0).Err() })
			}
			for i, master := range masters {
				if last := c.Nodes()[i]; i == len(masters)-1 {
					must(t, stop(last))
					must(t, last.Start())
					must(t, c.WaitWhole(ctx))
				}
				for _, key := range scanAll(t, master) {
					delete(missing, key)
				}
			}
			if len(missing) > 0 {
				t.Errorf("the tour lacks %q", slices.Sorted(maps.Keys(missing)))
			}
		})
	}
}

// Two nodes head a chain each, and the key is on the first one's. A client's map may give its address to any node that comes later.
//
//ci:long
func TestANodeScansEveryChainUnlessItsFolderHasServedAtItsAddress(t *testing.T) {
	t.Parallel()
	expectKeys := func(t *testing.T, node *cluster.Process, want int) {
		t.Helper()
		master := atNode(t, node)
		eventually(t, func(ctx context.Context) error {
			keys, err := master.Keys(ctx, "*").Result()
			if err == nil && len(keys) != want {
				t.Fatalf("%s lists %q, and should list %d", node.Name, keys, want)
			}
			return err
		})
	}
	for name, change := range map[string]func(t *testing.T, c *cluster.Cluster, other *cluster.Process) *cluster.Process{
		"a lost folder": func(t *testing.T, c *cluster.Cluster, other *cluster.Process) *cluster.Process {
			must(t, other.Wipe())
			must(t, other.Start())
			return other
		},
		"a name and an address that the managers do not know": func(t *testing.T, c *cluster.Cluster, _ *cluster.Process) *cluster.Process {
			newcomer, err := c.AddNode()
			must(t, err)
			return newcomer
		},
		"a new address": func(t *testing.T, c *cluster.Cluster, other *cluster.Process) *cluster.Process {
			must(t, other.Stop())
			addr := netip.MustParseAddrPort(other.Addr)
			moved := netip.AddrPortFrom(addr.Addr(), addr.Port()+100).String()
			other.Argv[slices.Index(other.Argv, other.Addr)], other.Addr = moved, moved
			must(t, other.Start())
			return other
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 2}})
			members, err := c.Members(clustertest.Context(t), "key")
			must(t, err)
			head := atNode(t, members[0])
			eventually(t, func(ctx context.Context) error { return head.Set(ctx, "key", 1, 0).Err() })
			expectKeys(t, members[1], 0)
			changed := change(t, c, members[1])
			expectKeys(t, changed, 1)
			must(t, changed.Restart())
			expectKeys(t, changed, 1)
		})
	}
}
