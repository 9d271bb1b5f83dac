package test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// The largest legal requests take seconds of work. No chain may change its view over
// that, and the chains that they are not sent to must not notice.
//
//ci:long
func TestLargeRequestsCauseNoFailover(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Settings: view.Settings{Replicas: 3, Lease: time.Second}})
	awaitWhole(t, c)
	before := await(t, c, "there is a status", (*control.Status).Whole)
	const set, members = "s", 250_000
	chain, err := c.Members(clustertest.Context(t), set)
	must(t, err)
	head := redis.NewClient(&redis.Options{Addr: chain[0].Addr, MaxRetries: -1, ReadTimeout: clustertest.Patience})
	defer head.Close()

	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	others.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			if key := player(n % 64); c.ChainOf(key) != c.ChainOf(set) {
				if err := head.Incr(t.Context(), key).Err(); err != nil {
					t.Errorf("a write to another chain: %v", err)
					return
				}
			}
		}
	})
	for round := range 2 {
		var names []any
		for i := range members {
			names = append(names, fmt.Sprint(round*members+i))
		}
		// On a slow machine the reply comes too late, but the write goes ahead all the same.
		if err := head.SAdd(t.Context(), set, names...).Err(); err != nil && !strings.HasPrefix(err.Error(), "INDOUBT") {
			t.Error(err)
		}
		eventually(t, func(ctx context.Context) error {
			if size, err := head.SCard(ctx, set).Result(); size != int64((round+1)*members) {
				return fmt.Errorf("the set has %d members (%v)", size, err)
			}
			return nil
		})
	}
	// A read that follows a write runs at the head too.
	head.Pipelined(t.Context(), func(p redis.Pipeliner) error {
		p.SAdd(t.Context(), set, "last")
		return p.SMembers(t.Context(), set).Err()
	})
	eventually(t, func(ctx context.Context) error { return head.Del(ctx, set).Err() })
	stop()
	others.Wait()

	for i, after := range await(t, c, "every chain is whole", (*control.Status).Whole).Chains {
		if after.View != before.Chains[i].View {
			t.Errorf("chain %d went from view %d to %d", i, before.Chains[i].View, after.View)
		}
	}
}
