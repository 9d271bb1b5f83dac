package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestABackupThatWasStoppedIsCarriedOn(t *testing.T) {
	ctx, dir := clustertest.Context(t), t.TempDir()
	old := start(t, cluster.Config{})
	pay := func(n int64) {
		for player := range players {
			_, err := old.store.Commit(ctx, coin(player, n))
			must(t, err)
		}
	}
	pay(1)
	stopAfterOneChain(ctx, old, dir)
	first, err := os.Stat(filepath.Join(dir, "chain-00000.snapshot"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "chain-00001.snapshot"), []byte("as if it had been killed before the note"), 0o600))

	pay(2)
	m, err := backup.Take(ctx, old.options(), dir)
	must(t, err)
	if kept, err := os.Stat(filepath.Join(dir, first.Name())); err != nil || !os.SameFile(first, kept) || m.Chains[0].Try != 0 {
		t.Errorf("the first chain was copied again: %v", err)
	}
	entries, err := os.ReadDir(dir)
	if must(t, err); len(slices.DeleteFunc(entries, os.DirEntry.IsDir)) != chains+1 {
		t.Errorf("more than the snapshots and the manifest are left: %v", entries)
	}
	_, err = backup.Take(ctx, old.options(), dir)
	expectError(t, err, "never overwrites")
	old.KillAll()

	fresh := start(t, cluster.Config{})
	_, err = backup.Restore(ctx, fresh.options(), dir)
	must(t, err)
	for player := range players {
		if wallet, err := fresh.store.Get(ctx, key(player, "wallet")); err != nil || wallet != "2" {
			t.Errorf("player %d has %q: %v", player, wallet, err)
		}
	}
}

func TestABackupThatIsCarriedOnHasNoPlayerWhoWasErasedMeanwhile(t *testing.T) {
	ctx, dir := clustertest.Context(t), t.TempDir()
	s := start(t, cluster.Config{})
	erased := s.on(0, players+1, "coins")
	_, err := s.store.Commit(ctx, client.NewTxn().IncrBy(erased, 1))
	must(t, err)
	stopAfterOneChain(ctx, s, dir)
	stale := filepath.Join(dir, "chain-00000.snapshot")
	_, err = os.Stat(stale)
	must(t, err)

	_, err = s.store.EraseTag(ctx, erased)
	must(t, err)
	m, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	if _, err := os.Stat(stale); err == nil {
		t.Error("the snapshot from before the erasure was kept")
	}
	if changes, _ := os.ReadDir(filepath.Join(dir, "changes", "00000")); len(changes) != len(m.Chains[0].Changes) {
		t.Errorf("changes from before the new snapshot are left: %v", changes)
	}
}

// The chain has the same slots at both attempts, and its own feed has no erasure.
//
//ci:long
func TestABackupThatIsCarriedOnCopiesAChainWhoseSlotsHaveBeenAway(t *testing.T) {
	ctx, dir := clustertest.Context(t), t.TempDir()
	s := start(t, cluster.Config{})
	chains := s.reshape(1, func() {}).Settings.Chains
	s.reshape(chains+1, func() {})
	s.reshape(chains, func() {})
	s.fill()
	stopped, stop := context.WithCancel(ctx)
	defer stop()
	options := s.options()
	options.Progress = func(backup.Progress) {
		if notes, _ := filepath.Glob(filepath.Join(dir, "chain-*.json")); len(notes) > 0 {
			stop()
		}
	}
	_, err := backup.Take(stopped, options, dir)
	expectError(t, err, "carry on")
	stale, _ := filepath.Glob(filepath.Join(dir, "chain-*.snapshot"))

	s.reshape(chains+1, func() {})
	s.reshape(chains, func() {})
	_, err = backup.Take(ctx, s.options(), dir)
	must(t, err)
	if _, err := os.Stat(stale[0]); err == nil {
		t.Error("the snapshot from before the moves was kept")
	}
}

func TestABackupThatWasOvertakenDoesNotCallTheOtherUnusable(t *testing.T) {
	dir := t.TempDir()
	options := start(t, cluster.Config{}).options()
	options.Progress = func(backup.Progress) { os.WriteFile(filepath.Join(dir, "manifest.json"), []byte("the other's"), 0o600) }
	_, err := backup.Take(clustertest.Context(t), options, dir)
	expectError(t, err, "another backup has taken")
}

func stopAfterOneChain(ctx context.Context, s *shop, dir string) {
	stopped, stop := context.WithCancel(ctx)
	defer stop()
	options := s.options()
	options.Progress = func(p backup.Progress) {
		if p.Done > 0 {
			stop()
		}
	}
	_, err := backup.Take(stopped, options, dir)
	expectError(s.t, err, "carry on")
}
