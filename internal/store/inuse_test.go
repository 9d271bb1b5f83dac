package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// The idle players of a mostlyIdle store take twice its cache.
const idleGroups, activeOneIn = 2000, 20

// mostlyIdle returns a store of which every activeOneIn'th group has been read.
func mostlyIdle(t *testing.T) (*testStore, *vfs.MemFS) {
	fs := vfs.NewCrashableMem()
	s := warmStore(t, testOptions(fs))
	s.commit(1, entry(1, groupsOf(idleGroups, 3, 300)...))
	must(t, s.flush())
	for g := 0; g < idleGroups; g += activeOneIn {
		s.small.Delete(1, []byte(inGroup(g, 0)))
		s.get(1, inGroup(g, 0), "")
	}
	return s, fs
}

func warmStore(t *testing.T, opts Options) *testStore {
	s := open(t, opts)
	t.Cleanup(func() { must(t, s.Close()) })
	s.Warm(t.Context())
	return s
}

func (s *testStore) expectJustTheActive(t *testing.T) {
	t.Helper()
	for g := range idleGroups {
		if active := g%activeOneIn == 0; s.misses(1, inGroup(g, 2)) == active {
			t.Fatalf("group %d is active: %v, but the cache says otherwise", g, active)
		}
	}
}

func (s *testStore) expectAllGroups(t *testing.T) {
	t.Helper()
	for _, op := range groupsOf(idleGroups, 3, 300) {
		if s.get(1, string(op.Key), "") != string(op.Value) {
			t.Fatalf("%s is wrong", op.Key)
		}
	}
}

func (s *testStore) saveAndCutPower(fs *vfs.MemFS) *vfs.MemFS {
	s.stopUpkeep()
	s.saveInUse()
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

func TestARestartLoadsWhatWasInUseAndNothingElse(t *testing.T) {
	t.Parallel()
	s, fs := mostlyIdle(t)
	s.commit(1, entry(2, put(inGroup(0, "new"), "", []byte("paid")), put(inGroup(0, 1), "f", []byte("changed"))))
	for range 2 { // The second follows with no read between.
		fs = s.saveAndCutPower(fs)
		s = warmStore(t, testOptions(fs))
	}
	s.expectJustTheActive(t)
	_, unapplied := s.Chain(1).Recover()
	s.Chain(1).Apply(unapplied)
	if s.get(1, inGroup(0, "new"), "") != "paid" || s.get(1, inGroup(0, 1), "f") != "changed" {
		t.Error("a change that only the log had is gone")
	}
	s.expectAllGroups(t)
}

func TestARestartWithRoomForAllLoadsAll(t *testing.T) {
	t.Parallel()
	s, fs := mostlyIdle(t)
	for _, cacheBytes := range []int64{16 << 20, 3 << 20} { // with much to spare, and with little
		opts := testOptions(s.saveAndCutPower(fs))
		opts.CacheBytes = cacheBytes
		if after := warmStore(t, opts); after.misses(1, inGroup(1, 0)) || after.misses(1, inGroup(idleGroups, 0)) || after.Partial() {
			t.Errorf("with a cache of %d bytes, an idle key or an absent one needs the tables", cacheBytes)
		}
	}
}

func TestADamagedListOfGroupsCostsOnlyMisses(t *testing.T) {
	t.Parallel()
	s, fs := mostlyIdle(t)
	opts := testOptions(s.saveAndCutPower(fs))
	path := opts.path(dataDir, inUseFile)
	data, err := disk.ReadFile(opts.FS, path)
	must(t, err)
	for i := range data {
		flipped := bytes.Clone(data)
		if flipped[i] ^= 4; decodeInUse(flipped) != nil || len(decodeInUse(data[:i])) > 0 {
			t.Fatalf("damage at byte %d goes unseen", i)
		}
	}
	must(t, disk.ReplaceFile(opts.FS, path, data[1:]))
	warmStore(t, opts).expectAllGroups(t)
}

func TestANewReplicaLoadsWhatItsSourceUses(t *testing.T) {
	t.Parallel()
	source, _ := mostlyIdle(t)
	var stream bytes.Buffer
	must(t, source.Chain(1).WriteCopy(&stream, false, nil))
	must(t, source.Chain(1).WriteInUse(&stream))
	s := warmStore(t, testOptions(vfs.NewMem()))
	copied, err := s.Chain(1).ReceiveCopy(&stream, nil)
	must(t, err)
	copied.ReceiveInUse(&stream)
	must(t, s.Chain(1).Install(copied))
	s.expectJustTheActive(t)
	s.expectAllGroups(t)
}

func TestAChainCountsItsOwnLargeValues(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	s.commit(1, entry(1, put("da", "", noise(0, 500_000)), put("db", "", noise(1, 300_000))))
	s.commit(2, entry(1, put("da", "", noise(2, 100_000))))
	about := func(c *Chain, want int64) {
		t.Helper()
		if got := c.Bytes(); got < want || got > want+10_000 {
			t.Errorf("chain %d has %d bytes, and should have %d", c.id, got, want)
		}
	}
	about(s.Chain(1), 800_000)
	s.commit(1, entry(2, kv.Op{Kind: kv.Clear, Key: []byte("da")}))
	must(t, s.sweep())
	about(s.Chain(1), 300_000)
	s.install(2, s.snapshot(2))
	about(s.Chain(2), 100_000)
	must(t, s.Chain(1).Drop())
	about(s.Chain(1), 0)
}
