package backup_test

import (
	"context"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// B9
//
//ci:long
func TestAChainThatHasSplitSinceItsBackupPaysNoTransferTwice(t *testing.T) {
	config := withChains(1)
	config.Nodes = 6
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, config)
	const ann, bob = "{a}coins", "{b}coins" // She goes to the new chain, and he stays.
	s.commit(client.NewTxn().Set(bob, "100"))
	before, sent, got := gift("before", bob, ann, 20), gift("sent", bob, ann, 10), gift("got", ann, bob, 3)
	must(t, s.store.Transfer(ctx, before))
	must(t, s.store.Transfer(ctx, gift("back", ann, bob, 5)))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	must(t, s.store.Transfer(ctx, sent))
	must(t, s.store.Transfer(ctx, got))
	s.reshape(2, func() {})
	s.awaitApart()
	s.lose(0)

	s.expectOutput([]string{"2 transfers cross", `"sent": its home half is undone`, `"got": its away half is undone`}, "restore", dir, "--chain", "0")
	for _, transfer := range []*client.Transfer{before, sent, got} {
		must(t, s.store.Transfer(ctx, transfer))
	}
	s.expectNumber(ann, 20-5+10-3)
	s.expectNumber(bob, 100-20+5)
}

//ci:long
func TestASplitThatSlipsInAsARestoreBeginsDoesNotBlockIt(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, withChains(1))
	expectKeepsakes := s.keepsakes()
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.KillAll()

	fresh := start(t, withChains(1))
	options := fresh.options()
	options.Revived = func([]string, error) { fresh.reshape(2, func() {}) } // after the restore's first look, and before it seals
	_, err = backup.Restore(ctx, options, dir)
	expectError(t, err, "nothing was changed")

	interrupted, interrupt := context.WithCancel(ctx)
	options = fresh.atStage("restoring", interrupt)
	options.Revived = func([]string, error) {
		eventually(t, "the managers have heard that the first seal is gone", func() bool {
			return fresh.Admin().Configure(ctx, control.SettingsRequest{Chains: new(3)}) == nil
		})
	}
	_, err = backup.Restore(interrupted, options, dir)
	eventually(t, "the restore can be run again", func() bool {
		if err != nil {
			_, err = backup.Restore(ctx, fresh.options(), dir)
		}
		return err == nil || strings.Contains(err.Error(), "restored here already") || strings.Contains(err.Error(), "it is not empty")
	})
	fresh.reshape(3, func() {})
	expectKeepsakes(fresh)
}
