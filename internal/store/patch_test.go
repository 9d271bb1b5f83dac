package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/kv"
)

// A small table lies across a large one, and changes or deletes a few hundred of its keys.
//
//ci:long
func TestABadTableIsPatchedIfThereIsNoRoomToCutItOut(t *testing.T) {
	t.Parallel()
	const keys = 3000
	log := []kv.Entry{entry(1), entry(2)}
	for i := range keys {
		key := fmt.Sprintf("d%04d", i)
		if log[0].Effects.Add(put(key, "", noise(i, 500))); i%70 == 0 {
			log[1].Effects.Add(kv.Op{Kind: kv.Clear, Key: []byte(key)})
		} else if i%7 == 0 {
			log[1].Effects.Add(put(key, "recent", noise(keys+i, 500)))
		}
	}
	sound, peer := vfs.NewCrashableMem(), storeWith(t, log)
	s := open(t, testOptions(sound))
	for _, e := range log {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	for _, bad := range [][]int{{7}, {1407}, {2996}, {707, 714, 763, 812, 2107}} {
		files := sound.CrashClone(vfs.CrashCloneCfg{})
		for _, i := range bad {
			flipIn(files, filesWith(t, files, "node/data/state", "recent")[0], noise(keys+i, 32))
		}
		opts := testOptions(newToldFS(files, 1<<20))
		stopping := open(t, opts)
		err := stopping.try(func() {
			stopping.engine.CheckTables(t.Context(), func(int) {})
			stopping.engine.CutOutDamage()
		})
		if !strings.Contains(fmt.Sprint(err), "start this node again") {
			t.Fatalf("the cut ended with %v", err)
		}
		opts.FS = newToldFS(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), 1<<20)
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
