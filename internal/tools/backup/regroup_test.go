package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func withChains(n int) cluster.Config { return cluster.Config{Settings: view.Settings{Chains: n}} }

// keepsakes gives some players spent IDs of both kinds, a deadline, and to every other one an erasure. It returns a check of all that.
func (s *shop) keepsakes() func(*shop) {
	ctx, requests := clustertest.Context(s.t), map[int][]*client.Txn{}
	for p := 100; p < 112; p++ {
		wallet := key(p, "wallet")
		requests[p] = []*client.Txn{client.NewTxn().IncrBy(wallet, 1), client.NewTxnWithID("lasting").IncrBy(wallet, 1).Expire(wallet, time.Hour)}
		s.commit(requests[p][0])
		s.commit(requests[p][1])
		if p%2 == 1 {
			_, err := s.store.EraseTag(ctx, wallet)
			must(s.t, err)
		}
	}
	return func(s *shop) {
		s.t.Helper()
		for p, txns := range requests {
			for i, txn := range txns {
				replies, err := s.store.Commit(ctx, txn)
				if p%2 == 1 && !errors.Is(err, client.ErrIDErased) || p%2 == 0 && (err != nil || replies[0].Int() != int64(i+1)) {
					s.t.Errorf("player %d's repeat of %s gets %v, %v", p, txn.ID(), replies, err)
				}
			}
			export, err := s.store.ExportTag(ctx, key(p, ""))
			if err != nil || len(export) != 2*(1-p%2) {
				s.t.Errorf("player %d has %v, %v", p, export, err)
			}
		}
	}
}

func keysIn(states []*kv.Memory) (keys int64) {
	for _, state := range states {
		keys += command.Size(state)
	}
	return keys
}

// B7
//
//ci:long
func TestABackupRestoresIntoAnyNumberOfChains(t *testing.T) {
	const each = 1_000_000
	ctx, s := clustertest.Context(t), start(t, cluster.Config{})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, fmt.Sprint(each)))
	s.commit(client.NewTxn().Set(bob, fmt.Sprint(each)))
	saves, expectKeepsakes := s.fill(), s.keepsakes()
	stop := s.trade(ctx, func(i, n int) *client.Transfer {
		if i%4 == 3 {
			return gift(fmt.Sprint("back-", i, "-", n), bob, ann, 1)
		}
		return gift(fmt.Sprint("gift-", i, "-", n), ann, bob, 1)
	})
	defer stop()
	var dir string
	var pending map[string]bool
	eventually(t, "a cut has a transfer that has been delivered, and one that has not", func() bool {
		dir = t.TempDir()
		pending = s.takePending(dir, other)
		delivered := slices.Collect(maps.Values(pending))
		return slices.Contains(delivered, false) && slices.Contains(delivered, true)
	})
	stop()
	keys := keysIn(s.states())
	s.KillAll()

	for _, chains := range []int{1, 5} {
		fresh := start(t, withChains(chains))
		interrupted, interrupt := context.WithCancel(ctx)
		_, err := backup.Restore(interrupted, fresh.atStage("restoring", interrupt), dir)
		expectError(t, err, "run it again")
		fresh.expectOutput([]string{"restored backup"}, "restore", dir)
		expectKeepsakes(fresh)
		for name, want := range saves {
			if got, err := fresh.store.Get(ctx, name); got != want {
				t.Errorf("%s differs: %v", name, err)
			}
		}
		for id := range pending {
			must(t, fresh.store.Transfer(ctx, gift(id, ann, bob, 1)))
		}
		if got := keysIn(fresh.awaitSettled()); got != keys {
			t.Errorf("%d chains count %d keys of %d", chains, got, keys)
		}
		hers, err := fresh.store.GetInt(ctx, ann)
		must(t, err)
		fresh.expectNumber(bob, 2*each-hers)
		fresh.KillAll()
	}
}

// awaitSettled returns the chains' states once no transfer is pending.
func (s *shop) awaitSettled() (states []*kv.Memory) {
	eventually(s.t, "no transfer is pending", func() bool {
		states = s.states()
		return !slices.ContainsFunc(states, func(state *kv.Memory) bool { return command.HasTransfersFrom(state, view.EvenSlots(0, 1)) })
	})
	return states
}
