package test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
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

//ci:long
func TestANodeThatHasLostItsFolderScansEveryChainAndANewOneNone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	first := atNode(t, c.Nodes()[0])
	eventually(t, func(ctx context.Context) error { return first.Set(ctx, "key", 1, 0).Err() })
	spare, err := c.AddNode()
	must(t, err)
	expectKeys := func(want int) {
		t.Helper()
		master := atNode(t, spare)
		eventually(t, func(ctx context.Context) error {
			keys, err := master.Keys(ctx, "*").Result()
			if err == nil && len(keys) != want {
				t.Fatalf("it lists %q, and should list %d", keys, want)
			}
			return err
		})
	}
	expectKeys(0)
	master := atNode(t, spare)
	eventually(t, func(ctx context.Context) error {
		if nodes := master.ClusterNodes(ctx).Val(); !strings.Contains(nodes, "myself") {
			return fmt.Errorf("the map lacks the new node: %s", nodes)
		}
		return nil
	})
	must(t, spare.Wipe())
	must(t, spare.Start())
	expectKeys(1)
	must(t, spare.Restart())
	expectKeys(1)
}
