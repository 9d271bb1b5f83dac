package backup_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestAnArchiveWithoutItsCutsIsNoPlainBackup(t *testing.T) {
	ctx, s := clustertest.Context(t), start(t, cluster.Config{})
	loseCuts := func(dir string) {
		must(t, errors.Join(check(t, dir), os.RemoveAll(dir+"/cuts"), os.RemoveAll(dir+"/count")))
	}

	own := t.TempDir() // Only its manifest tells.
	must(t, addCut(t, s.options(), own))
	loseCuts(own)
	expectError(t, check(t, own), "count/ lacks")

	dir := t.TempDir() // Only its changes tell.
	m, err := backup.Take(ctx, s.options(), dir)
	must(t, errors.Join(err, check(t, dir)))
	s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
	must(t, addCut(t, s.options(), dir))
	loseCuts(dir)
	expectError(t, check(t, dir), "count/ lacks", "or else it is whole")
	_, err = backup.Check(ctx, backup.Options{To: m.CutAt}, dir)
	must(t, err)
	options := s.options()
	options.To, options.DryRun = m.CutAt.Add(time.Hour), true
	_, err = backup.Check(ctx, options, dir)
	expectError(t, err, "count/ lacks")
	mended, err := backup.RestoreTag(ctx, options, dir, "{ann}")
	must(t, err)
	expectError(t, mended.Doubt, "count/ lacks")

	// An archive that starts again vouches for nothing until it has added a cut.
	running, stop := context.WithCancel(ctx)
	defer stop()
	options = s.options()
	options.Network = ignorant{options.Network, "hold"}
	must(t, backup.Archive(running, options, dir, backup.Archiving{Every: time.Hour, Began: func(*backup.Manifest) {}, Missed: func(error) { stop() }}))
	expectError(t, check(t, dir), "count/ lacks")
	must(t, errors.Join(addCut(t, s.options(), dir), check(t, dir)))
}
