package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/record"
)

// changes are the effects of some entries, which the tables do not have yet.
type changes struct {
	// forgotten comes first: it removes the keys of kv.SpaceTimed below it.
	forgotten []byte
	keys      map[string]change
	bytes     int64 // that were allocated for them
	due       bool  // a write-back is on its way
}

// change is the net effect on one key.
type change struct {
	// delta is never altered, so a reader may keep it after it has let go of the lock.
	delta record.Record
	// blind says that the delta can be written without reading the key: see engine.Batch.ChangeRecord.
	blind bool
}

// changeOverhead is roughly what a change takes besides its key and delta.
const changeOverhead = 64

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

// Apply makes entries part of what Read shows. They must be committed, synced, and the
// next in order. It does no I/O, unless a digest waits. Calls for one chain must not overlap.
func (c *Chain) Apply(entries []kv.Entry) {
	for _, e := range entries {
		digestsWait := c.apply(e)
		c.log.SetApplied(e.Seq)
		if digestsWait {
			c.serveDigests()
		}
	}
	if !c.store.changedSinceSweep.Load() {
		c.store.changedSinceSweep.Store(true)
	}
	c.maybeWriteBack()
}

// apply takes mu for one key at a time. An entry of 8 MiB takes a second,
// and a head that reads meanwhile does so under its replica's lock.
func (c *Chain) apply(e kv.Entry) (digestsWait bool) {
	c.applying.Lock()
	defer c.applying.Unlock()
	if e.Seq != c.applied.Seq+1 {
		panic(fmt.Sprintf("store: chain %d applies entry %d after %d", c.id, e.Seq, c.applied.Seq))
	}
	s := scratches.Get().(*scratch)
	defer s.release()
	var forgotten []byte
	var refs []blob.Ref
	for op := range e.Effects.Ops() {
		if blob.Wanted(op.Value) {
			op.Value = c.store.blobs.Put(op.Value)
			refs = append(refs, op.Value)
		}
		switch {
		case op.Kind == kv.Forget:
			s.timed = slices.DeleteFunc(s.timed, func(o kv.Op) bool { return bytes.Compare(o.Key, op.Key) < 0 })
			if bytes.Compare(op.Key, forgotten) > 0 {
				forgotten = op.Key
			}
		case op.Key[0] == kv.SpaceTimed:
			s.timed = append(s.timed, op)
		default:
			s.ops = append(s.ops, op)
		}
	}
	c.feed.Add(e, refs)
	c.midEntry.Store(true)
	defer c.midEntry.Store(false)
	for key, delta := range record.Deltas(s.ops) {
		c.mu.Lock()
		c.applyTo(key, delta, s)
		c.mu.Unlock()
	}

	// The keys that a Forget may remove change in one step with it.
	c.mu.Lock()
	defer c.mu.Unlock()
	if forgotten != nil {
		c.active.forget(forgotten)
	}
	for key, delta := range record.Deltas(s.timed) {
		c.applyTo(key, delta, s)
	}
	c.applied = e.Position
	return len(c.digests) > 0
}

// The cache has one of three things for a key: its whole record, a stub if the tables have it as
// rows, or uncached. That last says only that the key may exist, until the tables are asked.
var uncached record.Record

func (c *Chain) applyTo(key []byte, delta record.Record, s *scratch) {
	earlier := c.active.keys[string(key)]
	next := change{delta: record.Merged(earlier.delta, delta), blind: earlier.blind && earlier.delta.IsWhole()}
	if engine.HasRecord(key) {
		s.buffer = s.buffer[:0]
		if cached, found := c.cached(&s.buffer, key); cached.IsWhole() {
			s.merged = record.Merge(s.merged, cached, delta)
			next = c.keep(key, next, s.merged)
		} else if !found {
			c.store.small.Put(c.id, key, uncached)
		}
	}
	c.setChange(key, next)
}

// keep puts a key's new record in the cache if it is small. The tables must not have the key
// as rows, nor be about to. It returns the change, which needs no read unless a short delta
// makes the key large: one entry can do that to gigabytes of records, too many to hold on to.
func (c *Chain) keep(key []byte, ch change, whole record.Record) change {
	switch {
	case !whole.IsSmall():
		c.store.small.Put(c.id, key, uncached)
	case whole.IsEmpty():
		c.store.small.Delete(c.id, key)
	default:
		c.store.small.Put(c.id, key, whole)
	}
	if record.Shorter(whole, ch.delta).IsWhole() {
		return change{bytes.Clone(whole), true}
	}
	return change{ch.delta, whole.IsSmall()}
}

func (c *Chain) setChange(key []byte, ch change) {
	if c.active.keys == nil {
		c.active.keys = map[string]change{}
	}
	c.active.keys[string(key)] = ch
	// Every new copy of a delta counts, so a large one that keeps changing is soon written back.
	size := int64(changeOverhead + len(key) + len(ch.delta))
	c.active.bytes += size
	c.store.writeBacks.bytes.Add(size)
}

// cached returns what the cache has for a key, or Empty if the cache can tell that there is no such key.
func (c *Chain) cached(buffer *[]byte, key []byte) (r record.Record, found bool) {
	complete := c.complete.Load()
	value, result := c.store.small.Get(buffer, c.id, key)
	if result == cache.Absent && complete {
		return record.Empty, true
	}
	return value, result == cache.Found
}

// fill caches a key, given its record in the tables. That must still be so, and the key have no frozen change.
func (c *Chain) fill(key []byte, stored record.Record) {
	ch, changed := c.active.keys[string(key)]
	if !changed || stored.IsStub() {
		c.store.small.Put(c.id, key, stored)
		return
	}
	whole := record.Merged(stored, ch.delta)
	c.setChange(key, c.keep(key, ch, whole))
}

// scratch is memory that one Apply borrows.
type scratch struct {
	ops, timed []kv.Op
	buffer     []byte
	merged     record.Record
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// maxPooledOps keeps one large entry from pinning memory.
const maxPooledOps = 4096

func (s *scratch) release() {
	if len(s.ops)+len(s.timed) <= maxPooledOps && cap(s.merged) <= maxPooledBytes {
		clear(s.ops)
		clear(s.timed)
		s.ops, s.timed = s.ops[:0], s.timed[:0]
		scratches.Put(s)
	}
}
