package record

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

var (
	key = []byte("dk")
	// Names share their first bytes, and lie on both sides of four bytes and of a one-byte length.
	nameGen = rapid.Custom(func(t *rapid.T) []byte {
		start := rapid.SampledFrom([]string{"", "\x00\x00\x00", "abc", "abd", strings.Repeat("\xff", 126)}).Draw(t, "start")
		return append([]byte(start), rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 2).Draw(t, "end")...)
	})
	opsGen = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) kv.Op {
		op := kv.Op{Kind: kv.Put, Key: key, Field: nameGen.Draw(t, "field")}
		switch kind := rapid.IntRange(0, 40).Draw(t, "kind"); {
		case kind == 20:
			op.Kind = kv.Clear
		case kind%4 == 3:
			op.Kind = kv.Delete
		default:
			op.Value = bytes.Repeat([]byte{byte(kind)}, rapid.SampledFrom([]int{0, 1, 126, 127, 128}).Draw(t, "size"))
		}
		return op
	}), 1, 30)
)

func wholeOf(state *kv.Memory) Record {
	whole := NewWhole(nil)
	state.Fields(key, nil, func(name, value []byte) bool { whole = whole.Add(name, value); return true })
	return whole
}

// Pebble folds deltas in any grouping, and a replay merges some of them twice.
func TestMergeAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state, whole, folded := kv.NewMemory(), Empty, Record(nil)
		for _, ops := range rapid.SliceOfN(opsGen, 1, 4).Draw(t, "entries") {
			var effects kv.Batch
			for _, op := range ops {
				effects.Add(op)
			}
			state.Apply(effects)
			var patched Record
			for _, delta := range Deltas(new(Record), ops) {
				roomy := append(make(Record, 0, len(whole)+rapid.SampledFrom([]int{0, 5, 200, 9000}).Draw(t, "room")), whole...)
				whole, folded, patched = Merge(nil, whole, delta), Merged(folded, delta), Patch(new(Record), roomy, delta)
			}
			for how, got := range map[string]Record{"one by one": whole, "in place": patched, "folded": Merged(Empty, folded), "twice": Merged(whole, folded)} {
				if want := wholeOf(state); !bytes.Equal(got, want) {
					t.Fatalf("merged %s: got %q, want %q", how, got, want)
				}
			}
		}
		name := nameGen.Draw(t, "name")
		want, exists := state.Get(key, name)
		for _, x := range []Indexed{{Record: whole}, Index(whole)} {
			if c, found := x.Find(name); found != exists || found && !bytes.Equal(c.Value, want) {
				t.Fatalf("%q is %q, %v; want %q, %v", name, c.Value, found, want, exists)
			}
		}
	})
}

func TestDeltasKeepTheOrderOfEachKeysOps(t *testing.T) {
	var ops []kv.Op
	for i := range 100 {
		ops = append(ops, kv.Op{Kind: kv.Put, Key: []byte{byte(2 - i%3)}, Value: []byte{byte(i)}})
	}
	var got []byte
	for key, delta := range Deltas(new(Record), ops) {
		for c := delta.Fields(); c.Next(); {
			got = slices.Concat(got, key, c.Value)
		}
	}
	if want := []byte{0, 98, 1, 97, 2, 99}; !bytes.Equal(got, want) {
		t.Fatalf("got keys and values %v, want %v", got, want)
	}
}

func TestAnIndexFindsEveryFieldAndEveryGap(t *testing.T) {
	name := func(i int) []byte { return fmt.Appendf(nil, "%04d", i) }
	whole := NewWhole(nil)
	for fields := range 4 * indexStride {
		x := Index(whole)
		for i := range 2*fields + 1 {
			if c := x.From(name(i)); c.Next() != (i < 2*fields) || i < 2*fields && !bytes.Equal(c.Name, name(i|1)) {
				t.Fatalf("among %d fields, the first from %d is %q", fields, i, c.Name)
			}
		}
		whole = whole.Add(name(2*fields+1), nil)
	}
}

func TestLimitsOfASmallKey(t *testing.T) {
	sized := func(size int) Record { return NewWhole(nil).Add(make([]byte, size-5), nil) }
	if len(sized(MaxSmallBytes)) != MaxSmallBytes || !sized(MaxSmallBytes).IsSmall() || sized(MaxSmallBytes+1).IsSmall() {
		t.Error("the limit of a record is not MaxSmallBytes")
	}
}

func TestTheFormatOnDisk(t *testing.T) {
	if got := NewWhole(nil).Add([]byte("a"), []byte("xy")).Add([]byte("b"), nil); string(got) != "w\x01\x03axy\x01\x01b" {
		t.Errorf("a whole record is %q", got)
	}
	if got := deltaOf(nil, []kv.Op{{Kind: kv.Delete, Field: []byte("a")}}, []int{0}); string(got) != "d\x01\x00a" || string(Stub) != "s" {
		t.Errorf("a tombstone is %q, and a stub %q", got, Stub)
	}
}
