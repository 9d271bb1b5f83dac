package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/record"
)

// Apply makes entries part of what Read shows. They must be committed, synced, and the
// next in order. It does no I/O, unless DigestWaits. Calls for one chain must not overlap.
func (c *Chain) Apply(entries []kv.Entry) {
	for _, e := range entries {
		digestsWait := c.apply(e)
		c.log.SetApplied(e.Seq)
		if digestsWait {
			c.serveDigests()
		}
	}
	c.log.MarkSoon()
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
		if blob.Wanted(op) {
			op.Value = c.putValue(op)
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
			s.noteKey(op.Key)
		}
	}
	c.prefetch(s.keys, len(e.Effects))
	c.feed.Add(e, refs)
	c.midEntry.Store(true)
	defer c.midEntry.Store(false)
	for key, delta := range record.Deltas(&s.delta, s.ops) {
		c.mu.Lock()
		c.applyTo(key, delta, s)
		c.mu.Unlock()
	}

	// The keys that a Forget may remove change in one step with it.
	c.mu.Lock()
	defer c.mu.Unlock()
	if forgotten != nil {
		c.changes().forget(forgotten)
	}
	for key, delta := range record.Deltas(&s.delta, s.timed) {
		c.applyTo(key, delta, s)
	}
	c.applied = e.Position
	return len(c.digests) > 0
}

// prefetch fetches side by side the keys that an entry changes, and the memory in which its changes will be noted.
func (c *Chain) prefetch(keys [][]byte, entryBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	recent := c.active.recent
	c.store.small.Prefetch(c.id, keys, recent[len(recent):min(len(recent)+entryBytes, cap(recent))])
}

// applyTo does not keep the delta.
func (c *Chain) applyTo(key []byte, delta record.Record, s *scratch) {
	switch whole := c.applyToCache(key, delta, s); {
	case key[0] == kv.SpaceTimed:
		c.active.newestID = max(c.active.newestID, timeOf(key))
		c.addRecent(key, delta, len(delta))
	case whole != nil && whole.IsSmall():
		c.addRecent(key, record.Shorter(whole, delta), len(whole))
	default:
		earlier := c.changes().keys[string(key)]
		next := change{delta: record.Merged(earlier.delta, bytes.Clone(delta)), blind: earlier.blind && earlier.delta.IsWhole()}
		if whole != nil {
			next = changeTo(whole, next.delta)
		}
		c.setChange(key, next)
	}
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
	keys          [][]byte // of ops, to be prefetched
	buffer        []byte
	delta, merged record.Record
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// maxPooledOps keeps one large entry from pinning memory.
const maxPooledOps = 4096

// noteKey leaves out most repeats, since the ops of one key tend to come in a row.
func (s *scratch) noteKey(key []byte) {
	if last := len(s.keys) - 1; last < 0 || !bytes.Equal(s.keys[last], key) {
		s.keys = append(s.keys, key)
	}
}

func (s *scratch) release() {
	if len(s.ops)+len(s.timed) <= maxPooledOps && cap(s.delta)+cap(s.merged) <= maxPooledBytes {
		clear(s.ops)
		clear(s.timed)
		clear(s.keys)
		s.ops, s.timed, s.keys = s.ops[:0], s.timed[:0], s.keys[:0]
		scratches.Put(s)
	}
}
