package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const expiryInPython = `
import sys, redis
r = redis.RedisCluster(sys.argv[1], int(sys.argv[2]), decode_responses=True)
print(r.set("py", "gold", ex=3600), 0 < r.ttl("py") <= 3600, r.getex("py", persist=True), r.ttl("py"), r.pexpire("py", 1))
while r.exists("py"): pass
`

// TestExpiry follows deadlines from stock clients through a copy to an empty disk, a backup and a restore.
//
//ci:long
func TestExpiry(t *testing.T) {
	t.Parallel()
	config := cluster.Config{Settings: view.Settings{Chains: 2, Replicas: 3}}
	c, ctx := clustertest.Start(t, config), clustertest.Context(t)
	host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
	if got := strings.TrimSpace(run(t, "/usr/bin/python3", "-c", expiryInPython, host, port)); got != "True True gold -1 True" {
		t.Errorf("redis-py: %s", got)
	}

	r := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), ReadOnly: true})
	defer r.Close()
	before := time.Now().Truncate(time.Second)
	if now, err := r.Time(ctx).Result(); err != nil || now.Before(before.Add(-time.Second)) || now.After(time.Now()) {
		t.Errorf("TIME gives %v, %v at %v", now, err, time.Now())
	}

	must(t, errors.Join(r.Set(ctx, "pass", "gold", time.Hour).Err(), r.HSet(ctx, "rentals", "kart", 1, "boat", 1, "jet", 1).Err(),
		r.HExpire(ctx, "rentals", time.Hour, "kart").Err()))
	wiped := c.Nodes()[0]
	wiped.Kill()
	awaitRemoval(t, c, wiped)
	must(t, wiped.Wipe())
	must(t, wiped.Start())
	awaitWhole(t, c)
	// These are in the backup, and run out soon after it.
	eventually(t, func(ctx context.Context) error { return r.Set(ctx, "bonus", 1, 2*time.Second).Err() })
	eventually(t, func(ctx context.Context) error { return r.HExpire(ctx, "rentals", 2*time.Second, "boat").Err() })
	dir := filepath.Join(t.TempDir(), "backup")
	picket(t, c, "backup", dir)
	picket(t, c, "verify")
	want := fmt.Sprint(r.PExpireTime(ctx, "pass").Val(), r.HPExpireTime(ctx, "rentals", "kart", "jet").Val())

	restored := clustertest.Start(t, config)
	picket(t, restored, "restore", dir)
	for _, c := range []*cluster.Cluster{c, restored} {
		for _, node := range c.Nodes() {
			r := direct(c, node)
			defer r.Close()
			eventually(t, func(ctx context.Context) error {
				got := fmt.Sprint(r.PExpireTime(ctx, "pass").Val(), r.HPExpireTime(ctx, "rentals", "kart", "jet").Val())
				fields := slices.Sorted(slices.Values(r.HKeys(ctx, "rentals").Val()))
				if err := r.Get(ctx, "bonus").Err(); err != redis.Nil || got != want || !slices.Equal(fields, []string{"jet", "kart"}) {
					return fmt.Errorf("%s has the bonus (%v), the fields %v and the deadlines %s; want %s", node.Name, err, fields, got, want)
				}
				return nil
			})
		}
	}
}

// With min-replicas at 3 of 3, one dead node stops the chain's writes and not its reads.
//
//ci:long
func TestAnOutageShowsNoKeyPastItsDeadline(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3, MinReplicas: 3}})
	r := direct(c, c.Nodes()[0])
	defer r.Close()
	eventually(t, func(ctx context.Context) error {
		all := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
		defer all.Close()
		return errors.Join(all.Set(ctx, "pass", "gold", time.Hour).Err(), all.Set(ctx, "rental", "kart", 20*time.Second).Err())
	})
	c.Nodes()[1].Kill()
	eventually(t, func(ctx context.Context) error {
		if got, err := r.Get(ctx, "rental").Result(); err == nil || !strings.Contains(err.Error(), "a deadline has passed") {
			return fmt.Errorf("the rental is %q, %v", got, err)
		}
		return r.Get(ctx, "pass").Err()
	})
	must(t, c.Nodes()[1].Start())
	eventually(t, func(ctx context.Context) error {
		if got, err := r.Get(ctx, "rental").Result(); err != redis.Nil {
			return fmt.Errorf("after the outage the rental is %q, %v", got, err)
		}
		return nil
	})
}
