package command

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// draft collects a request's effects, and shows them to its later steps.
type draft struct {
	encoded kv.Batch
	ops     []kv.Batch // each Op alone; ops[i] is the overlay's entry i+1
	overlay kv.Overlay
}

func (d *draft) over(base kv.Reader) kv.Reader { return d.overlay.Over(base) }

func (d *draft) size() int { return len(d.encoded) }

func (d *draft) add(op kv.Op) {
	start := len(d.encoded)
	d.encoded.Add(op)
	d.ops = append(d.ops, d.encoded[start:])
	d.overlay.Add(view.Seq(len(d.ops)), d.encoded[start:])
}

// take empties the draft, and returns a copy of the Ops that were not
// overwritten. Each one that is left out saves a write on every replica.
func (d *draft) take(by signature) kv.Batch {
	d.overlay.Overwritten(func(seq view.Seq, op kv.Op, cleared bool) {
		// An addition that is trimmed at once stays: it is all that the feed can show of a stream that never had an entry.
		if cleared || !addsToStream(op) {
			d.ops[seq-1] = nil
		}
	})
	d.overlay.Remove(view.Seq(len(d.ops)))
	if end := len(d.encoded); by != "" && len(d.ops) > 0 {
		d.encoded.Sign(string(by))
		d.ops = append(d.ops, d.encoded[end:])
	}
	effects := slices.Concat(d.ops...)
	d.encoded, d.ops = d.encoded[:0], d.ops[:0]
	return effects
}

// truncate drops all but the first n Ops.
func (d *draft) truncate(n int) {
	d.overlay.Truncate(view.Seq(n))
	size := len(d.encoded)
	for _, encoded := range d.ops[n:] {
		size -= len(encoded)
	}
	d.encoded, d.ops = d.encoded[:size], d.ops[:n]
}
