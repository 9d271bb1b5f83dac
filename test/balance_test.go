package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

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
		eventually(t, func(context.Context) error {
			var used []int64
			for i, node := range c.Nodes() {
				used = append(used, 100*valueBytes(node)/sizes[i])
			}
			if slices.Max(used)-slices.Min(used) > 10 {
				return fmt.Errorf("after step %d values take %v%% of the disks", step, used)
			}
			t.Log(used)
			return nil
		})
	}
}

// valueBytes is what a node's blob files take, garbage included. It leaves out the log, which
// grows for half a minute after each copy, and so for most of a test that fills disks this fast.
func valueBytes(node *cluster.Process) (bytes int64) {
	files, _ := os.ReadDir(filepath.Join(node.Dir, "data", "blobs"))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
