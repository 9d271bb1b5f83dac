package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Each chain has a spare here. At this copy rate a few megabytes take minutes, as real replicas do at the real one (C6).
//
//ci:long
func TestARestartCopiesNoReplica(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 6, Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=16KiB")
		}
	}})
	ledger := newLedger(t, c)
	for p := range ledger.coins {
		save := make([]byte, 256<<10)
		rand.Read(save)
		_, err := ledger.store.Commit(clustertest.Context(t), client.NewTxn().Set(player(p)+":save", string(save)))
		must(t, err)
	}
	ledger.payEveryone()
	before := await(t, c, "every chain is whole", (*control.Status).Whole)

	// The chains of a node that is away take no learner but that node, and no other chain takes any.
	undisturbed := func(s *control.Status) bool {
		for id, chain := range s.Chains {
			for _, name := range slices.Concat(chain.Members, chain.Learners) {
				if !slices.Contains(before.Chains[id].Members, name) {
					t.Fatalf("chain %d is being copied to %s", id, name)
				}
			}
		}
		return true
	}
	awaitWaiting := func(node *cluster.Process) {
		await(t, c, "status says that it waits for "+node.Name, func(s *control.Status) bool {
			return undisturbed(s) && replicasOn(s, node) == 0 && slices.ContainsFunc(s.Problems, func(p control.Problem) bool {
				return strings.Contains(p.What, fmt.Sprintf("waiting for %s until ", node.Name))
			})
		})
	}
	bringBack := func(node *cluster.Process) {
		must(t, node.Start())
		await(t, c, node.Name+" is back", func(s *control.Status) bool { return undisturbed(s) && s.Whole() })
	}

	ledger.during(func() {
		crashed := c.Nodes()[0]
		crashed.Kill()
		awaitWaiting(crashed)
		time.Sleep(6 * c.Config().Settings.Lease) // Small replicas would have been replaced after four.
		awaitWaiting(crashed)
		bringBack(crashed)
		for _, node := range c.Nodes() {
			must(t, node.Stop())
			awaitWaiting(node)
			bringBack(node)
		}
	})
	ledger.check()
	for _, node := range c.Nodes() {
		log, err := os.ReadFile(node.LogPath())
		if must(t, err); strings.Contains(string(log), "copied a chain") {
			t.Errorf("%s took a snapshot", node.Name)
		}
	}

	lost := c.Nodes()[1]
	lost.Kill()
	awaitWaiting(lost)
	eventually(t, func(ctx context.Context) error { return c.Admin().Lost(ctx, lost.Name) })
	await(t, c, "no chain waits for a lost node", func(s *control.Status) bool {
		return !slices.ContainsFunc(s.Chains, func(chain control.ChainStatus) bool { return len(chain.Awaited) > 0 })
	})
}
