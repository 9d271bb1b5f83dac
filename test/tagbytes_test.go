package test

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestTagCommandsTakeAndShowAnyBytes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 2, Replicas: 3}})
	ctx := clustertest.Context(t)
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer stock.Close()
	const tag, key, lookalike = "{Jos\xe9}", "{Jos\xe9}:\n\x1b[2J", "{Jos\ufffd}:wallet"
	must(t, stock.Set(ctx, key, 1, 0).Err())
	must(t, stock.Set(ctx, lookalike, 1, 0).Err())

	if got := run(t, clustertest.Binary(t), "tag", "list", tag, "--addr", c.NodeAddrs()[0]); strings.TrimSpace(got) != `"{Jos\xe9}:\n\x1b[2J"` {
		t.Errorf("the list is %q", got)
	}
	run(t, clustertest.Binary(t), "tag", "erase", tag, "--addr", c.NodeAddrs()[0])
	for name, want := range map[string]int64{key: 0, lookalike: 1} {
		if got, err := stock.Exists(ctx, name).Result(); got != want || err != nil {
			t.Errorf("EXISTS %q gives %d: %v", name, got, err)
		}
	}
}
