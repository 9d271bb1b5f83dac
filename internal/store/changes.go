package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/record"
)

// changes are the effects of some entries, which the tables do not have yet.
type changes struct {
	// forgotten comes first: it removes the keys of kv.SpaceTimed below it.
	forgotten []byte
	keys      map[string]change
	bytes     int64 // that were allocated for them
	due       bool  // a write-back is on its way

	// recent are blind changes that keys does not have yet, oldest first, each as a Put of its delta. Most changes are
	// never looked up before their write-back. One by one, each would wait for memory several times to find its place in
	// the map of one among hundreds of chains. So they are folded in together, by Chain.changes.
	recent    kv.Batch
	foldBytes int // about how much that will copy

	// newestID is the highest timeOf any key of kv.SpaceTimed in them. Nearly
	// every request ID is newer, so the head's look for it need not fold anything.
	newestID uint64

	// enrolled has, by group, the keys that they may have made. See Chain.enrol.
	enrolled map[kv.Group]roster
}

// change is the net effect on one key.
type change struct {
	// delta is never altered, so a reader may keep it after it has let go of the lock.
	delta record.Record
	// blind says that the delta can be written without reading the key: see engine.Batch.ChangeRecord.
	blind bool
	// indexed is the delta, if that is long. Every read of the key looks in it first, and a sorted set's makes ten lookups.
	indexed record.Indexed
}

const (
	// changeOverhead is roughly what a change takes besides its key and delta.
	changeOverhead = 64
	// maxFoldBytes keeps a fold, which holds the chain's lock, to a fraction of a millisecond.
	maxFoldBytes = 256 << 10
	// A delta of up to maxWalkedBytes takes about a microsecond to search without an index.
	maxWalkedBytes = 4 << 10
)

// changeTo returns the change for a delta that leads to the whole record. The tables must not have
// the key as rows, nor be about to. The change needs no read unless a short delta makes the key
// large: one entry can do that to gigabytes of records, too many to hold on to.
func changeTo(whole, delta record.Record) change {
	if record.Shorter(whole, delta).IsWhole() {
		return change{delta: bytes.Clone(whole), blind: true}
	}
	return change{delta: delta, blind: whole.IsSmall()}
}

// deltaOf returns what the changes do to a key, or nil.
func (ch *changes) deltaOf(key []byte) record.Record {
	delta := ch.keys[string(key)].delta
	if key[0] == kv.SpaceTimed && bytes.Compare(key, ch.forgotten) < 0 {
		return record.Merged(record.Empty, delta)
	}
	return delta
}

// forget removes the keys of kv.SpaceTimed below this one.
func (ch *changes) forget(below []byte) {
	maps.DeleteFunc(ch.keys, func(key string, _ change) bool { return key[0] == kv.SpaceTimed && key < string(below) })
	if bytes.Compare(below, ch.forgotten) > 0 {
		ch.forgotten = bytes.Clone(below)
	}
}

// The methods below need the chain's mu.

// changes returns the active changes, with all of them in keys.
func (c *Chain) changes() *changes {
	ch := &c.active
	if ch.keys == nil {
		ch.keys = map[string]change{}
	}
	if len(ch.recent) == 0 {
		return ch
	}
	copied := 0
	for op := range ch.recent.Ops() {
		key := unsafe.String(&op.Key[0], len(op.Key)) // Bytes in recent are never overwritten.
		merged := record.Merged(ch.keys[key].delta, op.Value)
		ch.keys[key] = change{delta: merged, blind: true}
		copied += len(merged) - len(op.Value)
	}
	ch.recent, ch.foldBytes = ch.recent[len(ch.recent):], 0
	c.countChange(copied)
	return ch
}

// activeDeltaOf returns what the active changes do to a key, or nil.
func (c *Chain) activeDeltaOf(key []byte) record.Indexed {
	if key[0] != kv.SpaceTimed {
		ch := c.changes().keys[string(key)]
		if ch.indexed.HasIndex() {
			return ch.indexed
		}
		return record.Indexed{Record: ch.delta}
	}
	if timeOf(key) > c.active.newestID && c.active.forgotten == nil {
		return record.Indexed{}
	}
	return record.Indexed{Record: c.changes().deltaOf(key)}
}

// timeOf returns the start of a key of kv.SpaceTimed, as a number.
func timeOf(key []byte) uint64 {
	var start [8]byte
	copy(start[:], key[1:])
	return binary.BigEndian.Uint64(start[:])
}

// addRecent copies a blind change to a key, whose record has so many bytes.
func (c *Chain) addRecent(key []byte, delta record.Record, recordBytes int) {
	c.active.recent.Add(kv.Op{Kind: kv.Put, Key: key, Value: delta})
	c.countChange(changeOverhead + len(key) + len(delta))
	if c.active.foldBytes += changeOverhead + recordBytes; c.active.foldBytes > maxFoldBytes {
		c.changes()
	}
}

func (c *Chain) setChange(key []byte, ch change) {
	if len(ch.delta) > maxWalkedBytes {
		ch.indexed = record.Index(ch.delta)
	}
	c.changes().keys[string(key)] = ch
	c.countChange(changeOverhead + len(key) + len(ch.delta))
}

// countChange follows every new copy of a delta, so a large one that keeps changing is soon written back.
func (c *Chain) countChange(bytes int) {
	c.active.bytes += int64(bytes)
	c.store.writeBacks.bytes.Add(int64(bytes))
}
