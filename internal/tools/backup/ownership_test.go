package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestAnArchiveAddsNothingToAnotherInItsPlace(t *testing.T) {
	s, dir, other := start(t, cluster.Config{}), t.TempDir(), t.TempDir()
	ctx, cuts := clustertest.Context(t), 0
	_, err := backup.Take(ctx, s.options(), other)
	must(t, err)
	replace := sync.OnceFunc(func() { must(t, os.Rename(filepath.Join(other, "manifest.json"), filepath.Join(dir, "manifest.json"))) })
	err = backup.Archive(ctx, s.options(), dir, backup.Archiving{Every: 50 * time.Millisecond, Began: func(*backup.Manifest) {}, Missed: func(error) {},
		Added: func(backup.Cut) {
			if cuts++; cuts > 1 {
				t.Fatal("it has added a cut to the other")
			}
			replace()
		}})
	expectError(t, err, "another backup has taken this one's place")
}

func TestAnArchiveAddsNothingToAnEarlierCopyOfItself(t *testing.T) {
	s, dir := start(t, cluster.Config{}), t.TempDir()
	ctx, stop := context.WithCancel(clustertest.Context(t))
	defer stop()
	stored := func() int {
		rounds, _ := filepath.Glob(filepath.Join(dir, "recent", "*[0-9]"))
		changes, _ := filepath.Glob(filepath.Join(dir, "changes", "*", "*"))
		return len(rounds) + len(changes)
	}
	var before, missed int
	must(t, backup.Archive(ctx, s.options(), dir, backup.Archiving{Every: 50 * time.Millisecond, RecentEvery: 10 * time.Millisecond, Began: func(*backup.Manifest) {},
		Added: func(backup.Cut) {
			must(t, os.RemoveAll(filepath.Join(dir, "cuts")))
			before = stored()
		},
		Missed: func(error) {
			s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
			if missed++; missed == 20 {
				stop()
			}
		}}))
	if added := stored() - before; added > 1 { // One round may have been on its way.
		t.Errorf("it has stored %d more files", added)
	}
}

//ci:long
func TestAnArchiveReadsAgainWhatItsFolderHasLostSinceTheLastCut(t *testing.T) {
	s, dir := startInPairs(t, 3), t.TempDir()
	s.awaitOwnNodes()
	ctx, stop := context.WithTimeout(t.Context(), 5*clustertest.Patience)
	defer stop()
	changes := func() []string {
		names, _ := filepath.Glob(filepath.Join(dir, "changes", "*", "*"))
		return names
	}
	var atCut []string
	var revive func()
	var hasLost bool
	must(t, backup.Archive(ctx, s.options(), dir, backup.Archiving{Every: 50 * time.Millisecond, Began: func(*backup.Manifest) {},
		Added: func(backup.Cut) {
			if atCut = changes(); hasLost {
				stop()
			} else if revive == nil {
				revive = s.takeDown(2)
				s.commit(client.NewTxn().IncrBy("{b}coins", 1))
			}
		},
		Missed: func(error) {
			later := slices.DeleteFunc(changes(), func(name string) bool { return slices.Contains(atCut, name) })
			if len(later) > 0 && revive != nil && !hasLost {
				must(t, os.Remove(later[0]))
				hasLost = true
				revive()
			}
		}}))
	if ctx.Err() != context.Canceled {
		t.Fatal("it has added no cut since the loss")
	}
	_, err := backup.Check(clustertest.Context(t), backup.Options{}, dir)
	must(t, err)
}
