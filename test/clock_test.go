package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Every node's time of day jumps two days ahead, and the nodes restart meanwhile, in turn and then all at once.
//
//ci:long
func TestALongJumpAheadWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	const jump = 48 * time.Hour
	board, err := fault.NewBoard()
	must(t, err)
	t.Cleanup(board.Close)
	lab := clustertest.LabBinary(t)
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Replicas: 3}, Prepare: func(p *cluster.Process) {
		p.Argv = append(p.Argv, "--faults", board.Addr())
		p.Argv[0] = lab
	}})
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer store.Close()
	expect := func(want any, words ...any) {
		t.Helper()
		eventually(t, func(ctx context.Context) error {
			got, err := store.Do(ctx, words...).Result()
			if err == nil && got != want {
				err = fmt.Errorf("%v: %v, want %v", words, got, want)
			}
			return err
		})
	}
	asksOperator := func(s *control.Status) bool {
		return strings.Contains(fmt.Sprint(s.Problems), "run `picket clock accept`. The cluster waits for that")
	}
	expect("OK", "SET", "old", "kart", "EX", 86400)

	for _, n := range c.Nodes() {
		board.Change([]string{n.Name}, func(_ string, f *fault.Faults) { f.ClockSkew = jump })
	}
	await(t, c, "status asks the operator", asksOperator)
	for _, n := range c.Nodes() {
		n.Kill()
		awaitRemoval(t, c, n)
		must(t, n.Start())
		awaitWhole(t, c)
	}
	awaitStoredTimes(t, c)
	c.KillAll()
	must(t, c.StartAll())
	awaitWhole(t, c)
	expect("OK", "SET", "new", "kart", "EX", 86400)
	expectRefusal(t, "its clocks show", "clock", "accept", "--managers", managers(c))
	await(t, c, "status still asks the operator", asksOperator)
	for _, read := range [][]any{{"EXISTS", "old"}, {"TTL", "old"}} {
		eventually(t, func(ctx context.Context) error {
			if got, err := store.Do(ctx, read...).Result(); err == nil || !strings.Contains(err.Error(), "a deadline may have passed") {
				return fmt.Errorf("%v of a key that may be due: %v, %v", read, got, err)
			}
			return nil
		})
	}

	picket(t, c, "clock", "accept", "--time", time.Now().Add(jump).Format(time.RFC3339))
	await(t, c, "all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
	expect(int64(0), "EXISTS", "old")
	expect(int64(1), "EXISTS", "new")
}

func awaitStoredTimes(t *testing.T, c *cluster.Cluster) {
	for _, n := range c.Nodes() {
		eventually(t, func(context.Context) error {
			_, err := os.Stat(filepath.Join(n.Dir, "last-time.json"))
			return err
		})
	}
}

// All nodes stop, and start with their clocks two days ahead. Purchases go on, and the rental outlasts the doubt.
func TestClocksThatGoWrongInAnOutageDeleteNothing(t *testing.T) {
	t.Parallel()
	board, err := fault.NewBoard()
	must(t, err)
	t.Cleanup(board.Close)
	lab := clustertest.LabBinary(t)
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}, Prepare: func(p *cluster.Process) {
		p.Argv = append(p.Argv, "--faults", board.Addr())
		p.Argv[0] = lab
	}})
	skewAll := func(by time.Duration) {
		for _, n := range c.Nodes() {
			board.Change([]string{n.Name}, func(_ string, f *fault.Faults) { f.ClockSkew = by })
		}
	}
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer store.Close()
	eventually(t, func(ctx context.Context) error { return store.Set(ctx, "rental", "kart", 24*time.Hour).Err() })
	awaitStoredTimes(t, c)

	c.KillAll()
	skewAll(48 * time.Hour)
	must(t, c.StartAll())
	await(t, c, "status asks the operator", func(s *control.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "have jumped ahead") })
	eventually(t, func(ctx context.Context) error {
		return store.Do(ctx, "TXN", "wallet", uuid.Must(uuid.NewV7()).String(), 3, "INCRBY", "wallet", 5).Err()
	})

	skewAll(0)
	await(t, c, "all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
	eventually(t, func(ctx context.Context) error { return store.Get(ctx, "rental").Err() })
}

// Each reader asks just after a deadline, when the head has as a rule yet to delete the key.
//
//ci:long
func TestNoReadScanOrCountShowsAnOverdueKey(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer store.Close()
	members, err := c.Members(t.Context(), "key")
	must(t, err)
	head, tail := direct(c, members[0]), direct(c, members[2])
	defer head.Close()
	defer tail.Close()
	for name, count := range map[string]func(context.Context) (int64, error){
		"EXISTS": func(ctx context.Context) (int64, error) { return tail.Exists(ctx, "{t}key").Result() },
		"DBSIZE": func(ctx context.Context) (int64, error) { return store.DBSize(ctx).Result() },
		"KEYS": func(ctx context.Context) (int64, error) {
			keys, err := head.Keys(ctx, "*").Result()
			return int64(len(keys)), err
		},
		"a large GET": func(ctx context.Context) (int64, error) {
			value, err := tail.Get(ctx, "{t}key").Result()
			if err == redis.Nil {
				err = nil
			}
			return int64(len(value)), err
		},
		"EXISTS behind a write": func(ctx context.Context) (int64, error) {
			pipe := store.Pipeline()
			pipe.Del(ctx, "{t}other")
			exists := pipe.Exists(ctx, "{t}key")
			_, err := pipe.Exec(ctx)
			return exists.Val(), err
		},
	} {
		for range 4 {
			var deadline int64
			eventually(t, func(ctx context.Context) error {
				deadline = time.Now().UnixMilli() + 100
				return store.Do(ctx, "SET", "{t}key", strings.Repeat("x", 1<<19), "PXAT", deadline).Err()
			})
			eventually(t, func(ctx context.Context) error { // until the cluster's time, at both ends of the chain, has passed it
				for _, node := range []*redis.Client{head, tail} {
					for now, err := node.Time(ctx).Result(); now.UnixMilli() <= deadline+2; now, err = node.Time(ctx).Result() {
						if err != nil {
							return err
						}
					}
				}
				return nil
			})
			eventually(t, func(ctx context.Context) error {
				shown, err := count(ctx)
				if err == nil && shown != 0 {
					t.Errorf("%s shows a key past its deadline", name)
				}
				return err
			})
		}
	}
}
