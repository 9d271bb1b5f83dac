package test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAChainThatMayRunTwiceWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 2}})
	ctx := clustertest.Context(t)
	node := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer node.Close()
	eventually(t, func(ctx context.Context) error { return node.Set(ctx, "k", "before", 0).Err() })

	kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		n.Argv[slices.Index(n.Argv, "--machine")+1] += "-new"
		must(t, n.Start())
	}
	awaitAdvice(t, c, "`picket node moved`")
	if node.Set(ctx, "k", "forked", 0).Err() == nil {
		t.Fatal("the chain took a write that its first members would not see")
	}
	picket(t, c, "node", "moved")
	must(t, c.WaitWhole(ctx))
	if value, err := node.Get(ctx, "k").Result(); value != "before" {
		t.Errorf("got %q, %v", value, err)
	}
}

// No manager that heard the nodes stop is left to remember it.
func TestAClusterThatWasShutDownStartsOnNewMachinesByItself(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 2}})
	awaitAnswer(t, plain(t, c), "OK", "SET k before")
	var stopping sync.WaitGroup
	for _, p := range c.Processes() {
		stopping.Go(func() {
			if err := p.Stop(); err != nil {
				t.Error(err)
			}
		})
	}
	stopping.Wait()
	for _, n := range c.Nodes() {
		n.Argv[slices.Index(n.Argv, "--machine")+1] += "-new"
	}
	must(t, c.StartAll())
	must(t, c.WaitWhole(clustertest.Context(t)))
	awaitAnswer(t, plain(t, c), "before", "GET k")

	// What they stored as they stopped says nothing of the processes that have served since.
	kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		n.Argv[slices.Index(n.Argv, "--machine")+1] += "er"
		must(t, n.Start())
	}
	awaitAdvice(t, c, "`picket node moved`")
}
