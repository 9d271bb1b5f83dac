package store

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// allocated returns how much memory the whole process took during run, so its callers are not parallel.
func allocated(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Each change to a key copies that key's delta, so a replay must not let one grow for ever.
func TestReplayOfOneGrowingKeyCostsLittle(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	defer s.Close()
	var log []kv.Entry
	for i := 1; i <= 3000; i++ {
		log = append(log, entry(view.Seq(i), put("dk", fmt.Sprint(i), noise(i, 500))))
	}
	must(t, s.append(1, log...))
	s.Chain(1).log.SetApplied(3000) // as if they had reached the tables, which were not flushed
	must(t, s.append(1, entry(3001)))

	var after *testStore
	used := allocated(func() { after = open(t, testOptions(disk.CrashClone(vfs.CrashCloneCfg{}))) })
	defer after.Close()
	if n, ok := after.wholeLog(1, append(log, entry(3001))); !ok || n != 3001 || used > 600<<20 {
		t.Fatalf("replaying %d entries took %d MB; sound: %v", n, used>>20, ok)
	}
}

func TestPushingManyKeysPastTheLimitCostsLittle(t *testing.T) {
	s := roomyStore(t, vfs.NewMem())
	const keys = 200
	var puts, pushes []kv.Op
	for k := range keys {
		for field := range 32 {
			puts = append(puts, put(fmt.Sprint("d", k), fmt.Sprint(field), noise(k, 1015)))
		}
		pushes = append(pushes, put(fmt.Sprint("d", k), "last", noise(k, 200)))
	}
	s.commit(1, entry(1, puts...))
	must(t, s.flush())
	c := s.Chain(1)
	c.writing.Lock()
	s.commit(1, entry(2, pushes...))
	held := s.writeBacks.bytes.Load()
	c.writing.Unlock()
	if held > keys*1000 {
		t.Errorf("an entry of %d bytes left %d bytes of changes", keys*200, held)
	}
	must(t, s.flush())
	if !s.cached(1, "d0").IsStub() {
		t.Errorf("the keys are still within %d bytes", record.MaxSmallBytes)
	}
}

// A node with a backlog refuses writes, so it cannot count on an Apply to start the write-back that would end it.
func TestReadsAloneLeaveNoBacklog(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.CacheBytes = 1 // Every read misses.
	s := open(t, opts)
	defer s.Close()
	var puts []kv.Op
	for field := range 30 {
		puts = append(puts, put("dk", fmt.Sprint(field), noise(field, 1000)))
	}
	s.commit(1, entry(1, puts...))
	must(t, s.flush())
	s.commit(1, entry(2, puts[:14]...))
	for range 3 * maxChainChangeBytes / 14_000 {
		s.get(1, "dk", "missing")
	}
	if s.writeBacks.running.Wait(); s.writeBacks.bytes.Load() > maxChainChangeBytes {
		t.Fatalf("%d bytes count towards the backlog at rest", s.writeBacks.bytes.Load())
	}
}

func TestChainsShareTheRoomForChanges(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	const chains = 8 * maxChangeBytes / maxChainChangeBytes
	for c := range view.ChainID(chains) {
		s.Chain(c)
	}
	const share, small = maxChangeBytes / chains, maxChangeBytes / chains / 3
	s.commit(1, entry(1, bulk("dk", share)...))
	s.commit(2, entry(1, bulk("dk", small)...))
	s.writeBacks.running.Wait()
	if held := s.writeBacks.bytes.Load(); held < small || held > share/2 {
		t.Fatalf("%d bytes of changes are held, but only those within a chain's share should be: %d", held, small)
	}
}

func TestChangesThatCannotBeWrittenBackAreABacklog(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	s.writeBacks.bytes.Add(maxChangeBytes) // as if of other chains
	c := s.Chain(1)
	c.writing.Lock()
	s.commit(1, entry(1, bulk("dk", maxChainChangeBytes)...))
	stalled := s.Backlog()
	c.writing.Unlock()
	if s.writeBacks.running.Wait(); stalled < maxChainChangeBytes || s.Backlog() != 0 {
		t.Fatalf("the backlog was %d while the tables took nothing, and is %d now", stalled, s.Backlog())
	}
}

// A head reads under its replica's lock, so such a read must not wait for all of a large entry. A write-back must.
func TestAReadOfOneKeyDoesNotWaitForAWholeEntry(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	// The reader may be off its core for all of one entry, so it gets many chances. Waiting would fail them all.
	for seq := view.Seq(1); seq <= 100; seq += 2 {
		e, value := entry(seq+1), fmt.Sprint(seq)
		for i := range 20_000 {
			e.Effects.Add(put(fmt.Sprintf("d%05d", i), "", []byte(value)))
		}
		var applier sync.WaitGroup
		applier.Go(func() { s.Chain(1).Apply([]kv.Entry{entry(seq), e}) })
		for s.get(1, "d00000", "") != value {
			runtime.Gosched()
		}
		s.get(1, "t1", "")
		overtook := s.get(1, "d19999", "") != value
		tables, _ := s.Chain(1).readApplied()
		if first := bytes.Clone(tables.Record([]byte("d00000"))); !bytes.Equal(first, tables.Record([]byte("d19999"))) {
			t.Error("a part of an entry was written back")
		}
		tables.Close()
		if applier.Wait(); overtook {
			return
		}
	}
	t.Error("the lookup of a request ID always waited for the entry's last key")
}

// An Apply may run under its replica's lock too, so it must not wait while very many keys are looked up.
func TestVeryManyKeysAreReadAtOneInstantWithoutTheLock(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	keys := [][]byte{[]byte("r1"), []byte("t1")}
	for i := range maxKeysUnderLock {
		keys = append(keys, fmt.Append(nil, "d", i))
	}
	setAll := func(seq view.Seq, value string) {
		e := entry(seq)
		for _, key := range keys {
			e.Effects.Add(put(string(key), "", []byte(value)))
		}
		s.commit(1, e)
	}
	setAll(1, "old")
	c := s.Chain(1)
	c.mu.Lock()
	r, peek := c.Read(keys...), c.Peek(keys...) // These would hang if they needed the lock.
	c.mu.Unlock()
	defer r.Close()
	defer peek.Close()
	if peek.Get(keys[2], nil); !peek.Missed() {
		t.Error("a Peek does not own up to needing the tables")
	}
	for i, key := range keys {
		if value, _ := r.Get(key, nil); string(value) != "old" {
			t.Fatalf("%s is %q", key, value)
		} else if i == 0 {
			setAll(2, "new")
			c.writeBack()
		}
	}
	if got := s.get(1, "d7", ""); got != "new" {
		t.Errorf("a later reading shows %q", got)
	}
}

func TestAWriteBackHoldsFewOfTheRecordsThatItReads(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t)
	e := entry(2)
	for i := range maxBatchReads * 2 {
		e.Effects.Add(mustBeRead(fmt.Sprint("d", i)))
	}
	s.commit(1, e)
	c := s.Chain(1)
	before := c.epoch
	if c.writeBack(); c.epoch < before+3 {
		t.Fatal("it was not split into batches")
	}
}
