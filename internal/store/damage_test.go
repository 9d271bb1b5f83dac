package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"path"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

var damageRuns = flag.Int("damage-runs", 1, "how many seeds TestRandomDamageOnEveryReplica tries")

// group is some stores as Peers, each named by its index. All are members of view 1.
type group []*testStore

func (g group) Holders(view.ChainID) (names []string) {
	for i := range g {
		names = append(names, strconv.Itoa(i))
	}
	return names
}

func (g group) Past(id view.ChainID) lineage.Past { return g.pastIn(id, 1) }

// pastIn is the past of a chain whose members have all joined in its newest view.
func (g group) pastIn(id view.ChainID, number view.Number, gaps ...view.Gap) lineage.Past {
	a := view.Assignment{View: view.View{Chain: id, Number: number}, Gaps: gaps}
	for _, name := range g.Holders(id) {
		a.View.Members = append(a.View.Members, view.Member{Node: name, Since: number})
	}
	return lineage.PastOf(&a)
}

func (g group) Ask(_ context.Context, node string, need Need) (Supply, error) {
	i, _ := strconv.Atoi(node)
	return g[i].Supply(need), nil
}

func (group) Others(view.ChainID) []string { return nil }

func (group) LogMended(view.ChainID) {}

// tryMend looks for damage, and makes one attempt to mend it.
func (s *testStore) tryMend(peers Peers) (failure error) {
	must(s.t, s.try(func() {
		s.scrub(context.Background(), s.pacer.Stream(pacer.Fixed(pacer.Unlimited)))
		s.engine.CutOutDamage()
		for _, id := range s.Damage().Chains {
			m := &mending{Chain: s.Chain(id), ctx: context.Background(), peers: peers, holders: peers.Holders(id)}
			failure = errors.Join(failure, m.mend())
			s.saveFills(m)
		}
		s.unmarkIfWhole()
	}))
	return failure
}

func mend(t *testing.T, s *testStore, peers ...*testStore) {
	t.Helper()
	if s.tryMend(group(peers)) != nil {
		must(t, s.tryMend(group(peers)))
	}
}

// expectTruth reads each key alone, and all in a snapshot. It returns how many of the keys could not be read.
func (s *testStore) expectTruth(id view.ChainID, log []kv.Entry) (unreadable int) {
	c := s.Chain(id)
	if c.Lacking() && c.checkpoint.Committed > c.checkpoint.Seq { // It has no replica, and supplies no peer.
		return 0
	}
	truth := stateAfter(log[:c.applied.Seq])
	keys := map[string]bool{}
	for _, e := range log {
		for op := range e.Effects.Ops() {
			keys[string(op.Key)] = true
		}
	}
	fieldsOf := func(state kv.Reader, key string) (all kv.Batch) {
		state.Fields([]byte(key), nil, func(field, value []byte) bool {
			all.Add(kv.Op{Field: field, Value: value})
			return true
		})
		return all
	}
	for key := range keys {
		r := c.Read([]byte(key))
		got, damage := fieldsOf(r, key), r.Err()
		if r.Close(); damage != nil {
			unreadable++
		} else if !bytes.Equal(got, fieldsOf(truth, key)) {
			s.t.Fatalf("chain %d gave a wrong answer for %q at %v", id, key, c.applied)
		}
	}
	state := c.pin()
	defer state.close()
	var all kv.Batch
	if state.chunks(func(chunk kv.Batch) error { all = append(all, chunk...); return nil }) == nil && !bytes.Equal(all, truth.Dump()) {
		s.t.Fatalf("chain %d gave a wrong snapshot", id)
	}
	return unreadable
}

func (s *testStore) expectWhole(id view.ChainID, log []kv.Entry) {
	s.t.Helper()
	if n, ok := s.wholeLog(id, log); !ok || n != len(log) || s.expectTruth(id, log) > 0 || s.Chain(id).WriteSnapshot(io.Discard) != nil {
		s.t.Fatalf("chain %d has %d of %d entries; sound: %v; damage: %+v", id, n, len(log), ok, s.Damage())
	}
}

func storeWith(t *testing.T, log []kv.Entry) *testStore {
	s := open(t, testOptions(vfs.NewMem()))
	t.Cleanup(func() { s.Close() })
	s.commit(1, log...)
	return s
}

func flipIn(disk *vfs.MemFS, path string, what []byte) (found bool) {
	data, _ := disk.UnsafeGetFileDataBuffer(path)
	at := bytes.Index(data, what)
	flip(data, at)
	return at >= 0
}

// flipInLog spoils the log's copy of a value, if it still has one. The log may be preparing and retiring segments meanwhile.
func flipInLog(t *testing.T, files *vfs.MemFS, what []byte) {
	names, err := files.List("node/data/log")
	must(t, err)
	for _, name := range names {
		segment := path.Join("node/data/log", name)
		if f, err := files.Open(segment); err == nil {
			data, _ := io.ReadAll(f)
			if must(t, f.Close()); bytes.Contains(data, what) {
				flipIn(files, segment, what)
			}
		}
	}
}

func flip(data []byte, at int) {
	if at >= 0 {
		data[at] ^= 1
	}
}

// TestFlippedBits flips a bit in each stored copy of some values. The store must
// notice, show nothing false, lose little else, and be whole again with a peer's help.
func TestFlippedBits(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	log := slices.Concat(s.fill(1, 1, 3, 200), s.fill(1, 4, 6, 5000))
	must(t, s.flush())
	log = append(log, s.fill(1, 7, 40, 5000)...)
	must(t, s.Close())
	peer := storeWith(t, log)

	flips := map[string]int{}
	for _, file := range filesUnder(t, disk, "node/data") {
		for _, seq := range []int{2, 5, 8} {
			clone := disk.CrashClone(vfs.CrashCloneCfg{})
			if !flipIn(clone, file, noise(seq, 32)) {
				continue
			}
			kind := path.Ext(file)
			flips[kind]++
			s := open(t, testOptions(clone))
			if lost, most := s.expectTruth(1, log), map[string]int{".log": 0, ".blob": 1, ".sst": len(log)}[kind]; lost > most || s.Chain(1).Lacking() {
				t.Errorf("entry %d flipped in %s cost %d keys", seq, file, lost)
			}
			if entries := s.Chain(1).Entries(1, 1<<30); !slices.EqualFunc(entries, log[:len(entries)], sameEntry) {
				t.Errorf("entry %d flipped in %s gave wrong entries", seq, file)
			}
			mend(t, s, peer)
			if found := s.Damage().Found; found[Blobs]+found[Tables]+found[Log] == 0 {
				t.Errorf("entry %d flipped in %s went unnoticed", seq, file)
			}
			s.expectWhole(1, log)
			must(t, s.Close())
		}
	}
	if len(flips) < 3 {
		t.Fatalf("found values to damage only in %v", flips)
	}
}

var spoilings = map[string]func(disk *vfs.MemFS, path string, data []byte){
	"missing":    func(disk *vfs.MemFS, path string, _ []byte) { disk.Remove(path) },
	"bad footer": func(_ *vfs.MemFS, _ string, data []byte) { flip(data, len(data)-20) },
	"garbled": func(_ *vfs.MemFS, _ string, data []byte) {
		for i := 0; i < len(data); i += 7 {
			flip(data, i)
		}
	},
	"cut short": func(disk *vfs.MemFS, path string, data []byte) {
		f, _ := disk.Create(path, vfs.WriteCategoryUnspecified)
		f.Write(data[:len(data)/2])
		f.Close()
	},
}

// TestSpoiledFiles spoils each file in each way. All must be mended in place, but for the list of holes:
// that may leave the disk of an earlier day, or have Open give ErrDamaged. No other error will do, since it would come again on every start.
func TestSpoiledFiles(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	log := s.fill(1, 1, 3, 5000)
	must(t, s.Close())
	peer := storeWith(t, log)
	for name, spoil := range spoilings {
		for _, file := range filesUnder(t, disk, "node/data") {
			clone := disk.CrashClone(vfs.CrashCloneCfg{})
			data, _ := clone.UnsafeGetFileDataBuffer(file)
			spoil(clone, file, data)
			inPlace := !strings.HasSuffix(file, ".holes")
			s, err := tryOpen(t, testOptions(clone))
			if errors.Is(err, ErrDamaged) && !inPlace {
				continue
			} else if err != nil {
				t.Fatalf("%s %s: %v", file, name, err)
			}
			s.expectTruth(1, log)
			if entries := s.Chain(1).Entries(1, 1<<30); !slices.EqualFunc(entries, log[:len(entries)], sameEntry) {
				t.Errorf("%s %s: wrong entries", file, name)
			}
			mend(t, s, peer)
			if n, ok := s.wholeLog(1, log); !ok || inPlace && n < len(log) {
				t.Errorf("%s %s: %d entries are left; sound: %v", file, name, n, ok)
			}
			must(t, s.Close())
		}
	}
}

// Nothing may read a value for months, and until then the node would count as having a copy of it.
func TestOpenFindsAMissingBlobFile(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	s.fill(1, 1, 3, 5000)
	must(t, s.Close())
	must(t, disk.Remove(filesUnder(t, disk, "node/data/blobs")[0]))
	s = open(t, testOptions(disk))
	defer s.Close()
	if s.Damage().Found[Blobs] == 0 {
		t.Fatal("it went unnoticed")
	}
}

func TestASweepFindsAMissingBlobFileThatIsNotListed(t *testing.T) {
	disk := vfs.NewMem()
	opts := testOptions(disk)
	opts.LogBytes = 64 << 10
	s := open(t, opts)
	s.fill(1, 1, 3, 5000)
	must(t, s.Close())
	must(t, disk.Remove(filesUnder(t, disk, "node/data/blobs")[0]))
	must(t, disk.Remove("node/data/blobs.json"))
	s = open(t, opts)
	defer s.Close()
	if must(t, s.sweep()); len(s.Damage().Chains) == 0 {
		t.Fatal("it went unnoticed")
	}
}

func TestABadSectorCostsOnlyItsValue(t *testing.T) {
	s := open(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && path.Ext(op.Path) == ".blob" && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	}))))
	defer s.Close()
	log := s.fill(1, 1, 3, 5000)
	if must(t, s.flush()); s.expectTruth(1, log) != 1 {
		t.Fatal("it did not cost one value")
	}
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

// A saved game that ends in its own CRC has the same checksum as its every other version.
func TestAValueIsNotMendedWithAnotherVersion(t *testing.T) {
	withChecksum := func(seed int) []byte {
		value := noise(seed, 5000)
		return binary.LittleEndian.AppendUint32(value, crc32.Checksum(value, crc32.MakeTable(crc32.Castagnoli)))
	}
	log := []kv.Entry{entry(1, put("dsave", "", withChecksum(1))), entry(2, put("dsave", "", withChecksum(2))), entry(3, put("dsave", "", withChecksum(3)))}
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	defer s.Close()
	s.commit(1, log[:2]...)
	s.referByCRC("dsave", withChecksum(2))
	must(t, s.flush())
	flipIn(disk, filesUnder(t, disk, "node/data/blobs")[0], noise(2, 32))
	if s.tryMend(group{storeWith(t, log)}) == nil || s.expectTruth(1, log) != 1 {
		t.Fatal("a peer that is ahead has mended it")
	}
	mend(t, s, storeWith(t, log[:1])) // This store's own log has the rest.
	s.expectWhole(1, log[:2])
}

// With no good copy, a chain must say so, rather than go on from before the entry. Other chains go on, and the log does not grow.
func TestALogIsCutBackOnlyIfNoWriteIsLost(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, put("da", "", noise(1, 100))), entry(2, put("db", "", noise(2, 100))), entry(3, put("dc", "", noise(3, 100)))}
	damaged := func(seq int) (*testStore, Options) {
		disk := vfs.NewMem()
		opts := testOptions(disk)
		opts.LogBytes = 256 << 10
		s := open(t, opts)
		for _, e := range log {
			must(t, s.append(1, e))
		}
		must(t, s.Close())
		for _, segment := range filesUnder(t, disk, "node/data/log") {
			flipIn(disk, segment, noise(seq, 32))
		}
		return open(t, opts), opts
	}
	s, opts := damaged(3)
	alike, _ := damaged(3)
	defer alike.Close()
	for name, peers := range map[string]group{"no peer": nil, "an empty peer": {open(t, testOptions(vfs.NewMem()))}, "a peer with the same damage": {alike}} {
		if s.tryMend(peers) == nil {
			t.Fatalf("with %s, the entry was forgotten", name)
		}
	}
	s.fill(2, 1, 400, 3000)
	must(t, s.Close())
	if segments := filesUnder(t, opts.FS, "node/data/log"); len(segments) > 2*segmentsPerLog {
		t.Errorf("the log has grown to %d segments", len(segments))
	}
	s = open(t, opts)
	defer s.Close()
	if c := s.Chain(1); !c.Lacking() || c.log.Tip() != log[2].Position {
		t.Fatalf("once its segment was retired, the log ends at %v", c.log.Tip())
	}
	mend(t, s, storeWith(t, log[:2])) // A member never had it, so it never committed.
	s.expectWhole(1, log[:2])
}

// restarted is a group whose chain was started again without some disk (C5).
type restarted struct {
	group
	gap view.Gap
}

func (r restarted) Past(id view.ChainID) lineage.Past { return r.pastIn(id, r.gap.Until, r.gap) }

// The chain went on from the first entry while this store was thought lost. Its log now ends higher, but lacks the rest.
func TestALogIsNotCutBackOnTheWordOfAnotherHistory(t *testing.T) {
	log := []kv.Entry{entry(1), entry(2, put("db", "", noise(2, 100))), entry(3, put("dc", "", noise(3, 100)))}
	s := withSpoiltLog(t, log, 2, 2)

	marker := entry(2)
	marker.View = 2
	peers := restarted{group{storeWith(t, []kv.Entry{log[0], marker})}, view.Gap{After: log[0].Position, Until: 2}}
	if s.tryMend(peers) == nil {
		t.Fatalf("the log was cut back to %v", s.Chain(1).log.Tip())
	}
	peers.group = append(peers.group, storeWith(t, log))
	must(t, s.tryMend(peers))
	s.expectWhole(1, log)
}

// A lost record may have replaced entries that are still there to read.
func TestReplacedEntriesDoNotComeBack(t *testing.T) {
	inView2 := func(seq view.Seq, prev view.Number) kv.Entry {
		e := entry(seq, put("dk", "", noise(int(10+seq), 100)))
		e.View, e.PrevView = 2, prev
		return e
	}
	log := []kv.Entry{entry(1), inView2(2, 1), inView2(3, 2)}
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	must(t, s.append(1, entry(1), entry(2, put("dk", "", []byte("replaced")))))
	must(t, s.append(1, log[1:]...))
	must(t, s.Close())
	flipIn(disk, filesUnder(t, disk, "node/data/log")[0], noise(12, 32))
	s = open(t, testOptions(disk))
	defer s.Close()
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

// randomEntry changes small keys, large values, keys that are rows, and request IDs.
func randomEntry(random *rand.Rand, seq view.Seq) kv.Entry {
	var ops []kv.Op
	for range 1 + random.IntN(6) {
		key, field := fmt.Sprintf("d%c%d", random.IntN(3), random.IntN(150)), fmt.Sprint(random.IntN(4))
		switch n := random.IntN(200); {
		case n < 100:
			ops = append(ops, put(key, field, noise(random.Int(), random.IntN(400))))
		case n < 125:
			ops = append(ops, put(key, field, noise(random.Int(), 1100+random.IntN(2000))))
		case n < 135:
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: []byte(key), Field: []byte(field)})
		case n < 145:
			ops = append(ops, kv.Op{Kind: kv.Clear, Key: []byte(key)})
		case n < 147:
			ops = append(ops, asRows(key)...)
		case n < 149:
			ops = append(ops, kv.Op{Kind: kv.Forget, Key: fmt.Appendf(nil, "t%06d", seq/2)})
		default:
			ops = append(ops, put(fmt.Sprintf("%c%06d", "rt"[n%2], seq), "", noise(n, 150)))
		}
	}
	return entry(seq, ops...)
}

// TestRandomDamageOnEveryReplica flips bits all over the blobs, tables, manifests and logs of five stores, and goes on
// writing while they mend each other. No answer may be wrong, no store may give up a key whose bytes it has not had damaged,
// and only what has no good copy may stay lost.
//
//ci:long
func TestRandomDamageOnEveryReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*damageRuns) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			damageEveryReplica(t, rand.New(rand.NewPCG(seed, 0)), randomEntry)
		})
	}
}

func damageEveryReplica(t *testing.T, random *rand.Rand, randomEntry func(*rand.Rand, view.Seq) kv.Entry) {
	logs, stores, disks := make([][]kv.Entry, 3), make(group, 5), make([]*vfs.MemFS, 5)
	start := func(i int) {
		opts := testOptions(disks[i])
		opts.CacheBytes, opts.LogBytes = []int64{64 << 10, 16 << 20}[i%2], 8<<20
		stores[i] = open(t, opts)
		if must(t, stores[i].RequireFormat(format.Known.Newest)); i%3 > 0 {
			must(t, stores[i].try(func() { stores[i].Warm(context.Background()) }))
		}
	}
	// catchUp is what a chain's protocol does for a replica that runs.
	catchUp := func(s *testStore, id view.ChainID) {
		if c := s.Chain(id); !c.Lacking() {
			if rest := logs[id][c.log.Tip().Seq:]; len(rest) > 0 {
				must(t, s.append(id, rest...))
			}
			if rest := logs[id][c.Applied():]; len(rest) > 0 {
				must(t, s.apply(id, rest...))
			}
		}
	}
	write := func(rounds int) {
		for range rounds {
			id := view.ChainID(random.IntN(len(logs)))
			for range 10 {
				logs[id] = append(logs[id], randomEntry(random, view.Seq(len(logs[id])+1)))
			}
			for _, s := range stores {
				if catchUp(s, id); random.IntN(20) == 0 {
					must(t, s.flush())
				}
			}
		}
	}
	for i := range stores {
		disks[i] = vfs.NewCrashableMem()
		start(i)
	}
	defer func() {
		for _, s := range stores {
			s.Close()
		}
	}()
	write(50)

	spoilt := make([]spoiltRows, len(stores))
	for i, s := range stores {
		disks[i] = disks[i].CrashClone(vfs.CrashCloneCfg{})
		must(t, s.Close())
		for _, file := range filesUnder(t, disks[i], "node/data") {
			data, _ := disks[i].UnsafeGetFileDataBuffer(file)
			if strings.Contains(file, "state/MANIFEST") {
				data[random.IntN(len(data))] ^= 1
			}
			if !slices.Contains([]string{".sst", ".blob", ".log"}, path.Ext(file)) {
				continue
			}
			const bytesPerFlip = 48 << 10
			sound := bytes.Clone(data)
			for range (len(data) + random.IntN(bytesPerFlip)) / bytesPerFlip {
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			}
			if path.Ext(file) == ".sst" {
				spoilt[i].add(sound, data)
			}
		}
		start(i)
	}
	for round := range 6 {
		for i, s := range stores {
			for id := range view.ChainID(len(logs)) {
				if catchUp(s, id); round == 0 {
					s.expectTruth(id, logs[id])
				}
			}
			if round > 0 || i%2 == 0 {
				s.tryMend(slices.Delete(slices.Clone(stores), i, i+1))
			}
			spoilt[i].expectNoOtherLoss(s, logs)
			if write(1); round == 1 { // A crash must lose neither a hole nor its fill.
				disks[i] = disks[i].CrashClone(vfs.CrashCloneCfg{})
				must(t, s.Close())
				start(i)
			}
		}
	}

	for id := range view.ChainID(len(logs)) {
		for _, s := range stores {
			if catchUp(s, id); !slices.Contains(s.Damage().Chains, id) {
				s.expectWhole(id, logs[id])
			} else if s.expectTruth(id, logs[id]); stores.haveAGoodCopy(s.Chain(id)) {
				t.Fatalf("chain %d is not mended, though it could be: %v", id, s.tryMend(stores))
			} else {
				t.Logf("chain %d has something whose own bytes were damaged on every store: %q %q", id, s.engine.Holes(id), s.engine.Gaps(id))
			}
		}
	}
}

// haveAGoodCopy reports whether another store has the first of anything that the chain is short of.
func (g group) haveAGoodCopy(c *Chain) bool {
	return slices.ContainsFunc(g, func(s *testStore) bool {
		other := s.Chain(c.id)
		if c.Lacking() {
			return !other.Lacking()
		}
		inHole := func(key []byte) bool {
			return slices.ContainsFunc(s.engine.Holes(c.id), func(hole engine.Span) bool { return hole.Has(key) })
		}
		unreadableField := func(key, field []byte) bool {
			return inHole(key) ||
				slices.ContainsFunc(s.engine.Gaps(c.id), func(gap engine.Gap) bool { return bytes.Equal(gap.Key, key) && gap.Has(field) }) ||
				slices.ContainsFunc(other.badValues(), func(v badValue) bool { return bytes.Equal(v.key, key) && bytes.Equal(v.field, field) })
		}
		unreadable := func(key []byte) bool {
			return inHole(key) || slices.ContainsFunc(s.engine.Gaps(c.id), func(gap engine.Gap) bool { return bytes.Equal(gap.Key, key) }) ||
				slices.ContainsFunc(other.badValues(), func(v badValue) bool { return bytes.Equal(v.key, key) })
		}
		return slices.ContainsFunc(c.store.engine.Holes(c.id), func(hole engine.Span) bool { return !unreadable(hole.From) }) ||
			slices.ContainsFunc(c.badValues(), func(v badValue) bool { return !unreadableField(v.key, v.field) }) ||
			slices.ContainsFunc(c.store.engine.Gaps(c.id), func(gap engine.Gap) bool { return !unreadableField(gap.Key, gap.From) })
	})
}

// The others may lack an entry because their disks are old. Those that follow it were then acknowledged too.
func TestEntriesThatAreCutWithADamagedOneAreSetAside(t *testing.T) {
	log := []kv.Entry{entry(1), entry(2, put("db", "", noise(2, 100))), entry(3, put("dc", "", []byte("a purchase")))}
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	for _, e := range log {
		must(t, s.append(1, e))
	}
	must(t, s.Close())
	flipIn(disk, filesUnder(t, disk, "node/data/log")[0], noise(2, 32))
	s = open(t, testOptions(disk))
	defer s.Close()
	mend(t, s, storeWith(t, log[:1]))
	s.expectWhole(1, log[:1])
	if aside := s.Aside(); len(aside) != 1 || !flipIn(disk, aside[0], []byte("a purchase")) {
		t.Fatalf("the last entry is not in %q", aside)
	}
}

func TestACopyGoesOnPastAValueThatNobodyHas(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, put("dsave", "", noise(1, 5000)), put("dwallet", "", []byte("100"))), entry(2, put("dother", "", noise(2, 5000)))}
	disk := vfs.NewMem()
	source := open(t, testOptions(disk))
	defer source.Close()
	source.commit(1, log...)
	must(t, source.flush())
	flipIn(disk, filesUnder(t, disk, "node/data/blobs")[0], noise(1, 32))
	flipInLog(t, disk, noise(1, 32))
	if source.tryMend(group{}) == nil || source.Chain(1).WriteCopy(io.Discard, false, nil) == nil {
		t.Fatal("the damage went unnoticed")
	}
	var stream bytes.Buffer
	must(t, source.Chain(1).WriteCopy(&stream, true, nil))

	away := storeWith(t, log[:1])
	if _, err := away.Chain(1).ReceiveCopy(bytes.NewReader(stream.Bytes()), nil); err == nil {
		t.Error("the copy would take the place of the only good value")
	}
	killed := open(t, testOptions(vfs.NewMem()))
	defer killed.Close()
	must(t, killed.append(1, log...))
	if _, err := killed.Chain(1).ReceiveCopy(bytes.NewReader(stream.Bytes()), nil); err == nil {
		t.Error("the copy would take the place of a log that has the only good value")
	}
	mend(t, source, killed)
	source.expectWhole(1, log)

	opts := testOptions(vfs.NewMem())
	spare := open(t, opts)
	copied, err := spare.Chain(1).ReceiveCopy(&stream, nil)
	must(t, err)
	must(t, spare.Chain(1).Install(copied))
	if !spare.Chain(1).Damaged() || spare.expectTruth(1, log) != 1 {
		t.Fatal("the copy is not short of just that value")
	}
	must(t, spare.Close())
	spare = open(t, opts)
	defer spare.Close()
	if spare.Damage().Found[Blobs] == 0 {
		t.Error("a restart has forgotten that")
	}
	mend(t, spare, storeWith(t, log))
	spare.expectWhole(1, log)
}

// watched is a group that shows each supply to a function.
type watched struct {
	group
	see func(Supply)
}

func (w watched) Ask(ctx context.Context, node string, need Need) (Supply, error) {
	supply, err := w.group.Ask(ctx, node, need)
	w.see(supply)
	return supply, err
}

func TestALargeKeyInAHoleIsFetchedInPieces(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, put("da", "", nil), put("dz", "", nil)), entry(2, bulk("drows", 3*maxSupplyBytes)...), entry(3)}
	for i := range 30 { // These make a small record, of references.
		log[2].Effects.Add(put("dsaves", fmt.Sprint(i), noise(i, maxSupplyBytes/10)))
	}
	s, peer := storeWith(t, log), storeWith(t, log)
	must(t, s.Chain(1).Disown(t.Context()))
	must(t, s.tryMend(watched{group{peer}, func(supply Supply) {
		if len(supply.Puts) > 3*maxSupplyBytes/2 {
			t.Errorf("the peer has gathered %d bytes at once", len(supply.Puts))
		}
		// The keys change while they are on their way.
		n := len(log)
		log = append(log, entry(view.Seq(n+1), put("drows", fmt.Sprint("a", n), nil), put("drows", fmt.Sprint("z", n), nil), put("dsaves", fmt.Sprint(n), nil)))
		s.commit(1, log[n])
		peer.commit(1, log[n])
		s.expectTruth(1, log)
	}}))
	s.expectWhole(1, log)
}

func TestADisownedCopyIsSetAsideAndNeverServed(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, put("dsword", "kind", []byte("wooden")), put("t1", "", []byte("id"))), entry(2, put("dsword", "owner", []byte("ann")))}
	opts := testOptions(vfs.NewMem())
	s := open(t, opts)
	s.commit(1, entry(1, put("dsword", "kind", []byte("golden")), put("dextra", "", nil)))
	must(t, s.Chain(1).Disown(t.Context()))
	if s.commit(1, log[1]); s.expectTruth(1, log) != 2 {
		t.Error("it goes on serving")
	}
	must(t, s.Close())
	s = open(t, opts)
	defer s.Close()
	if aside := s.Aside(); s.expectTruth(1, log) != 2 || len(aside) != 1 || !IsDisowned(aside[0]) || !flipIn(opts.FS.(*vfs.MemFS), aside[0], []byte("golden")) {
		t.Errorf("after a restart, it has set aside %q", aside)
	}
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

func TestATableThatCannotBeOpenedCostsOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	log := []kv.Entry{entry(1), entry(2, put("d000", "", noise(1000, 100)), kv.Op{Kind: kv.Clear, Key: []byte("d050")}, put("d099", "more", nil))}
	for i := range 100 {
		log[0].Effects.Add(put(fmt.Sprintf("d%03d", i), "", noise(i, 100)))
	}
	for _, e := range log {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	for _, how := range []string{"missing", "bad footer", "cut short"} {
		clone := disk.CrashClone(vfs.CrashCloneCfg{})
		for _, file := range filesUnder(t, clone, "node/data/state") {
			if data, _ := clone.UnsafeGetFileDataBuffer(file); bytes.Contains(data, noise(1000, 100)) {
				spoilings[how](clone, file, data)
			}
		}
		for range 2 {
			s := open(t, testOptions(clone))
			s.engine.CutOutDamage()
			if s.tryMend(group{}); s.expectTruth(1, log) != 3 {
				t.Errorf("%s: the holes are %q", how, s.engine.Holes(1))
			}
			must(t, s.Close())
		}
		s := open(t, testOptions(clone))
		mend(t, s, storeWith(t, log))
		s.expectWhole(1, log)
		must(t, s.Close())
	}
}

func TestASweepDoesNotForgetThatTheTablesAreAheadOfTheLog(t *testing.T) {
	s := storeWith(t, []kv.Entry{entry(1, put("dsave", "", noise(1, 5000)))})
	s.stopUpkeep()
	c := s.Chain(1)
	c.writeBack()
	c.checkpoint.Committed = 5 // as after half a write-back, with a log that lacks those entries
	r := c.Read()
	ref, _ := r.stored([]byte("dsave"), nil)
	ref = bytes.Clone(ref)
	r.Close()
	c.moveValue([]byte("dsave"), nil, ref)
	if must(t, s.flush()); s.engine.Flushed()[1].Committed != 5 {
		t.Errorf("the checkpoint is %+v", s.engine.Flushed()[1])
	}
}

func TestDamageToTheFeedOrTheManifestIsCounted(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, feedOptions(disk, 64<<20))
	e := entry(1, put("dk", "", noise(1, 100)))
	e.Time = kv.Timestamp(time.Now().UnixMilli())
	for _, e := range []kv.Entry{e, entry(2), entry(3)} {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	for _, file := range filesUnder(t, disk, "node/data") {
		if data, _ := disk.UnsafeGetFileDataBuffer(file); strings.Contains(file, "state/MANIFEST") {
			flip(data, 10)
		} else if path.Ext(file) == ".blocks" {
			flipIn(disk, file, noise(1, 100))
		}
	}
	s = open(t, feedOptions(disk, 64<<20))
	defer s.Close()
	for range 2 {
		s.Chain(1).History().Entries(1)
	}
	if found := s.Damage().Found; found[Feed] != 1 || found[Tables] == 0 {
		t.Errorf("it has found %v", found)
	}
}

func TestAStoreKnowsOfItsLastWriteAfterAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	must(t, s.append(1, entry(1, put("dwallet", "", []byte("old")))))
	must(t, s.append(1, entry(2, put("dwallet", "", noise(2, 100)))))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.Close())
	for _, segment := range filesUnder(t, crashed, "node/data/log") {
		flipIn(crashed, segment, noise(2, 100))
	}
	s = open(t, testOptions(crashed))
	defer s.Close()
	if c := s.Chain(1); !c.Lacking() {
		t.Errorf("its log ends at %v, with no word of damage", c.Tip())
	}
}

// The next frame is all that the log itself says of an entry, until a second has passed.
func TestAStoreKnowsOfAWriteWhoseNextFrameIsBadToo(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	paid := entry(2, put("dwallet", "", noise(1, 100)))
	must(t, s.append(1, entry(1, put("dwallet", "", []byte("old")))))
	must(t, s.append(1, paid))
	must(t, s.append(2, entry(1, put("dother", "", noise(2, 100)))))
	must(t, s.append(2, entry(2)))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.Close())
	for seed := 1; seed <= 2; seed++ {
		data, _ := crashed.UnsafeGetFileDataBuffer(filesWith(t, crashed, "node/data/log", string(noise(seed, 100)))[0])
		clear(data[bytes.Index(data, noise(seed, 100))&^4095:][:4096])
	}
	s = open(t, testOptions(crashed))
	defer s.Close()
	if c := s.Chain(1); !c.Lacking() || c.Tip() != paid.Position {
		t.Errorf("its log ends at %v, with no word of damage", c.Tip())
	}
}

// An earlier release leaves the note alone, and may have numbered the frames afresh.
func TestAStaleNoteOfTheLastFrameIsNoDamage(t *testing.T) {
	before, after := vfs.NewMem(), vfs.NewMem()
	s := open(t, testOptions(before))
	log := s.fill(1, 1, 20, 10)
	must(t, s.Close())
	s = open(t, testOptions(after))
	s.commit(1, append(log, entry(21))...)
	must(t, s.Close())
	must(t, vfs.CopyAcrossFS(before, "node/data/log.synced", after, "node/data/log.synced"))
	s = open(t, testOptions(after))
	defer s.Close()
	if found := s.Damage().Found; found[Log] > 0 {
		t.Errorf("it has found %v", found)
	}
}

// Pebble searches a bad block for a flipped bit each time that it reads it, which takes a second for a large one.
func TestACutReadsBadDeletionsOfRangesOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	log := []kv.Entry{entry(1), entry(2), entry(3)}
	for i := range 100 {
		key := fmt.Sprintf("d%03d", i)
		log[0] = entry(1, slices.AppendSeq(asRows(key+strings.Repeat("-", 150)), log[0].Effects.Ops())...)
		if key += strings.Repeat("-", 150); i%10 == 0 {
			log[1].Effects.Add(kv.Op{Kind: kv.Clear, Key: []byte(key)})
		} else {
			log[1].Effects.Add(put(key, "second", nil))
			log[2].Effects.Add(put(key, "third", noise(i, 10)))
		}
	}
	for _, e := range log {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	var bad string
	var at int64
	for _, file := range filesUnder(t, disk, "node/data/state") {
		data, _ := disk.UnsafeGetFileDataBuffer(file)
		if path.Ext(file) != ".sst" {
			continue
		}
		table, err := openTable(data)
		must(t, err)
		layout, err := table.Layout()
		must(t, errors.Join(err, table.Close()))
		if layout.RangeDel.Length > 0 {
			bad, at = file, int64(layout.RangeDel.Offset)
			flip(data, int(at))
		} else if bytes.Contains(data, noise(51, 10)) { // The cut goes through this one's keys one by one.
			flipIn(disk, file, noise(51, 10))
		}
	}
	var reads atomic.Int64
	s = open(t, testOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// Pebble's own statistics go on trying it too, in the background, until the cut has ended.
		if op.Kind == errorfs.OpFileReadAt && op.Path == bad && op.Offset == at && bytes.Contains(debug.Stack(), []byte("salvage")) {
			reads.Add(1)
		}
		return nil
	}))))
	defer s.Close()
	if mend(t, s, storeWith(t, log)); reads.Load() == 0 || reads.Load() > 30 {
		t.Errorf("it was read %d times", reads.Load())
	}
	s.expectWhole(1, log)
}

func TestAChainNeedsAnotherCopyUntilItsValueIsBackOnDisk(t *testing.T) {
	log := []kv.Entry{entry(1, put("dsave", "", noise(1, 5000)))}
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	s.commit(1, log...)
	s.referByCRC("dsave", noise(1, 5000)) // By a hash, the store would mend it from its own log.
	must(t, s.flush())
	flipIn(disk, filesUnder(t, disk, "node/data/blobs")[0], noise(1, 32))
	s.tryMend(group{})
	restart := func() { // The flipped bit was never synced, so this is a crash of the process alone.
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		must(t, s.Close())
		s = open(t, testOptions(disk))
	}
	defer func() { s.Close() }()
	if restart(); !s.Chain(1).MayNeedACopy() {
		t.Error("a restart has forgotten the bad value")
	}
	s.stopUpkeep()
	if mend(t, s, storeWith(t, log)); s.Chain(1).MayNeedACopy() {
		t.Error("it needs a copy though it is mended")
	}
	if restart(); s.expectTruth(1, log) > 0 {
		t.Error("a crash has undone the mend")
	}
}
