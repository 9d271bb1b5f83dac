package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/store"
)

// keepOnlyChain makes the folder of a stopped node that of one which held no other chain.
func keepOnlyChain(t *testing.T, node *cluster.Process, kept view.ChainID) {
	disk, err := store.Open(store.Options{Dir: node.Dir, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Events: strictDisk{}})
	must(t, err)
	defer disk.Close()
	for _, id := range disk.Chains() {
		if id != kept {
			must(t, disk.Chain(id).Drop())
		}
	}
}

// M12. A rebuild misses 65 chains, and the next split takes the ID of the last.
//
//ci:long
//ci:cores 4
func TestADiskThatReturnsWithAReusedChainIDHarmsNoChain(t *testing.T) {
	t.Parallel()
	const reused, forgotten, current = view.ChainID(65), "forgotten-sword", "current-sword"
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	awaitWhole(t, c)
	manager, first := c.Managers()[0], c.Nodes()[0]
	rollBack, err := first.SaveDisk()
	must(t, errors.Join(err, first.Start()))
	second, err := c.AddNode()
	must(t, err)
	leaveOnly := func(kept, drained *cluster.Process) {
		await(t, c, "both nodes report", func(s *control.Status) bool { return len(s.Nodes) == 2 })
		picket(t, c, "node", "drain", drained.Name)
		await(t, c, "one node has every chain", func(s *control.Status) bool {
			return s.Whole() && !slices.ContainsFunc(s.Chains, func(chain control.ChainStatus) bool { return !slices.Equal(chain.Members, []string{kept.Name}) })
		})
	}
	leaveOnly(second, first)
	missed := reshape(t, c, fmt.Sprint("settings --chains=", reused+1))
	var key string
	for i := 0; key == "" || missed.ChainOf(view.SlotOf([]byte(key))) != reused; i++ {
		key = player(i)
	}
	set := func(node *cluster.Process, value string) {
		conn := redis.NewClient(&redis.Options{Addr: node.Addr})
		defer conn.Close()
		eventually(t, func(ctx context.Context) error { return conn.Set(ctx, key, value, 0).Err() })
	}
	set(second, forgotten)

	must(t, second.Interrupt())
	c.KillAll()
	keepOnlyChain(t, second, reused)
	must(t, errors.Join(manager.Wipe(), rollBack(), manager.Start(), first.Start()))
	picket(t, c, "manager", "rebuild", "--accept-loss=0")
	awaitWhole(t, c)
	slots := missed[missed.Index(view.SlotOf([]byte(key)))].Range
	if layout := reshape(t, c, fmt.Sprint("chain split 0 --at=", slots.First)); layout[1].Chain != reused {
		t.Fatalf("the split took another ID: %v", layout)
	}
	set(first, current)

	must(t, second.Start())
	eventually(t, func(context.Context) error {
		paths, _ := filepath.Glob(filepath.Join(second.Dir, "aside", "*.txt"))
		for _, path := range paths {
			if kept, _ := os.ReadFile(path); bytes.Contains(kept, []byte(forgotten)) {
				return nil
			}
		}
		return errors.New("the forgotten chain's key is not set aside")
	})
	leaveOnly(second, first)
	expectOnEveryReplica(t, c, key, current)
}
