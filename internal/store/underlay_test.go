package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
)

func TestAnUnderlayShowsEveryFieldAndKeepsItsValues(t *testing.T) {
	s, want, random := roomyStore(t, vfs.NewMem()), kv.NewMemory(), rand.New(rand.NewPCG(1, 2))
	// The keys are short, long, long with one part, too large for the cache, and request IDs.
	keys := []struct {
		name, field string
		fields      int
	}{{"dshort", "%d", 3}, {"dlong", "%03d-", 300}, {"done-part", "same%d", 300}, {"drows", "%d", 6000}}
	for i := range 2 * fewLookups {
		keys = append(keys, keys[0], keys[0])
		keys[len(keys)-2].name, keys[len(keys)-1].name = fmt.Sprint("dshort", i), fmt.Sprintf("t%08d", i)
	}
	for seq := view.Seq(1); seq <= 40; seq++ {
		var ops []kv.Op
		for _, key := range keys {
			for range random.IntN(key.fields/4 + 2) {
				op := put(key.name, fmt.Sprintf(key.field, random.IntN(key.fields)), noise(random.IntN(99), random.IntN(20)))
				if n := random.IntN(100); n < 10 {
					op.Kind, op.Value = kv.Delete, nil
				} else if n == 10 && key.fields < 1000 {
					op.Value = noise(n, blob.MaxInline+1)
				}
				ops = append(ops, op)
			}
		}
		e := entry(seq, ops...)
		s.commit(1, e)
		want.Apply(e.Effects)
		if seq%16 == 0 {
			must(t, s.flush())
		}

		u := s.Chain(1).Underlay()
		var got, wanted [][]byte
		for range 300 {
			key := keys[random.IntN(len(keys))]
			field := fmt.Appendf(nil, key.field, random.IntN(key.fields))
			value, found := u.Get([]byte(key.name), field)
			right, exists := want.Get([]byte(key.name), field)
			first, has := u.FirstByte([]byte(key.name), field)
			if rightFirst, _ := kv.First(right, exists); found != exists || has != exists || first != rightFirst {
				t.Fatalf("after entry %d, %s %s: found %t and %t, first byte %d; want %.20q", seq, key.name, field, found, has, first, right)
			}
			got, wanted = append(got, value), append(wanted, right)
		}
		for i := range got {
			if !bytes.Equal(got[i], wanted[i]) {
				t.Fatalf("after entry %d, value %d is %.20q; want %.20q", seq, i, got[i], wanted[i])
			}
		}
		must(t, u.Err())
		u.Close()
	}
}

func TestAnUnderlayFindsAnIDWhereverItIs(t *testing.T) { // W6
	s := roomyStore(t, vfs.NewMem())
	s.commit(1, entry(1, put("t00000005", "", []byte("receipt"))))
	c := s.Chain(1)
	check := func(where string) {
		u := s.Chain(1).Underlay()
		defer u.Close()
		if _, found := u.Get([]byte("t00000006"), nil); found || u.rest != nil {
			t.Errorf("%s: a new ID is found (%t), or took a Reading", where, found)
		}
		if value, _ := u.Get([]byte("t00000005"), nil); string(value) != "receipt" {
			t.Errorf("%s: got %q", where, value)
		}
	}
	check("among the active changes")
	c.writing.Lock()
	c.freezeChanges()
	check("among the frozen ones")
	c.active, c.frozen = c.frozen, changes{}
	c.writing.Unlock()
	must(t, s.flush())
	check("in the tables")
}
