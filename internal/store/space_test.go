package store

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// bytesUnder returns the size of the files in a folder of the data, which may come and go meanwhile.
func (s *testStore) bytesUnder(folder string) (size int64) {
	dir := s.opts.path(dataDir, folder)
	names, err := s.opts.FS.List(dir)
	must(s.t, err)
	for _, name := range names {
		if info, err := s.opts.FS.Stat(s.opts.FS.PathJoin(dir, name)); err == nil {
			size += info.Size()
		}
	}
	return size
}

// awaitShrinking waits for the store's own upkeep. Its patience only catches a hang.
func (s *testStore) awaitShrinking(folder string, to int64) {
	s.t.Helper()
	for giveUp := time.Now().Add(2 * time.Minute); s.bytesUnder(folder) > to; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			s.t.Fatalf("%s still takes %d bytes, want at most %d", folder, s.bytesUnder(folder), to)
		}
	}
}

// toldFS reports whatever free space it is told to.
type toldFS struct {
	vfs.FS
	free atomic.Int64
}

const toldSize = 256 << 20

func (fs *toldFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: toldSize, AvailBytes: uint64(fs.free.Load())}, nil
}

func newToldFS(disk vfs.FS, free int64) *toldFS {
	fs := &toldFS{FS: disk}
	fs.free.Store(free)
	return fs
}

// smallKeys puts about 30 KB in each of so many keys, one entry for each.
func (s *testStore) smallKeys(c view.ChainID, count int) {
	for i := range count {
		s.commit(c, entry(view.Seq(i+1), bulk(fmt.Sprint("d", i), 30_000)...))
	}
}

func TestADrainedStoreFreesItsTablesAndLog(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 8 << 20
	s := open(t, opts)
	for c := range view.ChainID(4) {
		s.smallKeys(c, 50)
	}
	must(t, s.flush())
	for c := range view.ChainID(4) {
		must(t, s.Chain(c).Drop())
	}
	s.awaitShrinking(stateDir, 1<<20)
	s.awaitShrinking(logDir, 1<<20)

	log := s.fill(1, 1, 3, 100)
	must(t, s.Close())
	s = open(t, opts)
	defer s.Close()
	if n, ok := s.wholeLog(1, log); !ok || n != len(log) {
		t.Errorf("after that, a restart left %d entries; sound: %v", n, ok)
	}
}

func TestDeletesFreeANearlyFullDisk(t *testing.T) {
	t.Parallel()
	disk := newToldFS(vfs.NewMem(), toldSize)
	s := open(t, testOptions(disk))
	defer s.Close()
	const keys = 100
	s.smallKeys(1, keys)
	s.fill(2, 1, keys, 30_000)
	must(t, s.flush())
	disk.free.Store(toldSize / 5)
	if s.lookAtSpace(); !s.NearlyFull() {
		t.Fatalf("%+v is not nearly full", s.Space())
	}
	// A fifth is less garbage than an ordinary sweep leaves, and too little for Pebble to compact.
	for c := range view.ChainID(2) {
		for i := range keys / 5 {
			s.commit(c+1, entry(view.Seq(keys+i+1), kv.Op{Kind: kv.Clear, Key: fmt.Append(nil, "d", 5*i+1)}))
		}
	}
	s.awaitShrinking(stateDir, keys*31_000*9/10)
	s.awaitShrinking(blobDir, keys*30_000*9/10)

	disk.free.Store(toldSize / 2)
	if s.lookAtSpace(); s.NearlyFull() {
		t.Errorf("%+v is still nearly full", s.Space())
	}
}

func TestACopyThatDoesNotFitIsRefused(t *testing.T) {
	t.Parallel()
	s := open(t, testOptions(newToldFS(vfs.NewMem(), toldSize/10)))
	defer s.Close()
	s.fill(1, 1, 3, 5000)
	if _, err := s.Chain(1).ReceiveSnapshot(bytes.NewReader(s.snapshot(1)), nil); !errors.Is(err, ErrNoRoom) {
		t.Errorf("got %v", err)
	}
}

// Each start writes the values of the log again, and one that then fails for lack of room leaves them behind.
func TestFailedStartsDoNotEatTheRoomThatIsLeft(t *testing.T) {
	t.Parallel()
	const saves = 40
	disk := vfs.NewCrashableMem()
	var log []kv.Entry
	for start := range 4 {
		opts := testOptions(newToldFS(disk, toldSize/5))
		opts.Feed.Retention = 100 * 365 * 24 * time.Hour // These entries have no time.
		s := open(t, opts)
		s.stopUpkeep()
		if start == 0 {
			log = s.fill(1, 1, 1, 30_000)
			must(t, s.flush())
			s.blobs.Finish()
			log = append(log, s.fill(1, 2, saves, 30_000)...)
		}
		s.writeBackAll()
		s.syncFiles()
		// The feed has links to the blob files. The files with its last flushed entry may keep one more of those.
		if blobs, feed := s.bytesUnder(blobDir), s.bytesUnder(feedDir); blobs > saves*30_000 || feed > saves*31_000+s.opts.LogBytes/32 {
			t.Fatalf("after start %d, the blob files take %d bytes and the feed %d", start, blobs, feed)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		if n, ok := s.wholeLog(1, log); !ok || n != saves {
			t.Fatalf("start %d has %d entries; sound: %v", start, n, ok)
		}
		must(t, s.Close())
	}
}

func TestAReadingDoesNotKeepTheLargeValuesThatItHasShown(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	s.fill(1, 1, 1, 1<<20)
	liveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, r := liveBytes(), s.Chain(1).Read()
	defer r.Close()
	for range 100 {
		r.Get([]byte("d1"), nil)
	}
	if grown := liveBytes() - before; grown > 20<<20 {
		t.Errorf("it holds %d MiB", grown>>20)
	}
}

func TestAReplayWritesLargeValuesAsItGoes(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	s.fill(1, 1, 40, 200_000)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.Close())

	// The replay may not run ahead of its writes, however slow they are.
	var reads, readsBeforeWrite atomic.Int64
	var first sync.Once
	s = open(t, testOptions(errorfs.Wrap(crashed, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
			reads.Add(1)
		} else if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".blob") {
			first.Do(func() { time.Sleep(100 * time.Millisecond); readsBeforeWrite.Store(reads.Load()) })
		}
		return nil
	}))))
	defer s.Close()
	if s.blobs.Flush(); reads.Load()-readsBeforeWrite.Load() < 20 {
		t.Errorf("%d reads of %d came before the first write", readsBeforeWrite.Load(), reads.Load())
	}
}

func TestTheReserveFollowsTheSizeOfTheDisk(t *testing.T) {
	t.Parallel()
	for size, want := range map[int64]int64{128 << 20: 32 << 20, 3 << 30: 512 << 20, 8 << 30: 1 << 30, 16 << 30: 2 << 30, 100 << 30: 2 << 30, 1000 << 30: 10 << 30} {
		if got := (Options{FS: emptyDisk{size: size}}).measureSpace().Reserve; got != want {
			t.Errorf("a disk of %d MiB keeps %d MiB, want %d", size>>20, got>>20, want>>20)
		}
	}
}

type emptyDisk struct {
	vfs.FS
	size int64
}

func (fs emptyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(fs.size), AvailBytes: uint64(fs.size)}, nil
}

func TestACompactionDoesNotCountAgainstTheReserveTwice(t *testing.T) {
	t.Parallel()
	var armed atomic.Bool
	written, resume := make(chan struct{}), make(chan struct{})
	s := open(t, testOptions(newToldFS(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".sst") && armed.Swap(false) {
			close(written)
			<-resume
		}
		return nil
	})), toldSize)))
	defer s.Close()
	s.stopUpkeep()
	s.smallKeys(1, 50)
	must(t, s.flush())
	s.commit(1, entry(51, put("d25", "new", nil)))
	must(t, s.flush())
	s.engine.Measure()
	before := s.lookAtSpace().Reserve

	armed.Store(true)
	var compaction sync.WaitGroup
	compaction.Go(func() { s.engine.Compact(t.Context()) })
	<-written
	s.engine.Measure()
	if during := s.lookAtSpace().Reserve; during >= before {
		t.Errorf("the reserve was %d bytes, and is %d now that a compaction has taken some of it", before, during)
	}
	close(resume)
	compaction.Wait()
}

func TestASweepKeepsTheReserveWhileItsFilesArePinned(t *testing.T) {
	t.Parallel()
	disk := newToldFS(vfs.NewMem(), toldSize)
	opts := testOptions(disk)
	opts.LogBytes = 32 * 10 * saveBytes
	s := open(t, opts)
	defer s.Close()
	s.stopUpkeep()
	s.fill(1, 1, 100, saveBytes)
	for i := range 50 {
		s.commit(1, entry(view.Seq(101+i), kv.Op{Kind: kv.Clear, Key: fmt.Append(nil, "d", 2*i+1)}))
	}
	disk.free.Store(s.lookAtSpace().Reserve * 2 / 3)
	s.lookAtSpace()
	must(t, s.flush())
	backup, before := s.Chain(1).pin(), s.bytesUnder(blobDir)
	if s.Store.sweep(t.Context(), s.planSweep(0)); s.bytesUnder(blobDir) > before {
		t.Errorf("the files have grown from %d to %d bytes", before, s.bytesUnder(blobDir))
	}
	backup.close()
	if s.Store.sweep(t.Context(), s.planSweep(0)); s.bytesUnder(blobDir) > before*2/3 {
		t.Errorf("once the backup has ended, %d of %d bytes are left", s.bytesUnder(blobDir), before)
	}
}

func TestKeyListsLeaveTheRoomForCompactionsAlone(t *testing.T) {
	t.Parallel()
	disk := newToldFS(vfs.NewMem(), toldSize)
	s := open(t, testOptions(disk))
	defer s.Close()
	s.stopUpkeep()
	lists := func() int {
		return len(slices.DeleteFunc(filesUnder(t, disk.FS.(*vfs.MemFS), "node/data/state"), func(name string) bool { return !strings.HasSuffix(name, ".keys") }))
	}
	s.smallKeys(1, 50)
	must(t, s.flush())
	before := lists()
	disk.free.Store(s.lookAtSpace().Reserve / 2)
	s.smallKeys(2, 50)
	if must(t, s.flush()); before == 0 || lists() > before {
		t.Errorf("there were %d lists with room, and are %d without", before, lists())
	}
}

func TestAStoreStartsWithNoByteFree(t *testing.T) {
	t.Parallel()
	mem := vfs.NewMem()
	s := open(t, testOptions(newToldFS(mem, toldSize)))
	log := s.fill(1, 1, 3, 5000)
	must(t, s.Close())
	var freed atomic.Bool
	s = open(t, testOptions(newToldFS(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := mem.Stat(op.Path); err == nil && op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, "ballast") {
			freed.Store(true)
		} else if op.Kind == errorfs.OpFileWrite && !freed.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), 0)))
	defer s.Close()
	s.expectWhole(1, log)
}

func TestANearlyFullStoreStartsWithoutReadingItsTables(t *testing.T) {
	t.Parallel()
	mem := vfs.NewMem()
	s := open(t, testOptions(mem))
	s.smallKeys(1, 300)
	log := s.fill(2, 1, 3, 5000)
	must(t, s.Close())
	var reads atomic.Int64
	s = open(t, testOptions(newToldFS(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			reads.Add(1)
		}
		return nil
	})), toldSize/5)))
	defer s.Close()
	if n := reads.Load(); !s.NearlyFull() || n > 100 {
		t.Errorf("with %+v, the start took %d reads", s.Space(), n)
	}
	s.expectWhole(2, log)
}
