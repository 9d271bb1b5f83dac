package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Each change runs under traffic that may lose no request.
//
//ci:long
func TestSettingsChangeAndANodeIsForgotten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 4, Settings: view.Settings{Replicas: 3}})
	ledger := newLedger(t, c)
	refused := func(saying string, args ...string) {
		t.Helper()
		expectRefusal(t, saying, append(args, "--managers", managers(c))...)
	}
	refused("start more nodes", "settings", "--replicas", "5")
	refused("between 1 and the 3", "settings", "--min-replicas", "4")
	refused("at most", "settings", "--lease", "1h")
	refused("at least", "settings", "--lease", "1ms")

	// A node that is frozen for longer than either lease must not answer from its old state when it wakes.
	ledger.during(func() {
		node := c.Nodes()[1]
		picket(t, c, "settings", "--lease", "3s")
		awaitWhole(t, c)
		node.Pause()
		if out := picket(t, c, "settings", "--lease", "1500ms", "--short-chain-writes", "always", "--node-wait", "1m"); !strings.Contains(out, "always --lease 1.5s --request-retention 24h0m0s --node-wait 1m0s") {
			t.Errorf("the settings are %s", out)
		}
		awaitRemoval(t, c, node)
		node.Resume()
		awaitWhole(t, c)
	})
	ledger.check()

	gone := c.Nodes()[0]
	listed := func(s *control.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Name == gone.Name })
	}
	ledger.during(func() {
		refused("still reporting", "node", "forget", gone.Name)
		gone.Kill()
		awaitRemoval(t, c, gone)
		refused("may yet return", "node", "forget", gone.Name)
		picket(t, c, "node", "lost", gone.Name)
		refused("no node named", "node", "forget", gone.Name+"x")
		if out := picket(t, c, "node", "forget", gone.Name); !strings.Contains(out, gone.Name+" is forgotten") {
			t.Errorf("forget says %q", out)
		}
		await(t, c, "all is well without it", func(s *control.Status) bool { return len(s.Problems) == 0 && !listed(s) })

		must(t, gone.Start()) // against the operator's word, on its old disk
		await(t, c, "it is back as a new node", func(s *control.Status) bool { return s.Whole() && replicasOn(s, gone) > 0 })
	})
	ledger.check()
}

// L8
//
//ci:long
func TestReplicasChangeBothWays(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Replicas: 3}})
	ledger, nodes := newLedger(t, c), c.Nodes()
	awaitMembers := func(members int) {
		t.Helper()
		await(t, c, fmt.Sprint("every chain has ", members, " members"), func(s *control.Status) bool {
			return s.Whole() && !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return len(c.Members) != members || !c.Open })
		})
	}
	ledger.during(func() {
		nodes[0].Pause() // It wakes with the old sizes.
		picket(t, c, "settings", "--replicas", "5", "--min-replicas", "2")
		awaitRemoval(t, c, nodes[0])
		nodes[0].Resume()
		awaitMembers(5)
	})
	ledger.check()

	// Chains of three could not all outlive this.
	ledger.during(func() {
		for _, node := range nodes[:3] {
			node.Kill()
		}
		declareLost(t, c, nodes[:3]...)
		for _, node := range nodes[:3] {
			awaitRemoval(t, c, node)
		}
		await(t, c, "two nodes carry every chain on", (*control.Status).Writable)
		for _, node := range nodes[:3] {
			must(t, node.Start())
		}
		awaitMembers(5)
	})
	ledger.check()

	ledger.during(func() {
		picket(t, c, "settings", "--replicas", "2", "--min-replicas", "1")
		awaitMembers(2)
		nodes[4].Kill() // With min-replicas 2, its chains would now wait for it.
		awaitRemoval(t, c, nodes[4])
		awaitMembers(2)
	})
	ledger.check()
	picket(t, c, "verify")
}

func TestAShorterRetentionReachesARunningHead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Replicas: 1, Chains: 1, RequestRetention: 10 * time.Minute}})
	store := dial(t, c)
	// Each ID is a second inside the first retention, so only a horizon that gains on the clock refuses it.
	commit := func(ctx context.Context, age time.Duration) error {
		id, err := uuid.NewV7()
		must(t, err)
		millis := time.Now().Add(-age).UnixMilli()
		_, err = store.Commit(ctx, client.NewTxnWithID(fmt.Sprintf("%08x-%04x%s", millis>>16, millis&0xffff, id.String()[13:])).IncrBy("coins", 1))
		return err
	}
	picket(t, c, "settings", "--request-retention", "1s")
	eventually(t, func(ctx context.Context) error {
		if err := commit(ctx, 10*time.Minute-time.Second); !errors.Is(err, client.ErrIDExpired) {
			return fmt.Errorf("an ID of nearly ten minutes ago got %v", err)
		}
		return nil
	})
}
