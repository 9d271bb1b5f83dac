package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
)

// With an equal share of the replicas, the small disk would be full when a third of this has been written.
//
//ci:long
func TestDisksThatDifferFourfoldFillTogether(t *testing.T) {
	t.Parallel()
	c := clustertest.Launch(t, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Replicas: 2, Chains: 96}})
	sizes := []int64{smallDiskBytes, 4 * smallDiskBytes, 4 * smallDiskBytes, 4 * smallDiskBytes}
	for i, node := range c.Nodes() {
		shrinkDisk(t, node, sizes[i])
	}
	must(t, c.Open(clustertest.Context(t)))
	store := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[1], MaxRetries: -1, ReadTimeout: clustertest.Patience})
	defer store.Close()
	value := make([]byte, 20_000)
	for step := range 12 {
		for i := range 1500 {
			rand.Read(value)
			eventually(t, func(ctx context.Context) error {
				err := store.Set(ctx, fmt.Sprint("save:", step, ":", i), value, 0).Err()
				if isNoSpace(err) {
					t.Fatalf("in step %d: %v", step, err)
				}
				return err
			})
		}
		eventually(t, func(context.Context) error {
			var used []int64
			for i, node := range c.Nodes() {
				used = append(used, 100-100*freeBytes(t, node)/sizes[i])
			}
			// The small disk's log and feed reach their eighth of it long before the others' do.
			if least := max(slices.Min(used), 25); slices.Max(used)-least > 10 {
				return fmt.Errorf("after step %d the disks are %v%% full", step, used)
			}
			t.Log(used)
			return nil
		})
	}
}
