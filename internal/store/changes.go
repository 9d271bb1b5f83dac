package store

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
)

// changes are the effects of some entries, which the tables do not have yet.
type changes struct {
	bytes   int64 // that were allocated for them
	counted int64 // those of them that are in writeBacks.bytes
	due     bool  // a write-back is on its way

	// newestID is the highest timeOf any key of kv.SpaceTimed in them. Nearly
	// every request ID is newer, so the head's look for it needs no index.
	newestID uint64

	// They take effect in this order: forgotten, folded, recent.
	recent recent
	// folded has the net effect on each key that has been looked up, as of then.
	folded      map[string]change
	foldedNotes int // how many of the recent ones have gone into that
	// forgotten removes the keys of kv.SpaceTimed below it.
	forgotten []byte
	// writtenUpTo is the last key that the tables have got, if the changes take several batches.
	writtenUpTo []byte
	// lookedUp has the keys that have been read since they were frozen.
	lookedUp map[string]*frozenDelta

	// enrolled has the keys that they may have made. See Chain.enrol.
	enrolled enrolments
}

// change is the net effect on one key.
type change struct {
	// delta is never altered, so a reader may keep it after it has let go of the lock.
	delta record.Record
	// blind says that the delta can be written without reading the key: see engine.Batch.ChangeRecord.
	blind bool
	// outgrown says that the key has been seen to pass record.MaxSmallBytes, so the write-back is to make rows of it.
	outgrown bool
	// indexed is the delta, if that is long. Every read of the key looks in it first, and a sorted set's makes ten lookups.
	indexed record.Indexed
}

const (
	// These are roughly what a change takes besides its key and delta: once it is folded, and as a note with its link.
	changeOverhead, noteOverhead = 64, 28
	// To copy a byte copiesPerWrite times costs about as much as to write it back.
	copiesPerWrite = 16
	// A delta of up to maxWalkedBytes takes about a microsecond to search without an index.
	maxWalkedBytes = 4 << 10
	// mergingRoom holds the merges of a hundred changes to one inventory.
	mergingRoom = 8 << 10
)

// changeTo returns the change for a delta that leads to the whole record. The tables must not have
// the key as rows, nor be about to. The change needs no read unless a short delta makes the key
// large: one entry can do that to gigabytes of records, too many to hold on to.
func changeTo(whole, delta record.Record) change {
	if record.Shorter(whole, delta).IsWhole() {
		return change{delta: bytes.Clone(whole), blind: true}
	}
	return change{delta: delta, blind: whole.IsSmall(), outgrown: !whole.IsSmall()}
}

// followedBy returns the net effect of the change and then the notes.
func (ch change) followedBy(notes []note) change { return ch.followedIn(nil, notes) }

// followedIn is followedBy. Unless room is nil, the delta may lie in it, after what that held.
func (ch change) followedIn(room *[]byte, notes []note) change {
	if len(notes) == 0 {
		return ch
	}
	blind, whole, first := ch.blind, ch.delta.IsWhole(), 0
	for i, n := range notes {
		blind = n.isBlind() || blind && whole
		if n.delta().IsWhole() {
			whole, first = true, i
		}
	}
	return change{delta: record.Merged(ch.delta, mergeNotes(room, notes[first:])), blind: blind, outgrown: ch.outgrown}
}

// mergeNotes merges by halves. One by one would take quadratic time for a key that keeps gaining fields.
func mergeNotes(room *[]byte, notes []note) record.Record {
	if len(notes) == 1 {
		return notes[0].delta()
	}
	older, newer := mergeNotes(room, notes[:len(notes)/2]), mergeNotes(room, notes[len(notes)/2:])
	if room == nil || len(older)+len(newer) > cap(*room)-len(*room) {
		return record.Merged(older, newer)
	}
	merged := record.Merge((*room)[len(*room):], older, newer)
	*room = (*room)[:len(*room)+len(merged)]
	return slices.Clip(merged)
}

// cannotHave spares most request IDs a lookup, and leaves out the keys that have been written back.
func (ch *changes) cannotHave(key []byte) bool {
	return key[0] == kv.SpaceTimed && timeOf(key) > ch.newestID || ch.writtenUpTo != nil && bytes.Compare(key, ch.writtenUpTo) <= 0
}

// has reports whether the changes name the key.
func (ch *changes) has(key []byte) bool {
	if ch.cannotHave(key) {
		return false
	}
	for range ch.recent.of(key) {
		return true
	}
	_, found := ch.folded[string(key)]
	return found
}

// notesOf returns the key's recent changes, oldest first.
func (ch *changes) notesOf(key []byte) (notes []note) {
	for n := range ch.recent.of(key) {
		notes = append(notes, n)
	}
	slices.Reverse(notes)
	return notes
}

func (ch *changes) forgets(key []byte) bool {
	return key[0] == kv.SpaceTimed && bytes.Compare(key, ch.forgotten) < 0
}

// forget removes the keys of kv.SpaceTimed below this one.
func (ch *changes) forget(below []byte) {
	maps.DeleteFunc(ch.folded, func(key string, _ change) bool { return key[0] == kv.SpaceTimed && key < string(below) })
	for _, n := range ch.recent.all() {
		if key := n.key(); key[0] == kv.SpaceTimed && bytes.Compare(key, below) < 0 {
			n.finish()
		}
	}
	if bytes.Compare(below, ch.forgotten) > 0 {
		ch.forgotten = bytes.Clone(below)
	}
}

// inOrder yields the net effect on each key, whose delta is valid until the next. For frozen changes it needs no lock.
func (ch *changes) inOrder() iter.Seq2[[]byte, change] {
	return func(yield func([]byte, change) bool) {
		folded, places := slices.Sorted(maps.Keys(ch.folded)), ch.recent.sorted()
		var notes []note
		room := make([]byte, 0, min(len(ch.recent.notes), mergingRoom))
		for len(folded)+len(places) > 0 {
			var key []byte
			var earlier change
			if len(places) > 0 {
				key = ch.recent.at(places[0].offset).key()
			}
			if len(folded) > 0 && (key == nil || folded[0] <= string(key)) {
				key, earlier, folded = []byte(folded[0]), ch.folded[folded[0]], folded[1:]
			}
			for notes = notes[:0]; len(places) > 0; places = places[1:] {
				n := ch.recent.at(places[0].offset)
				if !bytes.Equal(n.key(), key) {
					break
				}
				notes = append(notes, n)
			}
			room = room[:0]
			if !yield(key, earlier.followedIn(&room, notes)) {
				return
			}
		}
	}
}

// The methods below need the chain's mu.

// changeOf returns the net effect of the active changes on a key, whose delta is nil if there is none. It leaves out forgotten.
func (c *Chain) changeOf(key []byte) change {
	if c.active.cannotHave(key) {
		return change{}
	}
	ch, notes := c.active.folded[string(key)], c.active.notesOf(key)
	if len(notes) == 0 {
		return ch
	}
	for _, n := range notes {
		n.finish()
	}
	c.active.foldedNotes += len(notes)
	before := len(ch.delta)
	if ch = ch.followedBy(notes); before > 0 || len(notes) > 1 {
		c.countChange(max(len(ch.delta)-before, 0) + before/copiesPerWrite)
	}
	return c.active.setFolded(unsafe.String(&notes[0].key()[0], len(key)), ch)
}

func (ch *changes) setFolded(key string, net change) change {
	if len(net.delta) > maxWalkedBytes {
		net.indexed = record.Index(net.delta)
	}
	if ch.folded == nil {
		ch.folded = map[string]change{}
	}
	ch.folded[key] = net
	return net
}

// foldAll leaves no active change among the recent ones.
func (c *Chain) foldAll() {
	for _, n := range c.active.recent.all() {
		c.changeOf(n.key())
	}
}

// activeDeltaOf returns what the active changes do to a key, or nil.
func (c *Chain) activeDeltaOf(key []byte) record.Indexed {
	switch ch := c.changeOf(key); {
	case c.active.forgets(key):
		return record.Indexed{Record: record.Merged(record.Empty, ch.delta)}
	case ch.indexed.HasIndex():
		return ch.indexed
	default:
		return record.Indexed{Record: ch.delta}
	}
}

// timeOf returns the start of a key of kv.SpaceTimed, as a number.
func timeOf(key []byte) uint64 { return firstEight(key[1:]) }

// addRecent copies a change to a key.
func (c *Chain) addRecent(state byte, key []byte, delta record.Record) {
	c.active.recent.add(state, key, delta)
	c.countChange(noteOverhead + len(key) + len(delta))
}

// setChange replaces what changeOf has just returned.
func (c *Chain) setChange(key []byte, ch change) {
	c.active.setFolded(string(key), ch)
	c.countChange(changeOverhead + len(key) + len(ch.delta))
}

// countChange follows every new copy of a delta, so a large one that keeps changing is soon written back.
func (c *Chain) countChange(bytes int) {
	const step = 2 << 10 // All cores share the store's count.
	ch := &c.active
	if ch.bytes += int64(bytes); ch.bytes-ch.counted >= step {
		c.store.writeBacks.bytes.Add(ch.bytes - ch.counted)
		ch.counted = ch.bytes
	}
}
