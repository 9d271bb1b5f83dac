package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestColdWritesReadNoRecords(t *testing.T) {
	t.Parallel()
	const players = 1000
	var reads atomic.Int64
	opts := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			reads.Add(1)
		}
		return nil
	})))
	first, second := asRows(inGroup(players/2, "ledger")), []kv.Op{put(inGroup(players/2, "ledger"), "line", nil)}
	for p := range players {
		first = append(first, bulk(inGroup(p, "items"), 4096)...) // a block each
		second = append(second, put(inGroup(p, "items"), "sword", []byte("1")), put(inGroup(p, "new"), "", []byte("2")))
	}
	log := []kv.Entry{entry(1, first...), entry(2, second...)}
	s := open(t, opts)
	s.commit(1, log[0])
	must(t, s.Close())

	s = open(t, opts)
	reads.Store(0)
	s.commit(1, log[1])
	s.Chain(1).writeBack()
	if got := reads.Load(); got > players/20 {
		t.Errorf("writes to %d idle players took %d reads", players, got)
	}
	if !bytes.Equal(s.dump(1), stateAfter(log).Dump()) {
		t.Error("the state is wrong")
	}
	must(t, s.Close())
}

func (s *testStore) isRows(c view.ChainID, key string) bool {
	tables := s.engine.Read(c)
	defer tables.Close()
	return tables.Record([]byte(key)).IsStub()
}

func TestAKeyThatIsNeverReadStillBecomesRows(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("dledger", "", nil))
	for seq := view.Seq(2); !s.isRows(1, "dledger"); seq++ {
		if seq > 1000 { // The chance of that is e to the -59.
			t.Fatal("a megabyte is still one record")
		}
		s.commit(1, entry(seq, put("dledger", fmt.Sprint(seq), make([]byte, 1000))))
		s.Chain(1).writeBack()
	}
}

func TestARecordThatGrewUnreadIsReadWholeAndThenBecomesRows(t *testing.T) {
	t.Parallel()
	key := inGroup(0, "ledger")
	for _, before := range []string{"", "load", "write", "write load"} {
		s, _ := coldStore(t, put(key, "", nil))
		log := []kv.Entry{entry(1, append(bulk(key, 200<<10), put(key, "", nil))...)}
		batch := s.engine.NewBatch(1)
		for key, delta := range record.Deltas(new(record.Record), bulk(key, 200<<10)) {
			batch.ChangeUnread(key, delta)
		}
		batch.Commit(s.Chain(1).checkpoint)
		if strings.Contains(before, "write") {
			log = append(log, entry(2, put(key, "new", []byte("line"))))
			s.commit(1, log[1])
		}
		if strings.Contains(before, "load") {
			s.Warm(t.Context())
		}
		for _, layout := range []string{"a record", "rows"} {
			for op := range stateAfter(log).Dump().Ops() {
				if s.get(1, key, string(op.Field)) != string(op.Value) {
					t.Fatalf("after %q, as %s, field %q is wrong", before, layout, op.Field)
				}
			}
			if s.Chain(1).writeBack(); !s.isRows(1, key) {
				t.Fatalf("after %q, it is still a record", before)
			}
		}
	}
}

// The keys are mostly out of the cache here, while they are made, grow into rows, shrink and go.
//
//ci:long
func TestUnreadWritesMatchAModel(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t)
	want, seq, random := kv.NewMemory(), view.Seq(1), rand.New(rand.NewPCG(3, 4))
	commit := func(ops ...kv.Op) {
		seq++
		s.commit(1, entry(seq, ops...))
		want.Apply(entry(seq, ops...).Effects)
	}
	for step := range 10_000 {
		key, field := inGroup(random.IntN(3), random.IntN(3)), fmt.Sprint("bulk", random.IntN(2))
		switch n := random.IntN(100); {
		case n < 25:
			commit(put(key, field, noise(step, 8)))
		case n < 45:
			commit(kv.Op{Kind: pick(random, kv.Delete, kv.Delete, kv.Clear), Key: []byte(key), Field: []byte(field)})
		case n < 55:
			ops := bulk(key, pick(random, 6000, 12_000, 40_000))
			for i := range ops {
				ops[i].Field = fmt.Append(nil, step, i)
			}
			commit(ops...)
		case n < 85:
			s.Chain(1).writeBack()
		case n < 99:
			r := s.Chain(1).Read()
			if !slices.Equal(probe(r, []byte(key), []byte(field)), probe(want, []byte(key), []byte(field))) {
				t.Fatalf("%s is wrong at step %d", key, step)
			}
			r.Close()
			continue // and leave it cached for one more step
		default:
			if must(t, s.flush()); random.IntN(3) == 0 {
				s.engine.Compact(t.Context())
			}
			if !bytes.Equal(s.dump(1), want.Dump()) {
				t.Fatalf("the state is wrong at step %d", step)
			}
		}
		s.evictRoster(1, key)
		s.small.Delete(1, []byte(key))
	}
}

// A write-back merges each key's changes in one buffer, and tells the cache of them only when it commits.
func TestColdKeysThatAreMadeAnewKeepTheirOwnFieldsThroughAWriteBack(t *testing.T) {
	s, _ := coldStore(t, put("d1", "old", nil), put("d2", "old", nil))
	want := kv.NewMemory()
	for i, ops := range [][]kv.Op{
		{{Kind: kv.Clear, Key: []byte("d1")}, put("d1", "a", []byte("one")), {Kind: kv.Clear, Key: []byte("d2")}, put("d2", "a", []byte("two"))},
		{put("d1", "b", []byte("one")), put("d2", "b", []byte("two"))},
	} {
		e := entry(view.Seq(2+i), ops...)
		s.commit(1, e)
		want.Apply(e.Effects)
	}
	must(t, s.flush())
	r := s.Chain(1).Read()
	defer r.Close()
	for _, key := range bytes.Fields([]byte("d1 d2")) {
		if got, want := probe(r, key, []byte("a")), probe(want, key, []byte("a")); !slices.Equal(got, want) {
			t.Errorf("%s has %q; want %q", key, got, want)
		}
	}
}
