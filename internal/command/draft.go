package command

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// draft collects a request's effects. As a kv.Reader it shows them, over a base, to the request's later steps.
//
// A few Ops it searches one by one. More of them, and any listing, take the overlay, which gets them only then.
type draft struct {
	base    kv.Reader
	encoded kv.Batch
	ops     []draftOp

	overlay  kv.Overlay // ops[i] is its entry i+1
	overlaid int        // so many of the ops are in it
}

// fewOps are more than a purchase has.
const fewOps = 8

// draftOp is where an Op lies in a draft.
type draftOp struct {
	kind              kv.Kind
	start             int32
	key, field, value extent
}

// extent is a run of a draft's bytes.
type extent struct{ start, end int32 }

func (d *draft) at(s extent) []byte { return d.encoded[s.start:s.end:s.end] }

// alone returns one of the draft's Ops as a batch.
func (d *draft) alone(op *draftOp) kv.Batch { return d.at(extent{op.start, op.value.end}) }

func (d *draft) over(base kv.Reader) kv.Reader {
	d.base = base
	d.overlay.Over(nil) // It must not keep the last base alive.
	d.overlay.Effort()
	return d
}

func (d *draft) size() int { return len(d.encoded) }

func (d *draft) add(op kv.Op) {
	start := len(d.encoded)
	key, field, value := d.encoded.AddAndLocate(op.Kind, op.Key, op.Field, op.Value)
	extentOf := func(start int, part []byte) extent { return extent{int32(start), int32(start + len(part))} }
	d.ops = append(d.ops, draftOp{op.Kind, int32(start), extentOf(key, op.Key), extentOf(field, op.Field), extentOf(value, op.Value)})
}

// indexed returns the overlay, with all the Ops.
func (d *draft) indexed() *kv.Overlay {
	for ; d.overlaid < len(d.ops); d.overlaid++ {
		d.overlay.Add(view.Seq(d.overlaid+1), d.alone(&d.ops[d.overlaid]))
	}
	return &d.overlay
}

// newest returns the last of some Ops that decides a field, or nil.
func (d *draft) newest(ops []draftOp, key, field []byte) *draftOp {
	for i := len(ops) - 1; i >= 0; i-- {
		op := &ops[i]
		if int(op.key.end-op.key.start) == len(key) && string(d.at(op.key)) == string(key) && op.kind != kv.Forget &&
			(op.kind == kv.Clear || string(d.at(op.field)) == string(field)) {
			return op
		}
	}
	return nil
}

func (d *draft) Get(key, field []byte) ([]byte, bool) {
	if len(d.ops) > fewOps {
		return d.indexed().Over(d.base).Get(key, field)
	} else if op := d.newest(d.ops, key, field); op != nil {
		return d.at(op.value), op.kind == kv.Put
	}
	return d.base.Get(key, field)
}

func (d *draft) FirstByte(key, field []byte) (byte, bool) {
	if len(d.ops) > fewOps {
		return d.indexed().Over(d.base).FirstByte(key, field)
	} else if op := d.newest(d.ops, key, field); op != nil {
		return kv.First(d.at(op.value), op.kind == kv.Put)
	}
	return d.base.FirstByte(key, field)
}

func (d *draft) Fields(key, from []byte, yield func(field, value []byte) bool) {
	d.indexed().Over(d.base).Fields(key, from, yield)
}

func (d *draft) Keys(from []byte, yield func(key []byte) bool) {
	d.indexed().Over(d.base).Keys(from, yield)
}

// Lost is for kv.IsLost.
func (d *draft) Lost(key []byte) bool { return kv.IsLost(d.base, key) }

// take empties the draft, and returns a copy of the Ops that were not
// overwritten. Each one that is left out saves a write on every replica.
func (d *draft) take(by signature) (effects kv.Batch) {
	size := len(d.encoded)
	d.overwritten(func(op *draftOp, cleared bool) {
		// An addition that is trimmed at once stays: it is all that the feed can show of a stream that never had an entry.
		if cleared || !addsToStream(d.alone(op).First()) {
			size, op.start = size-len(d.alone(op)), op.value.end
		}
	})
	if len(d.ops) > 0 {
		effects = make(kv.Batch, 0, size+kv.SignatureSize(string(by)))
		if size == len(d.encoded) {
			effects = append(effects, d.encoded...)
		}
		for i := 0; len(effects) < size; i++ {
			effects = append(effects, d.alone(&d.ops[i])...)
		}
		effects.Sign(string(by))
	}
	if d.overlaid > 0 {
		d.overlay.Remove(view.Seq(d.overlaid))
	}
	d.encoded, d.ops, d.overlaid = d.encoded[:0], d.ops[:0], 0
	return effects
}

// overwritten is kv.Overlay.Overwritten.
func (d *draft) overwritten(yield func(op *draftOp, cleared bool)) {
	if len(d.ops) > fewOps {
		d.indexed().Overwritten(func(seq view.Seq, cleared bool) { yield(&d.ops[seq-1], cleared) })
		return
	}
	for i := range d.ops {
		op, cleared, replaced := &d.ops[i], false, false
		key := d.at(op.key)
		for j := i + 1; j < len(d.ops) && op.kind != kv.Forget; j++ {
			if later := &d.ops[j]; later.kind != kv.Forget && string(d.at(later.key)) == string(key) {
				cleared = cleared || later.kind == kv.Clear
				replaced = replaced || op.kind != kv.Clear && string(d.at(later.field)) == string(d.at(op.field))
			}
		}
		if cleared || replaced {
			yield(op, cleared)
		}
	}
}

// truncate drops all but the first n Ops, of which it has more.
func (d *draft) truncate(n int) {
	if d.overlaid > n {
		d.overlay.Truncate(view.Seq(n))
		d.overlaid = n
	}
	d.encoded, d.ops = d.encoded[:d.ops[n].start], d.ops[:n]
}
