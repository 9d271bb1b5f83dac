package backup_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// The chain shows as lost when the dry run begins. It is then restored and trades, and the managers go.
func TestAnOldStatusDoesNotPassAnOpenChainForLost(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(bob, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.loseChain()

	dry, giveUp := context.WithCancel(ctx)
	defer giveUp()
	options := s.atStage("reading the backup", func() {
		_, err := backup.RestoreChain(ctx, s.options(), dir, lost, nil)
		must(t, err)
		must(t, s.store.Transfer(ctx, gift("new", bob, ann, 1)))
		for _, m := range s.Managers() {
			m.Kill()
		}
		time.AfterFunc(2*time.Second, giveUp) // It would wait for them for half a minute.
	})
	options.DryRun = true
	if mended, err := backup.RestoreChain(dry, options, dir, lost, nil); err == nil {
		t.Errorf("the chain passes for lost, and these are said to cross: %v", mended.Crossings)
	}
}
