package record

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Deltas yields what the ops, in their order, do to each key, in order of the keys. A key that they clear
// gets a whole record. Each is in the buffer's place, until the next. None of the ops may be a Forget.
func Deltas(buffer *Record, ops []kv.Op) iter.Seq2[[]byte, Record] {
	return func(yield func([]byte, Record) bool) { eachDelta(buffer, ops, yield) }
}

// eachDelta is a function of its own since, inlined into a caller's loop, it would allocate.
func eachDelta(buffer *Record, ops []kv.Op, yield func([]byte, Record) bool) {
	// Each op's index breaks ties. On many ops, that is several times quicker than a stable sort.
	order := make([]int, 0, 16)
	for i := range ops {
		order = append(order, i)
	}
	slices.SortFunc(order, func(a, b int) int {
		if c := bytes.Compare(ops[a].Key, ops[b].Key); c != 0 {
			return c
		} else if c := bytes.Compare(ops[a].Field, ops[b].Field); c != 0 {
			return c
		}
		return a - b
	})
	for len(order) > 0 {
		key, n := ops[order[0]].Key, 1
		for n < len(order) && bytes.Equal(ops[order[n]].Key, key) {
			n++
		}
		if *buffer = deltaOf(*buffer, ops, order[:n]); !yield(key, *buffer) {
			return
		}
		order = order[n:]
	}
}

// deltaOf packs the ops of one key, which order lists by field.
func deltaOf(buffer Record, ops []kv.Op, order []int) Record {
	kind, cleared, size := byte(kindDelta), -1, 1
	for _, at := range order {
		if ops[at].Kind == kv.Clear {
			kind, cleared = kindWhole, max(cleared, at)
		}
		size += 4 + len(ops[at].Field) + len(ops[at].Value)
	}
	delta := append(slices.Grow(buffer[:0], size), kind)
	for i, at := range order {
		switch op := &ops[at]; {
		case at <= cleared:
		case i+1 < len(order) && bytes.Equal(ops[order[i+1]].Field, op.Field): // A later op overwrites it.
		case op.Kind == kv.Put:
			delta = delta.Add(op.Field, op.Value)
		case kind == kindDelta:
			delta = delta.addTombstone(op.Field)
		}
	}
	return delta
}
