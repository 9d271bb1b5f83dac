package engine

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// newBundle is one that a Batch is filling.
type newBundle struct {
	first, last []byte
	ids         record.Record
}

// Bundle takes the change to a key if that is a usual request ID, and reports whether it did. The key must be above
// every key of kv.SpaceTimed that the tables and the Batch have. The Batch keeps the key.
func (b *Batch) Bundle(key []byte, delta record.Record) bool {
	field := delta.Fields()
	if !isID(key) || !field.Next() || field.Deleted || len(field.Name) > 0 || len(field.Value) > maxBundledValue {
		return false
	}
	if others := field; others.Next() {
		return false
	}
	n := &b.newBundle
	if n.first != nil && (len(n.ids) >= maxBundleBytes || !bytes.HasPrefix(key, n.first[:periodLen])) {
		b.finishNewBundle()
	}
	if n.first == nil {
		n.first, n.ids = key, record.NewWhole(make([]byte, 0, maxBundleBytes+2*maxBundledValue))
	}
	n.last, n.ids = key, n.ids.Add(key[periodLen:], field.Value)
	return true
}

func (b *Batch) finishNewBundle() {
	if n := &b.newBundle; n.first != nil {
		row := appendRow(nil, b.chain, slices.Concat([]byte{spaceBundles}, n.last, n.first), nil)
		b.loose, b.looseBytes = append(b.loose, loose{row, n.ids}), b.looseBytes+len(n.ids)
		n.first, n.ids = nil, nil
	}
}

// setBundles adds their rows to one of Pebble's batches. The caller holds cutting, at least to read, until that is committed.
func (e *Engine) setBundles(batch *pebble.Batch, bundles []loose, inFiles bool) {
	if !inFiles || len(bundles) == 0 {
		for _, b := range bundles {
			e.check(batch.Set(b.row, b.ids, nil))
		}
		return
	}
	refs, err := e.ids.put(bundles)
	e.check(err)
	for i, ref := range refs {
		e.check(batch.Set(bundles[i].row, ref, nil))
	}
}

// oldBundle is the first of the tables' bundles that reaches the IDs which a Batch has come to.
type oldBundle struct {
	Span   // its range. That ends with AllKeys if there is no such bundle.
	row    []byte
	ids    record.Record
	struck Spans
}

// strike removes the IDs of a span from the bundles. A Batch strikes its spans in ascending order.
func (b *Batch) strike(ids Span) {
	ids = ids.within(timedKeys)
	for o := &b.oldBundle; !ids.IsEmpty(); ids.From = o.To {
		if bytes.Compare(o.To, ids.From) <= 0 {
			b.openBundle(ids.From)
		}
		if part := ids.within(o.Span); !part.IsEmpty() && !o.struck.Covers(part) {
			o.struck = append(o.struck, part)
		}
	}
}

// forgetBundled is Forget for the bundles. The Batch still reads those that it has deleted, and must not write one of them again.
// It will not, since strike never goes back to a bundle before the open one.
func (b *Batch) forgetBundled(from, below []byte) {
	if len(below) >= periodLen {
		raise(&b.engine.ids.horizon, uint64(epochOf(below)))
	}
	b.deleteRows(bundlesFrom(b.chain, from), bundlesFrom(b.chain, below))
	b.openBundle(below)
	b.strike(Span{timedKeys.From, below})
}

// openBundle moves on to the first bundle that reaches the key. It reads holes too, since their fills must empty them.
func (b *Batch) openBundle(key []byte) {
	b.finishOldBundle()
	for {
		r := b.read()
		b.oldBundle = oldBundle{Span: Span{AllKeys.To, AllKeys.To}}
		r.it.SetBounds(bundlesFrom(b.chain, key), prefixEnd(sectionIDs, b.chain))
		r.it.First()
		r.each(func([]byte) bool {
			ids, _ := r.bundleAt(r.it, &r.bundles)
			b.oldBundle = oldBundle{Span: bundleRange(r.it.Key()), row: bytes.Clone(r.it.Key()), ids: bytes.Clone(ids)}
			return false
		})
		if r.Err() == nil {
			return
		}
		r.Close()
		b.reader = nil
		b.engine.CutOutDamage()
	}
}

func (b *Batch) finishOldBundle() {
	o := &b.oldBundle
	if len(o.struck) == 0 {
		return
	}
	kept, id := record.NewWhole(make([]byte, 0, len(o.ids))), bytes.Clone(o.From)
	for name, value := range o.ids.Fields().Rest() {
		if id = append(id[:periodLen], name...); !o.struck.Has(id) {
			kept = kept.Add(name, value)
		}
	}
	if len(kept) < len(o.ids) {
		b.engine.check(b.pebble.Set(o.row, kept, nil))
	}
}
