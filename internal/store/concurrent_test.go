package store

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

const pollPeriod = 100 * time.Microsecond

var histories = flag.Int("histories", 1, "how many histories TestConcurrentUse tries with each size of cache")

// TestConcurrentUse applies a random history to two chains, while they are read, written back, warmed,
// copied and replaced, and the power is cut. Every read must equal kv.Memory at some position between
// its start and its end. The history follows from the seed, but the order of the goroutines does not.
func TestConcurrentUse(t *testing.T) {
	t.Parallel()
	// These hold no key, a few, most, and all. Only the last two have room for a large key.
	for _, cacheBytes := range []int64{16 << 10, 96 << 10, 512 << 10, 16 << 20} {
		for i := range *histories {
			t.Run(fmt.Sprintf("cache=%d/seed=%d", cacheBytes, i), func(t *testing.T) {
				t.Parallel()
				const lives, entriesEach = 3, 80
				seed := uint64(cacheBytes) + uint64(i)
				chains := []*history{newHistory(1, seed, lives*entriesEach), newHistory(2, seed, lives*entriesEach)}
				disk := vfs.NewCrashableMem()
				for life := 1; life <= lives && !t.Failed(); life++ {
					disk = liveUntilCut(t, disk, cacheBytes, chains, life*entriesEach)
				}
			})
		}
	}
}

// history is a chain's whole log, known in advance, and how far a store has come with it.
type history struct {
	id     view.ChainID
	log    []kv.Entry
	states []*kv.Memory // after so many entries

	synced            atomic.Int64
	applied, applying atomic.Int64 // what a read must show at least, and may at most
	installs          atomic.Int64 // odd during one
	saved             atomic.Pointer[savedChain]
}

// The long ones of historyKeys are in groups, which a miss fetches whole.
var historyKeys = bytes.Fields([]byte("c d d0 d1 d2 dAAAA3 dAAAA4 dAAAA5 dAAAA6 dAAAB7 dAAAB8 dAAAC9 r0 r1 t0 t1 t2 t3"))

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), 0)) }

func newHistory(id view.ChainID, seed uint64, entries int) *history {
	h, random := &history{id: id, states: []*kv.Memory{kv.NewMemory()}}, rand.New(rand.NewPCG(seed, uint64(id)))
	for seq := 1; seq <= entries; seq++ {
		var ops []kv.Op
		for range random.IntN(6) {
			ops = append(ops, randomOps(random, seq)...)
		}
		state := h.states[seq-1].Clone()
		h.log, h.states = append(h.log, entry(view.Seq(seq), ops...)), append(h.states, state)
		state.Apply(h.log[seq-1].Effects)
	}
	return h
}

// randomOps changes one key. Keys pass the limit of a small key, and come back, and vanish in each way.
func randomOps(random *rand.Rand, seq int) (ops []kv.Op) {
	const fields = 36 // of the largest small value, they are just too many for a small key
	key, field := pick(random, historyKeys...), fmt.Sprint(random.IntN(pick(random, 3, fields)))
	switch n := random.IntN(200); {
	case n < 110:
		return []kv.Op{put(string(key), field, noise(seq, pick(random, 0, 4, 4, 4, 100, blob.MaxInline)))}
	case n < 118:
		return []kv.Op{put(string(key), field, noise(seq, pick(random, blob.MaxInline+1, 1500)))}
	case n < 150:
		return []kv.Op{{Kind: kv.Delete, Key: key, Field: []byte(field)}}
	case n < 165:
		return []kv.Op{{Kind: kv.Clear, Key: key}}
	case n < 173:
		return []kv.Op{{Kind: kv.Forget, Key: pick(random, append(historyKeys[12:], []byte("u"))...)}}
	case n < 174: // It fills a batch, and so splits the write-back at this key.
		return bulk(string(key), 1<<20)
	case n < 187:
		size := pick(random, 4, 4, 900, blob.MaxInline)
		for i := range fields {
			ops = append(ops, put(string(key), fmt.Sprint(i), noise(seq, size)))
		}
	default:
		for i := random.IntN(2); i < fields; i++ {
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: key, Field: fmt.Append(nil, i)})
		}
	}
	return ops
}

// liveUntilCut opens the disk, checks it, and goes on up to an entry. It returns what a power cut on the way left.
func liveUntilCut(t *testing.T, disk *vfs.MemFS, cacheBytes int64, chains []*history, upTo int) (left *vfs.MemFS) {
	var cutting sync.Mutex
	opts := testOptions(steadyLinks{disk, &cutting})
	opts.CacheBytes, opts.LogBytes = cacheBytes, 512<<10
	s := open(t, opts)
	defer func() { must(t, s.Close()) }()
	for _, h := range chains {
		h.checkRecovery(t, s)
	}

	ctx, stop := context.WithCancel(t.Context())
	var writers, others sync.WaitGroup
	repeat := func(step func(*rand.Rand)) {
		others.Go(func() {
			for random := newRandom(); ctx.Err() == nil && !t.Failed(); runtime.Gosched() {
				step(random)
			}
		})
	}
	for _, h := range chains {
		writers.Go(func() { h.write(t, s, upTo) })
		repeat(func(random *rand.Rand) { h.checkRead(ctx, t, s.Chain(h.id), random) })
		repeat(func(random *rand.Rand) { h.checkRead(ctx, t, s.Chain(h.id), random) })
		repeat(func(random *rand.Rand) { h.checkHead(ctx, t, s.Chain(h.id), random) })
		repeat(func(random *rand.Rand) { h.meddle(ctx, t, s, random) })
	}

	// An install may take a chain back, so the cut waits for a moment when none is under way.
	synced := make([]int64, len(chains))
	for cutAt := int64(upTo - rand.N(20)); left == nil && !t.Failed(); time.Sleep(pollPeriod) {
		if chains[0].synced.Load() < cutAt {
			continue
		}
		installs := chains[0].installs.Load() | chains[1].installs.Load()<<32
		for i, h := range chains {
			synced[i] = h.synced.Load()
		}
		cutting.Lock()
		left = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rand.N(3), RNG: newRandom()})
		cutting.Unlock()
		if installs&(1|1<<32) != 0 || installs != chains[0].installs.Load()|chains[1].installs.Load()<<32 {
			left = nil
		}
	}
	writers.Wait()
	stop()
	others.Wait()
	s.stopUpkeep() // The values that it moves are changes too, and the store must be at rest.
	for i, h := range chains {
		if got := s.dump(h.id); !t.Failed() && !bytes.Equal(got, h.states[upTo].Dump()) {
			t.Errorf("chain %d differs from the model at rest", h.id)
		}
		h.synced.Store(synced[i])
	}
	if pending := s.writeBacks.bytes.Load(); pending != 0 {
		t.Errorf("%d bytes of changes are counted after a write-back", pending)
	}
	return left
}

// checkRecovery reads only some keys, and lists none, so that others stay cold and their changes in memory.
func (h *history) checkRecovery(t *testing.T, s *testStore) {
	at, unapplied := s.Chain(h.id).Recover()
	logged := int(at.Seq) + len(unapplied)
	if logged < int(h.synced.Load()) || !slices.EqualFunc(unapplied, h.log[at.Seq:logged], sameEntry) {
		t.Fatalf("chain %d had synced %d entries, and has %d and %d more", h.id, h.synced.Load(), at.Seq, len(unapplied))
	}
	r := s.Chain(h.id).Read()
	defer r.Close()
	for _, key := range historyKeys {
		if rand.N(2) == 0 && observe(r, key, nil) != observe(h.states[at.Seq], key, nil) {
			t.Fatalf("chain %d recovered at %d with a wrong %q", h.id, at.Seq, key)
		}
	}
	h.setPosition(int64(at.Seq))
}

func (h *history) setPosition(seq int64) {
	h.synced.Store(seq)
	h.applied.Store(seq)
	h.applying.Store(seq)
}

func (h *history) write(t *testing.T, s *testStore, upTo int) {
	for random := newRandom(); int(h.applied.Load()) < upTo && !t.Failed(); {
		from := int(h.applied.Load())
		to := min(from+1+random.IntN(3), upTo)
		if err := s.append(h.id, h.log[from:to]...); err != nil {
			t.Error(err)
			return
		}
		h.synced.Store(int64(to))
		h.applying.Store(int64(to))
		s.Chain(h.id).Apply(h.log[from:to])
		h.applied.Store(int64(to))

		if saved := h.saved.Load(); saved != nil && len(saved.log) <= upTo && random.IntN(60) == 0 {
			h.installs.Add(1)
			s.install(h.id, saved.stream)
			h.setPosition(int64(len(saved.log)))
			h.installs.Add(1)
		}
	}
}

// window is the positions that something may show, from its start until end is called.
type window struct {
	*history
	installs, from, to int64
}

func (h *history) begin() *window {
	return &window{history: h, installs: h.installs.Load(), from: h.applied.Load()}
}

func (w *window) end() { w.to = w.applying.Load() }

// allows reports whether any state in the window matches. Nothing is promised to a read that overlaps an install.
func (w *window) allows(match func(*kv.Memory) bool) bool {
	return w.installs%2 == 1 || w.installs != w.history.installs.Load() || slices.ContainsFunc(w.states[w.from:w.to+1], match)
}

// await returns after some more entries have been applied.
func (h *history) await(ctx context.Context, entries int) {
	for from := h.applied.Load(); max(h.applied.Load()-from, from-h.applied.Load()) < int64(entries) && ctx.Err() == nil; {
		time.Sleep(pollPeriod)
	}
}

// checkRead reads some keys, each at an instant of its own or all at one.
// It may dawdle, so that what it then reads from the tables, and offers to the caches, is old.
func (h *history) checkRead(ctx context.Context, t *testing.T, c *Chain, random *rand.Rand) {
	keys := make([][]byte, pick(random, 1, 1, 2, 3, 12))
	for i := range keys {
		keys[i] = pick(random, historyKeys...)
	}
	field, together := fmt.Append(nil, random.IntN(10)), pick(random, nil, keys)
	w := h.begin()
	r := pick(random, c.Read, c.Peek)(together...)
	defer r.Close()
	if len(together) < 2 {
		for _, key := range keys {
			r.Get(key, field)
		}
	}
	w.end()
	if random.IntN(30) == 0 {
		h.await(ctx, random.IntN(8))
	}

	got := map[string]uint32{}
	for _, key := range keys {
		got[string(key)] = observe(r, key, field)
	}
	groups := slices.Chunk(keys, max(len(together), 1))
	for group := range groups {
		if !r.Missed() && !w.allows(func(state *kv.Memory) bool {
			return !slices.ContainsFunc(group, func(key []byte) bool { return observe(state, key, field) != got[string(key)] })
		}) {
			t.Errorf("chain %d showed %q as at no position from %d to %d", h.id, group, w.from, w.to)
		}
	}
}

// checkHead reads as a head's write does: an Underlay, under the next entries. However many of those are applied meanwhile,
// it must see just the state after the last.
func (h *history) checkHead(ctx context.Context, t *testing.T, c *Chain, random *rand.Rand) {
	w := h.begin()
	last, forgets := min(w.from+random.Int64N(12), int64(len(h.log))), false
	var overlay kv.Overlay
	for _, e := range h.log[w.from:last] {
		overlay.Add(e.Seq, e.Effects)
		for op := range e.Effects.Ops() {
			forgets = forgets || op.Kind == kv.Forget
		}
	}
	under := c.Underlay()
	defer under.Close()
	state, want := overlay.Over(under), h.states[last]
	var wrong []string
	var values, wanted [][]byte
	for range pick(random, 3, 40) {
		key, field := pick(random, historyKeys...), fmt.Append(nil, random.IntN(pick(random, 3, 36)))
		if forgets && key[0] == kv.SpaceTimed { // An overlay ignores a Forget.
			continue
		}
		value, found := state.Get(key, field)
		right, exists := want.Get(key, field)
		values, wanted = append(values, value), append(wanted, right)
		if found != exists || fmt.Sprint(state.FirstByte(key, field)) != fmt.Sprint(want.FirstByte(key, field)) ||
			random.IntN(20) == 0 && observe(state, key, field) != observe(want, key, field) {
			wrong = append(wrong, fmt.Sprintf("%s/%s", key, field))
		}
		if random.IntN(200) == 0 {
			h.await(ctx, 1)
		}
	}
	same := len(wrong) == 0 && slices.EqualFunc(values, wanted, bytes.Equal) // They must have outlasted the later calls.
	if w.end(); w.to <= last && !w.allows(func(*kv.Memory) bool { return same }) {
		t.Errorf("chain %d, with entries %d to %d laid over it, showed other values; fields that differed at once: %q", h.id, w.from+1, last, wrong)
	}
}

// observe sums up one field of a key, all of its fields, and a few from that one on.
func observe(r kv.Reader, key, field []byte) (sum uint32) {
	add := func(name, value []byte) bool {
		sum = crc32.Update(crc32.Update(sum+1, crc32.IEEETable, name)+1, crc32.IEEETable, value)
		return true
	}
	value, found := r.Get(key, field)
	r.Fields(key, nil, add)
	left := 3
	r.Fields(key, field, func(name, value []byte) bool { left--; return add(name, value) && left > 0 })
	if found {
		add(field, value) // It must have outlasted the other calls.
	}
	return sum
}

// meddle does one of the things that go on beside reads and writes.
func (h *history) meddle(ctx context.Context, t *testing.T, s *testStore, random *rand.Rand) {
	h.await(ctx, random.IntN(6))
	c, w := s.Chain(h.id), h.begin()
	switch random.IntN(12) {
	default:
		c.writeBack()
	case 0:
		s.engine.Flush() // perhaps amid a write-back
	case 1:
		s.Warm(ctx)
	case 5, 6:
		plan := s.atOnce()
		plan.recent = random.IntN(2) == 0
		s.Store.sweep(ctx, plan)
	case 2, 3:
		r, from := c.Read(), pick(random, historyKeys...)
		got := keysFrom(r, from)
		r.Close()
		if w.end(); !w.allows(func(state *kv.Memory) bool { return slices.Equal(got, keysFrom(state, from)) }) {
			t.Errorf("chain %d listed %q from %q, as at no position from %d to %d", h.id, got, from, w.from, w.to)
		}
	case 4:
		stream, got := s.snapshot(h.id), kv.Batch{}
		at, err := snapshot.Scan(bytes.NewReader(stream), h.id, func(puts kv.Batch) error { got = append(got, puts...); return nil })
		want := h.states[at.Seq]
		if w.end(); err != nil || !bytes.Equal(got, want.Dump()) || !w.allows(func(state *kv.Memory) bool { return state == want }) {
			t.Errorf("chain %d gave a wrong snapshot at %d, between %d and %d: %v", h.id, at.Seq, w.from, w.to, err)
		}
		h.saved.Store(&savedChain{h.id, h.log[:at.Seq], stream})
	}
}
