package command

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Portion is the part of one chain's state that another needs in order to serve a range of its slots: the slots' own rows,
// and the chain's shared rows, which name no slot. Install takes it in. The outbox and the escrow are no part of it.
type Portion struct {
	Slots view.Range
	// Chain is the one that has the rows.
	Chain view.ChainID
	// Districts is the number of chains with which the cluster was created. With 0, the portion is for another cluster, and has no inboxes.
	Districts int
}

// slotOfKey returns the slot to which a whole kv key belongs, if there is one.
func slotOfKey(key []byte) (view.Slot, bool) {
	switch key[0] {
	case kv.SpaceData, kv.SpaceReceipt:
		return view.Slot(binary.BigEndian.Uint16(key[1:])), true
	case kv.SpaceTimed:
		return view.Slot(binary.BigEndian.Uint16(key[len(key)-2:])), true
	case kv.SpaceIDList:
		return SlotOfTag(key[1:]), true
	}
	return 0, false
}

// IsOutside reports whether a kv key belongs to a slot, and to none of these.
func IsOutside(key []byte, slots view.Range) bool {
	slot, hasSlot := slotOfKey(key)
	return hasSlot && !slots.Has(slot)
}

// slotOfRow also knows the schedule, whose one key has rows of every slot.
func slotOfRow(key, field []byte) (view.Slot, bool) {
	if key[0] == kv.SpaceExpiry && len(field) > timeLen {
		key = Alarm(field).key()
	}
	return slotOfKey(key)
}

// Filter returns the portion's part of a snapshot's rows, or of an entry's effects.
func (p Portion) Filter(effects kv.Batch) (kept kv.Batch) {
	for op := range effects.Ops() {
		p.keep(&kept, op)
	}
	return kept
}

func (p Portion) keep(kept *kv.Batch, op kv.Op) {
	if op.Kind == kv.Forget { // The horizon's row comes with it, and Install forgets by that.
		return
	}
	slot, hasSlot := slotOfRow(op.Key, op.Field)
	if hasSlot && !p.Slots.Has(slot) || !hasSlot && !p.shares(op.Key) {
		return
	}
	if r, ok := routeOfKey(op.Key, p.Chain); ok {
		op.Key = r.fullKey(op.Key[1])
	}
	kept.Add(op)
}

// shares reports whether a key that names no slot is part of the portion.
func (p Portion) shares(key []byte) bool {
	if r, ok := routeOfKey(key, p.Chain); ok {
		return p.Districts > 0 && DistrictOf(p.Slots.First, p.Districts) <= r.District && r.District <= DistrictOf(p.Slots.Last, p.Districts)
	}
	return key[0] == kv.SpaceTombstone || bytes.Equal(key, horizonKey) || bytes.Equal(key, recountKey)
}

// Rows returns the portion's next rows, which pass maxBytes by one row at most. There may be none, though more follow.
//
// Each call may have a later state than the last. The copy is then right once it has also had the Filter of every entry since the first.
func (p Portion) Rows(state kv.Reader, from Bookmark, maxBytes int) (rows kv.Batch, next Bookmark) {
	if from == nil {
		from = pastTimed(state)
	}
	end, work := from[:timedBoundLen], 0
	next = walk(state, p.Slots, from[timedBoundLen:], func(key, first []byte) (rest []byte, stop bool) {
		if _, hasSlot := slotOfKey(key); !hasSlot && key[0] != kv.SpaceExpiry && !p.shares(key) {
			return nil, false
		}
		state.Fields(key, first, func(field, value []byte) bool {
			if stop = len(rows) >= maxBytes || work >= walkFields; stop {
				rest = bytes.Clone(field)
				return false
			}
			work++
			p.keep(&rows, kv.Op{Kind: kv.Put, Key: key, Field: field, Value: value})
			return true
		})
		return rest, stop
	})
	rows = withoutErased(rows, func(stored receipt) bool { return stored.isStruckOutIn(state) })
	if next == nil || bytes.Compare(unpackWords(next)[0], end) >= 0 {
		return rows, nil
	}
	return rows, slices.Concat(end, next)
}

const timedBoundLen = 1 + 6

// pastTimed returns a key just above the state's UUIDv7 receipts, where a copy's walk ends. New receipts go at the end
// of that space, so a walk that followed them would never finish on a chain that makes them faster than it reads.
func pastTimed(state kv.Reader) []byte {
	const times = 1 << 48
	at := func(milliseconds int) []byte {
		if milliseconds == times {
			return []byte{kv.SpaceTimed + 1, timedBoundLen - 1: 0}
		}
		key := oldestKept(time.UnixMilli(int64(milliseconds)))
		return key[:]
	}
	return at(sort.Search(times, func(milliseconds int) bool {
		none := true
		state.Keys(at(milliseconds), func([]byte) bool {
			none = false
			return false
		})
		return none
	}))
}

// Bookmark is the row at which a walk through a range goes on. A walk starts with nil, and has ended when it returns nil.
type Bookmark []byte

func bookmark(key, field []byte) Bookmark { return packWords(nil, [][]byte{key, field}) }

// One step of a walk lists at most so many keys, and so many fields.
const (
	walkKeys   = 128
	walkFields = 8192
)

var spaces = []byte{kv.SpaceChain, kv.SpaceData, kv.SpaceExpiry, kv.SpaceTombstone, kv.SpaceIDList, kv.SpaceReceipt, kv.SpaceTimed}

// walk visits the next keys that belong to the slots, or to no slot. A visit may read the state, and may stop the walk at a field.
func walk(state kv.Reader, slots view.Range, from Bookmark, visit func(key, first []byte) (rest []byte, stop bool)) Bookmark {
	start, field, left := spaces[:1], []byte(nil), walkKeys
	if words := unpackWords(from); len(words) == 2 && len(words[0]) > 0 {
		start, field = words[0], words[1]
	}
	for _, space := range spaces {
		if space < start[0] {
			continue
		}
		bySlot := space == kv.SpaceData || space == kv.SpaceReceipt
		if space > start[0] {
			start, field = []byte{space}, nil
			if bySlot {
				start = binary.BigEndian.AppendUint16(start, uint16(slots.First))
			}
		}
		var keys [][]byte
		var next Bookmark
		state.Keys(start, func(key []byte) bool {
			slot, hasSlot := slotOfKey(key)
			switch {
			case bySlot && slot > slots.Last:
				return false
			case left == 0:
				next = bookmark(key, nil)
				return false
			case !hasSlot || slots.Has(slot):
				keys = append(keys, slices.Clone(key))
			}
			left--
			return true
		})
		for _, key := range keys {
			if !bytes.Equal(key, start) {
				field = nil
			}
			if rest, stop := visit(key, field); stop {
				return bookmark(key, rest)
			}
		}
		if next != nil {
			return next
		}
	}
	return nil
}

// HasTransfersFrom reports whether a transfer whose home is in the slots is pending. The slots must not leave their chain until none is.
func HasTransfersFrom(state kv.Reader, slots view.Range) (found bool) {
	state.Fields(outboxKey, Serial(1).field(), func(_, stored []byte) bool {
		found = slots.Has(view.SlotOf(parcelArgs(stored)[0]))
		return !found
	})
	return found
}
