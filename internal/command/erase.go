package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Erasing a tag removes its keys, and the replies in the receipts of the TXNs that named them.
// The request IDs stay spent (X1 to X3 in docs/design/protocol.md).
//
// A receipt that is kept for good is listed under its tags, so that an erasure can find and empty it.
// Listing the timed ones too would cost every purchase another row, for data that goes by itself (W6).
// Those are struck out instead: the chain numbers its erasures, each receipt says how many came
// before it, and an erased tag leaves a tombstone with its number.

// One TAGERASE removes at most so many keys and replies, which keeps its entry within maxEffects.
const maxErased = 2000

var (
	errErasedApplied = errors.New("IDERASED applied, and its reply has since been erased")
	errErasedRefused = errors.New("IDERASED refused, and its reply has since been erased")
	errEraseNotAlone = errors.New("ERR TAGERASE must be the only step of its TXN")
	// ErrTransferPending puts an erasure off, since a refund would bring the tag's keys back.
	ErrTransferPending = errors.New("UNAVAILABLE a transfer from this hash tag is still under way")
)

// tagErase replies with the number of keys that it removed, and 1 if more of the tag's data is left for another call.
func tagErase(x *execution, c call) result {
	removed, more := x.erase(tagOf(c.key()))
	if x.err != nil {
		return null
	}
	reply := result{kind: resultArray}
	reply.add(integer(removed))
	reply.add(boolean(more))
	return reply
}

func (x *execution) erase(t tag) (removed int, more bool) {
	if x.hasTransfersFrom(t.name) {
		x.fail(ErrTransferPending)
	}
	var keys, ids [][]byte
	collect := func(list *[][]byte, name []byte) bool {
		if more = len(keys)+len(ids) == maxErased; !more {
			*list = append(*list, bytes.Clone(name))
		}
		return !more
	}
	if x.tagKeys(t, 0, func(key []byte) bool { return collect(&keys, key) }); x.err != nil {
		return 0, false
	}
	if slices.ContainsFunc(keys, func(key []byte) bool { return !x.user.Keys().Allow(key[keyPrefixLen:], acl.Write) }) {
		x.fail(errSharedTag)
		return 0, false
	}
	list := appendIDListKey(nil, t.name)
	x.state.Fields(list, nil, func(id, _ []byte) bool { return collect(&ids, id) })

	for _, key := range keys {
		x.remove(key, x.kind(key))
	}
	start := x.draft.size()
	for i, id := range ids {
		// An emptied receipt keeps its marks, which may be many.
		if x.draft.size()-start > maxEffects/8 {
			ids, more = ids[:i], true
			break
		}
		key := appendReceiptKey(nil, t.slot, id)
		for _, u := range x.usesBy(key, markOfTag(t.name)) { // A damaged reading finds nothing, and the head then drops the effects (D1).
			x.change(kv.Put, key, u.field, u.receipt.emptied())
		}
	}
	if more {
		for _, id := range ids {
			x.change(kv.Delete, list, id, nil)
		}
	} else {
		x.change(kv.Clear, list, nil, nil) // The feed shows this Op as the erasure.
	}
	number := binary.AppendUvarint(nil, erasures(x.state)+1)
	x.change(kv.Put, horizonKey, erasuresField, number)
	x.change(kv.Put, tombstoneKey(xxhash.Sum64(t.name)), nil, number)
	return len(keys), more
}

// usesBy returns every tenant's use of an ID whose reply goes with a tag. Another tenant may have used
// the same ID for a transfer, or for a TXN that the tag only routed, and those outlast the erasure.
func (x *execution) usesBy(key []byte, owner mark) []use {
	first := x.useAt(key, nil)
	if first.receipt == nil {
		return nil
	}
	uses := slices.Collect(x.laterUses(key, owner, map[string]bool{}))
	if first.receipt.listsAny([]mark{owner}) || len(uses) == 0 && len(first.receipt.marks()) == 0 {
		uses = append(uses, first)
	}
	return slices.DeleteFunc(uses, func(u use) bool {
		return !u.receipt.isTagged() || !slices.Contains(slices.Collect(u.receipt.owners()), owner)
	})
}

// erasures returns how many the chain has had.
func erasures(state kv.Reader) uint64 { return storedNumber(state.Get(horizonKey, erasuresField)) }

// HasErased reports whether the chain has had any.
func HasErased(state kv.Reader) bool { return erasures(state) > 0 }

func storedNumber(stored []byte, _ bool) uint64 {
	n, _ := binary.Uvarint(stored)
	return n
}

// findTags notes the tags of the TXN's keys, each once. An erasure's own receipt
// gets none: it tells nothing of the tag, and listing it would keep the tag's name.
func (t *txn) findTags() error {
	t.tags = t.tags[:0]
	for i := range t.steps {
		s := &t.steps[i]
		if s.wholeTag && len(t.steps) > 1 {
			return errEraseNotAlone
		} else if s.wholeTag {
			return nil
		}
		for _, key := range s.keys {
			if name := tagOf(key).name; name != nil && (len(t.tags) == 0 || !bytes.Equal(name, t.tags[0])) {
				t.tags = append(t.tags, name)
			}
		}
	}
	slices.SortFunc(t.tags, bytes.Compare)
	t.tags = slices.CompactFunc(t.tags, bytes.Equal)
	return nil
}

// listingSize is no less than what listReceipt adds to the effects.
func (t *txn) listingSize() (size int) {
	const overhead = 7 // an Op's kind and lengths, and the key's space
	if t.receiptKey[0] == kv.SpaceReceipt {
		for _, name := range t.tags {
			size += overhead + len(name) + len(t.receiptKey) - receiptPrefixLen
		}
	}
	return size
}

// listReceipt lists a new receipt under its tags, if it is kept for good.
func (x *execution) listReceipt(t *txn) {
	if t.receiptKey[0] != kv.SpaceReceipt {
		return
	}
	for _, name := range t.tags {
		x.field = appendIDListKey(x.field[:0], name)
		x.draft.add(kv.Op{Kind: kv.Put, Key: x.field, Field: t.receiptKey[receiptPrefixLen:]})
	}
}

// erased returns the error that a repeat gets in place of a reply that has been erased, or nil.
func (r receipt) erased(state kv.Reader) error {
	switch {
	case r.explainsTransfer(), !r.isEmptied() && !r.isStruckOutIn(state):
		return nil
	case r.applied():
		return errErasedApplied
	default:
		return errErasedRefused
	}
}

// isStruckOutIn first looks whether there has been any erasure since, because tombstones are only in the tables.
func (r receipt) isStruckOutIn(state kv.Reader) bool {
	return r.precedesAnErasure(state) && r.struckOut(func(key []byte) uint64 { return storedNumber(state.Get(key, nil)) })
}

func (r receipt) precedesAnErasure(state kv.Reader) bool {
	before, _, _ := r.parts()
	return before != erasures(state)
}

// struckOut reports whether one of the receipt's tags has been erased since it was made.
func (r receipt) struckOut(tombstone func(key []byte) uint64) bool {
	before, marks, _ := r.parts()
	for hash := range slices.Chunk(marks, markSize) {
		if tombstone(tombstoneKey(binary.BigEndian.Uint64(hash))) > before {
			return true
		}
	}
	return false
}

// Redactor empties the receipts that have been struck out, in a chain's state on its way to a backup.
// It leaves out the rows that an ended move has left to drop, since no erasure reaches them (S8).
// The zero Redactor is ready for the first rows.
type Redactor struct {
	tombstones map[string]uint64
	tenure     view.Tenure
}

// Redact takes the state's next rows. They must come in order, which puts the tenure first, and the tombstones before the receipts.
func (r *Redactor) Redact(rows kv.Batch) kv.Batch {
	if t, found := kv.TenureIn(rows); found {
		r.tenure = t
	}
	if r.tenure.Leftover && r.tenure.Stage == view.Idle {
		rows = withoutOtherSlots(rows, r.tenure.Slots)
	}
	for op := range rows.Ops() {
		if op.Key[0] == kv.SpaceTombstone {
			if r.tombstones == nil {
				r.tombstones = map[string]uint64{}
			}
			r.tombstones[string(op.Key)] = storedNumber(op.Value, true)
		}
	}
	return withoutErased(rows, func(stored receipt) bool {
		return stored.struckOut(func(key []byte) uint64 { return r.tombstones[string(key)] })
	})
}

func withoutOtherSlots(rows kv.Batch, own view.Range) (kept kv.Batch) {
	for op := range rows.Ops() {
		if slot, hasSlot := slotOfRow(op.Key, op.Field); !hasSlot || own.Has(slot) {
			kept.Add(op)
		}
	}
	return kept
}

// withoutErased empties the struck-out receipts among rows that leave their chain, for a backup or for another chain (X3).
func withoutErased(rows kv.Batch, isStruckOut func(receipt) bool) (redacted kv.Batch) {
	redacted = slices.Grow(redacted, len(rows))
	for op := range rows.Ops() {
		if stored := receipt(op.Value); op.Key[0] == kv.SpaceTimed && isStruckOut(stored) {
			op.Value = stored.emptied()
		}
		redacted.Add(op)
	}
	return redacted
}
