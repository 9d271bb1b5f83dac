package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const smallDiskBytes = 128 << 20

// shrinkDisk gives a node an empty file system that is really small, or skips the test.
func shrinkDisk(t *testing.T, node *cluster.Process, bytes int64) {
	node.Kill()
	must(t, os.MkdirAll(node.Dir, 0o700))
	if err := syscall.Mount("tmpfs", node.Dir, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(node.Dir, syscall.MNT_DETACH)) })
	must(t, node.Start())
}

func freeBytes(t *testing.T, node *cluster.Process) int64 {
	var disk syscall.Statfs_t
	must(t, syscall.Statfs(node.Dir, &disk))
	return int64(disk.Bavail) * disk.Bsize
}

func isNoSpace(err error) bool { return err != nil && strings.HasPrefix(err.Error(), "NOSPACE ") }

// One node of three has a small disk. It is the head of some chains, and further down in the others.
//
//ci:long
func TestANearlyFullDiskRefusesOnlyNewData(t *testing.T) {
	t.Parallel()
	for name, valueBytes := range map[string]int{"in blob files": 100_000, "in the tables": 1000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Replicas: 3, Chains: 6}})
			small, ctx := c.Nodes()[1], clustertest.Context(t)
			shrinkDisk(t, small, smallDiskBytes)
			awaitRemoval(t, c, small)
			awaitWhole(t, c)
			store := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], MaxRetries: -1, ReadTimeout: clustertest.Patience})
			defer store.Close()
			buy := func(id string) (any, error) {
				return store.Do(ctx, "TXN", "{p}", id, 3, "INCRBY", "{p}:wallet", 5).Result()
			}
			eventually(t, func(context.Context) error { _, err := buy("first"); return err })

			keys := fillUp(t, store, valueBytes)
			await(t, c, "status names the disk", func(s *control.Status) bool {
				return strings.Contains(fmt.Sprint(s.Problems), "nearly full on 1 node ("+small.Name)
			})
			// The reserve shrinks once the node has flushed, which may let some writes in again. Another program takes that room.
			ballast := small.Dir + "/ballast"
			must(t, os.WriteFile(ballast, make([]byte, smallDiskBytes/8), 0o600))
			expectOnlyNewDataRefused(t, c, store, buy)
			must(t, small.Restart())
			awaitWhole(t, c)
			must(t, os.Remove(ballast))

			for i := range keys {
				if i%4 != 0 {
					eventually(t, func(ctx context.Context) error { return store.Del(ctx, fmt.Sprint("filler", i)).Err() })
				}
			}
			eventually(t, func(context.Context) error {
				reply, err := buy("refused")
				if err == nil && fmt.Sprint(reply) != "[10]" {
					t.Fatalf("the purchase that had been refused now gives %v", reply)
				} else if free := freeBytes(t, small); err == nil && free < smallDiskBytes*2/5 {
					return fmt.Errorf("only %d MiB are free", free>>20)
				}
				return err
			})
		})
	}
}

// fillUp writes hashes of 100 KB as fast as it can, until every writer has been refused. It returns how many it tried.
func fillUp(t *testing.T, store *redis.Client, valueBytes int) int64 {
	var fields []any
	for i := range 100_000 / valueBytes {
		value := make([]byte, valueBytes)
		rand.Read(value)
		fields = append(fields, i, value)
	}
	var keys atomic.Int64
	var writers errgroup.Group
	ctx := clustertest.Context(t)
	for range 8 {
		writers.Go(func() error {
			for ctx.Err() == nil {
				if isNoSpace(store.HSet(ctx, fmt.Sprint("filler", keys.Add(1)-1), fields...).Err()) {
					return nil
				}
			}
			return ctx.Err()
		})
	}
	must(t, writers.Wait())
	t.Logf("refused after %d MB", keys.Load()/10)
	return keys.Load()
}

func expectOnlyNewDataRefused(t *testing.T, c *cluster.Cluster, store *redis.Client, buy func(id string) (any, error)) {
	t.Helper()
	ctx := clustertest.Context(t)
	for _, key := range append([]string{"{p}:other"}, strings.Split("abcdefghijklmnopqrstuvwxyz", "")...) { // on every chain
		eventually(t, func(ctx context.Context) error {
			if err := store.Set(ctx, key, 1, 0).Err(); !isNoSpace(err) {
				return fmt.Errorf("SET %s gave %v", key, err)
			}
			return nil
		})
	}
	if reply, err := buy("refused"); !isNoSpace(err) {
		t.Errorf("a new purchase gave %v, %v", reply, err)
	}
	if reply, err := buy("first"); fmt.Sprint(reply) != "[5]" {
		t.Errorf("a repeated purchase gave %v, %v", reply, err)
	}
	if balance, err := store.Get(ctx, "{p}:wallet").Result(); balance != "5" {
		t.Errorf("the wallet has %q, %v", balance, err)
	}
	if _, err := dial(t, c).Commit(ctx, client.NewTxn().IncrBy("{p}:wallet", 1)); !errors.Is(err, client.ErrNoSpace) {
		t.Errorf("the Go client gave %v", err)
	}
}
