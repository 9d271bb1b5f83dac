package record

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
)

// Deltas yields what the ops, in their order, do to each key. A key that they clear gets a whole
// record. Each is in the buffer's place, until the next. It reorders ops, of which none may be a Forget.
func Deltas(buffer *Record, ops []kv.Op) iter.Seq2[[]byte, Record] {
	return func(yield func([]byte, Record) bool) {
		slices.SortStableFunc(ops, func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
		for len(ops) > 0 {
			key, n := ops[0].Key, 1
			for n < len(ops) && bytes.Equal(ops[n].Key, key) {
				n++
			}
			if *buffer = deltaOf(*buffer, ops[:n]); !yield(key, *buffer) {
				return
			}
			ops = ops[n:]
		}
	}
}

// deltaOf packs the ops of one key.
func deltaOf(buffer Record, ops []kv.Op) Record {
	kind, size := byte(kindDelta), 1
	for i, op := range slices.Backward(ops) {
		if op.Kind == kv.Clear {
			kind, ops = kindWhole, ops[i+1:]
			break
		}
		size += 4 + len(op.Field) + len(op.Value)
	}
	// Each op's index breaks ties. On many ops, that is several times quicker than a stable sort.
	order := make([]int, 0, 8)
	for i := range ops {
		order = append(order, i)
	}
	slices.SortFunc(order, func(a, b int) int {
		if c := bytes.Compare(ops[a].Field, ops[b].Field); c != 0 {
			return c
		}
		return a - b
	})

	delta := append(slices.Grow(buffer[:0], size), kind)
	for i, at := range order {
		switch op := &ops[at]; {
		case i+1 < len(order) && bytes.Equal(ops[order[i+1]].Field, op.Field): // A later op overwrites it.
		case op.Kind == kv.Put:
			delta = delta.Add(op.Field, op.Value)
		case kind == kindDelta:
			delta = delta.addTombstone(op.Field)
		}
	}
	return delta
}
