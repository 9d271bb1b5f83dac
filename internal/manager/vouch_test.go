package manager

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/origin"
)

func TestM11ViewsWaitOnlyIfSeveralFoldersWereReplaced(t *testing.T) {
	const own, copied, empty = control.OwnFiles, control.CopiedFiles, control.NewFiles
	for want, groups := range map[plan.Replaced][][]control.Files{
		plan.FewReplaced:     {{own}, {own, own}, {own, copied}, {empty, own, own}, {empty, empty, empty}},
		plan.SeveralReplaced: {{own, copied, copied}, {empty, own, empty}},
		plan.AllReplaced:     {{copied}, {copied, copied}, {empty, copied, empty}},
	} {
		for _, managers := range groups {
			if got := replacedAmong(managers); got != want {
				t.Errorf("managers on %q count as %d, and not %d", managers, got, want)
			}
		}
	}
}

func TestM11ANewFolderThatMeetsACopyCountsAsOne(t *testing.T) {
	start := func(dir string, files control.Files) *noteReplicator {
		return &noteReplicator{recorder: quietRecorder(dir), files: files, managers: map[string]*acceptor{"m1": {}}}
	}
	hear := func(n *noteReplicator, files control.Files) {
		if err := n.hearOfFolder(control.NoteRequest{Manager: "m1", Unsure: true, Files: files}); err != nil {
			t.Fatal(err)
		}
	}
	n := start(t.TempDir(), control.NewFiles)
	if hear(n, control.NewFiles); n.replaced() != plan.FewReplaced {
		t.Error("new folders doubt each other")
	}
	hear(n, control.CopiedFiles)
	if hear(n, control.NewFiles); n.replaced() != plan.AllReplaced {
		t.Error("the doubt ends when the copy is wiped")
	}
	last, err := origin.Recall[folderRecord](n.recorder.dir)
	if err != nil || last == nil || start(n.recorder.dir, filesOf(last, origin.Stamp{File: "1", Mount: "2 3"})).replaced() != plan.AllReplaced {
		t.Errorf("the doubt ends with a restart on the record %v, %v", last, err)
	}
}

func TestM11AFolderThatWasLeftBehindCountsAsACopy(t *testing.T) {
	// run takes a folder that the system calls unchanged as far as its floor, and returns what its peer then holds.
	run := func(dir string, held notes.Note) (*noteReplicator, notes.Note) {
		witness, err := control.OpenWitness(dir)
		if err != nil {
			t.Fatal(err)
		}
		own, _ := witness.Hold(control.NoteRequest{Manager: "m1"})
		n := &noteReplicator{recorder: quietRecorder(dir), roster: &roster{self: "m1"}, held: witness, number: own.NextEpoch, unsure: new(atomic.Bool),
			keeper: notes.NewKeeper([]string{"m2"}, 0, own.Panel), logger: slog.New(slog.DiscardHandler)}
		n.update(func() { n.keeper.Record(notes.Acceptor{Name: "m2", Manager: true}, &held) })
		return n, n.keeper.Outgoing()
	}
	original := t.TempDir()
	_, held := run(original, notes.Note{})
	n, held := run(original, held)
	if n.unsure.Load() || n.files != control.OwnFiles {
		t.Fatal("a plain restart leaves the manager in doubt")
	}
	_, held = run(t.TempDir(), held)
	if n, _ = run(original, held); !n.unsure.Load() || n.files != control.CopiedFiles {
		t.Error("the manager is sure of a folder that it had left")
	}
	if last, err := origin.Recall[folderRecord](original); err != nil || last == nil || !last.Copied {
		t.Errorf("the doubt ends with a restart on the record %v, %v", last, err)
	}
}

func TestM11ACopyOverTheFolderOutlastsANewMount(t *testing.T) {
	dir := t.TempDir()
	m := &manager{Options: Options{Dir: dir}, noteReplicator: &noteReplicator{recorder: quietRecorder(dir)}, arbiter: new(control.Arbiter)}
	err := os.WriteFile(filepath.Join(dir, "raft.db"), nil, 0o600)
	stamp, stampErr := stampFolder(dir, origin.Of)
	if err := errors.Join(err, stampErr, origin.Keep(dir, origin.Stamp{File: stamp.File, Mount: stamp.Mount + "0"})); err != nil {
		t.Fatal(err)
	}
	m.vouchForFolder()
	last, err := origin.Recall[folderRecord](dir)
	if err != nil || filesOf(last, origin.Stamp{File: stamp.File, Mount: "another mount"}) != control.CopiedFiles {
		t.Errorf("the record is %v, %v", last, err)
	}
}

func TestM11AFolderThatIsTouchedInUseIsNoCopy(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.init()
	dir := c.options(c.leader()).Dir
	awaitOwnFiles := func(touched bool) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			stamp, err := stampFolder(dir, origin.Again)
			c.check(err)
			last, err := origin.Recall[folderRecord](dir)
			c.check(err)
			if last != nil && last.Touched == touched && filesOf(last, stamp) == control.OwnFiles {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the folder is %v, and its record %v", stamp, last)
			}
		}
	}
	awaitOwnFiles(false)
	c.check(os.Link(filepath.Join(dir, "anchor"), filepath.Join(dir, "link")))
	awaitOwnFiles(true)
}

func TestM11AFolderIsNotOwnUntilItsManagerKnowsItsFloor(t *testing.T) {
	n := &noteReplicator{files: control.CopiedFiles, managers: map[string]*acceptor{"m1": {}}}
	for _, step := range []struct {
		note notes.Note
		want plan.Replaced
	}{{notes.Note{}, plan.AllReplaced}, {notes.Note{NextEpoch: 1}, plan.FewReplaced}} {
		err := n.hearOfFolder(control.NoteRequest{Manager: "m1", Unsure: true, Files: control.OwnFiles, Note: step.note})
		if got := n.replaced(); err != nil || got != step.want {
			t.Errorf("after the note %v: %v, %v", step.note, got, err)
		}
	}
}

func TestM11ARunsNumberIsStoredOnceTheDiskTakesIt(t *testing.T) {
	dir := t.TempDir()
	witness, err := control.OpenWitness(dir)
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		t.Fatal(err)
	}
	n := &noteReplicator{recorder: quietRecorder(dir), roster: &roster{self: "m1"}, held: witness, unsure: new(atomic.Bool),
		keeper: notes.NewKeeper([]string{"m2"}, 0, notes.Panel{}), logger: slog.New(slog.DiscardHandler)}
	n.update(func() { n.keeper.Record(notes.Acceptor{Name: "m2", Manager: true}, new(notes.Note)) })
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	n.update(func() {})
	if witness, err = control.OpenWitness(dir); err != nil {
		t.Fatal(err)
	}
	if own, _ := witness.Hold(control.NoteRequest{Manager: "m1"}); own.NextEpoch != n.keeper.Note().NextEpoch {
		t.Errorf("the folder has number %d, and the run %d", own.NextEpoch, n.keeper.Note().NextEpoch)
	}
}

func TestM11AFullDiskNeitherEndsNorRenewsTheDoubtOfAnAbandonedFolder(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		dir := t.TempDir()
		witness, err := control.OpenWitness(dir)
		if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
			t.Fatal(err)
		}
		n := &noteReplicator{recorder: quietRecorder(dir), roster: &roster{self: "m1"}, held: witness, unsure: new(atomic.Bool),
			keeper: notes.NewKeeper([]string{"m2"}, 0, notes.Panel{}), logger: slog.New(slog.DiscardHandler)}
		n.update(func() { n.keeper.Record(notes.Acceptor{Name: "m2", Manager: true}, &notes.Note{NextEpoch: 5}) })
		if vouched {
			n.endDoubt(origin.Stamp{File: "1", Mount: "2 3"})
		}
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		n.update(func() {})
		last, err := origin.Recall[folderRecord](dir)
		if copied := last != nil && last.Copied; err != nil || copied == vouched || n.unsure.Load() == vouched {
			t.Errorf("vouched for: %t; the record is %v, %v, and it is unsure: %t", vouched, last, err, n.unsure.Load())
		}
	}
}

func TestM11AFolderWithADamagedRecordCountsAsACopy(t *testing.T) {
	dir := t.TempDir()
	n := &noteReplicator{recorder: quietRecorder(dir)}
	m := &manager{Options: Options{Dir: dir, Logger: n.recorder.logger}, noteReplicator: n, arbiter: new(control.Arbiter)}
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "raft.db"), nil, 0o600), os.WriteFile(filepath.Join(dir, "origin.json"), []byte("{"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if m.vouchForFolder(); n.files != control.CopiedFiles || !m.arbiter.Unsure.Load() {
		t.Errorf("it reports %v", n.files)
	}
	if last, err := origin.Recall[folderRecord](dir); err != nil || last == nil || !last.Copied {
		t.Errorf("the next run will find %v, %v", last, err)
	}
}

func TestM11AFolderThatCannotBeStampedCountsAsACopy(t *testing.T) {
	dir := t.TempDir() // It has no log.
	n := &noteReplicator{recorder: quietRecorder(dir)}
	m := &manager{Options: Options{Dir: dir, Logger: n.recorder.logger}, noteReplicator: n, arbiter: new(control.Arbiter)}
	if m.vouchForFolder(); n.files != control.CopiedFiles {
		t.Errorf("it reports %q", n.files)
	}
}
