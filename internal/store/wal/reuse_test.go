package wal

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

const smallLog = segmentsPerLog * 2 * pageSize

// briefSharing says that it shares every spare. Its other name is gone by the time that the log looks.
type briefSharing struct{ shared, settled atomic.Int64 }

func (s *briefSharing) Share(Spare) bool { s.shared.Add(1); return true }
func (s *briefSharing) Settle() error    { s.settled.Add(1); return nil }

// openFlushing opens a small log whose tables flush at once.
func openFlushing(t *testing.T, fs vfs.FS, sharing Sharing) *Log {
	tables := &slowTables{let: make(chan struct{})}
	close(tables.let)
	opts := testOptions(fs, smallLog, tables)
	opts.Sharing = sharing
	l, err := Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	tables.log = l
	t.Cleanup(func() { opts.Check(l.Close()) })
	return l
}

func TestASegmentThatWasSharedIsSettledBeforeItIsRecycled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sharing briefSharing
		logUntilStuck(openFlushing(t, vfs.NewMem(), &sharing), pageSize, 4*smallLog)
		if settled := sharing.settled.Load(); settled < segmentsPerLog {
			t.Errorf("in three laps of the log, %d segments were settled", settled)
		}
	})
}

func TestNoSegmentIsSharedDuringAPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sharing briefSharing
		l := openFlushing(t, vfs.NewMem(), &sharing)
		_, done := l.Cut()
		sharing.shared.Store(0)
		if logUntilStuck(l, pageSize, smallLog/4); sharing.shared.Load() > 0 {
			t.Error("a segment was shared during the purge")
		}
		done()
		if logUntilStuck(l, pageSize, smallLog/4); sharing.shared.Load() == 0 {
			t.Error("no segment was shared after the purge")
		}
	})
}

// A crash may come at any time, and a hole in the row of segments would pass for damage.
func TestRetiredSegmentsGoInOrderWhileARemovalHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		l := openFlushing(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove {
				<-resume
			}
			return nil
		})), nil)
		defer close(resume)
		logUntilStuck(l, pageSize, smallLog/2)
		last, done := l.Cut() // The segments so far are removed, and later ones could be recycled.
		defer done()
		logUntilStuck(l, pageSize, 3*smallLog)
		segments, err := listSegments(l.opts)
		if err != nil {
			t.Fatal(err)
		}
		if first, newest := segments[0].number, segments[len(segments)-1].number; int(newest-first) != len(segments)-1 {
			t.Errorf("%d segments are left of those from %d to %d", len(segments), first, newest)
		}
		if l.Purge(last) {
			t.Error("the purge has ended before its segments were removed")
		}
	})
}

func TestFreeFilesAreBoundedAndOutlastNoStart(t *testing.T) { synctest.Test(t, freeFilesStory) }

func freeFilesStory(t *testing.T) {
	const size = 2 * pageSize
	memory := vfs.NewCrashableMem()
	l := openFlushing(t, memory, nil)
	offer := func(name string) bool {
		f, err := memory.Create(name, vfs.WriteCategoryUnspecified)
		l.opts.Check(err)
		l.opts.Check(f.Close())
		return l.Offer(name, size, size)
	}
	synctest.Wait() // for the spare, which would take the file
	if first, second := offer("first"), offer("second"); !first || second {
		t.Errorf("with room for one file, the log took the first: %v, and the second: %v", first, second)
	}
	l.opts.Check(errors.Join(disk.SyncDir(memory, "log"), disk.SyncDir(memory, "")))
	hasFile := func(disk vfs.FS) bool {
		_, err := disk.Stat("log/first" + freeSuffix)
		return !errors.Is(err, fs.ErrNotExist)
	}
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	if !hasFile(crashed) {
		t.Fatal("the crash has left no free file")
	}
	if openFlushing(t, crashed, nil); hasFile(crashed) {
		t.Error("a start has kept a free file")
	}
	if l.DropFree(); hasFile(memory.CrashClone(vfs.CrashCloneCfg{})) {
		t.Error("a power cut has brought back a free file")
	}
}
