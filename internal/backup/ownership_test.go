package backup_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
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
