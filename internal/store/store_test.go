package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one with %q", err, text)
	}
}

func TestFolder(t *testing.T) {
	opts := testOptions(nil)
	opts.Dir = t.TempDir() + "/new/node"
	s := open(t, opts)
	must(t, s.Claim("blue", "n1"))
	s.commit(3, entry(1, put("dk", "", nil)))
	_, err := tryOpen(t, opts)
	wantError(t, err, "is in use")
	wantError(t, Quarantine(opts), "is in use")
	must(t, s.Close())

	for range 2 {
		must(t, Quarantine(opts))
		s = open(t, opts)
		if cluster, node := s.Identity(); cluster != "blue" || node != "n1" || len(s.Chains()) > 0 {
			t.Fatalf("after Quarantine: %s, %s, chains %v", cluster, node, s.Chains())
		}
		must(t, s.Claim("blue", "n1"))
		wantError(t, s.Claim("red", "n1"), "data of cluster blue")
		wantError(t, s.Claim("blue", "n2"), "data of node n1")
		must(t, s.Close())
	}

	must(t, identity{Format: 99}.save(opts.withDefaults()))
	_, err = tryOpen(t, opts)
	wantError(t, err, "is at format 99")
}

// fill commits the entries from..to, each with a key of its own.
func (s *testStore) fill(c view.ChainID, from, to, size int) (entries []kv.Entry) {
	for i := from; i <= to; i++ {
		entries = append(entries, entry(view.Seq(i), put(fmt.Sprint("d", i), "", noise(i, size))))
		s.commit(c, entries[len(entries)-1])
	}
	return entries
}

func TestBadSnapshotsAreRefused(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	s.fill(1, 1, 3, 20)
	stream := s.snapshot(1)
	refuse := func(c view.ChainID, what string, bad []byte) {
		if _, err := s.Chain(c).ReceiveSnapshot(bytes.NewReader(bad), nil); !errors.Is(err, snapshot.ErrBad) || errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: got %v", what, err)
		}
	}
	refuse(2, "another chain's", stream)
	for i := range stream {
		refuse(1, fmt.Sprint("cut at ", i), stream[:i])
		flipped := bytes.Clone(stream)
		flipped[i] ^= 0x10
		refuse(1, fmt.Sprint("flipped at ", i), flipped)
	}
	if left, _ := s.opts.FS.List(s.opts.path(dataDir, incomingDir)); len(left) > 0 {
		t.Fatalf("left behind: %v", left)
	}
}

func TestASnapshotsChunksEndInsideKeys(t *testing.T) {
	t.Parallel()
	e := entry(1)
	for i := range 4 * snapshot.ChunkBytes / 1000 {
		e.Effects.Add(put([]string{fmt.Sprint("d", i/21), "dlarge", "r"}[i%3], fmt.Sprint(i), noise(i, 1000)))
	}
	source, learner := roomyStore(t, vfs.NewMem()), roomyStore(t, vfs.NewMem())
	source.commit(1, e)
	learner.install(1, source.snapshot(1))
	if !bytes.Equal(learner.dump(1), stateAfter([]kv.Entry{e}).Dump()) {
		t.Fatal("the copy differs")
	}
}

// onWrite runs a function before its first write.
type onWrite struct {
	io.Writer
	once sync.Once
	run  func()
}

func (w *onWrite) Write(p []byte) (int, error) {
	w.once.Do(w.run)
	return w.Writer.Write(p)
}

func TestSnapshotHoldsTheLogWithinABound(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.LogBytes = 1 << 20
	source, learner := open(t, opts), open(t, testOptions(vfs.NewMem()))
	defer source.Close()
	defer learner.Close()
	source.fill(1, 1, 100, 16<<10)
	if source.Chain(1).Entries(1, 0) != nil || source.Chain(1).Entries(60, 0) == nil {
		t.Fatal("the log does not keep about LogBytes")
	}

	var stream bytes.Buffer
	must(t, source.Chain(1).WriteSnapshot(&onWrite{Writer: &stream, run: func() { source.fill(1, 101, 220, 16<<10) }}))
	learner.install(1, stream.Bytes())
	learner.commit(1, source.Chain(1).Entries(101, 1<<30)...)
	wantAt, want := digestNow(t, source.Chain(1))
	if at, got := digestNow(t, learner.Chain(1)); at != wantAt || got != want {
		t.Fatalf("the learner is at %v with %x, the source at %v with %x", at, got, wantAt, want)
	}

	source.fill(1, 221, 500, 16<<10)
	if source.Chain(1).Entries(101, 0) != nil {
		t.Fatal("a snapshot holds the log without bound")
	}
}

func TestSnapshotOutlastsTheReplacingOfItsChain(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	s.fill(1, 1, 3, 20)
	must(t, s.flush())
	want := s.snapshot(1)
	var got bytes.Buffer
	must(t, s.Chain(1).WriteSnapshot(&onWrite{Writer: &got, run: func() {
		must(t, s.Chain(1).Drop())
		must(t, s.flush())
	}}))
	if !bytes.Equal(got.Bytes(), want) {
		t.Fatal("the snapshot is not of the state that it began with")
	}
}

func digestNow(t *testing.T, c *Chain) (view.Position, [32]byte) {
	t.Helper()
	position, sum, err := c.DigestAt(t.Context(), c.Applied())
	must(t, err)
	return position, sum
}

func TestDigestAt(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	entries := s.fill(1, 1, 2, 20)
	_, want := digestNow(t, s.Chain(1))
	if _, got, err := s.Chain(1).DigestAt(t.Context(), 2); err != nil || got != want {
		t.Fatalf("on an idle chain: %x, %v", got, err)
	}
	entries = slices.Concat(entries, s.fill(1, 3, 4, 20))
	if _, later := digestNow(t, s.Chain(1)); later == want {
		t.Fatal("different states have one digest")
	}
	if _, _, err := s.Chain(1).DigestAt(t.Context(), 2); !errors.Is(err, ErrPassed) {
		t.Fatalf("behind the chain: %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := s.Chain(1).DigestAt(ended, 9); !errors.Is(err, context.Canceled) {
		t.Fatalf("cancelled: %v", err)
	}

	// Chain 2 passes the entry in the middle of one Apply.
	request := s.Chain(2).requestDigest(2)
	s.commit(2, entries...)
	if at, got, err := s.Chain(2).awaitDigest(t.Context(), request, s.digests); err != nil || at.Seq != 2 || got != want {
		t.Fatalf("on a busy chain: %v, %x, %v", at, got, err)
	}
}

// TestReadsSeeWholeEntries has every entry write its Seq to two fields of each
// of three keys: one small, one large, and one that it clears first.
func TestReadsSeeWholeEntries(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	keys := []string{"dsmall", "dlarge", "dcleared"}
	const last = 1000
	var readers sync.WaitGroup
	for _, together := range [][][]byte{nil, nil, bytes.Fields([]byte(strings.Join(keys, " ")))} {
		readers.Go(func() {
			for floor := view.Seq(0); floor < last && !t.Failed(); {
				s.await(func() bool { return s.synced[1] > uint64(floor) })
				s.update(func() { floor = max(floor, s.applied[1]) })
				r := s.Chain(1).Read(together...)
				seen := map[string]string{}
				for _, field := range []string{"a", "b"} {
					for _, key := range keys {
						value, _ := r.Get([]byte(key), []byte(field))
						if together != nil {
							key = "all"
						}
						if before, ok := seen[key]; ok && before != string(value) || floor > 0 && string(value) < fmt.Sprintf("%05d", floor) {
							t.Errorf("%s is %q after %q, with %d applied", key, value, before, floor)
						}
						seen[key] = string(value)
					}
				}
				r.Close()
			}
		})
	}
	for seq := view.Seq(1); seq <= last; seq++ {
		ops := []kv.Op{{Kind: kv.Clear, Key: []byte("dcleared")}}
		if seq == 1 {
			ops = append(ops, asRows("dlarge")...)
		}
		for _, key := range keys {
			ops = append(ops, put(key, "a", fmt.Appendf(nil, "%05d", seq)), put(key, "b", fmt.Appendf(nil, "%05d", seq)))
		}
		s.commit(1, entry(seq, ops...))
	}
	must(t, s.append(1))
	readers.Wait()
}

// One DEL can clear gigabytes. What it costs a replica must follow the size of the entry, not that of the data.
func TestClearingKeysCostsLittleWhateverTheyHold(t *testing.T) {
	opts := testOptions(nil) // MemFS is slow with so much data.
	opts.Dir = t.TempDir()
	s := open(t, opts)
	defer s.Close()
	const keys, members = 200, 255
	var clears []kv.Op
	for k := range keys {
		var puts []kv.Op
		for m := range members {
			puts = append(puts, put(fmt.Sprint("d", k), string(noise(k*members+m, 1<<10)), nil))
		}
		s.commit(1, entry(view.Seq(k+1), puts...))
		clears = append(clears, kv.Op{Kind: kv.Clear, Key: puts[0].Key})
	}
	must(t, s.flush())

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.commit(1, entry(keys+1, clears...))
	left := s.dump(1)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; len(left) > 0 || used > keys*members<<10/4 {
		t.Fatalf("clearing took %d MB of memory, and left %d bytes", used>>20, len(left))
	}
}

// A pipeline's reads are admitted together and run one after another, so only the store keeps them in order.
func TestAReadShowsAllOfAnEntryThatAnEarlierReadShowed(t *testing.T) {
	s := roomyStore(t, vfs.NewMem())
	get := func(key string) []byte {
		r := s.Chain(1).Peek([]byte(key))
		if r.Missed() || rand.N(2) == 0 {
			r.Close()
			r = s.Chain(1).Read([]byte(key))
		}
		defer r.Close()
		value, _ := r.Get([]byte(key), nil)
		return bytes.Clone(value)
	}
	var done atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !done.Load() {
			if first, second := get("da"), get("dz"); bytes.Compare(second, first) < 0 {
				t.Errorf("one key showed entry %s, and then another showed entry %s", first, second)
				return
			}
		}
	})
	for seq := view.Seq(1); seq <= 200; seq++ {
		value := fmt.Appendf(nil, "%03d", seq)
		s.commit(1, entry(seq, append(bulk("dm", 16<<10), put("da", "", value), put("dz", "", value))...))
	}
	done.Store(true)
	reader.Wait()
}

func TestDataIsNeverTakenForAnotherClusters(t *testing.T) {
	folderOf := func(cluster string) Options {
		opts := testOptions(nil)
		opts.Dir = t.TempDir()
		s := open(t, opts)
		must(t, s.Claim(cluster, "n1"))
		s.commit(3, entry(1, put("dk", "", nil)))
		must(t, s.Close())
		return opts
	}
	blue, red := folderOf("blue"), folderOf("red")
	must(t, os.RemoveAll(red.Dir+"/data"))
	must(t, os.CopyFS(red.Dir+"/data", os.DirFS(blue.Dir+"/data")))
	_, err := tryOpen(t, red)
	wantError(t, err, "holds data of cluster blue")

	must(t, os.Remove(red.Dir+"/identity.json"))
	s := open(t, red)
	wantError(t, s.Claim("red", "n1"), "holds data of cluster blue")
	must(t, s.Close())

	// An earlier release left no label in the data. It gets one, but only from the folder's own identity.
	must(t, os.Remove(blue.Dir+"/data/cluster.json"))
	must(t, open(t, blue).Close())
	must(t, os.Remove(blue.Dir+"/data/cluster.json"))
	must(t, os.Remove(blue.Dir+"/identity.json"))
	_, err = tryOpen(t, blue)
	wantError(t, err, "says of which cluster")
}

func TestAReadThatNoWriteWouldShowToHangIsNoticed(t *testing.T) {
	s := storeWith(t, []kv.Entry{entry(1)})
	s.stopUpkeep()
	r := s.Chain(1).Read()
	got := [3]bool{s.OnlyRead(), s.OnlyRead()}
	r.Close()
	if got[2] = s.OnlyRead(); got != [3]bool{false, true, false} {
		t.Errorf("after a write, amid a read and after that, it says %v", got)
	}
}
