package store

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
)

// roomyStore has a cache for all that a test writes. It is closed with the test.
func roomyStore(t *testing.T, disk vfs.FS) *testStore {
	opts := testOptions(disk)
	opts.CacheBytes = 16 << 20
	s := open(t, opts)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

// coldStore is a roomyStore whose chain 1 has these effects in its tables, and nothing in memory.
func coldStore(t *testing.T, ops ...kv.Op) (*testStore, *vfs.MemFS) {
	return coldStoreOn(t, vfs.NewMem(), ops...) // A disk that can crash copies the whole log at each sync.
}

func coldStoreOn(t *testing.T, disk *vfs.MemFS, ops ...kv.Op) (*testStore, *vfs.MemFS) {
	s := open(t, testOptions(disk))
	s.commit(1, entry(1, ops...))
	must(t, s.Close())
	return roomyStore(t, disk), disk
}

func (s *testStore) get(c view.ChainID, key, field string) string {
	r := s.Chain(c).Read()
	defer r.Close()
	value, _ := r.Get([]byte(key), []byte(field))
	return string(value)
}

func (s *testStore) cached(c view.ChainID, key string) record.Record {
	value, _ := s.small.Get(new([]byte), c, []byte(key))
	return value
}

// misses reports whether reading all of a key needs the tables.
func (s *testStore) misses(c view.ChainID, key string) bool {
	r := s.Chain(c).Peek()
	defer r.Close()
	observe(r, []byte(key), nil)
	return r.Missed()
}

// mustBeRead is a change that may take a key's last field, so that a write-back has to read the key if it is cold.
func mustBeRead(key string) kv.Op {
	return kv.Op{Kind: kv.Delete, Key: []byte(key), Field: []byte("f")}
}

// stallWriteBack starts a write-back, and returns once it has only so many keys
// left. It stalls at the first key that it has to read, until finish is called.
func (s *testStore) stallWriteBack(id view.ChainID, keysLeft int) (finish func()) {
	c, done := s.Chain(id), make(chan struct{})
	s.large.mu.Lock()
	go func() { defer close(done); c.writeBack() }()
	for left := 0; left != keysLeft; runtime.Gosched() {
		c.mu.Lock()
		left = 0
		for key := range c.frozen.inOrder() {
			if c.frozen.has(key) {
				left++
			}
		}
		c.mu.Unlock()
	}
	return func() { s.large.mu.Unlock(); <-done }
}

// A reading offers the cache what it found in the tables, however long ago it was opened.
func TestFillLosesToApply(t *testing.T) {
	t.Parallel()
	for _, stage := range []string{"applied", "being written back", "written back"} {
		s, _ := coldStore(t, put("dk", "f", []byte("old")), put("dk", "g", noise(0, 100)))
		key := []byte("dk")
		r := s.Chain(1).Read(key, key)
		s.commit(1, entry(2, put("dk", "f", []byte("new")), mustBeRead("dz")))
		finish := func() {}
		switch stage {
		case "being written back":
			finish = s.stallWriteBack(1, 2)
			s.get(1, "dk", "g")
		case "written back":
			s.Chain(1).writeBack()
		}
		old, _ := r.Get(key, []byte("f"))
		if got := s.get(1, "dk", "f"); string(old) != "old" || got != "new" {
			t.Errorf("%s: the earlier reading shows %q, and a new one %q", stage, old, got)
		}
		r.Close()
		finish()
	}
}

func TestALargeKeyIsCachedWhenItIsReadOftenAndNeverGoesStale(t *testing.T) {
	t.Parallel()
	var ops []kv.Op
	for field := range 100 {
		ops = append(ops, put("dk", fmt.Sprint(field), noise(field, 500)))
	}
	s, _ := coldStore(t, ops...)
	key, log := []byte("dk"), []kv.Entry{entry(1, ops...)}
	change := func(ops ...kv.Op) {
		log = append(log, entry(view.Seq(len(log)+1), ops...))
		s.commit(1, log[len(log)-1])
		s.Chain(1).writeBack()
	}
	check := func(when string) {
		r := s.Chain(1).Read()
		defer r.Close()
		if observe(r, key, nil) != observe(stateAfter(log), key, nil) {
			t.Fatalf("the key is wrong %s", when)
		}
	}
	readOften := func(from string) {
		for range 25 * admitOneIn {
			r := s.Chain(1).Read()
			r.Fields(key, []byte(from), func(_, _ []byte) bool { return true })
			r.Close()
		}
	}
	if readOften("9"); !s.misses(1, "dk") {
		t.Error("reads of a few fields put the key in the cache")
	}

	var late []*Reading
	for range 20 * admitOneIn {
		late = append(late, s.Chain(1).Read(key, key))
	}
	change(put("dk", "5", nil))
	for _, r := range late {
		r.Fields(key, nil, func(_, _ []byte) bool { return true })
		r.Close()
	}
	check("after late readings offered their rows")

	readOften("")
	change(put("dk", "6", nil), kv.Op{Kind: kv.Delete, Key: key, Field: []byte("7")})
	if check("after a write-back"); s.misses(1, "dk") {
		t.Error("a key that is read often is not cached, or a write drove it out")
	}
	stream, saved := s.snapshot(1), slices.Clone(log)
	change(put("dk", "8", nil))
	s.install(1, stream)
	log = saved
	check("after an install")

	readOften("")
	change(kv.Op{Kind: kv.Clear, Key: key})
	if left := s.large.bytes.Load(); left != 0 {
		t.Errorf("%d bytes of large keys are left", left)
	}
	change(asRows("dk")...)
	check("after it was cleared and grew again")
}

func TestAKeyOutgrowsTheCacheAndComesBack(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	for i := range 40 {
		value := noise(i, 1000)
		s.commit(1, entry(view.Seq(i+1), put("dk", fmt.Sprint(i), value)))
		s.Chain(1).writeBack()
		if small := i < 32; s.cached(1, "dk").IsWhole() != small || small && s.misses(1, "dk") || s.get(1, "dk", fmt.Sprint(i)) != string(value) {
			t.Fatalf("with %d fields, the cache has %d bytes", i+1, len(s.cached(1, "dk")))
		}
	}
	s.commit(1, entry(41, kv.Op{Kind: kv.Clear, Key: []byte("dk")}, put("dk", "a", []byte("b"))))
	if s.Chain(1).writeBack(); s.misses(1, "dk") || s.get(1, "dk", "0") != "" {
		t.Fatal("a cleared key is still large, or still has its fields")
	}
}

// smallKeys puts keys from d0000 on, which take about so many bytes.
func smallKeys(bytes int) (ops []kv.Op) {
	for i := range bytes / 1000 {
		ops = append(ops, put(fmt.Sprintf("d%04d", i), "", noise(i, 1000)))
	}
	return ops
}

func TestWarmLoadsSmallKeysUntilTheCacheIsFull(t *testing.T) {
	t.Parallel()
	ops := append([]kv.Op{put("dlarge", "", noise(0, blob.MaxInline+1))}, smallKeys(5*loadStepBytes/2)...)
	s, disk := coldStoreOn(t, vfs.NewCrashableMem(), ops...)
	if s.Chain(1).Warm() || !s.misses(1, "d0000") || !s.misses(1, "dabsent") {
		t.Error("the chain is warm before Warm")
	}
	s.commit(1, entry(2, put("dnew", "", []byte("new")), put("d2500", "a", []byte("added"))))
	s.Warm(t.Context())
	for _, op := range ops[1:] {
		if s.misses(1, string(op.Key)) || s.get(1, string(op.Key), "") != string(op.Value) {
			t.Fatalf("%s was not loaded", op.Key)
		}
	}
	if !s.Chain(1).Warm() || s.misses(1, "dabsent") || !s.misses(1, "dlarge") {
		t.Error("a warm chain should need the tables for large keys alone")
	}
	if s.get(1, "dnew", "") != "new" || s.get(1, "d2500", "a") != "added" {
		t.Error("Warm hid changes that the tables did not have")
	}

	small := open(t, testOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
	defer small.Close()
	small.Warm(t.Context())
	if !small.Chain(1).Warm() || small.cached(1, "d2500") != nil {
		t.Error("Warm should stop once the cache is full")
	}
	for _, op := range ops {
		if small.get(1, string(op.Key), "") != string(op.Value) {
			t.Fatalf("%s is wrong in a cache that is too small", op.Key)
		}
	}
}

func TestAKeyThatWarmLeftOutIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("dk", "", []byte("there")))
	for i := 0; !s.small.Usage().Full(); i++ { // but not so full that it has evicted
		s.small.Put(2, fmt.Append(nil, i), make([]byte, 30_000))
	}
	if s.Warm(t.Context()); s.get(1, "dk", "") != "there" {
		t.Fatal("the key is gone")
	}
}

// betweenSteps is a context through which a test acts whenever Warm asks whether to go on.
type betweenSteps struct {
	context.Context
	act func()
}

func (b betweenSteps) Err() error { b.act(); return nil }

func TestAChainThatIsToLoadFirstInterruptsAnother(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, testOptions(disk))
	for id := range view.ChainID(3) {
		s.commit(id, entry(1, smallKeys(loadStepBytes*5/4)...))
	}
	must(t, s.Close())
	s = roomyStore(t, disk)
	begun, waiting, first := s.Chain(0), s.Chain(1), s.Chain(2)
	queue := loadQueue{chains: []*Chain{begun, waiting, first}}
	queue.load(betweenSteps{t.Context(), func() {
		if first.SetUrgency(WritesWait); (begun.Warm() || waiting.Warm()) && !first.Warm() {
			t.Error("another chain was loaded before it")
		}
	}}, NobodyWaits)
	for id := range view.ChainID(3) {
		if s.misses(id, "d0000") || s.misses(id, "d1300") || !s.Chain(id).Warm() {
			t.Errorf("chain %d was not loaded", id)
		}
	}
}

func TestWarmDoesNotCarryOnInReplacedData(t *testing.T) {
	t.Parallel()
	ops := smallKeys(loadStepBytes * 5 / 4)
	s, _ := coldStore(t, ops...)
	c, steps := s.Chain(1), 0
	received, err := c.ReceiveSnapshot(bytes.NewReader(s.snapshot(1)), nil)
	must(t, err)
	s.Warm(betweenSteps{t.Context(), func() {
		if steps++; steps == 2 { // Install replaces the data, and Warm has the next turn.
			c.writing.Unlock()
			err = c.replace(received)
			c.writing.Lock()
		}
	}})
	must(t, err)
	if c.load(t.Context(), func() {}); s.get(1, "d0000", "") != string(ops[0].Value) {
		t.Fatal("a key that had been loaded before the install is gone")
	}
}

// A change can be written without a read only while the cache shows that the key stays small, and keeps a field.
func TestAChangeToAnEvictedKeyIsNotWrittenBlind(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("dk", "a", noise(0, 100)), put("dk", "b", nil))
	s.get(1, "dk", "a")
	s.commit(1, entry(2, kv.Op{Kind: kv.Delete, Key: []byte("dk"), Field: []byte("b")}))
	s.small.Delete(1, []byte("dk"))
	s.commit(1, entry(3, kv.Op{Kind: kv.Delete, Key: []byte("dk"), Field: []byte("a")}))
	r := s.Chain(1).Read()
	defer r.Close()
	if keys := keysFrom(r, []byte("d")); len(keys) > 0 {
		t.Fatalf("%q has no field, but is listed", keys)
	}
}

func TestALargeKeyVanishesWithItsLastField(t *testing.T) {
	t.Parallel()
	for _, cleared := range []bool{true, false} {
		var puts, removals []kv.Op
		for i := range 100 { // too many to delete one by one when the key is cleared
			puts = append(puts, put("dk", string(noise(i, 500)), nil))
			removals = append(removals, kv.Op{Kind: kv.Delete, Key: puts[i].Key, Field: puts[i].Field})
		}
		if cleared {
			removals = []kv.Op{{Kind: kv.Clear, Key: []byte("dk")}}
		}
		s, _ := coldStore(t, puts...)
		s.commit(1, entry(2, removals...))
		r := s.Chain(1).Read()
		listed := keysFrom(r, []byte("d"))
		r.Close()
		again := entry(3, asRows("dk")...)
		if s.commit(1, again); len(listed) > 0 || !bytes.Equal(s.dump(1), stateAfter([]kv.Entry{again}).Dump()) {
			t.Errorf("cleared %v: %q is listed, or the old fields came back", cleared, listed)
		}
	}
}

func TestAKeyThatIsWrittenWhileItsRemovalIsWrittenBackStays(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, asRows("dk")...)
	s.Warm(t.Context())
	s.commit(1, entry(2, kv.Op{Kind: kv.Clear, Key: []byte("dk")}))
	finish := s.stallWriteBack(1, 1)
	s.commit(1, entry(3, put("dk", "", []byte("new"))))
	if finish(); s.get(1, "dk", "") != "new" {
		t.Fatal("the key is gone")
	}
}

func TestFillLosesToInstall(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("dk", "", []byte("old")))
	key := []byte("dk")
	r := s.Chain(1).Read(key, key)
	defer r.Close()
	must(t, s.Chain(1).Drop())
	if r.Get(key, nil); s.get(1, "dk", "") != "" {
		t.Fatal("a reading from before the install brought the key back")
	}
}

func TestAnIDThatFollowsAForgetShowsAmidASplitWriteBack(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("t1", "", []byte("old")))
	s.commit(1, entry(2, kv.Op{Kind: kv.Forget, Key: []byte("t9")}, put("t2", "", []byte("new")), put("t3", "", []byte("new"))))
	c := s.Chain(1)
	c.freezeChanges()
	w := writeBack{Chain: c, batch: s.engine.NewBatch(1)}
	w.forget(c.frozen.forgotten)
	w.write([]byte("t2"), c.frozen.folded["t2"].followedBy(c.frozen.notesOf([]byte("t2"))))
	w.commit(c.checkpoint)
	if got := []string{s.get(1, "t1", ""), s.get(1, "t2", ""), s.get(1, "t3", "")}; !slices.Equal(got, []string{"", "new", "new"}) {
		t.Fatalf("the IDs hold %q", got)
	}
}

// Past maxCopiedBytes, a reading's values come from memory that Pebble uses again.
func TestValuesOutlastLaterReadsOfALargeReading(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("da", "f", noise(1, 100)), put("db", "f", noise(2, 100)))
	s.commit(1, entry(2, put("da", "g", nil), put("db", "g", nil)))
	s.Chain(1).writeBack() // as deltas, which Pebble has to merge
	r := s.Chain(1).Read()
	defer r.Close()
	r.copies = make([]byte, maxCopiedBytes)
	var values [][]byte
	for i := range 20 {
		value, _ := r.Get([]byte{'d', "ab"[i/10]}, []byte("f"))
		values = append(values, value)
	}
	for i, value := range values {
		if !bytes.Equal(value, noise(1+i/10, 100)) {
			t.Fatalf("value %d has changed", i)
		}
	}
}

// The tables get one half of a write-back, and the log does not say that its entries were applied.
// The replay is long enough to write back on its way, and the power is cut again after it.
func TestPowerCutAmidASplitWriteBack(t *testing.T) {
	t.Parallel()
	first := append(asRows("dz"), put("dz", "", []byte("old")), put("t1", "", nil))
	s, disk := coldStoreOn(t, vfs.NewCrashableMem(), first...)
	s.get(1, "da", "") // Now only dz, which has rows, has to be read.
	log := []kv.Entry{entry(1, first...)}
	log = append(log, entry(2, bulk("da", 1<<20)...))
	for i := range maxCopyingBytes >> 20 {
		log = append(log, entry(view.Seq(i+3), append(bulk("da", 1<<20), put("da", fmt.Sprint(i), nil), put("dz", "", noise(i, 8)))...))
	}
	log = append(log, entry(view.Seq(len(log)+1), kv.Op{Kind: kv.Forget, Key: []byte("t5")}, put("t2", "", nil), put("da", "last", nil)))
	must(t, s.append(1, log[1:]...))
	for _, e := range log[1:] {
		s.Chain(1).apply(e, new(scratch)) // which starts no write-back
	}
	finish := s.stallWriteBack(1, 2)
	s.engine.Flush()
	left := disk.CrashClone(vfs.CrashCloneCfg{})
	finish()

	after := roomyStore(t, left)
	after.engine.Flush()
	if after.engine.Flushed()[1].Seq <= 1 {
		t.Fatal("the replay did not write back")
	}
	for cut, s := range []*testStore{after, roomyStore(t, left.CrashClone(vfs.CrashCloneCfg{}))} {
		if n, ok := s.wholeLog(1, log); !ok || n != len(log) {
			t.Errorf("cut %d left %d entries; sound: %v", cut+1, n, ok)
		}
	}
}

func TestKeysStartAnywhere(t *testing.T) {
	t.Parallel()
	s := roomyStore(t, vfs.NewMem())
	s.commit(1, entry(1, append(asRows("da\x00"), put("ca", "", nil), put("da", "x", nil), put("da", "y", nil), put("db", "", nil), put("ra", "", nil))...))
	r := s.Chain(1).Read()
	defer r.Close()
	for from, want := range map[string][]string{"c": {"ca"}, "d": {"da", "da\x00", "db"}, "da\x00": {"da\x00", "db"}, "da\x01": {"db"}, "dc": nil} {
		if got := keysFrom(r, []byte(from)); !slices.Equal(got, want) {
			t.Errorf("from %q: got %q, want %q", from, got, want)
		}
	}
}

func TestAFullCacheTakesInAKeyThatIsReadButNotOneThatIsOnlyWritten(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("dk", "a", []byte("old")))
	itsShardHasEvicted := func() bool {
		_, result := s.small.Get(new([]byte), 1, []byte("dk"))
		return result == cache.MaybeEvicted
	}
	for i := 0; !itsShardHasEvicted(); i++ {
		s.small.Put(2, fmt.Append(nil, i), make([]byte, 30_000))
	}
	s.commit(1, entry(2, put("dk", "b", []byte("new"))))
	if s.Chain(1).writeBack(); s.cached(1, "dk") != nil {
		t.Error("the write-back brought the key into the cache")
	}
	if s.get(1, "dk", "a") != "old" || s.get(1, "dk", "b") != "new" || s.misses(1, "dk") {
		t.Error("a read is wrong, or did not bring the key into the cache")
	}
}
