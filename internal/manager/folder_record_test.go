package manager

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/origin"
)

func quietRecorder(dir string) *recorder {
	return &recorder{dir: dir, logger: slog.New(slog.DiscardHandler)}
}

// refuseRecords acts as a full disk does: the folder's record can be deleted, but not written.
func refuseRecords(t *testing.T, dir string) (makeRoom func()) {
	draft := filepath.Join(dir, "origin.json.new")
	if err := os.Mkdir(draft, 0o700); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := os.Remove(draft); err != nil {
			t.Fatal(err)
		}
	}
}

// refusalWatch is a log that only notes a refused record.
type refusalWatch struct{ seen atomic.Bool }

func (w *refusalWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("origin.json.new")) {
		w.seen.Store(true)
	}
	return len(line), nil
}

func TestM11AVouchingIsStoredOnceTheDiskTakesIt(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.init()
	c.stop("m1")
	options, watch := c.options("m1"), new(refusalWatch)
	options.Logger = slog.New(slog.NewTextHandler(watch, nil))
	c.check(origin.Forget(options.Dir)) // The release of format 9 kept no record.
	makeRoom := refuseRecords(t, options.Dir)
	c.spawn("m1", func(ctx context.Context) error { return Run(ctx, options) })
	c.eventually("the disk refuses the record", watch.seen.Load)
	makeRoom()
	stamp, err := stampFolder(options.Dir, origin.Again)
	c.check(err)
	c.eventually("the folder is recorded as the manager's own", func() bool {
		last, err := origin.Recall[folderRecord](options.Dir)
		c.check(err)
		return filesOf(last, stamp) == control.OwnFiles
	})
}

// folderWithSnapshot has an empty log, as when a leader has just filled it.
func folderWithSnapshot(t *testing.T) *folder {
	f, err := openFolder(t.TempDir(), &roster{self: "m1", names: []string{"m1"}}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.close)
	_, transport := raft.NewInmemTransport("")
	snapshot, err := f.snapshots.Create(raft.SnapshotVersionMax, 9, 1, raft.Configuration{}, 1, transport)
	if err != nil {
		t.Fatal(err)
	}
	if err := snapshot.Close(); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestM11ACopyOverTheFolderOutlastsAFullDiskAndANewMount(t *testing.T) {
	for _, getsRoom := range []bool{false, true} {
		f := folderWithSnapshot(t)
		start := func() *noteReplicator {
			m := &manager{Options: Options{Dir: f.dir, Logger: slog.New(slog.DiscardHandler)}, folder: f,
				noteReplicator: &noteReplicator{recorder: quietRecorder(f.dir)}, arbiter: new(control.Arbiter)}
			m.vouchForFolder()
			return m.noteReplicator
		}
		stamp, err := stampFolder(f.dir, origin.Of)
		if err := errors.Join(err, origin.Keep(f.dir, origin.Stamp{File: stamp.File, Mount: stamp.Mount + "0"})); err != nil {
			t.Fatal(err)
		}
		makeRoom := refuseRecords(t, f.dir)
		n := start()
		if getsRoom {
			makeRoom()
		}
		ended, end := context.WithCancel(t.Context())
		end()
		n.recorder.run(ended)
		last, err := origin.Recall[folderRecord](f.dir)
		if err != nil || getsRoom && last == nil || filesOf(last, origin.Stamp{File: stamp.File, Mount: "another mount"}) != control.CopiedFiles {
			t.Errorf("with room: %t; the record is %v, %v", getsRoom, last, err)
		}
		if files := start().files; files != control.CopiedFiles {
			t.Errorf("with room: %t; the next run is on %q files", getsRoom, files)
		}
	}
}
