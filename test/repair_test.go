package test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// With five nodes, each is the head, a middle and the tail of some chain.
//
//ci:long
func TestNodeReturns(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ledger := newLedger(t, c)
	nodes := c.Nodes()

	// away takes a node out under traffic, and waits until it is back in every chain.
	away := func(name string, node *cluster.Process, leave, comeBack func()) {
		t.Log(name)
		ledger.during(func() {
			leave()
			awaitRemoval(t, c, node)
		})
		ledger.payEveryone()
		ledger.during(func() {
			comeBack()
			awaitWhole(t, c)
		})
		ledger.check()
	}
	start := func(node *cluster.Process) func() { return func() { must(t, node.Start()) } }

	var restoreOldDisk func() error
	away("on its own disk", nodes[0], func() {
		var err error
		restoreOldDisk, err = nodes[0].SaveDisk()
		must(t, err)
	}, start(nodes[0]))
	away("on an old disk", nodes[0], func() { must(t, restoreOldDisk()) }, start(nodes[0]))
	away("on an empty disk", nodes[1], func() { must(t, nodes[1].Wipe()) }, start(nodes[1]))
	away("from a pause", nodes[2], nodes[2].Pause, nodes[2].Resume)
}

// The spare must get everything, request IDs included: in the end it is the only one left.
//
//ci:long
func TestSpareReplacesALostNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ledger := newLedger(t, c)
	ledger.payEveryone()
	old := c.Nodes()

	ledger.during(func() {
		must(t, old[0].Wipe())
		awaitRemoval(t, c, old[0])
		_, err := c.AddNode()
		must(t, err)
		awaitWhole(t, c)
	})
	for _, node := range old {
		must(t, node.Wipe())
	}
	declareLost(t, c, old...)
	await(t, c, "the spare carries every chain alone", carriedByOne)
	ledger.store = dial(t, c) // Every node that the first client had heard of may be gone.
	ledger.check()
}

// After every process has died, any one disk might be an old one, so the chains
// wait for the node that does not return until an operator declares it lost (C3).
//
//ci:long
func TestNodeLost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ledger := newLedger(t, c)
	ledger.payEveryone()
	gone, stale := c.Nodes()[0], c.Nodes()[1]
	restoreOldDisk, err := stale.SaveDisk()
	must(t, err)
	awaitRemoval(t, c, stale)
	must(t, stale.Start())
	awaitWhole(t, c)
	ledger.payEveryone()

	c.KillAll()
	must(t, restoreOldDisk())
	for _, p := range c.Processes() {
		if p != gone {
			must(t, p.Start())
		}
	}
	await(t, c, "the status names the remedy", func(s *control.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p control.Problem) bool { return strings.Contains(p.Fix, "node lost "+gone.Name) })
	})
	briefly, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if coins, err := ledger.store.GetInt(briefly, player(0)); !errors.Is(err, client.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a chain that waits for a node answered %d, %v", coins, err)
	}

	picket(t, c, "node", "lost", gone.Name)
	awaitRemoval(t, c, gone)
	ledger.check()
	ledger.payEveryone()
}
