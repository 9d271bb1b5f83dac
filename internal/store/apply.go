package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// Apply makes entries part of what Read shows. They must be committed, synced, and the
// next in order. It does no I/O, unless DigestWaits. Calls for one chain must not overlap.
func (c *Chain) Apply(entries []kv.Entry) {
	s := scratches.Get().(*scratch)
	defer s.release()
	var after followUp
	for i, e := range entries {
		if uint64(e.Seq) > c.fetchedUpTo.Load() {
			s.ahead.Add(c, entries[i:])
			s.ahead.Fetch()
		}
		after = c.apply(e, s)
		c.log.SetApplied(e.Seq)
		if after.digests {
			c.serveDigests()
		}
	}
	c.log.MarkSoon()
	if !c.store.changedSinceSweep.Load() {
		c.store.changedSinceSweep.Store(true)
	}
	if after.writeBack {
		c.maybeWriteBack()
	}
}

// followUp is what an applied entry has made due.
type followUp struct{ digests, writeBack bool }

// apply takes mu once for an entry of few ops, and otherwise for one key at a time. An entry of 8 MiB takes a second,
// and a head that reads meanwhile does so under its replica's lock.
func (c *Chain) apply(e kv.Entry, s *scratch) followUp {
	c.applying.Lock()
	defer c.applying.Unlock()
	if e.Seq != c.applied.Seq+1 {
		panic(fmt.Sprintf("store: chain %d applies entry %d after %d", c.id, e.Seq, c.applied.Seq))
	}
	var forgotten []byte
	var refs []blob.Ref
	for op := range e.Effects.Ops() {
		if blob.Wanted(op) {
			op.Value = c.keepValue(e, op)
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
	if len(s.ops) > fewOps {
		for key, delta := range record.Deltas(&s.delta, s.ops) {
			c.mu.Lock()
			c.applyTo(key, delta, s)
			c.mu.Unlock()
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if len(s.ops) <= fewOps {
		c.applyOps(s.ops, s)
	}
	if forgotten != nil { // The keys that a Forget may remove change in one step with it.
		c.active.forget(forgotten)
	}
	c.applyOps(s.timed, s)
	s.dropOps()
	c.applied = e.Position
	return followUp{digests: len(c.digests) > 0, writeBack: c.hasItsShare()}
}

// fewOps are more than a purchase has.
const fewOps = 8

// applyOps needs mu. Most of an entry's ops are alone on their keys, and those need no sorting.
func (c *Chain) applyOps(ops []kv.Op, s *scratch) {
	if len(ops) <= fewOps {
		shared := 0 // so many ops, now at the front, are left for the sort
		for i := range ops {
			if op := &ops[i]; op.Kind == kv.Put && !hasKey(ops[:shared], op.Key) && !hasKey(ops[i+1:], op.Key) {
				s.delta = append(s.delta[:0], record.NewDelta()...).Add(op.Field, op.Value)
				c.applyTo(op.Key, s.delta, s)
			} else {
				ops[shared] = *op
				shared++
			}
		}
		ops = ops[:shared]
	}
	if len(ops) > 0 {
		for key, delta := range record.Deltas(&s.delta, ops) {
			c.applyTo(key, delta, s)
		}
	}
}

func hasKey(ops []kv.Op, key []byte) bool {
	for i := range ops {
		if string(ops[i].Key) == string(key) {
			return true
		}
	}
	return false
}

// applyTo does not keep the delta.
func (c *Chain) applyTo(key []byte, delta record.Record, s *scratch) {
	if key[0] == kv.SpaceTimed {
		c.active.newestID = max(c.active.newestID, timeOf(key))
		c.addRecent(noteBlind, key, delta)
		return
	}
	if shorter := c.applyInPlace(key, delta, s); shorter != nil {
		c.addRecent(noteBlind, key, shorter)
		return
	}
	switch whole := c.applyToCache(key, delta, s); {
	case whole == nil:
		c.addRecent(noteUnread, key, delta)
	case whole.IsSmall():
		c.addRecent(noteBlind, key, record.Shorter(whole, delta))
	default:
		c.setChange(key, changeTo(whole, record.Merged(c.changeOf(key).delta, bytes.Clone(delta))))
	}
}

// applyInPlace changes a key that exists in the cache, and is sure to stay small.
// It returns record.Shorter of the new record and the delta, or nil for any other key.
func (c *Chain) applyInPlace(key []byte, delta record.Record, s *scratch) (shorter record.Record) {
	if !engine.HasRecord(key) {
		return nil
	}
	s.buffer = s.buffer[:0]
	patched := c.store.small.Modify(&s.buffer, c.id, key, delta, func(cached []byte) []byte {
		whole := record.Record(cached)
		if !whole.IsWhole() || whole.IsEmpty() || len(whole)+len(delta) > record.MaxSmallBytes {
			return nil
		}
		whole = record.Patch(&s.merged, whole, delta)
		if shorter = record.Shorter(whole, delta); shorter.IsWhole() {
			s.merged = append(s.merged[:0], whole...)
			shorter = s.merged
		}
		return whole
	})
	if patched {
		return delta
	}
	if shorter.IsEmpty() {
		c.keep(key, shorter)
	}
	return shorter
}

// applyToCache returns the key's new record, if the cache had the old one.
func (c *Chain) applyToCache(key []byte, delta record.Record, s *scratch) (whole record.Record) {
	if !engine.HasRecord(key) {
		return nil
	}
	s.buffer = s.buffer[:0]
	cached, result := c.cached(&s.buffer, key)
	if !cached.IsWhole() || cached.IsEmpty() {
		c.enrol(key)
	}
	if result == cache.Absent { // A cache that evicts takes no key for absent, and so needs no marker.
		c.store.small.Put(c.id, key, uncached)
	}
	if !cached.IsWhole() {
		return nil
	}
	s.merged = record.Merge(s.merged, cached, delta)
	c.keep(key, s.merged)
	return s.merged
}

// scratch is memory that one Apply borrows.
type scratch struct {
	ops, timed    []kv.Op
	ahead         Ahead
	buffer        []byte
	delta, merged record.Record
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// maxPooledOps keeps one large entry from pinning memory.
const maxPooledOps = 4096

func (s *scratch) dropOps() {
	clear(s.ops)
	clear(s.timed)
	s.ops, s.timed = s.ops[:0], s.timed[:0]
}

func (s *scratch) release() {
	if cap(s.ops)+cap(s.timed) <= maxPooledOps && cap(s.delta)+cap(s.merged) <= maxPooledBytes {
		scratches.Put(s)
	}
}
