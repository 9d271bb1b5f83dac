package test

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

//ci:long
func TestASplitThatWaitsForALostChainDoesNotBlockItsRestore(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 1}}), t.TempDir()
	ledger := newLedger(t, c)
	ledger.payEveryone()
	picket(t, c, "backup", dir)
	reshape(t, c, "chain split 0")
	node := c.Process(await(t, c, "the chains are apart", func(s *control.Status) bool {
		return s.Whole() && replicasOn(s, c.Nodes()[0]) == 1 && replicasOn(s, c.Nodes()[1]) == 1
	}).Chains[1].Members[0])
	node.Kill()
	must(t, node.Wipe())
	must(t, node.Start())
	await(t, c, "the chain is lost", func(s *control.Status) bool { return s.Chains[1].Lost })

	picket(t, c, "chain", "split", "1")
	await(t, c, "the split waits", func(s *control.Status) bool {
		return len(s.Moves) == 1 && slices.ContainsFunc(s.Slotless, func(made control.ChainStatus) bool { return made.Writable })
	})
	reshape(t, c, "restore "+dir+" --chain=1")
	for p := range ledger.coins {
		expectOnEveryReplica(t, c, player(p), "1")
	}
	ledger.check()
}
