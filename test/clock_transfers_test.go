package test

import (
	"context"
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

// More transfers than the courier has under way at once meet an undecided deadline, in a doubt that never ends.
//
//ci:long
func TestADoubtHoldsUpNoPlainTransfer(t *testing.T) {
	t.Parallel()
	const home, away = "{b}", "{a}" // slots 3300 and 15495, so one in each chain
	board, err := fault.NewBoard()
	must(t, err)
	t.Cleanup(board.Close)
	lab := clustertest.LabBinary(t)
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 2, Replicas: 3}, Prepare: func(p *cluster.Process) {
		p.Argv = append(p.Argv, "--faults", board.Addr())
		p.Argv[0] = lab
	}})
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer store.Close()
	expect := func(want string, words ...any) {
		t.Helper()
		eventually(t, func(ctx context.Context) error {
			got, err := store.Do(ctx, words...).Text()
			if err != nil {
				got = err.Error()
			}
			if !strings.HasPrefix(got+" ", want+" ") {
				return fmt.Errorf("%v: %s, want %s", words, got, want)
			}
			return nil
		})
	}
	expect("OK", "MSET", home+"coins", 1000, home+"friend", 1000)
	expect("OK", "SET", away+"pass", 1, "EX", 86400)
	for _, n := range c.Nodes() {
		board.Change([]string{n.Name}, func(_ string, f *fault.Faults) { f.ClockSkew = 48 * time.Hour })
	}
	await(t, c, "every node is in doubt", func(s *control.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "so 3 nodes") })

	const buys = 100
	for i := range buys {
		err := store.Do(t.Context(), "TRANSFER", home, fmt.Sprint("buy-", i), "NOWAIT", 5, "REQUIRE", "EQ", 1, "EXISTS", away+"pass", 4, "GIVE", home+"coins", away+"till", 1).Err()
		if err != nil {
			t.Logf("buy %d: %v", i, err) // Its outcome is checked below.
		}
	}
	expect("DONE", "TRANSFER", home, "gift", 4, "GIVE", home+"friend", away+"friend", 10)
	for i := range buys {
		expect("REFUSED", "OUTCOME", home, fmt.Sprint("buy-", i))
	}
	expect("1000", "GET", home+"coins")
	expect("10", "GET", away+"friend")
	expect("UNAVAILABLE a deadline may have passed,", "GET", away+"pass") // A key that had been deleted would be nil.
	await(t, c, "the doubt is still there", func(s *control.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "so 3 nodes") })
}
