package test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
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
