package test

import (
	"syscall"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Log rotation and a closed terminal both send SIGHUP, often to every process at once.
func TestHangupIsHarmless(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	store := dial(t, c)
	for _, p := range c.Processes() {
		must(t, syscall.Kill(p.PID(), syscall.SIGHUP))
	}
	awaitWhole(t, c)
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set("sword", "wooden"))
	must(t, err)
	for _, p := range c.Processes() {
		must(t, p.Interrupt())
	}
}
