package store

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// interruptWarm leaves the store as it is while Warm has yet to reach its chains.
func (s *testStore) interruptWarm() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	s.Warm(ctx)
}

// writtenBack waits for the write-backs that have been started, and returns how far they got.
func (s *testStore) writtenBack(id view.ChainID) view.Seq {
	s.writeBacks.running.Wait()
	c := s.Chain(id)
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.checkpoint.Seq
}

// addField adds a field to each of the keys.
func addField(keys []kv.Op, field string, value []byte) (ops []kv.Op) {
	for _, op := range keys {
		ops = append(ops, put(string(op.Key), field, value))
	}
	return ops
}

func TestAChainIsLoadedBeforeItIsWrittenBack(t *testing.T) {
	t.Parallel()
	keys := smallKeys(2 * maxChainChangeBytes)
	s, _ := coldStore(t, keys...)
	s.interruptWarm()
	s.commit(1, entry(2, addField(keys, "new", noise(0, 1000))...))
	if got := s.writtenBack(1); got != 1 {
		t.Errorf("the cold chain was written back up to entry %d, with a miss for each key", got)
	}
	if s.Warm(t.Context()); s.writtenBack(1) != 2 {
		t.Error("it was not written back once it was loaded")
	}
}

func TestAColdChainIsWrittenBackWhenMemoryIsShort(t *testing.T) {
	t.Parallel()
	keys := smallKeys(2 * maxChainChangeBytes)
	s, _ := coldStore(t, keys...)
	s.interruptWarm()
	if s.writeBacks.bytes.Add(maxColdChangeBytes); s.overdueChanges() > 0 { // as if other chains had those
		t.Error("changes that may wait count as overdue")
	}
	s.commit(1, entry(2, addField(keys, "new", noise(0, 1000))...))
	if s.writtenBack(1) != 2 {
		t.Error("the changes grow without bound")
	}
}

// To free a segment, the log would have to wait for a miss for each changed key, and all writes with it.
func TestTheLogGrowsWhileTheStoreLoads(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	opts := testOptions(disk)
	opts.LogBytes = 256 << 10
	s := open(t, opts)
	log := s.fill(1, 1, 1, 100)
	must(t, s.Close())

	s = open(t, opts)
	s.interruptWarm()
	log = append(log, s.fill(1, 2, 200, 100)...) // Each sync takes a page.
	if got := s.writtenBack(1); got != 1 {
		t.Errorf("the log had the cold chain written back up to entry %d", got)
	}
	must(t, s.Close())

	s = open(t, opts)
	defer s.Close()
	if n, ok := s.wholeLog(1, log); !ok || n != len(log) {
		t.Errorf("a stop amid the loading left %d entries of %d; sound: %v", n, len(log), ok)
	}
	_, unapplied := s.Chain(1).Recover()
	s.Chain(1).Apply(unapplied)
	s.Warm(t.Context())
	s.fill(1, len(log)+1, len(log)+50, 100)
	s.awaitShrinking(logDir, 2*opts.LogBytes)
}

func TestLoadingSeesWhatIsWrittenBackBetweenItsSteps(t *testing.T) {
	t.Parallel()
	keys := smallKeys(loadStepBytes * 5 / 2)
	s, _ := coldStore(t, keys...)
	last, seq := string(keys[len(keys)-1].Key), view.Seq(1)
	s.Chain(1).load(t.Context(), func() {
		if seq++; !s.Chain(1).Warm() {
			s.commit(1, entry(seq, put(last, fmt.Sprint(seq), []byte("new"))))
			s.Chain(1).writeBack()
		}
	})
	if s.get(1, last, "2") != "new" || s.get(1, last, "3") != "new" {
		t.Error("the cache has the key as it was when the loading began")
	}
}

func TestLoadingKeepsAChangeToAKeyThatWasAlreadyCached(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, put("dk", "f", []byte("old")))
	s.get(1, "dk", "f")
	s.commit(1, entry(2, put("dk", "f", []byte("new"))))
	if s.Chain(1).load(t.Context(), func() {}); s.get(1, "dk", "f") != "new" {
		t.Error("the cache has gone back to what the tables have")
	}
}

func TestAChainThatIsBeingInstalledTakesNoKeyForAbsent(t *testing.T) {
	log := []kv.Entry{entry(1, put("dk", "", []byte("v")))}
	c := storeWith(t, log).Chain(1)
	var stream bytes.Buffer
	must(t, c.WriteSnapshot(&stream))
	snapshot, err := c.ReceiveSnapshot(&stream, nil)
	must(t, err)
	defer snapshot.Discard()
	must(t, c.replace(snapshot)) // Install would go on to load the cache.
	r := c.Read()
	defer r.Close()
	if _, found := r.Get([]byte("dk"), nil); !found {
		t.Error("its key is gone")
	}
}

func TestTheLogDoesNotWriteAppliedEntriesAgainWhileTheTablesLackThem(t *testing.T) {
	var reads atomic.Int64
	opts := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
			reads.Add(1)
		}
		return nil
	})))
	opts.LogBytes = 256 << 10
	s := open(t, opts)
	defer s.Close()
	s.loading.Store(true) // so that the tables are not flushed
	if s.fill(1, 1, 200, 3000); reads.Load() > 10 {
		t.Errorf("it has read %d entries, to carry them forward", reads.Load())
	}
}
