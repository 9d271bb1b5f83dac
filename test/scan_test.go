package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// scanPage sends SCAN or PICKET SCAN, and tries again only if it is told to.
func scanPage(t *testing.T, node *redis.Client, cursor uint64, command ...any) (keys []string, next uint64) {
	t.Helper()
	eventually(t, func(ctx context.Context) (err error) {
		cmd := redis.NewScanCmd(ctx, node.Process, append(command, cursor, "COUNT", 3)...)
		node.Process(ctx, cmd)
		if keys, next, err = cmd.Result(); !redis.HasErrorPrefix(err, "UNAVAILABLE") {
			must(t, err)
		}
		return err
	})
	return keys, next
}

func scanAll(t *testing.T, node *redis.Client) (keys []string) {
	t.Helper()
	for cursor := uint64(0); ; {
		var page []string
		page, cursor = scanPage(t, node, cursor, "SCAN")
		if keys = append(keys, page...); cursor == 0 {
			return keys
		}
	}
}

// evenedOut reports whether no chain has a member to which the manager would move its head or its tail.
func evenedOut(s *control.Status) bool {
	heads, tails := map[string]int{}, map[string]int{}
	if !s.Whole() {
		return false
	}
	for _, chain := range s.Chains {
		heads[chain.Members[0]]++
		tails[chain.Members[len(chain.Members)-1]]++
	}
	for _, chain := range s.Chains {
		head, tail := chain.Members[0], chain.Members[len(chain.Members)-1]
		if slices.ContainsFunc(chain.Members[1:], func(m string) bool { return heads[head] > heads[m]+1 || tails[tail] > tails[m]+1 }) {
			return false
		}
	}
	return true
}

func TestScan(t *testing.T) {
	t.Parallel()
	// With chains of three on seven nodes, a replica lacks some of its masters' chains.
	c := clustertest.Start(t, cluster.Config{Nodes: 7, Settings: view.Settings{Chains: 28, Replicas: 3}})
	await(t, c, "heads and tails are even", evenedOut) // Or they would move after two leases, amid the scans.
	ctx := clustertest.Context(t)
	at := func(addr string) *redis.Client {
		node := redis.NewClient(&redis.Options{Addr: addr})
		t.Cleanup(func() { node.Close() })
		return node
	}
	first := at(c.NodeAddrs()[0])
	var keys []string
	for i := range 200 {
		keys = append(keys, fmt.Sprintf("key%03d", i))
		must(t, first.Set(ctx, keys[i], 1, 0).Err())
	}

	//lint:ignore SA1019 Picket has no CLUSTER SHARDS, on purpose.
	ranges, err := first.ClusterSlots(ctx).Result()
	must(t, err)
	listed := map[string][]string{}  // the keys that the map lists an address for
	masters := map[string][]string{} // the masters that it lists a replica under
	for _, r := range ranges {
		for i, node := range r.Nodes {
			for _, key := range keys {
				if slot := int(view.SlotOf([]byte(key))); r.Start <= slot && slot <= r.End {
					listed[node.Addr] = append(listed[node.Addr], key)
				}
			}
			if i > 0 {
				masters[node.Addr] = append(masters[node.Addr], r.Nodes[0].Addr)
			}
		}
	}

	// Evening out has moved some heads, and a chain counts for its former heads too.
	status, err := c.Status(ctx)
	must(t, err)
	formerly := map[string][]string{} // the keys of the chains that a master no longer heads
	for _, chain := range status.Chains {
		for _, name := range chain.FormerHeads {
			master := c.Process(name).Addr
			for _, key := range keys {
				if c.ChainOf(key) == chain.ID {
					formerly[master] = append(formerly[master], key)
				}
			}
			for _, member := range chain.Members[1:] {
				replica := view.ReplicaPort.At(c.Process(member).Addr)
				masters[replica] = append(masters[replica], master)
			}
		}
	}

	t.Run("a master has its own keys, and a replica those of all its masters", func(t *testing.T) {
		for addr, own := range listed {
			node, want := at(addr), slices.Concat(own, formerly[addr])
			for _, master := range masters[addr] {
				want = slices.Concat(want, listed[master], formerly[master])
			}
			slices.Sort(want)
			want = slices.Compact(want)
			if got := slices.Sorted(slices.Values(scanAll(t, node))); !slices.Equal(got, want) {
				t.Errorf("SCAN on %s gave %d keys, want these %d: %q", addr, len(got), len(want), want)
			}
			if size, err := node.DBSize(ctx).Result(); size != int64(len(own)) {
				t.Errorf("DBSIZE on %s gave %d, %v, want %d", addr, size, err, len(own))
			}
		}
	})

	t.Run("PICKET SCAN meets every key once, although its node dies", func(t *testing.T) {
		node := first
		var seen []string
		for cursor := uint64(0); !t.Failed(); {
			if node == first && len(seen) > len(keys)/3 {
				c.Nodes()[0].Kill()
				node = at(c.NodeAddrs()[1])
			}
			var page []string
			page, cursor = scanPage(t, node, cursor, "PICKET", "SCAN")
			if seen = append(seen, page...); cursor == 0 {
				break
			}
		}
		if slices.Sort(seen); !slices.Equal(seen, keys) {
			t.Errorf("it gave %q", seen)
		}
	})
}
