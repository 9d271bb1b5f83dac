package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Every node's time of day jumps two days ahead, for longer than the right time had held, and the nodes restart meanwhile, in turn and then all at once.
//
//ci:long
func TestALongJumpAheadWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	const jump = 48 * time.Hour
	board, err := fault.NewBoard()
	must(t, err)
	t.Cleanup(board.Close)
	lab, began := clustertest.LabBinary(t), time.Now()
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
	time.Sleep(time.Since(began) + 2*time.Second)
	for _, n := range c.Nodes() {
		n.Kill()
		awaitRemoval(t, c, n)
		must(t, n.Start())
		awaitWhole(t, c)
	}
	time.Sleep(2 * time.Second) // for the last to store the jump
	c.KillAll()
	must(t, c.StartAll())
	awaitWhole(t, c)
	expect("OK", "SET", "new", "kart", "EX", 86400)
	expectRefusal(t, "its clocks show", "clock", "accept", "--managers", managers(c))
	await(t, c, "status still asks the operator", asksOperator)
	expect(int64(1), "EXISTS", "old")
	if err := store.TTL(t.Context(), "old").Err(); err == nil || errors.Is(err, redis.Nil) || !strings.HasPrefix(err.Error(), "UNAVAILABLE") {
		t.Errorf("the TTL of a key that may be due: %v", err)
	}

	picket(t, c, "clock", "accept", "--time", time.Now().Add(jump).Format(time.RFC3339))
	await(t, c, "all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
	expect(int64(0), "EXISTS", "old")
	expect(int64(1), "EXISTS", "new")
}
