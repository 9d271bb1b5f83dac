package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// crashPoints clones a disk before each write operation, as a power cut then would leave it.
type crashPoints struct {
	disk   *vfs.MemFS
	mu     sync.Mutex
	on     bool
	clones []*vfs.MemFS
}

func newCrashPoints() (*crashPoints, vfs.FS) {
	p := &crashPoints{disk: vfs.NewCrashableMem()}
	random := rand.New(rand.NewPCG(1, 2))
	return p, errorfs.Wrap(steadyLinks{p.disk, &p.mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.on && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			p.clones = append(p.clones, p.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(p.clones) % 3), RNG: random}))
		}
		return nil
	}))
}

// steadyLinks keeps clones out of a Link, where MemFS takes its read lock twice and would deadlock.
type steadyLinks struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs steadyLinks) Link(oldName, newName string) error {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Link(oldName, newName)
}

// during returns the disks that a power cut during run might leave.
func (p *crashPoints) during(run func()) []*vfs.MemFS {
	p.mu.Lock()
	p.on, p.clones = true, nil
	p.mu.Unlock()
	run()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.on = false
	return p.clones
}

// wholeLog checks that the chain's state is that of a prefix of log, and its
// unapplied entries the next ones. It returns how much of log the chain has.
func (s *testStore) wholeLog(c view.ChainID, log []kv.Entry) (n int, ok bool) {
	applied, unapplied := s.Chain(c).Recover()
	n = int(applied.Seq) + len(unapplied)
	return n, n <= len(log) && slices.EqualFunc(unapplied, log[applied.Seq:n], sameEntry) &&
		bytes.Equal(s.dump(c), stateAfter(log[:applied.Seq]).Dump())
}

func TestPowerCutDuringWrites(t *testing.T) {
	t.Parallel()
	points, disk := newCrashPoints()
	opts := testOptions(disk)
	opts.LogBytes = 64 << 10
	s := open(t, opts)
	defer s.Close()
	stuck := []kv.Entry{entry(1, put("dstuck", "", noise(0, 100))), entry(2)}
	must(t, s.append(2, stuck...))
	var log []kv.Entry
	for i := 1; i <= 14; i++ {
		for _, opts.FS = range points.during(func() {
			log = append(log, s.fill(1, i, i, 9000)...)
			if i%7 == 3 {
				must(t, s.flush())
			}
		}) {
			after := open(t, opts)
			if n, ok := after.wholeLog(1, log); !ok || n < i-1 {
				t.Fatalf("a cut during entry %d left %d entries; sound: %v", i, n, ok)
			}
			if n, ok := after.wholeLog(2, stuck); !ok || n != len(stuck) {
				t.Fatalf("a cut during entry %d left %d of another chain's unapplied entries", i, n)
			}
			must(t, after.Close())
		}
	}
}

func TestPowerCutDuringInstall(t *testing.T) {
	t.Parallel()
	source := open(t, testOptions(vfs.NewMem()))
	defer source.Close()
	newLog := source.fill(1, 1, 2, 2000)

	points, disk := newCrashPoints()
	s := open(t, testOptions(disk))
	defer s.Close()
	oldLog := append(s.fill(1, 1, 3, 50), entry(4))
	must(t, s.append(1, oldLog[3]))
	olds, news := 0, 0
	for i, disk := range points.during(func() { s.install(1, source.snapshot(1)) }) {
		after := open(t, testOptions(disk))
		nOld, isOld := after.wholeLog(1, oldLog)
		nNew, isNew := after.wholeLog(1, newLog)
		if !(isOld && nOld == len(oldLog)) && !(isNew && nNew == len(newLog)) {
			t.Fatalf("cut %d left neither the old chain nor the new", i)
		} else if isOld && nOld == len(oldLog) {
			olds++
		} else {
			news++
		}
		must(t, after.Close())
	}
	if olds == 0 || news == 0 {
		t.Fatalf("%d cuts left the old chain and %d the new, so they missed the moment", olds, news)
	}
}

func TestFailedSyncIsNeverReported(t *testing.T) {
	var full atomic.Bool
	s := open(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return syscall.ENOSPC
		}
		return nil
	}))))
	s.fill(1, 1, 2, 10)
	full.Store(true)
	err := s.append(1, entry(3))
	wantError(t, err, "no space left")
	if errors.Is(err, ErrDamaged) {
		t.Fatalf("a full disk counts as damage: %v", err)
	}
}

func filesUnder(t *testing.T, disk vfs.FS, dir string) (paths []string) {
	names, err := disk.List(dir)
	must(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if info, _ := disk.Stat(path); info.IsDir() {
			paths = append(paths, filesUnder(t, disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestPowerCutDuringASweep(t *testing.T) {
	t.Parallel()
	points, disk := newCrashPoints()
	opts := testOptions(disk)
	opts.LogBytes = 256 << 10 // four values in a file
	s := open(t, opts)
	defer s.Close()
	log := s.fill(1, 1, 12, 2100)
	must(t, s.flush())
	for _, i := range []int{1, 2, 3, 4, 6, 7, 8, 9, 10} {
		log = append(log, entry(view.Seq(len(log)+1), put(fmt.Sprint("d", i), "", nil)))
		s.commit(1, log[len(log)-1])
	}
	before := s.blobs.Size()
	for _, opts.FS = range points.during(func() { must(t, s.sweep()) }) {
		after := open(t, opts)
		if n, ok := after.wholeLog(1, log); !ok || n != len(log) {
			t.Fatalf("a cut left %d entries; sound: %v", n, ok)
		}
		must(t, after.Close())
	}
	if after, put := s.blobs.Size(), s.blobs.BytesPut(); after >= before || put == before {
		t.Fatalf("the sweep took %d bytes to %d, and moved %d", before, after, put-before)
	}
}
