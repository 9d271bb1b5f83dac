package store

import (
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/cache"
)

// The cache has one of three things for a key: its whole record, a stub if the tables have it as
// rows, or uncached. That last says only that the key may exist, until the tables are asked.
var uncached record.Record

// keep puts a key's new record in the cache if it is small.
func (c *Chain) keep(key []byte, whole record.Record) {
	switch {
	case !whole.IsSmall():
		c.store.small.Put(c.id, key, uncached)
	case whole.IsEmpty():
		c.store.small.Delete(c.id, key)
	default:
		c.store.small.Put(c.id, key, whole)
	}
}

// cached returns what the cache has for a key, or Empty if the cache can tell that there is no such key.
func (c *Chain) cached(buffer *[]byte, key []byte) (record.Record, cache.Result) {
	complete := c.complete.Load()
	value, result := c.store.small.Get(buffer, c.id, key)
	if result == cache.Absent && complete || result != cache.Found && c.isAbsent(buffer, key) {
		return record.Empty, cache.Found
	}
	return value, result
}

// fill caches a key, given its record in the tables. That must still be so, and the key have no frozen change.
func (c *Chain) fill(key []byte, stored record.Record) {
	ch := c.changeOf(key)
	if ch.delta == nil && !stored.IsSmall() { // It has grown unread. A change of nothing has it made rows.
		ch.delta = record.NewDelta()
	}
	if ch.delta == nil || stored.IsStub() {
		c.store.small.Put(c.id, key, stored)
		return
	}
	whole := record.Merged(stored, ch.delta)
	c.keep(key, whole)
	c.setChange(key, changeTo(whole, ch.delta))
}
