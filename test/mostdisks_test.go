package test

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// C8
func TestChainsRestartFromMostDisks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ledger, nodes := newLedger(t, c), c.Nodes()
	picket(t, c, "settings", "--restart-from", "most")
	ledger.during(func() {
		for _, node := range nodes {
			node.Kill()
		}
		for _, node := range nodes[2:] {
			must(t, node.Start())
		}
		for _, node := range nodes[:2] {
			awaitRemoval(t, c, node)
		}
		await(t, c, "three disks carry every chain on", (*control.Status).Writable)
	})
	ledger.check()

	for _, node := range nodes[:2] {
		must(t, node.Start())
	}
	await(t, c, "the other two have rejoined", (*control.Status).Whole)
	ledger.check()
}
