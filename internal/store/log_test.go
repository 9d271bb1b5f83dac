package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// These are as in package wal.
const pageSize, frameHeaderLen, segmentsPerLog = 4096, 16, 32

// TestDamagedLogIsNotATornTail spoils each frame of a log in turn. The store must
// notice, know where the log ended, and get every entry back from a peer.
func TestDamagedLogIsNotATornTail(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	opts := testOptions(disk)
	opts.LogBytes = 3 * pageSize * segmentsPerLog
	s, peer := open(t, opts), open(t, testOptions(vfs.NewMem()))
	defer peer.Close()
	var log []kv.Entry
	for i := range view.Seq(7) { // unapplied, so that nothing but the log knows of them
		log = append(log, entry(i+1, put("dk", "", noise(0, 100))))
		must(t, s.append(1, log[i]))
	}
	must(t, peer.append(1, log...))
	must(t, s.Close())
	segments := filesUnder(t, opts.FS, "node/data/log")

	reopen := func(what string, spoil func(*vfs.MemFS)) {
		clone := disk.CrashClone(vfs.CrashCloneCfg{})
		spoil(clone)
		opts.FS = clone
		s := open(t, opts)
		if c := s.Chain(1); c.log.Tip() != log[6].Position || s.Damage().Found[Log] == 0 && !c.Lacking() {
			t.Fatalf("%s: the log ends at %v, and the store found %+v", what, c.log.Tip(), s.Damage())
		}
		mend(t, s, peer)
		must(t, s.Close())
		s = open(t, opts)
		defer s.Close()
		if n, ok := s.wholeLog(1, log); s.Chain(1).Lacking() || !ok || n != len(log) {
			t.Errorf("%s: %d entries are left; sound: %v", what, n, ok)
		}
	}
	for frame := range 7 {
		for _, offset := range []int{0, 5, 15, frameHeaderLen + 5, 100} {
			reopen(fmt.Sprintf("byte %d of frame %d", offset, frame), func(disk *vfs.MemFS) {
				data, _ := disk.UnsafeGetFileDataBuffer(segments[frame/3])
				data[frame%3*pageSize+offset] ^= 1
			})
		}
	}
	for _, lost := range segments[:2] {
		reopen("without "+lost, func(disk *vfs.MemFS) { must(t, disk.Remove(lost)) })
	}
}

func TestStuckChainDoesNotPinTheLog(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 256 << 10
	s := open(t, opts)
	stuck := append(s.fill(2, 1, 1, 10), entry(2), entry(3))
	must(t, s.append(2, stuck[1:]...))
	s.fill(1, 1, 400, 3000)
	must(t, s.Close())

	segments := filesUnder(t, opts.FS, "node/data/log")
	first, err := opts.FS.Stat(segments[0])
	must(t, err)
	if size := len(segments) * int(first.Size()); size > 2*int(opts.LogBytes) {
		t.Errorf("the log takes %d bytes", size)
	}
	s = open(t, opts)
	defer s.Close()
	if applied, unapplied := s.Chain(2).Recover(); applied.Seq != 1 || !slices.EqualFunc(unapplied, stuck[1:], sameEntry) {
		t.Fatalf("recovered %v and %v", applied, unapplied)
	}
}

// awaitAfterPowerCut waits until a power cut would leave a chain applied so far, and with so many entries after that.
func awaitAfterPowerCut(t *testing.T, disk *vfs.MemFS, id view.ChainID, want view.Seq, more int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		s := open(t, testOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
		applied, unapplied := s.Chain(id).Recover()
		must(t, s.Close())
		if applied.Seq == want && len(unapplied) == more {
			return
		} else if applied.Seq > want || time.Now().After(deadline) {
			t.Fatalf("chain %d is applied up to %d, with %d more; want %d and %d", id, applied.Seq, len(unapplied), want, more)
		}
	}
}

func TestC5AnIdleLogSaysHowFarItIsApplied(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	defer s.Close()
	must(t, s.append(1, entry(1), entry(2), entry(3)))
	must(t, s.apply(1, entry(1)))
	awaitAfterPowerCut(t, disk, 1, 1, 2)

	// This one commits after the seal that followed its frame.
	must(t, s.apply(1, entry(2)))
	awaitAfterPowerCut(t, disk, 1, 2, 1)

	// The marks of a copy that was dropped say nothing of the next.
	must(t, s.Chain(1).Drop())
	must(t, s.append(1, entry(1), entry(2)))
	awaitAfterPowerCut(t, disk, 1, 0, 2)
}

func TestC5ALogThatIsClosedHasMarks(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem())
	s := open(t, opts)
	must(t, s.append(1, entry(1), entry(2)))
	must(t, s.Close())

	s = open(t, opts)
	s.Chain(1).log.SetApplied(1) // and not the tables, which Close would flush
	s.Chain(1).log.MarkSoon()
	must(t, s.Close())

	s = open(t, opts)
	if applied, _ := s.Chain(1).Recover(); applied.Seq != 1 {
		t.Errorf("the chain is applied up to %d, want 1", applied.Seq)
	}
	must(t, s.Close())
}
