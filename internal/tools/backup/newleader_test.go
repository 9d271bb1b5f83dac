package backup_test

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// A new leader has heard no node yet, so for a moment it calls no chain lost.
//
//ci:long
func TestALostChainIsRestoredJustAfterAnElection(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 2, Settings: view.Settings{Replicas: 1}})
	wallet := s.on(lost, players, "coins")
	s.commit(client.NewTxn().Set(wallet, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	node := s.headOf(lost)
	s.loseChain()

	node.Pause()
	must(t, s.Managers()[0].Restart())
	_, err = s.Await(ctx, func(s *control.Status) bool { return s.Leader != "" && len(s.Chains) > 0 && !s.Chains[lost].Lost })
	must(t, err)
	defer time.AfterFunc(time.Second, node.Resume).Stop()
	_, err = backup.RestoreChains(ctx, s.options(), dir, []view.ChainID{lost}, nil)
	must(t, err)
	s.expectNumber(wallet, 100)
}
