package command

import (
	"bytes"
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Install returns the effects that add a Portion's rows, or its filtered entries, to a chain that may be serving other slots.
// It closes the range. Before the first call the chain must hold no row of it.
//
// The slots' own rows are taken as they are. Each shared row holds a fact that stays true, or a bound that only rises, so it merges with the chain's.
func Install(state kv.Reader, turn kv.Turn, slots view.Range, rows kv.Batch) kv.Batch {
	effects, keys := install(state, turn, slots, rows)
	if turn.Budget.Spent() {
		return nil
	}
	return append(putClosed(slots, ClosedKeys(state, slots)+keys), effects...)
}

// InstallRestored is Install for a chain that a restore has sealed. It needs no closed range, and its feed shows the rows.
func InstallRestored(state kv.Reader, turn kv.Turn, rows kv.Batch) kv.Batch {
	effects, keys := install(state, turn, view.Range{Last: view.SlotCount - 1}, rows)
	return append(effects, addToSize(state, keys)...)
}

// install also returns how many users' keys the effects add.
func install(state kv.Reader, turn kv.Turn, slots view.Range, rows kv.Batch) (kv.Batch, int64) {
	x := beginWrite(state, turn) // for the shared rows
	own, keys := make(kv.Batch, 0, len(rows)), keyTally{state: state, exists: map[string]bool{}}
	oldest := oldestKept(Horizon(state))
	for op := range rows.Ops() {
		if !turn.Budget.Take(1 + len(op.Value)>>10) {
			x.finishWrite()
			return nil, 0
		} else if op.Kind == kv.Forget {
			continue
		}
		switch slot, hasSlot := slotOfRow(op.Key, op.Field); {
		case !hasSlot:
			x.mergeShared(op)
		case !slots.Has(slot):
		case op.Key[0] == kv.SpaceTimed && bytes.Compare(op.Key, oldest[:]) < 0: // This chain refuses the ID anyway (W6).
		default:
			keys.note(op)
			own.Add(op)
		}
	}
	return append(own, x.finishWrite()...), keys.added
}

// keyTally counts the users' keys that some Ops add to a state, less those that they remove.
type keyTally struct {
	state  kv.Reader
	exists map[string]bool // of the keys that the Ops have touched
	added  int64
}

func (c *keyTally) note(op kv.Op) {
	if op.Key[0] != kv.SpaceData || len(op.Field) > 0 {
		return
	}
	existed, known := c.exists[string(op.Key)]
	if !known {
		_, existed = c.state.FirstByte(op.Key, nil)
	}
	c.exists[string(op.Key)] = op.Kind == kv.Put
	c.added += boolean(op.Kind == kv.Put).number - boolean(existed).number
}

func (x *execution) mergeShared(op kv.Op) {
	switch r, isOfRoute := routeOfKey(op.Key, x.turn.Chain); {
	case isOfRoute:
		x.mergeInbox(r, op)
	case bytes.Equal(op.Key, recountKey):
		if len(op.Value) != recountStampLen { // The other chain has yet to count some of its hashes (E5).
			x.draft.add(kv.Op{Kind: kv.Delete, Key: recountKey})
		}
	case bytes.Equal(op.Key, horizonKey) && bytes.HasPrefix(op.Field, blindField):
		x.mergeBlindSpot(op)
	case op.Kind != kv.Put:
	case op.Key[0] == kv.SpaceTombstone:
		x.raiseNumber(op.Key, nil, op.Value)
		x.raiseNumber(horizonKey, erasuresField, op.Value)
	case !bytes.Equal(op.Key, horizonKey):
	case bytes.Equal(op.Field, erasuresField):
		// A receipt is compared only with the tombstones of its own slot. So it is enough that the count never falls for any slot (X2).
		x.raiseNumber(horizonKey, erasuresField, op.Value)
	case len(op.Field) == 0:
		horizon, losses := parseHorizon(op.Value)
		for op := range joinHorizon(x.state, horizon, losses).Ops() {
			x.draft.add(op)
		}
	}
}

func (x *execution) raiseNumber(key, field, to []byte) {
	if n := storedNumber(to, true); n > storedNumber(x.state.Get(key, field)) {
		x.draft.add(kv.Op{Kind: kv.Put, Key: key, Field: field, Value: binary.AppendUvarint(nil, n)})
	}
}

// Leftovers are some of a closed range's own rows. The shared rows are never among them, since they are still true.
type Leftovers struct {
	Slots    view.Range
	Removals kv.Batch
	Keys     int64 // how many users' keys those remove
}

// Drop returns the effects that remove them.
func (l Leftovers) Drop(state kv.Reader) kv.Batch {
	return append(putClosed(l.Slots, ClosedKeys(state, l.Slots)-l.Keys), l.Removals...)
}

// LeftoversOf lists the next of a range's own rows. There may be none, though more follow. Once all are dropped, OpenRange ends its closure.
func LeftoversOf(state kv.Reader, slots view.Range, from Bookmark) (_ Leftovers, next Bookmark) {
	const maxBytes = 256 << 10
	var removals kv.Batch
	keys, fields := int64(0), 0
	next = walk(state, slots, from, func(key, first []byte) (rest []byte, stop bool) {
		if len(removals) >= maxBytes {
			return first, true
		}
		if key[0] == kv.SpaceExpiry || key[0] == kv.SpaceIDList { // A Clear of a tag's list is the sign of an erasure.
			state.Fields(key, first, func(field, _ []byte) bool {
				fields++
				if stop = fields > walkKeys || len(removals) >= maxBytes; stop {
					rest = bytes.Clone(field)
				} else if slot, _ := slotOfRow(key, field); slots.Has(slot) {
					removals.Add(kv.Op{Kind: kv.Delete, Key: key, Field: field})
				}
				return !stop
			})
			return rest, stop
		}
		if key[0] == kv.SpaceData {
			_, counted := state.FirstByte(key, nil) // A copy that was cut short may have fields with no header.
			keys += boolean(counted).number
		}
		if _, hasSlot := slotOfKey(key); hasSlot {
			removals.Add(kv.Op{Kind: kv.Clear, Key: key})
		}
		return nil, false
	})
	return Leftovers{slots, removals, keys}, next
}
