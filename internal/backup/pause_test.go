package backup_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
)

// Gifts flow from one chain to the other, and some are sent between the copies of the two.
func TestBackupThatPausesTransfersConservesCoins(t *testing.T) {
	const coins = 1_000_000
	ctx, dir := clustertest.Context(t), filepath.Join(t.TempDir(), "backup")
	var wallets [chains]string
	for p := 0; wallets[0] == "" || wallets[1] == ""; p++ {
		wallets[view.SlotOf([]byte(key(p, ""))).Chain(chains)] = key(p, "wallet")
	}
	old := start(t, cluster.Config{})
	_, err := old.store.Commit(ctx, client.NewTxn().IncrBy(wallets[0], coins))
	must(t, err)

	var sent atomic.Int64
	var giving sync.WaitGroup
	giveCtx, stop := context.WithCancel(ctx)
	giving.Go(func() {
		for giveCtx.Err() == nil {
			if err := old.store.StartTransfer(ctx, client.NewTransfer(wallets[0]).Give(wallets[0], wallets[1], 1)); err != nil {
				t.Error(err)
				return
			}
			sent.Add(1)
		}
	})
	options := old.options()
	options.PauseTransfers = true
	options.Progress = func(backup.Progress) {
		for more := sent.Load() + 20; sent.Load() < more && !t.Failed(); {
			_, err := old.store.GetInt(ctx, wallets[0])
			must(t, err)
		}
	}
	_, err = backup.Take(ctx, options, dir)
	stop()
	giving.Wait()
	must(t, err)
	eventually(t, "transfers have resumed", func() bool {
		got, _ := old.store.GetInt(ctx, wallets[1])
		return got == sent.Load()
	})
	old.KillAll()

	fresh := start(t, cluster.Config{})
	_, err = backup.Restore(ctx, fresh.options(), dir)
	must(t, err)
	must(t, fresh.store.Transfer(ctx, client.NewTransfer(wallets[0]).Give(wallets[0], wallets[1], 1)))
	eventually(t, "the transfers that were pending have ended", func() bool {
		left, err0 := fresh.store.GetInt(ctx, wallets[0])
		got, err1 := fresh.store.GetInt(ctx, wallets[1])
		if must(t, errors.Join(err0, err1)); left+got > coins {
			t.Fatalf("%d coins have become %d", coins, left+got)
		}
		return left+got == coins
	})
}
