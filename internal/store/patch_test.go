package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

const patchedKeys = 3000

// withASmallTableAcrossALargeOne returns a log, and a disk with its tables. The small one changes or deletes a few hundred keys.
func withASmallTableAcrossALargeOne(t *testing.T) (log []kv.Entry, sound *vfs.MemFS) {
	log = []kv.Entry{entry(1), entry(2)}
	for i := range patchedKeys {
		key := fmt.Sprintf("d%04d", i)
		if log[0].Effects.Add(put(key, "", noise(i, 500))); i%70 == 0 {
			log[1].Effects.Add(kv.Op{Kind: kv.Clear, Key: []byte(key)})
		} else if i%7 == 0 {
			log[1].Effects.Add(put(key, "recent", noise(patchedKeys+i, 500)))
		}
	}
	sound = vfs.NewCrashableMem()
	s := open(t, testOptions(sound))
	for _, e := range log {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	return log, sound
}

// stopToPatch runs a store that has no room to cut out its bad table, and returns the disk as that leaves it.
func stopToPatch(t *testing.T, files *vfs.MemFS) *vfs.MemFS {
	stopping, err := tryOpen(t, testOptions(newToldFS(files, 1<<20)))
	if err == nil { // Loading the keys may meet the bad block first.
		err = stopping.try(func() {
			stopping.engine.CheckTables(t.Context(), func(int) {})
			stopping.engine.CutOutDamage()
		})
	}
	if !strings.Contains(fmt.Sprint(err), "start this node again") {
		t.Fatalf("the cut ended with %v", err)
	}
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func TestABadTableIsPatchedIfThereIsNoRoomToCutItOut(t *testing.T) {
	t.Parallel()
	log, sound := withASmallTableAcrossALargeOne(t)
	peer := storeWith(t, log)
	var s *testStore
	for _, bad := range [][]int{{7}, {1407}, {2996}, {707, 714, 763, 812, 2107}} {
		files := sound.CrashClone(vfs.CrashCloneCfg{})
		for _, i := range bad {
			flipIn(files, filesWith(t, files, "node/data/state", "recent")[0], noise(patchedKeys+i, 32))
		}
		opts := testOptions(newToldFS(stopToPatch(t, files), 1<<20))
		for range 2 {
			s = open(t, opts)
			must(t, s.try(s.engine.CutOutDamage))
			if lost := s.expectTruth(1, log); lost < len(bad) || lost > 80*len(bad) {
				t.Errorf("bad bits in the keys %v have cost %d", bad, lost)
			}
			must(t, s.Close())
		}
		s = open(t, opts)
		mend(t, s, peer)
		s.expectWhole(1, log)
		must(t, s.flush())
		s.engine.Compact(t.Context())
		must(t, s.Close())
		s = open(t, opts)
		s.expectWhole(1, log)
		must(t, s.Close())
	}
}

// noTablesUntil holds up the making of tables until the channel is closed.
type noTablesUntil struct {
	vfs.FS
	allowed chan struct{}
}

func (fs noTablesUntil) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		<-fs.allowed
	}
	return fs.FS.Create(name, category)
}

// A disk that has spoilt one block is likely to spoil another. That must still cost only the block's own keys.
func TestAPatchedTableKeepsItsListOfKeys(t *testing.T) {
	t.Parallel()
	log, files := withASmallTableAcrossALargeOne(t)
	for n, i := range []int{707, 2107} {
		flipIn(files, filesWith(t, files, "node/data/state", "recent")[0], noise(patchedKeys+i, 32))
		files = stopToPatch(t, files)
		compact := make(chan struct{})
		s := open(t, testOptions(newToldFS(noTablesUntil{files, compact}, 1<<20)))
		// The second bad block must be in the patched table, which a compaction would merge into the large one.
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		close(compact)
		if lost := s.expectTruth(1, log); lost <= n || lost > 12*(n+1) {
			t.Errorf("%d bad blocks have cost %d keys", n+1, lost)
		}
		must(t, s.Close())
	}
}
