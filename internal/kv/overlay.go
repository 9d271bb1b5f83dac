package kv

import (
	"unsafe"

	"github.com/tallow-arcade/picket/internal/view"
)

// Overlay holds the effects of entries that the store has not applied yet, so
// that the head can run a write against its newest state (W1).
//
// Only the newest change to each field is kept. Every Op says what a field
// ends up as, whatever it held before, so it does not matter how many of the
// entries the base has applied already. Forget is ignored: the keys that it
// removes are never looked up again (W6).
//
// The zero Overlay is empty. It is not safe for concurrent use.
type Overlay struct {
	keys   map[string]*pendingKey
	spare  []*pendingKey // empty, so that a steady stream of writes allocates nothing
	view   overlaid
	effort int
}

// Bounds on what an idle Overlay keeps for reuse. A node has hundreds of them.
const (
	maxSpareKeys   = 32
	maxSpareFields = 8
)

type pendingKey struct {
	newest  view.Seq // the last entry that touched the key
	cleared view.Seq // the last entry that cleared it, or 0; while set, the base is hidden
	fields  map[string]pendingField
	sorted  []change // fields in order, or nil if they have changed since anyone asked
	grown   bool     // fields has been too large to be worth reusing
}

type pendingField struct {
	seq     view.Seq
	value   []byte
	deleted bool
}

// Add lays the entry's effects on top. Entries come in order, and the batch
// must never change afterwards.
func (o *Overlay) Add(seq view.Seq, b Batch) {
	for op := range b.Ops() {
		if op.Kind == Forget {
			continue
		}
		key := o.pending(op.Key)
		key.newest, key.sorted = seq, nil
		if op.Kind == Clear {
			key.cleared = seq
			clear(key.fields)
			continue
		}
		key.fields[borrow(op.Field)] = pendingField{seq: seq, value: op.Value, deleted: op.Kind == Delete}
		key.grown = key.grown || len(key.fields) > maxSpareFields
	}
}

// Remove drops the oldest entry, once every base that will be used has applied
// it. What later entries have overwritten stays.
func (o *Overlay) Remove(seq view.Seq, b Batch) {
	for op := range b.Ops() {
		switch key := o.keys[string(op.Key)]; {
		case key == nil:
		case key.newest == seq:
			delete(o.keys, string(op.Key))
			o.recycle(key)
		case op.Kind == Clear:
			if key.cleared == seq {
				key.cleared = 0
			}
		case key.fields[string(op.Field)].seq == seq:
			delete(key.fields, string(op.Field))
			key.sorted = nil
		}
	}
}

// Overwritten reports whether a later entry has made the entry's op pointless.
// The entry must be in the overlay.
func (o *Overlay) Overwritten(seq view.Seq, op Op) bool {
	key := o.keys[string(op.Key)]
	if op.Kind == Clear {
		return key.cleared != seq
	}
	return op.Kind != Forget && key.fields[string(op.Field)].seq != seq
}

// ClearedAfter reports whether a later entry has cleared a key that this one changes.
func (o *Overlay) ClearedAfter(seq view.Seq, key []byte) bool {
	return o.keys[string(key)].cleared > seq
}

// Touches reports whether any of the entries changes the key.
func (o *Overlay) Touches(key []byte) bool { return o.keys[string(key)] != nil }

// Effort returns how many changes listings of fields have sorted or passed over since the last call.
func (o *Overlay) Effort() (changes int) {
	changes, o.effort = o.effort, 0
	return changes
}

// Over returns base with the overlay's entries applied. The Reader is valid
// until the next call of Over.
func (o *Overlay) Over(base Reader) Reader {
	o.view, o.effort = overlaid{overlay: o, base: base}, 0
	return &o.view
}

func (o *Overlay) pending(name []byte) *pendingKey {
	key := o.keys[string(name)]
	if key != nil {
		return key
	}
	if last := len(o.spare) - 1; last >= 0 {
		key, o.spare = o.spare[last], o.spare[:last]
	} else {
		key = &pendingKey{fields: map[string]pendingField{}}
	}
	if o.keys == nil {
		o.keys = map[string]*pendingKey{}
	}
	o.keys[borrow(name)] = key
	return key
}

func (o *Overlay) recycle(key *pendingKey) {
	if !key.grown && len(o.spare) < maxSpareKeys {
		clear(key.fields)
		key.cleared, key.sorted = 0, nil
		o.spare = append(o.spare, key)
	}
}

// borrow makes a map key of bytes that never change, without copying them.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Lost is for IsLost.
func (v *overlaid) Lost(key []byte) bool { return IsLost(v.base, key) }
