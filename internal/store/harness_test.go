package store

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

// TestMain keeps the default run short under the race detector. `make test-long` asks for more.
func TestMain(m *testing.M) {
	if os.Getenv("RAPID_CHECKS") == "" {
		flag.Set("rapid.checks", "30") // The command line is parsed later, and overrules it.
	}
	m.Run()
}

// fataler is what testing.T and rapid.T share.
type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// testStore is a Store whose events can be waited for.
type testStore struct {
	*Store
	t fataler

	mu      sync.Mutex
	changed sync.Cond
	ticket  uint64
	synced  map[view.ChainID]uint64
	applied map[view.ChainID]view.Seq
	failure error
}

func testOptions(disk vfs.FS) Options {
	return Options{Dir: "node", FS: disk, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
}

// quickGrowth turns each WriteAt that a Write could do into one. MemFS's WriteAt
// grows a file byte by byte, which took much of these tests' time under the race detector.
type quickGrowth struct{ vfs.FS }

func (fs quickGrowth) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return &quickFile{File: f}, err
}

type quickFile struct {
	vfs.File
	written int64
}

func (f *quickFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset != f.written {
		return f.File.WriteAt(p, offset)
	}
	f.written += int64(len(p))
	return f.Write(bytes.Clone(p)) // MemFS may scribble on what Write is given.
}

// tryOpen returns Open's error, or the failure that it reported.
func tryOpen(t fataler, opts Options) (*testStore, error) {
	s := &testStore{t: t, synced: map[view.ChainID]uint64{}, applied: map[view.ChainID]view.Seq{}}
	s.changed.L, opts.Events = &s.mu, s
	if opts.FS != nil {
		opts.FS = quickGrowth{opts.FS}
	}
	var err error
	if failure := s.try(func() { s.Store, err = Open(opts) }); failure != nil {
		return nil, failure
	}
	return s, err
}

func open(t fataler, opts Options) *testStore {
	t.Helper()
	s, err := tryOpen(t, opts)
	must(t, err)
	return s
}

func (s *testStore) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Broadcast()
}

func (s *testStore) Synced(c view.ChainID, ticket uint64) { s.update(func() { s.synced[c] = ticket }) }

func (s *testStore) Failed(err error) {
	s.update(func() { s.failure = err })
	select {}
}

// await returns once done is true, or with the store's failure.
func (s *testStore) await(done func() bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !done() {
		if s.failure != nil {
			return s.failure
		}
		s.changed.Wait()
	}
	return nil
}

// try runs something that may end in Failed, and so never return.
func (s *testStore) try(run func()) error {
	done := false
	go func() {
		run()
		s.update(func() { done = true })
	}()
	return s.await(func() bool { return done })
}

func (s *testStore) append(c view.ChainID, entries ...kv.Entry) error {
	var ticket uint64
	s.update(func() { s.ticket++; ticket = s.ticket })
	s.Chain(c).Append(entries, ticket)
	return s.await(func() bool { return s.synced[c] >= ticket })
}

func (s *testStore) apply(c view.ChainID, entries ...kv.Entry) error {
	return s.try(func() {
		s.Chain(c).Apply(entries)
		s.update(func() { s.applied[c] = entries[len(entries)-1].Seq })
	})
}

// commit logs and applies entries.
func (s *testStore) commit(c view.ChainID, entries ...kv.Entry) {
	s.t.Helper()
	must(s.t, s.append(c, entries...))
	must(s.t, s.apply(c, entries...))
}

func (s *testStore) snapshot(c view.ChainID) []byte {
	var stream bytes.Buffer
	must(s.t, s.Chain(c).WriteSnapshot(&stream))
	return stream.Bytes()
}

func (s *testStore) install(c view.ChainID, stream []byte) {
	snapshot, err := s.Chain(c).ReceiveSnapshot(bytes.NewReader(stream), nil)
	must(s.t, err)
	must(s.t, s.Chain(c).Install(snapshot))
}

func (s *testStore) dump(c view.ChainID, together ...[]byte) kv.Batch {
	r := s.Chain(c).Read(together...)
	defer r.Close()
	var keys [][]byte
	for _, space := range []byte{kv.SpaceChain, kv.SpaceData, kv.SpaceReceipt, kv.SpaceTimed} {
		r.Keys([]byte{space}, func(key []byte) bool {
			keys = append(keys, bytes.Clone(key))
			return true
		})
	}
	var all kv.Batch
	for _, key := range keys {
		r.Fields(key, nil, func(field, value []byte) bool {
			all.Add(kv.Op{Kind: kv.Put, Key: key, Field: field, Value: value})
			return true
		})
	}
	return all
}

// entry returns an entry of view 1.
func entry(seq view.Seq, ops ...kv.Op) kv.Entry {
	e := kv.Entry{Position: view.Position{View: 1, Seq: seq}, PrevView: view.Number(min(seq-1, 1))}
	for _, op := range ops {
		e.Effects.Add(op)
	}
	return e
}

func put(key, field string, value []byte) kv.Op {
	return kv.Op{Kind: kv.Put, Key: []byte(key), Field: []byte(field), Value: value}
}

// noise returns incompressible bytes that depend only on the arguments.
func noise(seed, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b)
	return b
}

func stateAfter(entries []kv.Entry) *kv.Memory {
	state := kv.NewMemory()
	for _, e := range entries {
		state.Apply(e.Effects)
	}
	return state
}

func sameEntry(a, b kv.Entry) bool {
	return a.Position == b.Position && a.PrevView == b.PrevView && bytes.Equal(a.Effects, b.Effects)
}

func (s *testStore) flush() error { return s.try(s.Store.flush) }

func (s *testStore) sweep() error {
	return s.try(func() { s.Store.sweep(context.Background(), s.atOnce()) })
}

// atOnce plans a sweep that does not pace itself.
func (s *testStore) atOnce() sweepPlan {
	unlimited := pacer.Fixed(pacer.Unlimited)
	return sweepPlan{garbage: maxGarbage, maxMove: math.MaxInt64, walk: s.pacer.Stream(unlimited),
		moveRate: func(int64) pacer.Rate { return unlimited }}
}

// bulk puts at least so many bytes in a key, in values that are too short for a blob file.
func bulk(key string, size int) (ops []kv.Op) {
	for i := 0; i < size; i += blob.MaxInline {
		ops = append(ops, put(key, fmt.Sprint("bulk", i), make([]byte, blob.MaxInline)))
	}
	return ops
}

// asRows makes a key too large to be small.
func asRows(key string) []kv.Op { return bulk(key, record.MaxSmallBytes) }
