package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
)

// With an equal share of the replicas, the small disk would be full when three fifths of this has been written.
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
	for step := range 10 {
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
		await(t, c, fmt.Sprint("the disks are within ten points after step ", step), func(s *control.Status) bool {
			used := make([]float64, len(sizes))
			for i, node := range c.Nodes() {
				for _, chain := range s.Chains {
					if slices.Contains(chain.Members, node.Name) {
						used[i] += float64(chain.Bytes) / float64(sizes[i])
					}
				}
			}
			counted := s.Traffic.Keys == int64(1500*(step+1))
			return counted && slices.Min(used) > 0 && slices.Max(used)-slices.Min(used) <= 0.1
		})
	}
}
