package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// checkPages compares the counts of largeKeys with what it holds.
func checkPages(t *testing.T, l *largeKeys) {
	t.Helper()
	l.mu.RLock()
	defer l.mu.RUnlock()
	held, count := int64(0), 0
	for _, k := range l.keys {
		for i, p := range k.pages {
			if l.pages[p.place] != p || i > 0 && k.pages[i-1].endsAfter(p.from) || len(p.rows.Record) > 3*pageBytes {
				t.Fatalf("page %d of %q is out of place, overlaps another, or is too large", i, k.name.key)
			}
			held, count = held+p.bytes(), count+1
		}
	}
	if held != l.bytes.Load() || held > l.capacity || count != len(l.pages) {
		t.Fatalf("%d pages take %d bytes; %d and %d are counted, and %d allowed", count, held, len(l.pages), l.bytes.Load(), l.capacity)
	}
}

// Readings stay open over writes and write-backs, and must go on showing their instant, whichever pages come and go.
func TestPagesAgainstModel(t *testing.T) {
	t.Parallel()
	for _, cacheBytes := range []int64{64 << 10, 1 << 20, 16 << 20} { // room for no page, for some, and for all
		opts := testOptions(vfs.NewMem())
		opts.CacheBytes = cacheBytes
		s, want, random := open(t, opts), kv.NewMemory(), rand.New(rand.NewPCG(uint64(cacheBytes), 0))
		keys, seq := [][]byte{[]byte("da"), []byte("db")}, view.Seq(0)
		field := func() []byte { return fmt.Appendf(nil, "%s%d", pick(random, "", "a long start "), random.IntN(400)) }
		old, oldWant := s.Chain(1).Read(keys...), want.Clone()
		for step := range 2500 {
			switch key := pick(random, keys...); random.IntN(10) {
			case 0:
				var ops []kv.Op
				if random.IntN(20) == 0 {
					ops = append(ops, kv.Op{Kind: kv.Clear, Key: key})
				}
				deletes := pick(random, 0, 0, 2, 9)
				for range pick(random, 1, 5, 300) {
					op := kv.Op{Kind: kv.Put, Key: key, Field: field(), Value: noise(step, pick(random, 1, 500))}
					if random.IntN(10) < deletes {
						op.Kind, op.Value = kv.Delete, nil
					}
					ops = append(ops, op)
				}
				seq++
				s.commit(1, entry(seq, ops...))
				want.Apply(entry(seq, ops...).Effects)
			case 1:
				s.Chain(1).writeBack()
			case 2:
				old.Close()
				old, oldWant = s.Chain(1).Read(keys...), want.Clone()
			case 3, 4:
				if f := field(); !slices.Equal(probe(old, key, f), probe(oldWant, key, f)) {
					t.Fatalf("at step %d, an older reading is wrong from %q", step, f)
				}
			default:
				r, f := pick(random, s.Chain(1).Read, s.Chain(1).Peek)(), field()
				right := slices.Equal(probe(r, key, f), probe(want, key, f)) && (step%10 > 0 || observe(r, key, f) == observe(want, key, f))
				if !right && !r.Missed() {
					t.Fatalf("at step %d, %s is wrong from %q", step, key, f)
				}
				r.Close()
			}
			checkPages(t, s.large)
		}
		old.Close()
		must(t, s.Close())
	}
}

func TestTheEndOfALedgerStaysCachedAsItGrows(t *testing.T) {
	t.Parallel()
	line := func(n int) kv.Op { return put("dk", fmt.Sprintf("%06d", n), noise(n, 100)) }
	var lines []kv.Op
	for n := range 5000 {
		lines = append(lines, line(n))
	}
	s, _ := coldStore(t, lines...)
	s.get(1, "dk", string(line(4990).Field))
	for n := 5000; n < 5200; n++ {
		s.commit(1, entry(view.Seq(n-4998), line(n)))
		s.Chain(1).writeBack()
		r, count := s.Chain(1).Peek(), 0
		r.Fields([]byte("dk"), line(n-9).Field, func(_, _ []byte) bool { count++; return true })
		if r.Missed() || count != 10 {
			t.Fatalf("after line %d, memory has %d of the last ten", n, count)
		}
		r.Close()
	}
	if held := s.large.bytes.Load(); held > 40_000 {
		t.Errorf("its pages take %d bytes", held)
	}
}

// A key that was rows is not in the snapshot, and is made again later. A page of it from the meantime would be empty.
func TestAReadingThatBeganAmidAnInstallLeavesNoPage(t *testing.T) {
	s, key := roomyStore(t, vfs.NewMem()), []byte("drows")
	s.commit(1, entry(1, put("dother", "", nil)))
	c, without := s.Chain(1), s.snapshot(1)
	makeRows := func() {
		s.commit(1, entry(2, asRows(string(key))...))
		must(t, s.flush())
	}
	countFields := func(r *Reading) (fields int) {
		defer r.Close()
		r.Fields(key, nil, func(_, _ []byte) bool { fields++; return true })
		return fields
	}
	makeRows()

	s.large.mu.Lock() // It stops the install just before that drops the pages.
	version := s.large.version.Load()
	var installing sync.WaitGroup
	installing.Go(func() { s.install(1, without) })
	for s.large.version.Load() == version {
		time.Sleep(pollPeriod)
	}
	amid := c.Read(key)
	s.large.mu.Unlock()
	installing.Wait()
	countFields(amid)

	makeRows()
	if got, want := countFields(c.Read(key)), len(asRows(string(key))); got != want {
		t.Errorf("the key shows %d of its %d fields", got, want)
	}
}
