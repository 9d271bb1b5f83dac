package store

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

var bundleRuns = flag.Int("bundle-runs", 3, "seeds in TestBundledIDsAgainstModel")

// requestID returns the key of the n'th ID. They are in order, full of the bytes that the engine's keys escape, and 256 to a period.
func requestID(n int) string {
	key := binary.BigEndian.AppendUint64([]byte{kv.SpaceTimed}, uint64(n)<<24)
	return string(append(key, bytes.Repeat([]byte{"\x00\x01\xff"[n%3]}, 10)...))
}

func receipts(from, to int) (ops []kv.Op) {
	for n := from; n < to; n++ {
		ops = append(ops, put(requestID(n), "", noise(n, 40)))
	}
	return ops
}

// storeAsRows has chain 1 write its IDs as rows, as format 8 did, until the store is opened again.
func (s *testStore) storeAsRows() {
	c := s.Chain(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastTimed = engine.AboveTimed
}

// idTraffic makes entries that bring mostly new IDs, and now and then do all else that an entry can do to one.
type idTraffic struct {
	*rand.Rand
	next int
}

func (tr *idTraffic) anyKey() []byte {
	key := requestID(max(tr.next-tr.IntN([]int{5, 100, 2000}[tr.IntN(3)]), 0)) + "\x00"
	return []byte(key[:[]int{19, 19, 19, 19, 7, 20}[tr.IntN(6)]])
}

func (tr *idTraffic) ops() (ops []kv.Op) {
	for range 1 + tr.IntN(150) {
		switch n, field := tr.IntN(400), []string{"", "", "owner"}[tr.IntN(3)]; {
		case n < 360:
			tr.next += 1 + tr.IntN(2)
			ops = append(ops, put(requestID(tr.next), "", noise(tr.Int(), []int{0, 40, 40, 40, 40, 256, 257}[tr.IntN(7)])))
		case n < 380:
			ops = append(ops, put(string(tr.anyKey()), field, noise(tr.Int(), 30)))
		case n < 390:
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: tr.anyKey(), Field: []byte(field)})
		case n < 399:
			ops = append(ops, kv.Op{Kind: kv.Clear, Key: tr.anyKey()})
		default:
			ops = append(ops, kv.Op{Kind: kv.Forget, Key: tr.anyKey()})
		}
	}
	return ops
}

// walked returns a chain's tables as a snapshot or a digest sees them, in steps that each start anew.
func (s *testStore) walked(id view.ChainID, step int) (all kv.Batch) {
	s.Chain(id).writeBack()
	tables := s.engine.Snapshot(id)
	defer tables.Close()
	for next := (kv.Op{Key: engine.AllKeys.From}); next.Key != nil; {
		var err error
		left := step
		next, err = tables.Fields(next, func(op kv.Op) bool {
			if left--; left >= 0 {
				all.Add(op)
			}
			return left >= 0
		})
		must(s.t, err)
	}
	return all
}

// The store begins with the rows of format 8, and goes on to bundles. Its peer never has a bundle.
// Each seed runs twice: with the bundles in rows throughout, and with those in files from some step on.
func TestBundledIDsAgainstModel(t *testing.T) {
	t.Parallel()
	for run := range 2 * uint64(*bundleRuns) {
		seed, toFiles := run/2, run%2 == 1
		t.Run(fmt.Sprintf("%d,files=%v", seed, toFiles), func(t *testing.T) {
			t.Parallel()
			tr, disk := idTraffic{Rand: rand.New(rand.NewPCG(seed, 1))}, vfs.NewCrashableMem()
			log := []kv.Entry{entry(1, tr.ops()...)}
			s, peer, want := open(t, testOptions(disk)), storeWith(t, log), stateAfter(log)
			defer func() { s.Close() }()
			s.storeAsRows()
			peer.storeAsRows()
			s.commit(1, log...)
			must(t, s.Close())
			s = open(t, testOptions(disk))
			commit := func() {
				e := entry(view.Seq(len(log)+1), tr.ops()...)
				log = append(log, e)
				want.Apply(e.Effects)
				s.commit(1, e)
				peer.commit(1, e)
			}
			cutPower := func(meanwhile func()) {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				must(t, s.Close())
				meanwhile()
				s = open(t, testOptions(disk))
				if _, rest := s.Chain(1).Recover(); len(rest) > 0 {
					must(t, s.apply(1, rest...))
				}
			}
			kinds := 10
			if toFiles {
				kinds = 12
			}
			for step := range 40 {
				if toFiles && step == 40*int(seed%3)/4 {
					must(t, s.RequireFormat(format.Eleven))
				}
				commit()
				switch tr.IntN(kinds) {
				case 4:
					s.Chain(1).writeBack()
					s.engine.ReclaimIDs(t.Context())
				case 5:
					s.Chain(1).writeBack()
					must(t, s.engine.PurgeIDs(t.Context()))
				case 0:
					must(t, s.flush())
				case 1:
					cutPower(func() {})
				case 2:
					ends := [][]byte{tr.anyKey(), append(tr.anyKey(), 1)}
					slices.SortFunc(ends, bytes.Compare)
					s.engine.Lose(1, engine.Span{From: ends[0], To: ends[1]})
					commit()
					mend(t, s, peer)
				case 3:
					must(t, s.flush())
					cutPower(func() { spoilAReceipt(t, disk, want, tr.Rand) })
					s.expectTruth(1, log)
					commit()
					s.engine.CheckTables(t.Context(), func(int) {})
					s.engine.CutOutDamage()
					s.expectTruth(1, log)
					mend(t, s, peer)
				}
				r := s.Chain(1).Read()
				for range 50 {
					key := tr.anyKey()
					if got, want := append(probe(r, key, nil), keysFrom(r, key)...), append(probe(want, key, nil), keysFrom(want, key)...); !slices.Equal(got, want) {
						t.Fatalf("step %d, at %q: got %.30q, want %.30q", step, key, got, want)
					}
				}
				r.Close()
				if all := want.Dump(); !bytes.Equal(s.dump(1), all) || !bytes.Equal(s.walked(1, 1+tr.IntN(20)), all) {
					t.Fatalf("after step %d, the tables differ from the model", step)
				}
			}
		})
	}
}

// spoilAReceipt flips a bit of one in a table, which may lose its list of keys or its footer too, or else in a file of IDs.
func spoilAReceipt(t *testing.T, disk *vfs.MemFS, state *kv.Memory, random *rand.Rand) {
	ops := slices.DeleteFunc(slices.Collect(state.Dump().Ops()), func(op kv.Op) bool { return len(op.Value) == 0 })
	if len(ops) == 0 {
		return
	}
	value := ops[random.IntN(len(ops))].Value
	tables := filesWith(t, disk, "node/data/state", string(value))
	if len(tables) == 0 {
		spoilAFileOfIDs(t, disk, value, random.IntN(3))
		return
	}
	table := slices.Max(tables)
	flipIn(disk, table, value)
	if random.IntN(3) == 0 {
		must(t, disk.RemoveAll(strings.TrimSuffix(table, ".sst")+".keys"))
	}
	if data, _ := disk.UnsafeGetFileDataBuffer(table); random.IntN(4) == 0 {
		flip(data, len(data)-1)
	}
}

func TestABadBlockOfBundlesCostsOnlyItsOwnIDs(t *testing.T) {
	t.Parallel()
	disk, log := vfs.NewMem(), []kv.Entry{entry(1, receipts(0, 3000)...)}
	must(t, open(t, testOptions(disk)).Close())
	s := withBadBlocks(t, disk, log, noise(1400, 40))
	if lost := s.expectTruth(1, log); lost == 0 || lost > 140 {
		t.Errorf("%d IDs are lost", lost)
	}
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

func TestIDsAreStoredInBundles(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	s.commit(1, entry(1, receipts(0, 10)...))
	must(t, s.Close())
	inABundle := "w\x0e\x29" + requestID(0)[5:] + string(noise(0, 40)) + "\x0e\x29" + requestID(1)[5:]
	if len(filesWith(t, disk, "node/data/state", inABundle)) == 0 {
		t.Error("no table has the bundle")
	}
}

func TestPurgeLeavesNoReceiptThatHasLeftItsBundle(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	defer s.Close()
	log := []kv.Entry{entry(1, receipts(0, 500)...), entry(2,
		kv.Op{Kind: kv.Forget, Key: []byte(requestID(101))}, put(requestID(200), "", []byte("erased")),
		kv.Op{Kind: kv.Delete, Key: []byte(requestID(300))}, kv.Op{Kind: kv.Clear, Key: []byte(requestID(400))})}
	s.commit(1, log[0])
	must(t, s.flush())
	s.commit(1, log[1])
	must(t, s.Purge(t.Context()))
	for _, n := range []int{0, 100, 101, 200, 201, 300, 301, 400, 401} {
		if found := filesWith(t, disk, "node/data/state", string(noise(n, 40))); len(found) != n%100 {
			t.Errorf("receipt %d is in %q", n, found)
		}
	}
	s.expectWhole(1, log)
}

// This is TestRandomDamageOnEveryReplica with IDs of the length that is bundled.
//
//ci:long
func TestRandomDamageAmongBundles(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*damageRuns) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			damageEveryReplica(t, rand.New(rand.NewPCG(seed, 0)), func(random *rand.Rand, seq view.Seq) kv.Entry {
				ops := slices.Collect(randomEntry(random, seq).Effects.Ops())
				for i, op := range ops {
					if op.Kind == kv.Put && op.Key[0] == kv.SpaceTimed {
						ops[i].Key = fmt.Appendf(nil, "%-*s", len(requestID(0)), op.Key)
					}
				}
				return entry(seq, ops...)
			})
		})
	}
}
