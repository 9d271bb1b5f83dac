package store

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/feed"
	"github.com/tallow-arcade/picket/internal/store/wal"
)

// urgeSharing makes the store believe that to share its next segments pays.
func (s *testStore) urgeSharing() {
	s.sharing.mu.Lock()
	defer s.sharing.mu.Unlock()
	s.sharing.values, s.sharing.freed = 1<<60, 1<<60
}

// saver overwrites a few saves at random, in chain 1 of a store whose segments have four each.
type saver struct {
	*testStore
	random *rand.Rand
	log    []kv.Entry
}

const saverBytes, saverKeys, saverSegment = 3500, 40, 16 << 10

// saverOptions keep so many segments' worth of the feed.
func saverOptions(disk vfs.FS, fed int64) Options {
	opts := testOptions(disk)
	opts.LogBytes, opts.Feed = segmentsPerLog*saverSegment, feed.Limits{Retention: time.Hour, Bytes: fed * saverSegment}
	return opts
}

func newSaver(t *testing.T, opts Options, log []kv.Entry) *saver {
	s := &saver{open(t, opts), rand.New(rand.NewPCG(1, uint64(len(log)))), slices.Clone(log)}
	s.stopUpkeep()
	must(t, s.RequireFormat(format.Eleven))
	return s
}

func (s *saver) write(ops ...kv.Op) {
	s.log = append(s.log, entry(view.Seq(len(s.log)+1), ops...))
	s.commit(1, s.log[len(s.log)-1])
}

// save sweeps after each ten segments. Every tenth save is never overwritten, so that old files stay in use.
func (s *saver) save(count int, urged bool) {
	for range count {
		if urged {
			s.urgeSharing()
		}
		key := fmt.Sprint("d", s.random.IntN(saverKeys))
		if len(s.log)%10 == 0 {
			key = fmt.Sprint("dkept", len(s.log))
		}
		s.write(put("dsmall", "", noise(len(s.log), 20)), put(key, "", noise(len(s.log), saverBytes)))
		if len(s.log)%40 == 0 {
			s.feed.Trim()
			must(s.t, s.sweep())
		}
	}
}

// expectAll checks the state, and every entry that the feed still has. It returns how many those are.
func (s *saver) expectAll(when string) (fed int) {
	s.t.Helper()
	if n, ok := s.wholeLog(1, s.log); !ok || n != len(s.log) {
		s.t.Fatalf("%s, %d of %d entries are left; sound: %v", when, n, len(s.log), ok)
	}
	for seq := view.Seq(1); int(seq) <= len(s.log); {
		entries := s.Chain(1).AppliedEntries(seq)
		if !slices.EqualFunc(entries, s.log[seq-1:][:len(entries)], sameEntry) {
			s.t.Fatalf("%s, the feed is wrong from entry %d", when, seq)
		}
		seq, fed = seq+view.Seq(max(len(entries), 1)), fed+len(entries)
	}
	for part, found := range s.Damage().Found {
		if found > 0 {
			s.t.Fatalf("%s, the store has found damage in its %s", when, part)
		}
	}
	return fed
}

// sharedFiles returns the files in a folder that have another name too.
func sharedFiles(t *testing.T, fs vfs.FS, folder string) []string {
	return slices.DeleteFunc(filesUnder(t, fs, "node/data/"+folder), func(path string) bool {
		names, _ := disk.Names(fs, path)
		return names < 2
	})
}

// fileOps counts the files that the log has been offered, and has made segments of.
type fileOps struct{ reused atomic.Int64 }

func (f *fileOps) watch(fs vfs.FS) vfs.FS { return watchedNames{fs, f} }

type watchedNames struct {
	vfs.FS
	*fileOps
}

func (fs watchedNames) Rename(from, to string) error {
	if path.Ext(from) == ".free" {
		fs.reused.Add(1)
	}
	return fs.FS.Rename(from, to)
}

// unsynced spares a test that cuts no power the syncs of a busy disk.
type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

func (fs unsynced) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	return unsyncedFile{f}, err
}

func (fs unsynced) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return unsyncedFile{f}, err
}

func (fs unsynced) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return unsyncedFile{f}, err
}

// This one runs on the real disk, and leaves the choices to the store.
func TestSavesThatReplaceOthersAreWrittenOnce(t *testing.T) {
	t.Parallel()
	var ops fileOps
	opts := saverOptions(ops.watch(newToldFS(unsynced{vfs.Default}, toldSize)), 8)
	opts.Dir = t.TempDir()
	s := newSaver(t, opts, nil)
	defer s.Close()
	const saves = 280
	// In rounds, so that each file is emptied after the log and the feed have let go of it.
	round := func() {
		for i := range saves {
			s.write(put(fmt.Sprint("d", i), "", noise(len(s.log), saverBytes)))
			if i%20 == 0 {
				s.feed.Trim()
				must(t, s.sweep())
			}
		}
	}
	round()
	round()
	ops.reused.Store(0)
	round()
	s.expectAll("after three rounds")

	s.blobs.Flush()
	inSegments := 0
	r := s.Chain(1).Read()
	defer r.Close()
	for i := range saves {
		ref, _ := r.stored(fmt.Append(nil, "d", i), nil)
		data, err := os.ReadFile(s.blobs.Path(blob.Ref(ref).File()))
		if must(t, err); bytes.Contains(data, s.log[2*saves+i].Effects) {
			inSegments++
		}
	}
	if reused := ops.reused.Load(); inSegments < saves*3/4 || reused < saves/4/2 {
		t.Errorf("%d of %d saves are read from where they were logged, and %d files were reused", inSegments, saves, reused)
	}
}

func TestNoSegmentIsSharedThatAnotherProgramWouldRecycle(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fs    vfs.FS
		level format.Level
	}{"before format 11": {newNamesFS(), format.Eleven - 1}, "where names are not counted": {vfs.NewMem(), format.Eleven}} {
		var links atomic.Int64
		s := &saver{testStore: open(t, saverOptions(errorfs.Wrap(c.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink && path.Ext(op.Path) == ".log" || path.Ext(op.Path) == ".free" {
				links.Add(1)
			}
			return nil
		})), 8)), random: rand.New(rand.NewPCG(1, 2))}
		must(t, s.RequireFormat(c.level))
		s.save(200, true)
		if s.expectAll(name); c.level < format.Eleven && links.Load() > 0 {
			t.Errorf("%s, the log has shared or taken files", name)
		}
		must(t, s.Close())
	}
}

// Some file systems make hard links, and yet say that each file has one name.
func TestTheFeedKeepsItsValuesWhereNamesAreNotCounted(t *testing.T) {
	t.Parallel()
	s := newSaver(t, saverOptions(vfs.NewMem(), 400), nil)
	defer s.Close()
	s.save(200, true)
	if fed := s.expectAll("where names are not counted"); fed < len(s.log) {
		t.Errorf("the feed has %d of %d entries", fed, len(s.log))
	}
}

// The log, the store and the feed each keep a file for their own time, and any of them may be the last to let go.
func TestNoFileIsWrittenOverWhileItHasAnotherName(t *testing.T) {
	t.Parallel()
	for _, fed := range []int64{8, 400} {
		var ops fileOps
		fs := newNamesFS()
		s := newSaver(t, saverOptions(ops.watch(fs), fed), nil)
		for round := range 3 {
			s.save(200, true)
			if len(sharedFiles(t, fs, logDir)) == 0 {
				t.Fatal("no segment is shared")
			}
			if got := s.expectAll(fmt.Sprint("in round ", round)); fed > 8 && got < len(s.log) {
				t.Fatalf("the feed has %d of %d entries", got, len(s.log))
			}
			must(t, s.Close())
			s = newSaver(t, saverOptions(ops.watch(fs), fed), s.log)
		}
		if must(t, s.Close()); fed == 8 && ops.reused.Load() == 0 {
			t.Error("no file was reused")
		}
	}
}

func TestAReaderOfTheFeedKeepsItsFileFromBeingWrittenOver(t *testing.T) {
	t.Parallel()
	var stall atomic.Bool
	reading, resume := make(chan struct{}), make(chan struct{})
	s := newSaver(t, saverOptions(errorfs.Wrap(newNamesFS(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && path.Ext(op.Path) == ".values" && stall.Swap(false) {
			close(reading)
			<-resume
		}
		return nil
	})), 8), nil)
	defer s.Close()
	s.save(12, true)
	must(t, s.flush())
	stall.Store(true)
	go s.Chain(1).AppliedEntries(12)
	<-reading
	settled := make(chan error)
	go func() { settled <- s.sharing.Settle() }()
	select {
	case <-settled:
		t.Fatal("a file that is being read counts as let go")
	case <-time.After(100 * time.Millisecond):
	}
	close(resume)
	must(t, <-settled)
}

func TestNoPowerCutBringsBackASharedNameThatWasSettled(t *testing.T) {
	t.Parallel()
	fs := newNamesFS()
	s := newSaver(t, saverOptions(fs, 8), nil)
	defer s.Close()
	for _, folder := range []string{blobDir, feedDir} {
		dir := s.opts.path(dataDir, folder)
		name := path.Join(dir, "other name")
		f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, cmp.Or(f.Close(), disk.SyncDir(fs, dir), fs.Remove(name), s.sharing.Settle()))
		if _, err := fs.afterPowerCut(0, nil).Stat(name); err == nil {
			t.Errorf("a name has come back in %s", folder)
		}
	}
}

// A sweep looks at the request IDs only by their list.
func TestASweepKeepsARequestIDsValueInASharedFile(t *testing.T) {
	t.Parallel()
	fs := newNamesFS()
	s := newSaver(t, saverOptions(fs, 8), nil)
	defer s.Close()
	s.save(50, true)
	s.write(put("rid", "", s.blobs.Put([]byte("a reply that looks like a reference"))))
	s.save(200, true)
	s.expectAll("after the sweeps")
}

func TestNothingIsSharedOrKeptFreeOnADiskThatIsShortOfRoom(t *testing.T) {
	t.Parallel()
	fs := newToldFS(newNamesFS(), toldSize)
	s := newSaver(t, saverOptions(fs, 8), nil)
	defer s.Close()
	free := func() int {
		names, err := fs.List(s.opts.path(dataDir, logDir))
		must(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".free" }))
	}
	for s.save(200, true); free() < 2 && len(s.log) < 4000; { // A spare that is under way may take one.
		s.save(40, true)
	}
	if s.sharing.dropUnneeded(); free() == 0 {
		t.Fatal("no file is kept free while there is room")
	}
	fs.free.Store(s.Space().Reserve * 3 / 2)
	s.lookAtSpace()
	s.sharing.dropUnneeded()
	s.save(12, true) // and may be shared
	if free() > 0 {
		t.Error("free files are kept")
	}
	before := s.blobs.NextID()
	for range 100 {
		s.urgeSharing()
		s.write(put("dsmall", "", noise(len(s.log), blob.MaxInline)))
	}
	if begun := s.blobs.NextID() - before; begun > 0 {
		t.Errorf("%d segments have become blob files", begun)
	}
}

var cutsPerStep = flag.Int("cuts-per-step", 4, "how often TestPowerCutWhileFilesAreSharedAndReused cuts the power before each kind of step")

//ci:long
func TestPowerCutWhileFilesAreSharedAndReused(t *testing.T) {
	t.Parallel()
	var ops fileOps
	fs, random := newNamesFS(), rand.New(rand.NewPCG(1, 2))
	var cutting atomic.Bool
	var acknowledged atomic.Int64
	type cut struct {
		disk         *namesFS
		acknowledged int
	}
	cuts := make(chan cut, 10_000)
	var counts sync.Map // of each kind of step, in each folder
	s := newSaver(t, saverOptions(ops.watch(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// Before each change of a name, and each sync of a folder or a file. Pebble's own steps have other tests.
		steps := []errorfs.OpKind{errorfs.OpLink, errorfs.OpRename, errorfs.OpRemove, errorfs.OpFileSync, errorfs.OpFileSyncData}
		if cutting.Load() && slices.Contains(steps, op.Kind) && !strings.Contains(op.Path, "/state") && path.Ext(op.Path) != ".synced" {
			count, _ := counts.LoadOrStore(fmt.Sprint(op.Kind, path.Dir(op.Path), cmp.Or(path.Ext(op.Path), op.Path)), new(atomic.Int64))
			if n, before := int(count.(*atomic.Int64).Add(1)), int(acknowledged.Load()); n <= *cutsPerStep {
				cuts <- cut{fs.afterPowerCut([]int{0, 50, 0, 100}[n%4], random), before}
			}
		}
		return nil
	}))), 8), nil)
	s.save(199, true) // The next is followed by a sweep.
	ops.reused.Store(0)
	cutting.Store(true)
	for done := false; !done; done = len(s.log) >= 206 && ops.reused.Load() > 0 {
		acknowledged.Store(int64(len(s.log)))
		s.save(1, true)
	}
	cutting.Store(false)
	must(t, s.Close())

	t.Log(len(cuts), "cuts")
	for i := 0; len(cuts) > 0; i++ {
		c := <-cuts
		after := newSaver(t, saverOptions(c.disk, 8), nil)
		n, _ := after.wholeLog(1, s.log)
		if n < c.acknowledged {
			t.Fatalf("cut %d has left %d entries of %d", i, n, c.acknowledged)
		}
		if after.log = slices.Clone(s.log[:n]); int(after.Chain(1).Applied()) < n {
			must(t, after.apply(1, after.log[after.Chain(1).Applied():]...))
		}
		after.expectAll(fmt.Sprint("after cut ", i))
		if i%20 == 0 { // The log goes round, past every segment that it has found.
			after.save(160, i%40 == 0)
			after.expectAll(fmt.Sprint("a lap after cut ", i))
		}
		must(t, after.Close())
	}
}

func TestAPurgeReachesSharedAndReusedFiles(t *testing.T) {
	t.Parallel()
	const secret = "a player's secret"
	fs := newNamesFS()
	opts := saverOptions(fs, 0)
	opts.Feed.Retention = 0
	s := newSaver(t, opts, nil)
	defer s.Close()
	// Each file gets the secret in small writes and all through some saves, and keeps it beyond its end when it is reused.
	for i := range 400 {
		s.urgeSharing()
		s.write(put("dsmall", "", []byte(secret)), put(fmt.Sprint("dsave", i%150), "", bytes.Repeat([]byte(secret), 200)))
		if i%10 == 0 {
			s.write(put(fmt.Sprint("dkept", i), "", noise(i, saverBytes)))
		}
		if i%40 == 39 {
			must(t, s.sweep())
		}
	}
	if !slices.ContainsFunc(filesWith(t, fs, "node", secret), func(file string) bool { return path.Ext(file) == ".free" }) {
		t.Fatal("no free file has the secret")
	}
	erase := []kv.Op{{Kind: kv.Clear, Key: []byte("dsmall")}}
	for i := range 150 {
		erase = append(erase, kv.Op{Kind: kv.Clear, Key: fmt.Append(nil, "dsave", i)})
	}
	s.write(erase...)

	purged := make(chan error, 1)
	go func() { purged <- s.Purge(t.Context()) }()
	for len(purged) == 0 { // Writes go on, and would reuse what the purge frees.
		s.urgeSharing()
		s.write(put("dother", "", noise(len(s.log), saverBytes)))
		time.Sleep(5 * time.Millisecond)
	}
	must(t, <-purged)
	for name, disk := range map[string]vfs.FS{"now": fs, "after a power cut": fs.afterPowerCut(0, nil)} {
		if paths := filesWith(t, disk, "node", secret); len(paths) > 0 {
			t.Errorf("%s, the secret is still in %v", name, paths)
		}
	}
	s.save(20, true)
	if s.expectAll("after the purge"); len(sharedFiles(t, fs, logDir)) == 0 {
		t.Error("no segment is shared after the purge")
	}
}

// Damage to a shared file takes a value and its entry together, whichever name it comes through.
//
//ci:long
func TestDamageToASharedFileIsMended(t *testing.T) {
	t.Parallel()
	fs := newNamesFS()
	s := newSaver(t, saverOptions(fs, 8), nil)
	s.save(14, true)
	must(t, s.flush())
	s.save(6, true) // The tables lack these.
	s.log = append(s.log, entry(21))
	must(t, s.append(1, s.log[20]))
	crashed := fs.afterPowerCut(100, rand.New(rand.NewPCG(1, 2)))
	must(t, s.Close())
	peer := storeWith(t, s.log)
	files := slices.Concat(sharedFiles(t, crashed, logDir), sharedFiles(t, crashed, blobDir))
	if len(files) < 8 {
		t.Fatalf("only %v are shared", files)
	}
	for name, spoil := range spoilings {
		for _, file := range files {
			t.Run(name+" "+path.Base(file), func(t *testing.T) {
				clone := crashed.afterPowerCut(0, nil)
				data, _ := clone.UnsafeGetFileDataBuffer(file)
				spoil(clone.MemFS, file, data)
				after := open(t, saverOptions(clone, 8))
				defer after.Close()
				after.expectTruth(1, s.log)
				mend(t, after, peer)
				if c := after.Chain(1); int(c.Applied()) < len(s.log) {
					must(t, after.apply(1, s.log[c.Applied():]...))
				}
				after.expectTruth(1, s.log)
				mend(t, after, peer)
				after.expectWhole(1, s.log)
			})
		}
	}
}

// What is no value in a shared segment stays as garbage, since nothing of a load is overwritten.
func TestAFloodOfNewDataIsSharedOnlyIfItLeavesLittleGarbage(t *testing.T) {
	t.Parallel()
	for percent, want := range map[int64]bool{50: false, 86: false, 98: true} {
		s := newSaver(t, saverOptions(newNamesFS(), 8), nil)
		choices := &sharing{Store: s.Store}
		choices.applied.Store(percent * saverSegment / 100)
		if got := choices.chooses(wal.Spare{Size: saverSegment, Logged: saverSegment, Flood: true}); got != want {
			t.Errorf("with %d%% of values, shared: %v", percent, got)
		}
		must(t, s.Close())
	}
}
