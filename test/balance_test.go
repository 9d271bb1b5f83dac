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
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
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
	checkEven := func(bytesOf func(*cluster.Process) int64) error {
		var used []float64
		for i, node := range c.Nodes() {
			used = append(used, 100*float64(bytesOf(node))/float64(sizes[i]))
		}
		if slices.Min(used) == 0 || slices.Max(used)-slices.Min(used) > 10 {
			return fmt.Errorf("the values take %.0f%% of the disks", used)
		}
		return nil
	}
	value := make([]byte, 20_000)
	var slots []view.Slot // of the saves
	for step := range 12 {
		for i := range 1500 {
			key := fmt.Sprint("save:", step, ":", i)
			slots = append(slots, view.SlotOf([]byte(key)))
			rand.Read(value)
			eventually(t, func(ctx context.Context) error {
				err := store.Set(ctx, key, value, 0).Err()
				if isNoSpace(err) {
					t.Fatalf("in step %d: %v", step, err)
				}
				return err
			})
		}
		// The test counts the bytes itself, since those in the status are what the planner goes by.
		await(t, c, fmt.Sprint("the disks are within ten points after step ", step), func(s *control.Status) bool {
			if s.Traffic.Keys != int64(len(slots)) {
				return false
			}
			live, layout := map[string]int64{}, s.Layout()
			for _, slot := range slots {
				for _, member := range s.Chains[layout.Index(slot)].Members {
					live[member] += int64(len(value))
				}
			}
			return checkEven(func(node *cluster.Process) int64 { return live[node.Name] }) == nil
		})
	}
	eventually(t, func(context.Context) error { return checkEven(valueBytes) })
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
