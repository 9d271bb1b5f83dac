package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestAnArchiveDeletesWhatAKilledBackupHasLeft(t *testing.T) {
	s, dir := start(t, cluster.Config{}), t.TempDir()
	ctx := clustertest.Context(t)
	s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
	stopAfterOneChain(ctx, s, dir)
	m, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	stays := map[string]bool{"unfinished": false, "recent/000000000001.17f.tmp": false, "chain-00000.snapshot.7": false, "changes/00000/0-1.7": false,
		fmt.Sprint("chain-00000.snapshot.", m.Finished.UnixMilli()+1): true, "changes/00000/900000-900001": true}
	for range 2 { // The second time, the archive has cuts.
		for name := range stays {
			must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
			must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		}
		s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
		a := s.startArchive(s.options(), dir)
		a.await(1)
		a.stop()
		for name, want := range stays {
			if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != want {
				t.Errorf("%s should stay: %t; got %v", name, want, err)
			}
		}
		_, err = backup.Check(ctx, backup.Options{}, dir)
		must(t, err)
	}
}
