package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// These tests are of D6: the last good copy of something must outlast a member's want of it.

// shortOf returns a store with this log, which has asked in vain for the large values that start so.
func shortOf(t *testing.T, opts Options, log []kv.Entry, starts ...[]byte) *testStore {
	s := open(t, opts)
	t.Cleanup(func() { s.Close() })
	s.stopUpkeep() // Its scrub could note a value as bad just after that has been mended.
	for _, e := range log {
		s.commit(1, e)
	}
	must(t, s.flush())
	for _, start := range starts {
		flipIn(opts.FS.(*vfs.MemFS), filesWith(t, opts.FS.(*vfs.MemFS), "node/data/blobs", string(start))[0], start)
		flipInLog(t, opts.FS.(*vfs.MemFS), start)
	}
	if s.tryMend(group{}) == nil {
		t.Fatal("the damage went unnoticed")
	}
	return s
}

func (s *testStore) copyWithLost() *bytes.Buffer {
	var stream bytes.Buffer
	must(s.t, s.Chain(1).WriteCopy(&stream, true, nil))
	return &stream
}

// killed returns what a crash of the process alone would leave.
func killed(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func expectAWantedValue(t *testing.T, disk vfs.FS) {
	t.Helper()
	s := open(t, testOptions(disk))
	defer s.Close()
	if !s.Chain(1).MayNeedACopy() {
		t.Error("a restart has forgotten that a value is wanted")
	}
}

func TestAStoreReportsAWantedValueBeforeItHasFoundItAgain(t *testing.T) {
	log := []kv.Entry{entry(1, put("dsave", "", noise(1, 5000)))}
	s := shortOf(t, testOptions(vfs.NewMem()), log, noise(1, 32))
	// This is what a restart leaves, until the scrub gets there.
	s.Chain(1).forgetBadValue(s.Chain(1).badValues()[0])
	s.damage.unlocated.Store(true)
	if got := s.InNeed(); !slices.Equal(got, []view.ChainID{1}) {
		t.Errorf("it reports the chains %v", got)
	}
	if mend(t, s, storeWith(t, log)); len(s.InNeed()) > 0 {
		t.Error("it goes on reporting")
	}
}

func TestAValueIsMarkedAsWantedBeforeAnyoneIsAsked(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	defer s.Close()
	s.commit(1, entry(1, put("dsave", "", noise(1, 5000))))
	must(t, s.flush())
	flipIn(disk, filesUnder(t, disk, "node/data/blobs")[0], noise(1, 32))
	var crashed *vfs.MemFS
	s.tryMend(watched{group{storeWith(t, []kv.Entry{entry(1)})}, func(Supply) { crashed = killed(disk) }})
	expectAWantedValue(t, crashed)
}

func TestTheMenderLeavesTheMarkOfACopyThatIsBeingInstalled(t *testing.T) {
	source := shortOf(t, testOptions(vfs.NewMem()), []kv.Entry{entry(1, put("dsave", "", noise(1, 5000)))}, noise(1, 32))
	disk := vfs.NewMem()
	var spare *testStore
	var installing atomic.Bool
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	spare = open(t, testOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && path.Ext(op.Path) == ".sst" && installing.Swap(false) {
			spare.Mend(ended, group{}) // one round
		}
		return nil
	}))))
	copied, err := spare.Chain(1).ReceiveCopy(source.copyWithLost(), nil)
	must(t, err)
	installing.Store(true)
	if must(t, spare.Chain(1).Install(copied)); installing.Load() {
		t.Error("the mender has not run")
	}
	must(t, spare.Close())
	expectAWantedValue(t, disk)
}

func TestABadListOfBlobFilesKeepsTheMark(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	s.fill(1, 1, 1, 5000)
	must(t, s.Close())
	spoilings["cut short"](disk, "node/data/blobs.json", []byte("[4294967295]"))
	for start := range 2 { // No mender runs, so nothing says that all is well.
		s = open(t, testOptions(disk))
		if s.Damage().Found[Blobs] == 0 {
			t.Errorf("start %d does not look for wanted values", start)
		}
		must(t, s.Close())
	}
}

// A bad block of another table lies across the key, and fails a read of it until that table has been cut out.
func TestALearnerKeepsAValueThatDamageOnlyHides(t *testing.T) {
	log := []kv.Entry{entry(1, put("dsave", "", noise(1, 5000))), entry(2, put("da", "", noise(2, 100)), put("dz", "", nil)), entry(3)}
	source := shortOf(t, testOptions(vfs.NewMem()), log, noise(1, 32))
	disk := vfs.NewMem()
	away := open(t, testOptions(disk))
	for _, e := range log[:2] {
		away.commit(1, e)
		must(t, away.flush())
	}
	must(t, away.Close())
	file := filesWith(t, disk, "node/data/state", string(noise(2, 100)))[0]
	data, _ := disk.UnsafeGetFileDataBuffer(file)
	table, err := openTable(data)
	must(t, err)
	layout, err := table.Layout()
	must(t, err)
	must(t, table.Close())
	flip(data, int(layout.Filter[0].Offset))
	away = open(t, testOptions(disk))
	defer away.Close()

	if copied, err := away.Chain(1).ReceiveCopy(source.copyWithLost(), nil); err == nil {
		copied.Discard()
		t.Error("the copy would take the place of the only good value")
	}
	mend(t, source, away)
	source.expectWhole(1, log)
}

func TestALearnerReadsItsLogOnceForAllLostValues(t *testing.T) {
	const n = 20
	var log []kv.Entry
	var starts [][]byte
	for i := 1; i <= 2*n; i++ {
		if log = append(log, entry(view.Seq(i), put(fmt.Sprint("d", i), "", noise(i, 2000)))); i > n {
			starts = append(starts, noise(i, 32))
		}
	}
	source := shortOf(t, testOptions(vfs.NewMem()), log, starts...)
	var reads atomic.Int64
	learner := open(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && path.Ext(op.Path) == ".log" {
			reads.Add(1)
		}
		return nil
	}))))
	defer learner.Close()
	must(t, learner.append(1, log[:n]...))
	copied, err := learner.Chain(1).ReceiveCopy(source.copyWithLost(), nil)
	must(t, err)
	if copied.Discard(); reads.Load() == 0 || reads.Load() > 2*n {
		t.Errorf("it has read its log %d times", reads.Load())
	}
}

// Tables that are ahead of their log are dropped, if no peer still has the entries between.
func TestTablesThatAreAheadOfTheirLogFirstSupplyAWantedValue(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, put("dsave", "", noise(1, 5000)))}
	for seq := view.Seq(2); seq < 300; seq++ {
		log = append(log, entry(seq, put("dother", "", noise(int(seq), 900))))
	}
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 64 << 10
	member := shortOf(t, opts, log, noise(1, 32))
	if len(member.Chain(1).Entries(2, 1)) > 0 {
		t.Fatal("the member's log still reaches back")
	}

	opts = testOptions(vfs.NewMem())
	away := open(t, opts)
	away.commit(1, log[0])
	away.stopUpkeep()
	c := away.Chain(1)
	c.writeBack()
	c.checkpoint.Committed = 5 // as after half a write-back, with a log that lacks those entries
	away.engine.NewBatch(1).Commit(c.checkpoint)
	must(t, away.Close())
	away = open(t, opts)
	defer away.Close()
	if away.tryMend(group{member}) == nil {
		t.Error("it has given up its copy")
	}
	mend(t, member, away)
	member.expectWhole(1, log)
	if mend(t, away, member); away.Chain(1).Lacking() || away.Chain(1).Applied() > 0 {
		t.Error("it keeps its copy for good")
	}
}

// Each store has the fields that the other lacks, so neither may give up the whole key.
func TestDeletingAFieldDoesNotCostThoseBehindAGap(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1), entry(2, kv.Op{Kind: kv.Delete, Key: []byte("dlarge"), Field: []byte("150")})}
	for i := range 300 {
		log[0].Effects.Add(put("dlarge", fmt.Sprintf("%03d", i), noise(i, 500)))
	}
	var stores group
	for _, bad := range []int{0, 298} {
		opts := testOptions(vfs.NewMem())
		s := open(t, opts)
		s.commit(1, log[0])
		must(t, s.Close())
		disk := opts.FS.(*vfs.MemFS)
		flipIn(disk, filesWith(t, disk, "node/data/state", string(noise(bad, 32)))[0], noise(bad, 32))
		s = open(t, opts)
		defer s.Close()
		s.tryMend(group{})
		s.commit(1, log[1])
		must(t, s.flush())
		stores = append(stores, s)
	}
	for _, s := range stores {
		mend(t, s, stores...)
		s.expectWhole(1, log)
	}
}

// Its fill shows before it is on disk, and a crash would then bring the hole back.
func TestAChainNeedsAnotherCopyUntilItsHoleIsFilledOnDisk(t *testing.T) {
	log := []kv.Entry{entry(1, put("dwallet", "", []byte("100")))}
	var s *testStore
	var mending atomic.Bool
	var looked sync.Once
	s = open(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mending.Load() && op.Kind == errorfs.OpCreate && path.Base(op.Path) == "state.holes.new" {
			looked.Do(func() {
				if mending.Store(false); s.Chain(1).Damaged() || !s.Chain(1).MayNeedACopy() {
					t.Error("the hole is not filled, or counts as mended")
				}
			})
		}
		return nil
	}))))
	defer s.Close()
	s.commit(1, log...)
	must(t, s.Chain(1).Disown(t.Context()))
	mending.Store(true)
	ended, end := context.WithCancel(t.Context())
	end() // So it makes one round.
	if s.Mend(ended, group{storeWith(t, log)}); mending.Load() || s.Chain(1).MayNeedACopy() {
		t.Error("the fill has not been saved")
	}
}

// outside is a group whose last store is no holder.
type outside struct{ group }

func (o outside) Holders(id view.ChainID) []string { return o.group.Holders(id)[:len(o.group)-1] }
func (o outside) Others(id view.ChainID) []string  { return o.group.Holders(id)[len(o.group)-1:] }

func TestANodeThatIsNoHolderIsAskedLast(t *testing.T) {
	log := []kv.Entry{entry(1, put("dwallet", "", []byte("100"))), entry(2, put("dwallet", "gems", []byte("5")))}
	s, mate := storeWith(t, log), storeWith(t, log)
	must(t, s.Chain(1).Disown(t.Context()))
	must(t, mate.Chain(1).Disown(t.Context()))
	must(t, s.tryMend(outside{group{mate, storeWith(t, log[:1])}}))
	s.expectWhole(1, log)
}

func TestANodeWithNoCopyIsAskedOnceInARound(t *testing.T) {
	log := []kv.Entry{entry(1, put("da", "", noise(1, 5000)), put("db", "", noise(2, 5000)))}
	s, empty := open(t, testOptions(vfs.NewMem())), open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	defer empty.Close()
	s.install(1, shortOf(t, testOptions(vfs.NewMem()), log, noise(1, 32), noise(2, 32)).copyWithLost().Bytes())
	asked := 0
	if s.tryMend(watched{group{empty}, func(Supply) { asked++ }}) == nil || asked != 1 {
		t.Errorf("it was asked %d times", asked)
	}
}

// withBadBlocks returns a store with this log, which has asked in vain for what its tables had beside each of the marks.
func withBadBlocks(t *testing.T, disk *vfs.MemFS, log []kv.Entry, marks ...[]byte) *testStore {
	s := open(t, testOptions(disk))
	s.commit(1, log...)
	must(t, s.Close())
	for _, mark := range marks {
		flipIn(disk, filesWith(t, disk, "node/data/state", string(mark))[0], mark)
	}
	s = open(t, testOptions(disk))
	t.Cleanup(func() { s.Close() })
	s.stopUpkeep()
	if s.tryMend(group{}) == nil {
		t.Fatal("the damage went unnoticed")
	}
	return s
}

// ofEveryKind has small keys, request IDs and a large key, each over several blocks. Their values are noise(i), for i from 0, 100 and 200.
func ofEveryKind() []kv.Entry {
	e := entry(1)
	for i := range 70 {
		e.Effects.Add(put(fmt.Sprintf("d%02d", i), "", noise(i, 500)))
		e.Effects.Add(put(fmt.Sprintf("%c%02d", kv.SpaceTimed, i), "", noise(100+i, 500)))
		e.Effects.Add(put("dlarge", fmt.Sprintf("%02d", i), noise(200+i, 500)))
	}
	return []kv.Entry{e}
}

func TestACopyGoesOnPastKeysThatNobodyHas(t *testing.T) {
	t.Parallel()
	log := ofEveryKind()
	// Too little is left of the large key to be rows, if its size decided that.
	source := withBadBlocks(t, vfs.NewMem(), log, noise(30, 32), noise(130, 32), noise(200, 32), noise(235, 32), noise(269, 32))
	if len(source.engine.Holes(1)) < 2 || len(source.engine.Gaps(1)) < 2 || source.Chain(1).WriteCopy(io.Discard, false, nil) == nil {
		t.Fatalf("the source lacks only %v", source.engine.HolesAndGaps(1))
	}
	disk := vfs.NewCrashableMem()
	spare := open(t, testOptions(disk))
	defer spare.Close()
	for range 2 { // The second time it has a copy, but nothing that the source lacks.
		copied, err := spare.Chain(1).ReceiveCopy(source.copyWithLost(), nil)
		must(t, err)
		must(t, spare.Chain(1).Install(copied))
	}
	restarted := open(t, testOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
	defer restarted.Close()
	log = append(log, entry(2, put("d30", "gems", []byte("5")), put("dlarge", "35", nil)))
	source.commit(1, log[1])
	for _, s := range []*testStore{spare, restarted} {
		s.commit(1, log[1])
		if got, want := s.engine.HolesAndGaps(1), source.engine.HolesAndGaps(1); !reflect.DeepEqual(got, want) {
			t.Errorf("the copy lacks %v, and its source %v", got, want)
		}
		s.expectTruth(1, log)
		mend(t, s, storeWith(t, log))
		s.expectWhole(1, log)
	}
}

func TestACopyWithAHoleReplacesNoneThatMayHaveThoseKeys(t *testing.T) {
	t.Parallel()
	log := ofEveryKind()
	source := withBadBlocks(t, vfs.NewMem(), log, noise(30, 32))
	killed := open(t, testOptions(vfs.NewMem()))
	defer killed.Close()
	must(t, killed.append(1, log...))
	for name, s := range map[string]*testStore{"tables": storeWith(t, log), "log": killed, "damaged tables": withBadBlocks(t, vfs.NewMem(), log, noise(60, 32))} {
		if copied, err := s.Chain(1).ReceiveCopy(source.copyWithLost(), nil); err == nil {
			copied.Discard()
			t.Errorf("the copy would take the place of the only good keys, in a learner's %s", name)
		}
	}
}

func TestACopyStopsAtAHoleThatMayYetBeFilled(t *testing.T) {
	log := []kv.Entry{entry(1, put("dwallet", "", []byte("100"))), entry(2)}
	s := storeWith(t, log[:1])
	must(t, s.Chain(1).Disown(t.Context()))
	if s.Chain(1).WriteCopy(io.Discard, true, nil) == nil {
		t.Error("it goes on before anyone has been asked")
	}
	if s.tryMend(group{storeWith(t, log)}) == nil || s.Chain(1).WriteCopy(io.Discard, true, nil) == nil {
		t.Error("it goes on though a peer is only ahead")
	}
}

func TestACrashAmidAnInstallShowsNoLostKeyAsAbsent(t *testing.T) {
	t.Parallel()
	log := ofEveryKind()
	source := withBadBlocks(t, vfs.NewMem(), log, noise(30, 32))
	disk := vfs.NewCrashableMem()
	var installing atomic.Bool
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	spare := open(t, testOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if installing.Load() && op.Kind == errorfs.OpRename {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, killed(disk))
		}
		return nil
	}))))
	copied, err := spare.Chain(1).ReceiveCopy(source.copyWithLost(), nil)
	must(t, err)
	installing.Store(true)
	must(t, spare.Chain(1).Install(copied))
	installing.Store(false)
	must(t, spare.Close())
	for _, crashed := range crashes {
		s := open(t, testOptions(crashed))
		s.expectTruth(1, log)
		must(t, s.Close())
	}
}

func TestAValueThatNoPeerHasIsMendedFromTheLog(t *testing.T) {
	log := []kv.Entry{entry(1, put("dsave", "", checkedSave(1))), entry(2, put("dsave", "", checkedSave(2)), put("dsave", "", checkedSave(3))), entry(3)}
	for _, inLogToo := range []bool{false, true} {
		disk := vfs.NewMem()
		s := open(t, testOptions(disk))
		s.stopUpkeep()
		s.commit(1, log...)
		must(t, s.flush())
		flipIn(disk, filesWith(t, disk, "node/data/blobs", string(noise(3, 32)))[0], noise(3, 32))
		if inLogToo { // Only an earlier version is left.
			flipInLog(t, disk, noise(3, 32))
		}
		if err, unreadable := s.tryMend(group{}), s.expectTruth(1, log); (err != nil) != inLogToo || (unreadable > 0) != inLogToo {
			t.Errorf("bad in the log too: %v; %d keys are unreadable: %v", inLogToo, unreadable, err)
		}
		must(t, s.Close())
	}
}

func TestANodeThatIsNoHolderSuppliesAnEntryButHasNoSayInACut(t *testing.T) {
	log := []kv.Entry{entry(1, put("da", "", noise(1, 100))), entry(2, put("db", "", noise(2, 100))), entry(3, put("dc", "", noise(3, 100)))}
	damaged := func() *testStore {
		disk := vfs.NewMem()
		s := open(t, testOptions(disk))
		for _, e := range log {
			must(t, s.append(1, e))
		}
		must(t, s.Close())
		flipInLog(t, disk, noise(2, 32))
		s = open(t, testOptions(disk))
		t.Cleanup(func() { s.Close() })
		return s
	}
	s := damaged()
	if s.tryMend(outside{group{storeWith(t, log[:1])}}) == nil {
		t.Fatal("the log was cut back")
	}
	must(t, s.tryMend(outside{group{damaged(), storeWith(t, log[:2])}}))
	s.expectWhole(1, log)
}

func TestALogThatIsCutBackFirstSuppliesAWantedValue(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1), entry(2, put("dother", "", noise(2, 100))), entry(3, put("dsave", "", noise(3, 5000)))}
	for seq := view.Seq(4); seq < 300; seq++ {
		log = append(log, entry(seq, put("dother", "", noise(int(seq), 900))))
	}
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 64 << 10
	member := shortOf(t, opts, log, noise(3, 32))
	if len(member.Chain(1).Entries(2, 1)) > 0 {
		t.Fatal("the member's log still reaches back")
	}

	disk := vfs.NewMem()
	away := open(t, testOptions(disk))
	for _, e := range log[:3] {
		must(t, away.append(1, e))
	}
	must(t, away.Close())
	flipInLog(t, disk, noise(2, 32))
	away = open(t, testOptions(disk))
	defer away.Close()
	if away.tryMend(group{member}) == nil {
		t.Error("it has cut its log")
	}
	mend(t, member, away)
	member.expectWhole(1, log)
	if mend(t, away, member); away.Chain(1).Lacking() {
		t.Error("it keeps its log for good")
	}
}

// silent is a group with some more nodes, which are no holders. None of them gives up until all have been called.
type silent struct {
	outside
	nodes  []string
	called *sync.WaitGroup
}

func (s silent) Others(id view.ChainID) []string { return slices.Concat(s.nodes, s.outside.Others(id)) }

func (s silent) Ask(ctx context.Context, node string, need Need) (Supply, error) {
	if !slices.Contains(s.nodes, node) {
		return s.outside.Ask(ctx, node, need)
	}
	s.called.Done()
	s.called.Wait()
	return Supply{}, context.DeadlineExceeded
}

func TestSilentNodesAreWaitedForSideBySide(t *testing.T) {
	log := []kv.Entry{entry(1, put("da", "", noise(1, 5000)))}
	s := shortOf(t, testOptions(vfs.NewMem()), log, noise(1, 32))
	peers := silent{outside{group{storeWith(t, log)}}, []string{"a", "b", "c"}, new(sync.WaitGroup)}
	peers.called.Add(len(peers.nodes))
	ended := make(chan error, 1)
	go func() { ended <- s.tryMend(peers) }()
	select {
	case err := <-ended:
		must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("it still waits for the first of them")
	}
	s.expectWhole(1, log)
}
