package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
)

// checkedSave ends in its own CRC, so all of them have the same checksum.
func checkedSave(seed int) []byte {
	value := noise(seed, 5000)
	return binary.LittleEndian.AppendUint32(value, crc32.Checksum(value, crc32.MakeTable(crc32.Castagnoli)))
}

func TestABlobFileThatIsCutShortServesNoOtherValue(t *testing.T) {
	files := vfs.NewMem()
	s := open(t, testOptions(files))
	log := []kv.Entry{entry(1, put("dsaves", "a", checkedSave(1)), put("dsaves", "b", checkedSave(2)))}
	s.commit(1, log...)
	must(t, s.Close())
	must(t, disk.ReplaceFile(files, filesUnder(t, files, "node/data/blobs")[0], checkedSave(1)))
	s = open(t, testOptions(files))
	defer s.Close()
	s.expectTruth(1, log)
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

func TestALostBlobFilesNumberIsNotUsedAgain(t *testing.T) {
	for _, alsoLost := range [][]string{nil, {"blobs.json"}, {"blobs.json", "state.checkpoints"}} {
		files := vfs.NewMem()
		s := open(t, testOptions(files))
		log := []kv.Entry{entry(1, put("dann", "", checkedSave(1))), entry(2, put("dbob", "", checkedSave(2)))}
		s.commit(1, log[0])
		must(t, s.Close())
		must(t, files.Remove(filesUnder(t, files, "node/data/blobs")[0]))
		for _, name := range alsoLost {
			must(t, files.Remove("node/data/"+name))
		}
		must(t, open(t, testOptions(files)).Close())

		s = open(t, testOptions(files))
		if alsoLost == nil && s.Damage().Found[Blobs] == 0 {
			t.Error("the second start has forgotten the loss")
		}
		s.commit(1, log[1])
		s.expectTruth(1, log)
		mend(t, s, storeWith(t, log))
		s.expectWhole(1, log)
		must(t, s.sweep())
		must(t, s.Close())

		s = open(t, testOptions(files))
		if s.Damage().Found[Blobs] > 0 {
			t.Error("the file is still missed, though nothing refers to it")
		}
		must(t, s.Close())
	}
}

// pausing is a context that calls pause whenever it is asked whether it has ended, as a walk does before each step.
type pausing struct {
	context.Context
	pause func()
}

func (p pausing) Err() error {
	p.pause()
	return p.Context.Err()
}

func TestASweepAmidAPurgeKeepsTheValuesOfRequestIDs(t *testing.T) {
	s := sweptStore(t)
	s.stopUpkeep()
	log := []kv.Entry{entry(1, put("rid", "", s.blobs.Put([]byte("x"))))} // It looks like a reference, and so gets one.
	s.commit(1, log...)
	must(t, s.Purge(pausing{t.Context(), func() {
		if s.sweeping.TryLock() { // A sweep starts whenever one could.
			s.sweeping.Unlock()
			must(t, s.sweep())
		}
	}}))
	s.expectWhole(1, log)
}

func TestATableThatIsCutShortWhileOpenIsMended(t *testing.T) {
	opts := testOptions(nil)
	opts.Dir = t.TempDir()
	s := open(t, opts)
	defer s.Close()
	var ops []kv.Op
	for i := range 200 {
		ops = append(ops, put(fmt.Sprint("r", i), "", noise(i, 1000)))
	}
	log := []kv.Entry{entry(1, ops...)}
	s.commit(1, log...)
	must(t, s.flush())
	s.get(1, "r0", "")
	for _, table := range filesWith(t, vfs.Default, path.Join(opts.Dir, dataDir, stateDir), string(noise(99, 32))) {
		must(t, os.Truncate(table, 10_000))
	}
	must(t, s.try(func() { s.expectTruth(1, log) }))
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

func TestFilesThatAreGoneAlreadyNeedNoRemoving(t *testing.T) {
	for _, kind := range []string{".blob", ".log"} {
		files := vfs.NewMem()
		opts := testOptions(files)
		opts.LogBytes = 256 << 10
		s := open(t, opts)
		var log []kv.Entry
		write := func(count int) {
			for range count {
				log = append(log, entry(view.Seq(len(log)+1), put("dsave", "", noise(len(log), 5000))))
				s.commit(1, log[len(log)-1])
			}
		}
		write(20)
		must(t, s.flush())
		all := slices.DeleteFunc(filesUnder(t, files, "node/data"), func(name string) bool { return !strings.HasSuffix(name, kind) })
		slices.Sort(all)
		must(t, errors.Join(files.Remove(all[0]), files.Remove(all[1])))
		write(100)
		must(t, s.sweep())
		if !bytes.Equal(s.dump(1), stateAfter(log).Dump()) {
			t.Errorf("without two %s files, the state is wrong", kind)
		}
		must(t, s.Close())
	}
}
