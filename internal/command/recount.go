package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A release before format 7 could log half of an expiry. That left a hash with too high a count, or with
// deadlines that are before its alarm, and nothing else to show for it. So each chain counts its hashes once (E5).

// recountPage is how many keys a page has at most, and about how many fields or KiB.
const recountPage = 1000

const recountStampLen = 8

// Recount is how far that has got.
type Recount struct {
	// Next is the kv key to go on from. It is empty at the end.
	Next []byte
}

// NewRecount returns one that has yet to see any key.
func NewRecount(state kv.Reader) Recount {
	if Size(state) == 0 {
		return Recount{}
	}
	return Recount{[]byte{kv.SpaceData}}
}

// stamp changes with each restore, which may bring such hashes back. A count that began
// before format 7, while a head could still log half of an expiry, has false in place of true, and so begins again.
func (r Recount) stamp(state kv.Reader) []byte {
	restored := kv.RestorationOf(state)
	return binary.BigEndian.AppendUint64(nil, xxhash.Sum64(fmt.Append(nil, true, restored.Backup, restored.Chunks)))
}

// RecountIn returns the chain's, unless a new one has to begin.
func RecountIn(state kv.Reader) (r Recount, found bool) {
	stamp := r.stamp(state)
	stored, _ := state.Get(recountKey, nil)
	next, found := bytes.CutPrefix(stored, stamp)
	r.Next = bytes.Clone(next)
	return r, found
}

// Store returns the effect that makes it the chain's.
func (r Recount) Store(state kv.Reader) (effects kv.Batch) {
	effects.Add(kv.Op{Kind: kv.Put, Key: recountKey, Value: append(r.stamp(state), r.Next...)})
	return effects
}

// recountAgain follows a write that may have put such a hash where the recount has been already.
func (x *execution) recountAgain() { x.change(kv.Delete, recountKey, nil, nil) }

// EndsRecount reports whether a new one may have to begin after these effects.
func EndsRecount(effects kv.Batch) bool {
	for op := range effects.Ops() {
		if op.Kind == kv.Delete && bytes.Equal(op.Key, recountKey) {
			return true
		}
	}
	return kv.IsRestoreStep(effects)
}

// Counted is what a page of a recount has found.
type Counted struct {
	// Next is the kv key to go on from, or nil. If Wrong is set, that key is a hash which needs mending.
	Next  []byte
	Wrong bool
	// Unread, unless it is nil, is where damage has hidden what lies before Next.
	Unread []byte
	// Listed, unless it is 0, is how many keys came before damage in the list itself. It takes a page of no more to count them.
	Listed int
	Work   int // as a kv.Budget counts it
	excess int // of that hash's count over its fields. No write changes it, short of removing the key.
}

// Page goes through the next keys: so many at most, unless that is 0. It reads each hash whole, so it is not for the head's own turn.
func (r Recount) Page(state kv.Reader, most int) (c Counted) {
	most = cmp.Or(most, recountPage)
	var keys [][]byte
	state.Keys(r.Next, func(key []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < most
	})
	if kv.IsDamaged(state) {
		if len(keys) > 0 && len(keys) < most {
			return Counted{Next: r.Next, Listed: len(keys), Work: len(keys)}
		}
		return Counted{Next: nextSlotsKey(r.Next), Unread: r.Next, Work: recountPage}
	}
	isOffLimits := offLimits(state)
	for _, key := range keys {
		if c.Work >= recountPage {
			return c
		} else if isOffLimits(key) { // It may be half copied, so the recount waits until it is opened or dropped.
			return Counted{Next: key, Work: recountPage}
		}
		wrong := c.count(state, key)
		switch c.Next = append(bytes.Clone(key), 0); {
		case kv.IsDamaged(state):
			c.Unread = key
			return c
		case wrong:
			c.Next, c.Wrong = key, true
			return c
		}
	}
	if len(keys) < most {
		c.Next = nil
	}
	return c
}

// count reports whether the key is a hash that needs mending.
func (c *Counted) count(state kv.Reader, key []byte) (wrong bool) {
	if c.Work++; parseKind(state.FirstByte(key, nil)).keyType != typeHash {
		return false
	}
	c.excess = parseHeader(state.Get(key, nil)).count()
	state.Fields(key, []byte{byte(typeHash)}, func(_, value []byte) bool {
		c.excess, c.Work = c.excess-1, c.Work+1+len(value)>>10
		return true
	})
	return c.excess != 0 || passedOver(state, key) != nil
}

// nextSlotsKey returns where the slot after that of a kv key begins, or nil.
func nextSlotsKey(key []byte) []byte {
	var slot view.Slot
	if len(key) >= keyPrefixLen {
		slot = view.Slot(keyPlace(key) >> keyHashBits)
	}
	if slot+1 == view.SlotCount {
		return nil
	}
	return appendKeyPlace(nil, CursorAt(slot+1))
}

// passedOver returns the first of a hash's queue of deadlines, if its alarm is not set for that.
func passedOver(state kv.Reader, key []byte) (first []byte) {
	if !parseKind(state.FirstByte(key, nil)).timed {
		return nil
	}
	alarm, isSet := state.Get(key, alarmField)
	state.Fields(key, []byte{fieldQueue}, func(field, _ []byte) bool {
		if field[0] == fieldQueue && (!isSet || parseTime(field[1:]) < parseTime(alarm)) {
			first = bytes.Clone(field)
		}
		return false
	})
	return first
}

// Mend returns the effects that put the wrong hash right. It must not have been removed since the page was read.
func (c Counted) Mend(state kv.Reader) kv.Batch {
	if offLimits(state)(c.Next) {
		return nil
	}
	x, key := beginWrite(state, kv.Turn{}), c.Next
	if first := passedOver(x.state, key); first != nil {
		member := first[1+timeLen:]
		if _, exists := x.state.FirstByte(key, member); !exists { // The half change may have ended between a field and its deadline.
			x.dropDeadline(key, member)
		}
		x.moveAlarm(key, x.getTime(key, alarmField), parseTime(first[1:]))
	}
	collection{x, key, typeHash}.resize(-c.excess)
	if x.err != nil {
		x.rollBack(savepoint{})
	}
	return x.finishWrite()
}
