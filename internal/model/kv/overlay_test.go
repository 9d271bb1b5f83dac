package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var (
	testKeys   = []string{"ca", "da", "dab", "db", "ra"}
	testFields = []string{"", "a", "ab", "b"}
)

func drawBatch(t *rapid.T) (b Batch) {
	for range rapid.IntRange(0, 4).Draw(t, "ops") {
		b.Add(Op{
			Kind:  rapid.SampledFrom([]Kind{Put, Put, Put, Delete, Delete, Clear}).Draw(t, "kind"),
			Key:   []byte(rapid.SampledFrom(testKeys).Draw(t, "key")),
			Field: []byte(rapid.SampledFrom(testFields).Draw(t, "field")),
			Value: rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(t, "value"),
		})
	}
	return b
}

// observe lists all that a Reader shows, with each scan stopped after limit items.
func observe(r Reader, limit int) (seen []string) {
	for _, key := range testKeys {
		for _, field := range testFields {
			value, ok := r.Get([]byte(key), []byte(field))
			if ok {
				seen = append(seen, fmt.Sprintf("get %s.%s=%x", key, field, value))
			}
			n := 0
			r.Fields([]byte(key), []byte(field), func(f, v []byte) bool {
				seen = append(seen, fmt.Sprintf("from %s.%s: %s=%x", key, field, f, v))
				n++
				return n < limit
			})
		}
		n := 0
		r.Keys([]byte(key), func(k []byte) bool {
			seen = append(seen, fmt.Sprintf("from %s: %s", key, k))
			n++
			return n < limit
		})
	}
	return seen
}

func TestOverlayShowsTheNewestStateOverAnyPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			overlay          Overlay
			log              []Batch
			applied, removed int
			base, newest     = NewMemory(), NewMemory()
		)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				b := drawBatch(t)
				log = append(log, b)
				overlay.Add(view.Seq(len(log)), b)
				newest.Apply(b)
			},
			"add many": func(t *rapid.T) {
				for range 8 {
					log = append(log, drawBatch(t))
					overlay.Add(view.Seq(len(log)), log[len(log)-1])
					newest.Apply(log[len(log)-1])
				}
			},
			"truncate": func(t *rapid.T) {
				log, newest = log[:rapid.IntRange(applied, len(log)).Draw(t, "kept")], NewMemory()
				overlay.Truncate(view.Seq(len(log)))
				newest.Apply(slices.Concat(log...))
			},
			"apply": func(*rapid.T) {
				if applied < len(log) {
					base.Apply(log[applied])
					applied++
				}
			},
			"remove": func(*rapid.T) {
				if removed < applied {
					overlay.Remove(view.Seq(removed + 1))
					removed++
				}
			},
			"": func(t *rapid.T) {
				limit := rapid.IntRange(1, 5).Draw(t, "limit")
				if got, want := observe(overlay.Over(base), limit), observe(newest, limit); !slices.Equal(got, want) {
					t.Fatalf("got %q\nwant %q", got, want)
				}
				if removed == len(log) && !overlay.isEmpty() {
					t.Fatalf("%d ops outlived their entries", len(overlay.ops)-int(overlay.removed))
				}
			},
		})
	})
}

func TestOverlayAllocatesNothingInSteadyState(t *testing.T) {
	var (
		overlay    Overlay
		b          Batch
		base       = NewMemory()
		key, field = []byte("dwallet"), []byte("gold")
	)
	b.Add(Op{Kind: Put, Key: key, Field: field, Value: []byte("7")})
	if n := testing.AllocsPerRun(100, func() {
		overlay.Add(1, b)
		overlay.Over(base).Get(key, field)
		overlay.Remove(1)
	}); n > 0 {
		t.Errorf("%v allocations for each entry", n)
	}
}

func TestMemoryForgetsOnlyOlderTimedKeysAndClonesApart(t *testing.T) {
	puts := func(keys ...string) (b Batch) {
		for _, key := range keys {
			b.Add(Op{Kind: Put, Key: []byte(key)})
		}
		return b
	}
	m := NewMemory()
	m.Apply(puts("t2", "r1", "t1", "d1"))
	clone := m.Clone()
	var forget Batch
	forget.Add(Op{Kind: Forget, Key: []byte("t2")})
	m.Apply(forget)
	if got := m.Dump(); !bytes.Equal(got, puts("d1", "r1", "t2")) {
		t.Errorf("after Forget: %q", got)
	}
	if got := clone.Dump(); !bytes.Equal(got, puts("d1", "r1", "t1", "t2")) {
		t.Errorf("clone: %q", got)
	}
}
