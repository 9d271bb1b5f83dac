package kv

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Overlay holds the effects of entries that the store has not applied yet, so
// that the head can run a write against its newest state (W1).
//
// Only the newest change to each field counts. Every Op says what a field
// ends up as, whatever it held before, so it does not matter how many of the
// entries the base has applied already. Forget is ignored: the keys that it
// removes are never looked up again (W6).
//
// Most keys that are looked up are not in it, which a filter tells. So entries wait unread until a lookup passes that.
// The index is a list of their Ops, oldest first, with two hash tables that lead from newer Ops to older ones.
// A search ends where it comes to an Op that has been removed, so removing one changes neither table.
//
// The zero Overlay is empty. It is not safe for concurrent use.
type Overlay struct {
	filter  keyFilter      // has every key, and perhaps some that have been removed
	waiting []waitingEntry // those after the last in the index

	ops     []pendingOp
	removed number   // the newest Op that has been
	buckets []bucket // as many as ops has room for, which is a power of two

	view     overlaid
	listings map[string]listing // of the keys whose fields have been listed since the last removal
	effort   int
}

type waitingEntry struct {
	seq     view.Seq
	effects Batch
}

// number is an Op's place in an Overlay, counting from 1.
type number int32

// bucket has the newest Op whose key hashes to it, and the newest whose key and field do.
type bucket struct{ byKey, byField number }

type pendingOp struct {
	encoded            Batch
	seq                view.Seq
	keyHash, fieldHash uint32
	older              bucket // the next Ops to look at in its two buckets
	sameKey            number // the Op before it on its key
	cleared            number // the newest Clear of its key, which hides all that is older
}

// Bounds on the room of an idle Overlay. A node has hundreds of them.
const (
	leastOps    = 16
	maxSpareOps = 256
)

// maxWaiting Ops crowd the filter, so that the next few lookups would have to index them all.
const maxWaiting = 64

var overlaySeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(overlaySeed, key)) }

func hashField(keyHash uint32, field []byte) uint32 {
	return keyHash + uint32(maphash.Bytes(overlaySeed, field)>>32)
}

// isEmpty speaks of the index alone.
func (o *Overlay) isEmpty() bool { return len(o.ops) == int(o.removed) }

func (o *Overlay) op(n number) *pendingOp     { return &o.ops[n-1] }
func (o *Overlay) bucket(hash uint32) *bucket { return &o.buckets[int(hash)&(len(o.buckets)-1)] }

// Add lays the entry's effects on top. Entries come in order, and the batch
// must not change until it has been removed.
func (o *Overlay) Add(seq view.Seq, b Batch) {
	if len(b) == 0 {
		return
	}
	o.waiting = append(o.waiting, waitingEntry{seq, b})
	for len(b) > 0 {
		key, _, value := b.parts()
		o.filter.add(key.in(b))
		b = b[value.end:]
	}
	if o.filter.added >= maxWaiting {
		o.updateIndex()
	}
}

// updateIndex leaves no entry waiting.
func (o *Overlay) updateIndex() {
	for _, e := range o.waiting {
		o.index(e.seq, e.effects)
	}
	clear(o.waiting)
	o.waiting = o.waiting[:0]
}

func (o *Overlay) index(seq view.Seq, b Batch) {
	for len(b) > 0 {
		key, field, value := b.parts()
		if Kind(b[0]) != Forget {
			if len(o.ops) == len(o.buckets) || o.removed > 0 && o.isEmpty() {
				o.rebuild(o.ops[o.removed:])
			}
			keyHash := hashKey(key.in(b))
			o.link(b[:value.end], seq, keyHash, hashField(keyHash, field.in(b)))
		}
		b = b[value.end:]
	}
}

// link appends an Op, for which there is room.
func (o *Overlay) link(encoded Batch, seq view.Seq, keyHash, fieldHash uint32) {
	byKey, byField := &o.bucket(keyHash).byKey, &o.bucket(fieldHash).byField
	older, sameKey, cleared := bucket{*byKey, *byField}, number(0), number(0)
	if older.byKey > o.removed {
		sameKey = o.newest(encoded.First().Key, keyHash)
	}
	if sameKey != 0 {
		cleared = o.op(sameKey).cleared
		// A search for another key in the bucket need not go through all the Ops of a busy one.
		if sameKey == older.byKey {
			older.byKey = o.op(sameKey).older.byKey
		}
	}
	o.ops = o.ops[:len(o.ops)+1]
	n := number(len(o.ops))
	if *byKey = n; Kind(encoded[0]) == Clear {
		cleared = n
	} else {
		*byField = n
	}
	*o.op(n) = pendingOp{encoded, seq, keyHash, fieldHash, older, sameKey, cleared}
}

// rebuild leaves the overlay with some of its Ops, and room for as many again.
func (o *Overlay) rebuild(kept []pendingOp) {
	room, old := max(leastOps, 1<<bits.Len(uint(len(kept)*3/2))), o.ops
	if cap(o.ops) < room || cap(o.ops) > max(4*room, maxSpareOps) {
		o.ops, o.buckets = make([]pendingOp, room), make([]bucket, room)
	}
	o.ops, o.removed, o.buckets, o.listings = o.ops[:0], 0, o.buckets[:room], nil
	clear(o.buckets)
	for i := range kept {
		o.link(kept[i].encoded, kept[i].seq, kept[i].keyHash, kept[i].fieldHash)
	}
	clear(old[len(kept):])
}

// Remove drops the entries up to this one, once every base that will be used has applied them.
// What later entries have overwritten stays.
func (o *Overlay) Remove(seq view.Seq) {
	gone := 0
	for gone < len(o.waiting) && o.waiting[gone].seq <= seq {
		gone++
	}
	o.waiting = slices.Delete(o.waiting, 0, gone)
	for ; !o.isEmpty() && o.ops[o.removed].seq <= seq; o.removed++ {
		o.ops[o.removed].encoded, o.listings = nil, nil
	}
	if o.isEmpty() && len(o.waiting) == 0 {
		o.filter = keyFilter{}
	}
	if o.isEmpty() && cap(o.ops) > maxSpareOps {
		o.ops, o.buckets, o.removed = nil, nil, 0
	}
}

// Truncate drops the entries after this one. It takes time for each Op that stays.
func (o *Overlay) Truncate(seq view.Seq) {
	o.updateIndex()
	kept := o.ops[o.removed:]
	for len(kept) > 0 && kept[len(kept)-1].seq > seq {
		kept = kept[:len(kept)-1]
	}
	o.rebuild(kept)
}

// newest returns the key's last Op, or 0.
func (o *Overlay) newest(key []byte, hash uint32) number {
	for n := o.bucket(hash).byKey; n > o.removed; n = o.op(n).older.byKey {
		if op := o.op(n); op.keyHash == hash && bytes.Equal(op.encoded.First().Key, key) {
			return n
		}
	}
	return 0
}

// newestOfField returns the field's last Put or Delete, or 0.
func (o *Overlay) newestOfField(key, field []byte, hash uint32) number {
	for n := o.bucket(hash).byField; n > o.removed; n = o.op(n).older.byField {
		if o.op(n).fieldHash == hash {
			if op := o.op(n).encoded.First(); bytes.Equal(op.Field, field) && bytes.Equal(op.Key, key) {
				return n
			}
		}
	}
	return 0
}

// find is newest for an overlay that may be empty, or have entries waiting.
func (o *Overlay) find(key []byte) number {
	if !o.filter.mayHave(key) {
		return 0
	}
	o.updateIndex()
	if o.isEmpty() {
		return 0
	}
	return o.newest(key, hashKey(key))
}

// Overwritten yields the entry of each Op that later ones have made pointless, and whether a later one clears its key.
func (o *Overlay) Overwritten(yield func(seq view.Seq, cleared bool)) {
	o.updateIndex()
	for n := o.removed + 1; int(n) <= len(o.ops); n++ {
		pending := o.op(n)
		if o.bucket(pending.keyHash).byKey == n {
			continue
		}
		op := pending.encoded.First()
		cleared := o.op(o.newest(op.Key, pending.keyHash)).cleared > n
		if cleared || op.Kind != Clear && o.newestOfField(op.Key, op.Field, pending.fieldHash) != n {
			yield(pending.seq, cleared)
		}
	}
}

// Touches reports whether any of the entries changes the key.
func (o *Overlay) Touches(key []byte) bool { return o.find(key) != 0 }

// Effort returns how many changes listings of fields have sorted or passed over since the last call.
func (o *Overlay) Effort() (changes int) {
	changes, o.effort = o.effort, 0
	return changes
}

// Over returns base with the overlay's entries applied. The Reader is valid
// until the next call of Over.
func (o *Overlay) Over(base Reader) Reader {
	o.view = overlaid{overlay: o, base: base}
	return &o.view
}
