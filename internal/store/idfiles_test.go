package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

const (
	idFilesDir = "node/data/state.ids"
	idsInEpoch = 1024 // of requestID's
)

func openAtEleven(t *testing.T, disk vfs.FS) *testStore {
	s := open(t, testOptions(disk))
	must(t, s.RequireFormat(format.Eleven))
	return s
}

func forgetBelow(n int) kv.Op { return kv.Op{Kind: kv.Forget, Key: []byte(requestID(n))} }

// idsOnDisk returns those of the receipts that some file of IDs has.
func idsOnDisk(t *testing.T, disk vfs.FS, ids ...int) []int {
	return slices.DeleteFunc(ids, func(n int) bool { return len(filesWith(t, disk, idFilesDir, string(noise(n, 40)))) == 0 })
}

// spoilAFileOfIDs flips a bit of a receipt, or cuts its file short there, or removes that.
func spoilAFileOfIDs(t *testing.T, files *vfs.MemFS, receipt []byte, how int) {
	for _, path := range filesWith(t, files, idFilesDir, string(receipt)) {
		switch data, _ := disk.ReadFile(files, path); how {
		case 0:
			flipIn(files, path, receipt)
		case 1:
			must(t, disk.ReplaceFile(files, path, data[:bytes.Index(data, receipt)]))
		default:
			must(t, files.Remove(path))
		}
	}
}

func TestIDsGoToFilesOnlyFromFormatEleven(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	defer s.Close()
	log := []kv.Entry{entry(1, receipts(0, 100)...), entry(2, receipts(100, 200)...)}
	s.commit(1, log[0])
	must(t, s.flush())
	if _, err := disk.Stat(idFilesDir); err == nil {
		t.Error("a folder that may be rolled back has files of IDs")
	}
	must(t, s.RequireFormat(format.Eleven))
	s.commit(1, log[1])
	must(t, s.flush())
	if !slices.Equal(idsOnDisk(t, disk, 50, 150), []int{150}) || len(filesWith(t, disk, "node/data/state", string(noise(150, 40)))) > 0 {
		t.Error("a new ID must be in a file of IDs, and in no table")
	}
	s.expectWhole(1, log)
}

// What a start writes to a file of IDs stays there though the start fails, and would leave less room for the next.
func TestIDsGoToNoFileOnAnExhaustedDisk(t *testing.T) {
	t.Parallel()
	disk := newToldFS(vfs.NewMem(), toldSize/32)
	s := openAtEleven(t, disk)
	defer s.Close()
	log := []kv.Entry{entry(1, receipts(0, 100)...), entry(2, receipts(100, 200)...)}
	for _, e := range log {
		s.commit(1, e)
		s.Chain(1).writeBack()
		disk.free.Store(toldSize)
	}
	if got := idsOnDisk(t, disk, 50, 150); !slices.Equal(got, []int{150}) {
		t.Errorf("the files have %v", got)
	}
	s.expectWhole(1, log)
}

//ci:long
func TestDamageToAFileOfIDsMakesHoles(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, slices.Concat(receipts(0, 50), receipts(1300, 1500), receipts(2100, 2150))...)}
	for how, most := range []int{70, 200, 200} {
		disk := vfs.NewCrashableMem()
		s := openAtEleven(t, disk)
		s.commit(1, log...)
		must(t, s.Close())
		spoilAFileOfIDs(t, disk, noise(1400, 40), how)

		points, watched := newCrashPoints()
		_, err := vfs.Clone(disk, points.disk, "node", "node", vfs.CloneSync)
		must(t, errors.Join(err, syncRoot(points.disk)))
		s = open(t, testOptions(watched))
		for _, cut := range points.during(func() {
			s.engine.CheckTables(t.Context(), func(int) {})
			s.engine.CutOutDamage()
		}) {
			after := open(t, testOptions(cut))
			r := after.Chain(1).Read()
			if _, found := r.Get([]byte(requestID(1400)), nil); found || r.Err() == nil {
				t.Errorf("damage %d: after a power cut, a lost ID read as %v, %v", how, found, r.Err())
			}
			r.Close()
			must(t, after.Close())
		}
		if lost := s.expectTruth(1, log); lost == 0 || lost > most || !s.engine.Holes(1).Has([]byte(requestID(1400))) {
			t.Errorf("damage %d has lost %d IDs, in %d holes", how, lost, len(s.engine.Holes(1)))
		}
		mend(t, s, storeWith(t, log))
		s.expectWhole(1, log)
		must(t, s.Close())
	}
}

func syncRoot(files vfs.FS) error { return disk.SyncDir(files, "") }

func TestFilesOfForgottenIDsAreRemoved(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := openAtEleven(t, disk)
	defer s.Close()
	logs := map[view.ChainID][]kv.Entry{}
	commit := func(chain view.ChainID, ops ...kv.Op) {
		logs[chain] = append(logs[chain], entry(view.Seq(len(logs[chain])+1), ops...))
		s.commit(chain, logs[chain][len(logs[chain])-1])
		s.Chain(chain).writeBack()
	}
	expect := func(when string, ids ...int) {
		t.Helper()
		s.engine.ReclaimIDs(t.Context())
		if got := idsOnDisk(t, disk, 500, 1500, 2500, 3500); !slices.Equal(got, ids) {
			t.Fatalf("%s, the files have %v", when, got)
		}
	}
	commit(1, receipts(0, 4*idsInEpoch)...)
	commit(2, slices.Concat(receipts(idsInEpoch, idsInEpoch+9), receipts(2*idsInEpoch, 2*idsInEpoch+9))...)
	expect("at first", 500, 1500, 2500, 3500)

	before := s.engine.Snapshot(1)
	commit(1, forgetBelow(idsInEpoch+100))
	expect("while an older snapshot is open", 500, 1500, 2500, 3500)
	count := 0
	_, err := before.Fields(kv.Op{Key: engine.AllKeys.From}, func(kv.Op) bool { count++; return true })
	if before.Close(); err != nil || count != 4*idsInEpoch {
		t.Fatalf("the snapshot has %d IDs: %v", count, err)
	}
	expect("once the first epoch is forgotten", 1500, 2500, 3500)

	commit(1, forgetBelow(3*idsInEpoch))
	expect("when only a small chain stays behind", 2500, 3500)
	s.expectWhole(1, logs[1])
	s.expectWhole(2, logs[2])
}

func TestAChainThatForgetsNothingKeepsOnlyTheFilesThatItIsIn(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := openAtEleven(t, disk)
	defer s.Close()
	still := []kv.Entry{entry(1, receipts(0, 100)...)}
	s.commit(2, still...)
	log := []kv.Entry{entry(1, slices.Concat(receipts(1100, 1200), receipts(2100, 2200))...), entry(2, forgetBelow(2*idsInEpoch))}
	for _, e := range log {
		s.commit(1, e)
		s.writeBackAll()
	}
	s.engine.ReclaimIDs(t.Context())
	if got := idsOnDisk(t, disk, 50, 1150, 2150); !slices.Equal(got, []int{50, 2150}) {
		t.Errorf("the files have %v", got)
	}
	s.expectWhole(1, log)
	s.expectWhole(2, still)
}

//ci:long
func TestPowerCutWhileIDsAreWrittenMovedAndRemoved(t *testing.T) {
	t.Parallel()
	points, disk := newCrashPoints()
	s := openAtEleven(t, disk)
	defer s.Close()
	few := []kv.Entry{entry(1, receipts(idsInEpoch-3, idsInEpoch+3)...)}
	s.commit(2, few...)
	log := []kv.Entry{
		entry(1, slices.Concat(receipts(0, 100), receipts(idsInEpoch, idsInEpoch+100), receipts(2*idsInEpoch, 2*idsInEpoch+100))...),
		entry(2, forgetBelow(2*idsInEpoch), put(requestID(2*idsInEpoch+1), "", []byte("erased"))),
	}
	for i, step := range []func(){func() { must(t, s.flush()) }, func() {
		s.Chain(1).writeBack()
		s.engine.ReclaimIDs(t.Context())
		must(t, s.engine.PurgeIDs(t.Context()))
	}} {
		s.commit(1, log[i])
		for _, cut := range points.during(step) {
			after := open(t, testOptions(cut))
			n, ok := after.wholeLog(1, log)
			if _, fewOK := after.wholeLog(2, few); !ok || !fewOK || n != i+1 || len(after.Damage().Chains) > 0 {
				t.Fatalf("a cut in step %d left %d entries; sound: %v, %v; damage: %+v", i, n, ok, fewOK, after.Damage())
			}
			must(t, after.Close())
		}
	}
	if got := idsOnDisk(t, disk, 50, idsInEpoch+50, 2*idsInEpoch+1, 2*idsInEpoch+99); !slices.Equal(got, []int{2*idsInEpoch + 99}) {
		t.Errorf("the files still have %v", got)
	}
}

func TestPurgeLeavesNoOldReceiptInAFileOfIDs(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := openAtEleven(t, disk)
	defer s.Close()
	log := []kv.Entry{entry(1, slices.Concat(receipts(0, 300), receipts(1100, 1400), receipts(2100, 2200))...),
		entry(2, forgetBelow(101), put(requestID(1200), "", []byte("erased")))}
	s.commit(1, log[0])
	must(t, s.flush())
	s.commit(1, log[1])
	must(t, s.Purge(t.Context()))
	for n, want := range map[int]int{0: 0, 100: 0, 101: 1, 290: 1, 1200: 0, 1201: 1, 1390: 1, 2150: 1} {
		found := slices.Concat(filesWith(t, disk, "node/data/state", string(noise(n, 40))), filesWith(t, disk, idFilesDir, string(noise(n, 40))))
		if len(found) != want {
			t.Errorf("receipt %d is in %q", n, found)
		}
	}
	s.expectWhole(1, log)
}

func untimed(from, to int) (ops []kv.Op) {
	for n := from; n < to; n++ {
		ops = append(ops, put(fmt.Sprintf("%c\x00%d", kv.SpaceReceipt, n), "", noise(n, 8)))
	}
	return ops
}

// The filter is made from the tables, outgrown by write-backs, and made void by a copy and by a hole.
func TestANewUntimedIDNeedsNoTableAndAnOldOneIsAlwaysFound(t *testing.T) {
	t.Parallel()
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	var log []kv.Entry
	check := func(when string) {
		t.Helper()
		for range 2 { // The first round asks for the filter.
			for _, op := range untimed(0, int(s.UntimedIDs())) {
				if !s.engine.MayHaveUntimed(1, op.Key) {
					t.Fatalf("%s, %q was taken for new", when, op.Key)
				}
			}
			s.engine.FilterUntimed(t.Context())
		}
		asked := 0
		for _, op := range untimed(100_000, 101_000) {
			if !s.Chain(1).Holds([][]byte{op.Key}) {
				asked++
			}
		}
		if asked > 50 {
			t.Errorf("%s, %d new IDs of 1,000 needed the tables", when, asked)
		}
	}
	for i, ops := range [][]kv.Op{untimed(0, 500), untimed(500, 1000), untimed(1000, 9000)} {
		log = append(log, entry(view.Seq(i+1), ops...))
		s.commit(1, log[i])
		s.Chain(1).writeBack()
		check(fmt.Sprint("after entry ", i+1))
	}
	r := s.Chain(1).Read()
	if _, found := r.Get(untimed(700, 701)[0].Key, nil); !found || r.Err() != nil {
		t.Errorf("a stored ID was not found: %v", r.Err())
	}
	if r.Close(); s.UntimedIDs() != 9000 {
		t.Errorf("%d IDs were counted", s.UntimedIDs())
	}
	log = append(log, entry(4, untimed(9000, 9500)...))
	s.install(1, storeWith(t, log).snapshot(1))
	if !s.engine.MayHaveUntimed(1, untimed(9400, 9401)[0].Key) {
		t.Error("an ID that came in a copy was taken for new")
	}
	unknown := untimed(9600, 9601)[0].Key
	for range 300 {
		s.engine.MayHaveUntimed(1, unknown)
	}
	s.engine.FilterUntimed(t.Context())
	if s.engine.Lose(1, engine.SpanOf(unknown)); !s.engine.MayHaveUntimed(1, unknown) {
		t.Error("an ID in a hole was taken for new")
	}
}
