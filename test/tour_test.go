package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

//ci:long
func TestNodeRedisToursEveryKeyOrFailsWhenAMasterStops(t *testing.T) {
	t.Parallel()
	const keys = 300
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 10, Replicas: 3}}), clustertest.Context(t)
	conn := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer conn.Close()
	for n := range keys {
		eventually(t, func(ctx context.Context) error { return conn.Set(ctx, fmt.Sprint("key", n), 1, 0).Err() })
	}
	tour := exec.CommandContext(ctx, "node", "clients/tour.js", c.NodeAddrs()[0], fmt.Sprint(keys))
	tour.Stderr = os.Stderr
	in, err := tour.StdinPipe()
	must(t, err)
	out, err := tour.StdoutPipe()
	must(t, err)
	must(t, tour.Start())
	said := func() (word string) {
		_, err := fmt.Fscan(out, &word)
		must(t, err)
		return word
	}
	last := c.Nodes()[slices.Index(c.NodeAddrs(), said())]
	fmt.Fprintln(in)
	must(t, last.Stop())
	must(t, last.Start()) // A library that has kept its old map waits for it.
	if met := said(); met != fmt.Sprint(keys) && met != "error" {
		t.Errorf("with no error, the tour met %s of %d keys", met, keys)
	}
	must(t, tour.Wait())
}
