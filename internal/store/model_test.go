package store

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// TestAgainstModel drives a store with random logs, snapshots and power cuts,
// and compares it with kv.Memory after every step.
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &model{disk: newNamesFS(), chains: map[view.ChainID]*modelChain{}}
		m.logBytes = rapid.SampledFrom([]int64{64 << 10, 8 << 20}).Draw(t, "logBytes")
		m.cacheBytes = rapid.SampledFrom([]int64{64 << 10, 16 << 20}).Draw(t, "cacheBytes")
		m.openBlobs = rapid.SampledFrom([]int{1, 64}).Draw(t, "openBlobs")
		m.shares = rapid.Bool().Draw(t, "shares")
		for _, id := range modelChains {
			m.chains[id] = &modelChain{}
		}
		m.open(t)
		t.Repeat(rapid.StateMachineActions(m))
		m.CheckAll(t)
		must(t, m.store.Close())
	})
}

var modelChains = []view.ChainID{0, 255, 256}

type model struct {
	disk       *namesFS
	shares     bool // its segments with the blob files
	logBytes   int64
	cacheBytes int64
	openBlobs  int
	store      *testStore
	chains     map[view.ChainID]*modelChain
	views      view.Number
	saved      []savedChain
}

type modelChain struct {
	log       []kv.Entry // from Seq 1
	installed int        // how many of them came in a snapshot
	applied   int
	committed int // the most that were ever applied
}

type savedChain struct {
	id     view.ChainID
	log    []kv.Entry
	stream []byte
}

func (c *modelChain) position(n int) view.Position {
	if n == 0 {
		return view.Position{}
	}
	return c.log[n-1].Position
}

var (
	// The names are short and full of the bytes that the key encoding treats specially.
	nameGen = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 2)
	keyGen  = rapid.Custom(func(t *rapid.T) []byte {
		// The long starts are groups, which a miss fetches whole.
		start := rapid.SampledFrom([]string{"d", "d\x00\x00\x00\xff", "d\x00\x00\x01\x00", "d\xff\xff\xff\xff", "t", "c", "r"}).Draw(t, "start")
		return append([]byte(start), nameGen.Draw(t, "name")...)
	})
	effectsGen = rapid.Custom(func(t *rapid.T) (effects kv.Batch) {
		for range rapid.IntRange(0, 5).Draw(t, "ops") {
			op := kv.Op{Key: keyGen.Draw(t, "key"), Field: nameGen.Draw(t, "field")}
			op.Kind = rapid.SampledFrom([]kv.Kind{kv.Put, kv.Put, kv.Put, kv.Delete, kv.Clear, kv.Forget}).Draw(t, "kind")
			if op.Kind == kv.Put {
				op.Value = noise(rapid.IntRange(0, 99).Draw(t, "seed"), rapid.SampledFrom([]int{0, 3, 8, 2000, 20000}).Draw(t, "size"))
				if rapid.IntRange(0, 40).Draw(t, "many") == 20 {
					for i := range 1000 {
						effects.Add(put(string(op.Key), fmt.Sprint(i), make([]byte, len(op.Value)%97)))
					}
				}
			}
			effects.Add(op)
		}
		return effects
	})
)

func (m *model) open(t *rapid.T) {
	opts := testOptions(m.disk)
	opts.LogBytes, opts.CacheBytes, opts.openBlobs = m.logBytes, m.cacheBytes, m.openBlobs
	if m.store = open(t, opts); m.shares {
		m.Upgrade(t)
	}
}

func (m *model) draw(t *rapid.T) (view.ChainID, *modelChain) {
	id := rapid.SampledFrom(modelChains).Draw(t, "chain")
	return id, m.chains[id]
}

// extend logs new entries after the first keep.
func (m *model) extend(t *rapid.T, id view.ChainID, keep int) {
	c := m.chains[id]
	c.log = slices.Clone(c.log[:keep])
	m.views++
	for _, effects := range rapid.SliceOfN(effectsGen, 1, 4).Draw(t, "effects") {
		prev := c.position(len(c.log))
		c.log = append(c.log, kv.Entry{Position: view.Position{View: m.views, Seq: prev.Seq + 1}, PrevView: prev.View, Time: kv.Timestamp(prev.Seq) << 32, Effects: effects})
	}
	if m.shares {
		m.store.urgeSharing()
	}
	must(t, m.store.append(id, c.log[keep:]...))
}

func (m *model) applyUpTo(t *rapid.T, id view.ChainID, n int) {
	if c := m.chains[id]; n > c.applied {
		must(t, m.store.apply(id, c.log[c.applied:n]...))
		c.applied, c.committed = n, max(n, c.committed)
	}
}

func (m *model) Append(t *rapid.T) {
	id, c := m.draw(t)
	m.extend(t, id, rapid.IntRange(c.committed, len(c.log)).Draw(t, "keep"))
}

func (m *model) Apply(t *rapid.T) {
	id, c := m.draw(t)
	m.applyUpTo(t, id, rapid.IntRange(c.applied, len(c.log)).Draw(t, "upTo"))
}

func (m *model) Commit(t *rapid.T) {
	id, c := m.draw(t)
	for range rapid.IntRange(1, 3).Draw(t, "times") {
		m.extend(t, id, len(c.log))
		m.applyUpTo(t, id, len(c.log))
	}
}

func (m *model) Flush(t *rapid.T) { must(t, m.store.flush()) }

func (m *model) Sweep(t *rapid.T) { must(t, m.store.sweep()) }

func (m *model) Upgrade(t *rapid.T) { must(t, m.store.RequireFormat(format.Known.Newest)) }

func (m *model) Warm(*rapid.T) { m.store.Warm(context.Background()) }

func (m *model) Save(t *rapid.T) {
	id, c := m.draw(t)
	m.saved = append(m.saved, savedChain{id, c.log[:c.applied], m.store.snapshot(id)})
}

func (m *model) Replace(t *rapid.T) {
	var saved savedChain
	if i := rapid.IntRange(0, len(m.saved)).Draw(t, "saved"); i < len(m.saved) {
		saved = m.saved[i]
		m.store.install(saved.id, saved.stream)
	} else {
		saved.id, _ = m.draw(t)
		must(t, m.store.Chain(saved.id).Drop())
	}
	n := len(saved.log)
	m.chains[saved.id] = &modelChain{log: saved.log, installed: n, applied: n, committed: n}
}

func (m *model) CutPower(t *rapid.T) {
	kept := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "kept")
	m.disk = m.disk.afterPowerCut(kept, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
	must(t, m.store.Close())
	m.open(t)
	for _, id := range modelChains {
		// Applying needs no sync, so it may fall back. The log may not.
		c := m.chains[id]
		applied, _ := m.store.Chain(id).Recover()
		if int(applied.Seq) < c.installed || int(applied.Seq) > c.committed {
			t.Fatalf("chain %d recovered at %v, outside [%d, %d]", id, applied, c.installed, c.committed)
		}
		c.applied = int(applied.Seq)
	}
	m.CheckAll(t)
}

// Check reads only a few keys, so that most entries stay pending from step to step.
func (m *model) Check(t *rapid.T) {
	id, c := m.draw(t)
	want := stateAfter(c.log[:c.applied])
	for range 4 {
		key, field := keyGen.Draw(t, "key"), nameGen.Draw(t, "field")
		for _, r := range []kv.Reading{m.store.Chain(id).Underlay(), m.store.Chain(id).Read()} {
			if got, want := probe(r, key, field), probe(want, key, field); !slices.Equal(got, want) {
				t.Fatalf("%q at %q in a %T: got %.20q, want %.20q", key, field, r, got, want)
			}
			r.Close()
		}
	}
	if backlog := m.store.Backlog(); backlog != 0 {
		t.Fatalf("backlog is %d at rest", backlog)
	}
	m.checkEntries(t, id, c)
}

func (m *model) CheckAll(t *rapid.T) {
	var withData []view.ChainID
	for _, id := range modelChains {
		c := m.chains[id]
		if len(c.log) > 0 {
			withData = append(withData, id)
		}
		applied, unapplied := m.store.Chain(id).Recover()
		if applied != c.position(c.applied) || !slices.EqualFunc(unapplied, c.log[c.applied:], sameEntry) {
			t.Fatalf("chain %d has %v and %d more; want %v and %d", id, applied, len(unapplied), c.position(c.applied), len(c.log)-c.applied)
		}
	}
	if got := m.store.Chains(); !slices.Equal(got, withData) {
		t.Fatalf("Chains() = %v, want %v", got, withData)
	}
	for _, id := range modelChains {
		m.checkState(t, id, stateAfter(m.chains[id].log[:m.chains[id].applied]))
	}
}

func (m *model) checkState(t *rapid.T, id view.ChainID, want *kv.Memory) {
	together := rapid.SliceOfN(keyGen, 0, 20).Draw(t, "together")
	if !bytes.Equal(m.store.dump(id, together...), want.Dump()) {
		t.Fatalf("chain %d differs from the model", id)
	}
	r := m.store.Chain(id).Read(together...)
	defer r.Close()
	for range 3 {
		key, field := keyGen.Draw(t, "key"), nameGen.Draw(t, "field")
		if got, want := append(probe(r, key, field), keysFrom(r, key)...), append(probe(want, key, field), keysFrom(want, key)...); !slices.Equal(got, want) {
			t.Fatalf("around %q %q: got %.20q, want %.20q", key, field, got, want)
		}
	}
}

// keysFrom stops its scan early.
func keysFrom(r kv.Reader, from []byte) (keys []string) {
	r.Keys(from, func(key []byte) bool {
		keys = append(keys, string(key))
		return len(keys) < 3
	})
	return keys
}

func (m *model) checkEntries(t *rapid.T, id view.ChainID, c *modelChain) {
	from := rapid.IntRange(1, len(c.log)+1).Draw(t, "from")
	got := m.store.Chain(id).Entries(view.Seq(from), rapid.SampledFrom([]int{0, 5000, 1 << 30}).Draw(t, "maxBytes"))
	if from <= c.installed || from > c.applied {
		if got != nil {
			t.Fatalf("Entries(%d) came from outside (%d, %d]", from, c.installed, c.applied)
		}
		return
	}
	want := c.log[from-1 : c.applied]
	trimmed := m.logBytes < 1<<20
	if len(got) == 0 && !trimmed || len(got) > len(want) || !slices.EqualFunc(got, want[:len(got)], sameEntry) {
		t.Fatalf("Entries(%d) gave %d entries that are not the log's", from, len(got))
	}
}

// probe reads one field, and the few from there on.
func probe(r kv.Reader, key, field []byte) (seen []string) {
	value, ok := r.Get(key, field)
	seen = append(seen, fmt.Sprint(r.FirstByte(key, field)))
	r.Fields(key, field, func(field, value []byte) bool {
		seen = append(seen, string(field), string(value))
		return len(seen) < 8
	})
	return append(seen, fmt.Sprint(ok), string(value))
}
