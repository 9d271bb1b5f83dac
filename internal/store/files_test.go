package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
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
		s.stopUpkeep() // Its scrub could note the value as bad just after that has been mended.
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

// Each store loses a block that lies across all the wallets, and has none of them.
func TestABadBlockCostsOnlyItsOwnKeys(t *testing.T) {
	var wallets, rows []kv.Op
	for i := range 500 {
		wallets = append(wallets, put(fmt.Sprintf("d%03d", i), "", noise(i, 20)), put(fmt.Sprintf("r%03d", i), "", noise(i, 20)))
	}
	for _, key := range []string{"d000 rows", "d250 rows", "d300 cleared", "d499 rows"} {
		rows = append(rows, asRows(key)...)
	}
	across := func(seed int) (ops []kv.Op) {
		for i, key := range []string{"d000 seen", "d499 seen", "r000 seen", "r499 seen"} {
			ops = append(ops, put(fmt.Sprint(key, seed), "", noise(seed+i/2, 32)))
		}
		return ops
	}
	log := []kv.Entry{entry(1, slices.Concat(wallets, rows)...),
		entry(2, append(across(1000), put("d000 rows", "f", noise(1002, 32)), put("d499 rows", "f", nil), put("d100", "", []byte("newer")),
			kv.Op{Kind: kv.Clear, Key: []byte("d300 cleared")}, kv.Op{Kind: kv.Clear, Key: []byte("d200")})...),
		entry(3, across(2000)...)}
	var stores group
	for _, marks := range [][]int{{1000, 1001, 1002}, {2000, 2001}} {
		files := vfs.NewMem()
		s := open(t, testOptions(files))
		for _, e := range log {
			s.commit(1, e)
			must(t, s.flush())
		}
		must(t, s.Close())
		for _, mark := range marks {
			for _, table := range filesWith(t, files, "node/data/state", string(noise(mark, 32))) {
				flipIn(files, table, noise(mark, 32))
			}
		}
		s = open(t, testOptions(files))
		defer s.Close()
		s.tryMend(group{})
		if lost := s.expectTruth(1, log); lost == 0 || lost > 10 {
			t.Errorf("%d keys are lost", lost)
		}
		stores = append(stores, s)
	}
	mend(t, stores[0], stores[1])
	mend(t, stores[1], stores[0])
	log = append(log, entry(4, slices.Concat(bulk("d300 cleared", 1000), []kv.Op{put("d300 cleared", "large", nil)})...))
	for _, s := range stores {
		s.commit(1, log[3])
		s.expectWhole(1, log)
	}
}

func TestAKeyWithNoGoodCopyDoesNotCostThoseBehindIt(t *testing.T) {
	log := []kv.Entry{entry(1, put("da", "", noise(1, 32)), put("db", "", noise(2, 5000)), put("dc", "", noise(3, 32)))}
	var stores group
	for _, kind := range []string{stateDir, blobDir} {
		files := vfs.NewMem()
		s := open(t, testOptions(files))
		s.commit(1, log...)
		must(t, s.Close())
		for _, file := range filesUnder(t, files, "node/data/"+kind) {
			if !flipIn(files, file, noise(2, 32)) && flipIn(files, file, noise(1, 32)) {
				must(t, files.Remove(file))
			}
		}
		stores = append(stores, open(t, testOptions(files)))
		defer stores[len(stores)-1].Close()
	}
	if stores[0].tryMend(stores[1:]) == nil || stores[0].expectTruth(1, log) != 1 {
		t.Errorf("it is left with the holes %q", stores[0].engine.Holes(1))
	}
}

// The process is killed before any later frame says that the last one was synced.
func TestABadLastFrameIsNotTakenForATornOne(t *testing.T) {
	log := []kv.Entry{entry(1, put("dwallet", "", noise(1, 32))), entry(2, put("dwallet", "", noise(2, 32)))}
	for name, spoil := range map[string]func(frame []byte){
		"a record":   func(frame []byte) { flip(frame, bytes.Index(frame, noise(2, 32))) },
		"its header": func(frame []byte) { flip(frame, 5) },
	} {
		files := vfs.NewCrashableMem()
		s := open(t, testOptions(files))
		s.commit(1, log[0])
		s.commit(1, log[1])
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		must(t, s.Close())
		data, _ := files.UnsafeGetFileDataBuffer(filesWith(t, files, "node/data/log", string(noise(2, 32)))[0])
		spoil(data[bytes.Index(data, noise(2, 32))&^4095:])
		for start := range 2 {
			s = open(t, testOptions(files))
			if !s.Chain(1).Lacking() || s.Chain(1).log.Tip() != log[1].Position || s.Damage().Found[Log] == 0 {
				t.Errorf("with damage to %s, start %d took the log to end at %v: %+v", name, start, s.Chain(1).log.Tip(), s.Damage())
			}
			if start == 1 {
				mend(t, s, storeWith(t, log))
				s.expectWhole(1, log)
			}
			must(t, s.Close())
		}
	}
}

func TestAPeerThatIsFarBehindSuppliesAValueThatHasNotChanged(t *testing.T) {
	files := vfs.NewMem()
	opts := testOptions(files)
	opts.LogBytes = 64 << 10
	s := open(t, opts)
	defer s.Close()
	log := []kv.Entry{entry(1, put("dsave", "", checkedSave(1))), entry(2, put("dsave", "", checkedSave(2)))}
	s.commit(1, log...)
	log = append(log, s.fill(1, 3, 300, 900)...)
	must(t, s.flush())
	if len(s.Chain(1).Entries(3, 1)) > 0 {
		t.Fatal("the log still reaches back")
	}
	flipIn(files, filesWith(t, files, "node/data/blobs", string(noise(2, 32)))[0], noise(2, 32))
	if s.tryMend(group{storeWith(t, log[:1])}) == nil || s.expectTruth(1, log) != 1 {
		t.Fatal("an earlier version has mended it")
	}
	mend(t, s, storeWith(t, log[:2]))
	s.expectWhole(1, log)
}

func TestTheFeedBringsAPeersKeysUpToDate(t *testing.T) {
	files := vfs.NewMem()
	s := open(t, feedOptions(files, 64<<20))
	log := []kv.Entry{entry(1, put("dwallet", "", noise(1000, 32)))}
	s.commit(1, log...)
	log = s.commitMore(1, log, 300, 0)
	must(t, s.Close())
	for _, table := range filesWith(t, files, "node/data/state", string(noise(1000, 32))) {
		flipIn(files, table, noise(1000, 32))
	}
	s = open(t, feedOptions(files, 64<<20))
	defer s.Close()
	if len(s.Chain(1).Entries(2, 1)) > 0 {
		t.Fatal("the log still reaches back")
	}
	mend(t, s, storeWith(t, log[:1]))
	s.expectWhole(1, log)
}

// Each store has a bad block in another part of one large key, which goes on changing.
func TestALargeKeyIsMendedFromSeveralDamagedCopies(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("%03d", i) }
	var fields []kv.Op
	for i := range 300 {
		fields = append(fields, put("dlarge", name(i), noise(i, 500+i%2*2000)))
	}
	remove := func(i int) kv.Op { return kv.Op{Kind: kv.Delete, Key: []byte("dlarge"), Field: []byte(name(i))} }
	log := []kv.Entry{entry(1, fields...),
		entry(2, put("dlarge", name(0), []byte("new")), put("dlarge", name(150)+"a", noise(1, 3000)), remove(2), remove(152), remove(298))}
	var stores group
	for _, bad := range []int{0, 150, 298} {
		files := vfs.NewMem()
		opts := testOptions(files)
		opts.LogBytes = 1 << 20
		s := open(t, opts)
		s.commit(1, log[0])
		must(t, s.Close())
		flipIn(files, filesWith(t, files, "node/data/state", string(noise(bad, 32)))[0], noise(bad, 32))
		s = open(t, opts)
		s.tryMend(group{})
		s.commit(1, log[1])
		must(t, s.sweep())
		must(t, s.Close())
		s = open(t, opts)
		defer s.Close()
		if s.expectTruth(1, log) != 1 || s.get(1, "dlarge", name(75)) != string(noise(75, 2500)) {
			t.Errorf("with field %d bad, all of the key is readable, or a field far from that is not", bad)
		}
		stores = append(stores, s)
	}
	for _, s := range stores {
		mend(t, s, stores...)
		s.expectWhole(1, log)
	}
}

func TestAKeyWithAGapCanBeEmptied(t *testing.T) {
	fields := asRows("dlarge")
	fields[0].Value = noise(1, 1000)
	var deletes []kv.Op
	for _, op := range fields {
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: op.Key, Field: op.Field})
	}
	for _, ops := range [][]kv.Op{deletes, {{Kind: kv.Clear, Key: []byte("dlarge")}}} {
		log := []kv.Entry{entry(1, fields...), entry(2, ops...)}
		files := vfs.NewMem()
		s := open(t, testOptions(files))
		s.commit(1, log[0])
		must(t, s.Close())
		flipIn(files, filesWith(t, files, "node/data/state", string(noise(1, 32)))[0], noise(1, 32))
		s = open(t, testOptions(files))
		s.tryMend(group{})
		s.commit(1, log[1])
		must(t, s.flush())
		s.expectTruth(1, log)
		mend(t, s, storeWith(t, log))
		if s.expectWhole(1, log); len(s.Damage().Chains) > 0 {
			t.Errorf("it is left with %+v", s.Damage())
		}
		must(t, s.Close())
	}
}

// The peer has the bad entry only in its tables, and lacks the last, which was still in flight.
func TestAWriteInFlightDoesNotKeepALogFromBeingMended(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 64 << 10
	peer := open(t, opts)
	defer peer.Close()
	log := peer.fill(1, 1, 300, 900)
	if len(peer.Chain(1).Entries(2, 1)) > 0 {
		t.Fatal("the peer's log still reaches back")
	}
	for _, known := range []bool{false, true} {
		files := vfs.NewCrashableMem()
		s := open(t, testOptions(files))
		s.commit(1, log...)
		if known { // The next entry says that this one had committed, so the peer is on an old disk.
			s.commit(1, entry(301))
		}
		must(t, s.append(1, entry(s.Chain(1).Applied()+1)))
		files = files.CrashClone(vfs.CrashCloneCfg{})
		must(t, s.Close())
		flipIn(files, filesWith(t, files, "node/data/log", string(noise(2, 32)))[0], noise(2, 32))
		s = open(t, testOptions(files))
		if err := s.tryMend(group{peer}); (err != nil) != known || s.Chain(1).Lacking() != known {
			t.Errorf("with the last entries known to have committed: %v, it ended with %v", known, err)
		}
		must(t, s.Close())
	}
}

// A release that does not know that file has run in between, and has numbered its frames from the start.
func TestAStaleNoteOfWhatWasSyncedCutsNoLog(t *testing.T) {
	earlier := vfs.NewMem()
	s := open(t, testOptions(earlier))
	var log []kv.Entry
	for seq := range view.Seq(30) {
		if log = append(log, entry(seq+1)); seq < 20 {
			s.commit(1, log[seq])
		}
	}
	must(t, s.Close())
	note, err := disk.ReadFile(earlier, "node/data/log.synced")
	must(t, err)

	files := vfs.NewMem()
	s = open(t, testOptions(files))
	must(t, s.append(1, log...))
	must(t, s.Close())
	must(t, disk.ReplaceFile(files, "node/data/log.synced", note))
	s = open(t, testOptions(files))
	defer s.Close()
	s.expectWhole(1, log)
}

func TestAPurgeRemovesTheListsOfKeys(t *testing.T) {
	files := vfs.NewMem()
	s := open(t, testOptions(files))
	defer s.Close()
	withName := func() (count int) {
		for _, name := range filesWith(t, files, "node/data/state", "a player's name") {
			if path.Ext(name) == ".keys" {
				count++
			}
		}
		return count
	}
	s.commit(1, entry(1, put("d:a player's name", "", []byte("1"))))
	s.commit(1, entry(2, put("d:a player's name", "", []byte("2"))))
	if must(t, s.flush()); withName() == 0 {
		t.Error("the table has no list")
	}
	s.commit(1, entry(3, kv.Op{Kind: kv.Clear, Key: []byte("d:a player's name")}))
	if must(t, s.Purge(t.Context())); withName() > 0 {
		t.Error("a list has outlasted a purge")
	}
}

// A node that does not say that its disk hangs is never replaced.
func TestEveryWriteOfTheLogCountsTowardItsLag(t *testing.T) {
	hung, resume := make(chan struct{}), make(chan struct{})
	s := open(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if path.Ext(op.Path) == ".synced" && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			close(hung)
			<-resume
		}
		return nil
	}))))
	defer s.Close()
	defer close(resume)
	s.Chain(1).Append([]kv.Entry{entry(1)}, 1)
	<-hung
	before := s.SyncLag()
	if time.Sleep(50 * time.Millisecond); s.SyncLag() <= before {
		t.Errorf("the lag stays at %v", before)
	}
}
