package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestADraftShowsItsOpsAndDropsTheOverwrittenOnesHoweverManyItHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() kv.Op {
		op := kv.Op{Kind: []kv.Kind{kv.Put, kv.Put, kv.Put, kv.Delete, kv.Clear}[random.IntN(5)], Key: fmt.Append(nil, "r", random.IntN(3))}
		if op.Kind != kv.Clear {
			op.Field = []byte("fg"[:random.IntN(3)])
		}
		if op.Kind == kv.Put {
			op.Value = bytes.Repeat([]byte{byte(random.IntN(256))}, []int{0, 1, 200}[random.IntN(3)])
		}
		return op
	}
	batchOf := func(ops []kv.Op) (b kv.Batch) {
		for _, op := range ops {
			b.Add(op)
		}
		return b
	}
	var d draft
	base := kv.NewMemory()
	for range 2000 {
		var ops []kv.Op
		state := d.over(base)
		for range random.IntN(3 * fewOps) {
			if len(ops) > 0 && random.IntN(10) == 0 {
				ops = ops[:random.IntN(len(ops))]
				d.truncate(len(ops))
			} else {
				ops = append(ops, draw())
				d.add(ops[len(ops)-1])
			}
			want, at := base.Clone(), draw()
			want.Apply(batchOf(ops))
			show := func(r kv.Reader, lists bool) string {
				value, found := r.Get(at.Key, at.Field)
				first, has := r.FirstByte(at.Key, at.Field)
				text := fmt.Sprint(string(value), found, first, has)
				if lists {
					r.Fields(at.Key, nil, func(field, value []byte) bool { text += fmt.Sprint(field, value); return true })
				}
				return text
			}
			if lists := random.IntN(8) == 0; show(state, lists) != show(want, lists) {
				t.Fatalf("after %q, %q shows %q; want %q", ops, at, show(state, lists), show(want, lists))
			}
		}
		var kept []kv.Op
		for i, op := range ops {
			if !slices.ContainsFunc(ops[i+1:], func(later kv.Op) bool {
				return bytes.Equal(later.Key, op.Key) && (later.Kind == kv.Clear || op.Kind != kv.Clear && bytes.Equal(later.Field, op.Field))
			}) {
				kept = append(kept, op)
			}
		}
		by, want := []string{"", "shop"}[random.IntN(2)], batchOf(kept)
		if len(kept) > 0 {
			want.Sign(by)
		}
		if got := d.take(signature(by)); !bytes.Equal(got, want) {
			t.Fatalf("%q became %q; want %q", ops, got, want)
		}
		base.Apply(want)
	}
}

func TestATxnOfOneTagHasTheOwnersThatAnyOtherWouldGet(t *testing.T) { // W10
	for _, line := range []string{
		purchase, "TXN {p} id 2 INCR {p}", "TXN x{p}y id 2 INCR {p}a 2 INCR b{p}{q}", "TXN p id 2 INCR {p}a", "TXN {p} id 2 INCR p",
		"TXN {p} id 2 INCR p 2 INCR {p}a", "TXN p id 2 INCR p", "TXN {p} id 2 TAGERASE {p}", "TXN {p} id 3 EVAL return 0", "TXN {}p id 2 INCR {}p",
	} {
		var r Request
		if err := r.Parse(toArgs(strings.Fields(line)...)); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		got := fmt.Sprint(r.txn.tags, r.txn.owners, r.txn.fixed)
		if err := r.txn.findTags(); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		r.txn.findOwners(r.txn.routingKey)
		if want := fmt.Sprint(r.txn.tags, r.txn.owners, r.txn.fixed); got != want {
			t.Errorf("%s has %s; want %s", line, got, want)
		}
	}
}

func TestEveryByteOfARequestIDIsReadAsTheUUIDPackageReadsIt(t *testing.T) {
	for at := range 36 {
		for c := range 256 {
			id := []byte("01234567-89ab-7def-8123-456789abcdef")
			id[at] = byte(c)
			want, err := uuid.ParseBytes(id)
			valid := err == nil && want.Version() == 7 && want.Variant() == uuid.RFC4122
			if got, ok := parseUUIDv7(id); ok != valid || ok && (got != want || hasCapitals(id) != bytes.ContainsAny(id, "ABCDEF")) {
				t.Fatalf("%q gave %v, %t, with capitals %t", id, got, ok, hasCapitals(id))
			}
		}
	}
}
