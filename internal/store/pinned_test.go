package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestPinnedCountsTheBlobFilesThatAReadingKeeps(t *testing.T) {
	t.Parallel()
	s := sweptStore(t)
	reading := s.Chain(2).Read()
	s.fill(1, 1, 30, saveBytes)
	must(t, s.Chain(1).Drop())
	must(t, s.sweep())
	if pinned := s.Pinned(); pinned.Files < 15*saveBytes {
		t.Errorf("got %+v", pinned)
	}
	reading.Close()
}

func TestANearlyFullStoreDoesNotCompactAgainWhileTheOldTablesAreKept(t *testing.T) {
	t.Parallel()
	disk := newToldFS(vfs.NewMem(), toldSize)
	s := open(t, testOptions(disk))
	defer s.Close()
	s.stopUpkeep()
	s.smallKeys(1, 100)
	must(t, s.flush())
	reading := s.Chain(1).Read()
	reading.Keys([]byte("d"), func([]byte) bool { return false })
	s.commit(1, entry(101, kv.Op{Kind: kv.Clear, Key: []byte("d50")}))
	must(t, s.flush())
	s.engine.Compact(context.Background())
	disk.free.Store(toldSize / 8)
	if pinned := s.Pinned(); pinned.Files == 0 || !pinned.Awaited || s.roomToCompact() {
		t.Errorf("got %+v, and room to compact: %v", pinned, s.roomToCompact())
	}
	reading.Close()
	if err := s.Purge(context.Background()); err != nil || !s.roomToCompact() { // A purge waits for the old tables to go.
		t.Errorf("with no reader there is still no room to compact; the purge gave %v", err)
	}
}

func TestASpoolLeavesNothingToReadAndFindsDamage(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.Default)
	opts.Dir = t.TempDir()
	s := open(t, opts)
	defer s.Close()
	queue, err := s.NewSpool()
	must(t, err)
	pieces := [][]byte{bytes.Repeat([]byte("player"), 100), {}, noise(1, 100_000)}
	for _, piece := range pieces {
		must(t, queue.Push(piece))
	}
	names, err := opts.FS.List(s.opts.path(dataDir))
	must(t, err)
	file, raw := queue.(*spool).file, make([]byte, 600)
	_, err = file.ReadAt(raw, 0)
	if must(t, err); slices.Contains(names, spoolFile) || bytes.Contains(raw, []byte("player")) {
		t.Errorf("the folder has %v, and the file %q", names, raw)
	}
	for _, piece := range pieces {
		if got, err := queue.Pop(); err != nil || !bytes.Equal(got, piece) {
			t.Errorf("got %d bytes for %d: %v", len(got), len(piece), err)
		}
	}
	if _, err := queue.Pop(); err != io.EOF {
		t.Errorf("at its end: %v", err)
	}
	end := s.Pinned().Spooled
	must(t, queue.Push(pieces[0]))
	_, err = file.WriteAt(make([]byte, 32), end+100)
	must(t, err)
	if _, err := queue.Pop(); err == nil || err == io.EOF {
		t.Errorf("a damaged piece gave %v", err)
	}
	if queue.Close(); s.Pinned().Spooled != 0 {
		t.Errorf("got %+v", s.Pinned())
	}
}

func TestSpoolsThatKeepToTheirRoomRefuseNoWrite(t *testing.T) {
	t.Parallel()
	disk := newToldFS(vfs.NewMem(), toldSize)
	s := open(t, testOptions(disk))
	defer s.Close()
	s.stopUpkeep()
	for _, spare := range []int64{1 << 20, 20 << 20, 80 << 20} {
		disk.free.Store(s.lookAtSpace().Reserve + spare)
		room := s.Pinned().Room
		queue, err := s.NewSpool()
		must(t, err)
		must(t, queue.Push(make([]byte, room)))
		disk.free.Add(-room)
		if pinned := s.Pinned(); room < 1<<20 || s.NearlyFull() || pinned.Room < room {
			t.Errorf("with %d bytes to spare and %d spooled: %+v", spare, room, pinned)
		}
		disk.free.Add(room)
		queue.Close()
	}
	disk.free.Store(s.Space().Reserve / 2)
	if pinned := s.Pinned(); pinned.Room > 0 {
		t.Errorf("with half of the reserve gone: %+v", pinned)
	}
}

func TestAReadingOfManyKeysKeepsFewAndShowsOneInstant(t *testing.T) {
	t.Parallel()
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	const keys = 5 * maxKeysUnderLock
	all := func(value string) (ops []kv.Op) {
		for i := range keys {
			ops = append(ops, put(fmt.Sprint("d", i), "", []byte(value)))
		}
		return ops
	}
	s.commit(1, entry(1, all("first")...))
	reading := s.Chain(1).Read([]byte("d0"))
	defer reading.Close()
	s.commit(1, entry(2, all("listed")...))
	reading.Keys([]byte("d"), func([]byte) bool { return false })
	s.commit(1, entry(3, all("later")...))
	for i := range 2 * keys {
		want := "listed"
		if i%keys == 0 {
			want = "first"
		}
		if got, _ := reading.Get(fmt.Append(nil, "d", i%keys), nil); string(got) != want {
			t.Fatalf("key %d is %q, want %q", i%keys, got, want)
		}
	}
	if len(reading.sources) > maxKeysUnderLock+1 {
		t.Errorf("it keeps %d keys", len(reading.sources))
	}
}
