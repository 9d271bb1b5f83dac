package test

import (
	"context"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// A split's source loses its tail, and the managers their majority, while the release is on its way (S9).
// Regions make each step slow enough to aim at.
//
//ci:long
func TestCleanKeysAreReadWhileTheirReleaseIsInDoubt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 3, Nodes: 6, Geography: wan.Continents(), Settings: view.Settings{Chains: 1, Replicas: 5, Lease: 2 * time.Second}})
	ctx, keys := clustertest.Context(t), []string{"b", "a"} // in the lower half of the slots, and in the upper
	for _, key := range keys {
		eventually(t, func(ctx context.Context) error { return plain(t, c).Set(ctx, key, "clean", 0).Err() })
	}
	members := await(t, c, "a whole chain", (*control.Status).Whole).Chains[0].Members
	head := redis.NewClient(&redis.Options{Addr: c.Process(members[0]).Addr})
	defer head.Close()
	log := func() (committed, logged int64) {
		reply, err := head.Do(ctx, "PICKET", "VIEW", keys[0]).Result()
		must(t, err)
		v := reply.(map[any]any)
		return v["committed"].(int64), v["committed"].(int64) + v["uncommitted"].(int64)
	}
	_, before := log()
	must(t, c.Admin().Configure(ctx, control.SettingsRequest{Chains: new(2)}))
	for committed, logged := log(); committed < before+1 || logged < before+2; committed, logged = log() { // Freeze, and then Release
		time.Sleep(2 * time.Millisecond)
	}
	for _, p := range []*cluster.Process{c.Process(members[len(members)-1]), c.Managers()[0], c.Managers()[1]} {
		p.Kill()
	}
	overdue := time.After(5 * time.Second) // Clean reads may stop for 2 s, and every lease from before has run out by then.
	if head.Set(ctx, "{b}other", "dirty", 0).Err() == nil {
		t.Fatal("a chain with a dead tail took a write")
	}
	<-overdue
	for _, key := range keys {
		if value, err := head.Get(ctx, key).Result(); value != "clean" {
			t.Errorf("%s is %q: %v", key, value, err)
		}
	}
}
