package store

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

const saveBytes = 2000

// sweptStore has ten saves in each blob file.
func sweptStore(t *testing.T) *testStore {
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 32 * 10 * saveBytes
	s := open(t, opts)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func TestSweepsKeepTheGarbageBounded(t *testing.T) {
	t.Parallel()
	const saves = 200
	s, random := sweptStore(t), rand.New(rand.NewPCG(1, 2))
	log := s.fill(1, 1, saves, saveBytes)
	for range 5 {
		for range saves / 2 {
			seq := len(log) + 1
			log = append(log, entry(view.Seq(seq), put(fmt.Sprint("d", 1+random.IntN(saves)), "", noise(seq, saveBytes))))
			s.commit(1, log[seq-1])
		}
		must(t, s.sweep())
		if size := s.bytesUnder(blobDir); size > saves*saveBytes*3/2 {
			t.Fatalf("%d bytes of saves take %d", saves*saveBytes, size)
		}
	}
	if _, ok := s.wholeLog(1, log); !ok {
		t.Error("the saves are wrong")
	}
	must(t, s.Chain(1).Drop())
	if must(t, s.sweep()); s.bytesUnder(blobDir) > 10*saveBytes {
		t.Errorf("a chain that was dropped still takes %d bytes", s.bytesUnder(blobDir))
	}
}

func TestASweepSparesWhatIsBeingReadOrReceived(t *testing.T) {
	t.Parallel()
	s := sweptStore(t)
	log := s.fill(1, 1, 30, saveBytes)
	stream, key := s.snapshot(1), []byte("d1")
	reading, pinned := s.Chain(1).Read(key, key), s.Chain(1).pin()
	defer reading.Close()
	defer pinned.close()
	received, err := s.Chain(1).ReceiveSnapshot(bytes.NewReader(stream), nil)
	must(t, err)

	first := slices.Min(slices.Collect(maps.Keys(s.blobs.Finished())))
	must(t, s.Chain(1).Drop())
	must(t, s.sweep())
	if _, kept := s.blobs.Finished()[first]; kept {
		t.Fatal("the sweep retired nothing")
	}
	if value, _ := reading.Get(key, nil); !bytes.Equal(value, noise(1, saveBytes)) {
		t.Error("an open reading lost its value")
	}
	var all kv.Batch
	must(t, pinned.chunks(func(puts kv.Batch) error { all = append(all, puts...); return nil }))
	must(t, s.Chain(1).Install(received))
	if want := stateAfter(log).Dump(); !bytes.Equal(all, want) || !bytes.Equal(s.dump(1), want) {
		t.Error("a snapshot that was being sent, or received, lost its values")
	}
}

func TestAValueThatLooksLikeAReference(t *testing.T) {
	t.Parallel()
	s := sweptStore(t)
	forged := s.blobs.Put([]byte("another player's save"))
	s.commit(1, entry(1, put("dk", "", forged)))
	s.install(1, s.snapshot(1))
	if got := s.get(1, "dk", ""); !blob.IsRef(forged) || got != string(forged) {
		t.Errorf("got %q", got)
	}
}

// A day's request IDs are far larger than the records, and sweeps come every few seconds.
func TestASweepDoesNotReadTheRequestIDs(t *testing.T) {
	t.Parallel()
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	s.stopUpkeep()
	ops := []kv.Op{put("dsave", "", noise(0, saveBytes))}
	for i := range 10 * walkStepBytes / saveBytes {
		ops = append(ops, put(fmt.Sprint("r", i), "", noise(i, saveBytes)))
	}
	s.commit(1, entry(1, ops...))
	walk := func() (refs, steps int) {
		s.Chain(1).walkRefs(t.Context(), s.atOnce().walk, func(kv.Op, blob.Ref) { refs++ }, func() { steps++ })
		return refs, steps
	}
	if refs, steps := walk(); refs != 1 || steps < 10 {
		t.Errorf("the first walk found %d references in %d steps", refs, steps)
	}
	if refs, steps := walk(); refs != 1 || steps != 1 {
		t.Errorf("the second walk found %d references in %d steps", refs, steps)
	}
}

func TestSweepsKeepTheValuesOfRequestIDs(t *testing.T) {
	t.Parallel()
	s := sweptStore(t)
	s.stopUpkeep()
	var log []kv.Entry
	commit := func(ops ...kv.Op) {
		log = append(log, entry(view.Seq(len(log)+1), ops...))
		s.commit(1, log[len(log)-1])
	}
	// Each round leaves nothing but the IDs' values in the files before it.
	sweepThrice := func(when string) {
		for round := range 3 {
			for range 12 {
				s.commit(2, entry(s.Chain(2).Applied()+1, put("dsave", "", noise(round, saveBytes))))
			}
			must(t, s.sweep())
			s.Chain(1).walkSpan(t.Context(), engine.AllKeys, s.atOnce().walk, func(op kv.Op, ref blob.Ref) {
				if !s.blobs.Has(ref.File()) {
					t.Fatalf("sweep %d %s removed the value of %s", round, when, op.Key)
				}
			}, func() {})
			if !bytes.Equal(s.dump(1), stateAfter(log).Dump()) {
				t.Fatalf("sweep %d %s changed the data", round, when)
			}
		}
	}
	lookalike := s.blobs.Put([]byte("x"))
	commit(put("rfirst", "", lookalike))
	sweepThrice("of a new chain")
	commit(put("rlater", "", lookalike), put("tlater", "", lookalike))
	sweepThrice("after the IDs had been listed")

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	s.Store.sweep(ended, s.atOnce())
	sweepThrice("after one that was cut short")

	stream := s.snapshot(1)
	must(t, s.Chain(1).Drop())
	must(t, s.sweep())
	s.install(1, stream)
	sweepThrice("of a copy")
}

// A sweep that goes by the last one's count frees files a round later, and must lose nothing for that.
func TestSweepsThatFollowEachOtherCountOnce(t *testing.T) {
	t.Parallel()
	const saves = 200
	s, random := sweptStore(t), rand.New(rand.NewPCG(1, 2))
	s.stopUpkeep()
	log, counts := s.fill(1, 1, saves, saveBytes), 0
	plan := s.atOnce()
	plan.recent = true
	for range 30 {
		for range saves / 5 {
			seq := len(log) + 1
			log = append(log, entry(view.Seq(seq), put(fmt.Sprint("d", 1+random.IntN(saves)), "", noise(seq, saveBytes))))
			s.commit(1, log[seq-1])
		}
		if s.Store.sweep(t.Context(), plan) > 0 {
			counts++
		}
		if size := s.bytesUnder(blobDir); size > saves*saveBytes*7/4 {
			t.Fatalf("%d bytes of saves take %d", saves*saveBytes, size)
		}
	}
	if _, ok := s.wholeLog(1, log); !ok || counts > 10 {
		t.Errorf("%d sweeps of 30 had to count first; the saves are right: %v", counts, ok)
	}
}

// A backup can take hours. The files that are written meanwhile are nothing to it.
func TestASnapshotKeepsOnlyTheFilesThatItBeganWith(t *testing.T) {
	t.Parallel()
	const saves = 50
	s := sweptStore(t)
	log := s.fill(1, 1, saves, saveBytes)
	pinned := s.Chain(1).pin()
	for seq := range 10 * saves {
		s.commit(2, entry(view.Seq(seq+1), put(fmt.Sprint("d", seq%10), "", noise(seq, saveBytes))))
	}
	must(t, s.Chain(1).Drop())
	if must(t, s.sweep()); s.bytesUnder(blobDir) > 2*saves*saveBytes {
		t.Errorf("a snapshot of %d bytes keeps %d", saves*saveBytes, s.bytesUnder(blobDir))
	}
	var all kv.Batch
	must(t, pinned.chunks(func(puts kv.Batch) error { all = append(all, puts...); return nil }))
	if !bytes.Equal(all, stateAfter(log).Dump()) {
		t.Error("the snapshot lost its values")
	}
	pinned.close()
	if s.removeRetired(); s.bytesUnder(blobDir) > 20*saveBytes {
		t.Errorf("once it has ended, %d bytes are left", s.bytesUnder(blobDir))
	}
}

// stalledReads holds up the reads of blob files.
type stalledReads struct {
	reading, resume chan struct{}
	on              atomic.Bool
}

func (s *stalledReads) wrap(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") && s.on.CompareAndSwap(true, false) {
			close(s.reading)
			<-s.resume
		}
		return nil
	}))
}

// While a sweep waits for the disk, the chain goes on, and nothing that it does meanwhile is undone by the move.
func TestAMoveLosesToWhateverOvertakesIt(t *testing.T) {
	t.Parallel()
	for name, overtake := range map[string]func(s *testStore, next kv.Entry){
		"a write":      func(s *testStore, next kv.Entry) { s.commit(1, next) },
		"a write-back": func(s *testStore, next kv.Entry) { s.commit(1, next); s.Chain(1).writeBack() },
		"a copy": func(s *testStore, next kv.Entry) {
			source := open(t, testOptions(vfs.NewMem()))
			defer source.Close()
			source.commit(1, entry(1, put("d1", "", []byte("new"))))
			s.install(1, source.snapshot(1))
		},
	} {
		stall := &stalledReads{reading: make(chan struct{}), resume: make(chan struct{})}
		s := open(t, testOptions(stall.wrap(vfs.NewMem())))
		s.stopUpkeep()
		s.commit(1, entry(1, put("d1", "", noise(1, saveBytes)), put("d2", "", noise(2, saveBytes))), entry(2, put("d2", "", nil)))
		s.blobs.Finish()
		s.blobs.Flush()
		stall.on.Store(true)
		swept := make(chan error)
		go func() { swept <- s.sweep() }()
		<-stall.reading
		overtake(s, entry(3, put("d1", "", []byte("new"))))
		close(stall.resume)
		if must(t, <-swept); s.get(1, "d1", "") != "new" {
			t.Errorf("the move undid %s", name)
		}
		must(t, s.Close())
	}
}
