package store

import (
	"bytes"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// Underlay is the committed state as a head's write reads it. It is a kv.Reading, but shows each field as of an instant of
// its own. That is enough under a kv.Overlay of all the entries that may be applied meanwhile, which hides what they change.
//
// So it takes one field out of a cached inventory, where a Reading copies all of it. What the cache cannot tell, it
// leaves to a Reading.
type Underlay struct {
	chain  *Chain
	budget *kv.Budget
	rest   *Reading // once one is needed

	short  []shortRecord // the latest few
	copies []byte
	spare  []byte
}

type shortRecord struct {
	key    []byte
	fields record.Packed
}

// longPart takes so long to check that a Reading, which checks it once, is better.
const longPart = 2 << 10

var underlays = sync.Pool{New: func() any {
	return &Underlay{short: make([]shortRecord, 0, fewLookups), copies: make([]byte, 0, 1<<10)}
}}

// Underlay opens one. It must be closed.
func (c *Chain) Underlay() *Underlay {
	u := underlays.Get().(*Underlay)
	u.chain = c
	return u
}

func (u *Underlay) reading() *Reading {
	if u.rest == nil {
		u.rest = u.chain.Read()
		u.rest.ChargeTo(u.budget)
	}
	return u.rest
}

// inMemory returns a field's value, if memory can tell at once.
func (u *Underlay) inMemory(key, field []byte) (value []byte, found, known bool) {
	if !engine.HasRecord(key) {
		return nil, false, key[0] == kv.SpaceTimed && u.chain.isNewID(key)
	}
	for i := range u.short {
		if s := &u.short[i]; string(s.key) == string(key) {
			value, found = s.fields.Value(field)
			return value, found, !blob.IsRef(value)
		}
	}
	if u.rest != nil && u.rest.find(key) != nil || len(u.copies) >= maxCopiedBytes {
		return nil, false, false
	}
	value, found, known = u.inCache(key, field)
	return value, found, known && !blob.IsRef(value)
}

func (u *Underlay) inCache(key, field []byte) (value []byte, found, known bool) {
	var probe cache.Probe
	var item cache.Item
	complete := u.chain.complete.Load()
	u.chain.store.small.Point(&probe, u.chain.id, key)
	u.spare = u.spare[:0]
	result := probe.View(&item, &u.spare)
	defer probe.Done()
	if result != cache.Found || !item.IsRecord() {
		return nil, false, result == cache.Absent && complete
	}
	if whole, short := item.Short(); short {
		if len(u.short) == cap(u.short) {
			u.short = u.short[:0]
		}
		fields := record.Record(u.copy(whole)).Fields().Packed()
		u.short = append(u.short, shortRecord{u.copy(key), fields})
		value, found = fields.Value(field)
		return value, found, true
	}
	part, sound := item.Near(field)
	if !sound || len(part) > longPart {
		return nil, false, false
	}
	if value, found = part.Value(field); found {
		value = u.copy(value)
	}
	return value, found, true
}

func (u *Underlay) copy(b []byte) []byte {
	u.copies = append(u.copies, b...)
	return u.copies[len(u.copies)-len(b) : len(u.copies) : len(u.copies)]
}

// isNewID reports whether a request ID is later than all that the chain has, as nearly every one is.
func (c *Chain) isNewID(key []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return timeOf(key) > max(c.active.newestID, c.frozen.newestID) && bytes.Compare(key, c.lastTimed) > 0
}

// Get implements kv.Reader.
func (u *Underlay) Get(key, field []byte) ([]byte, bool) {
	if value, found, known := u.inMemory(key, field); known {
		return value, found
	}
	return u.reading().Get(key, field)
}

// FirstByte implements kv.Reader.
func (u *Underlay) FirstByte(key, field []byte) (byte, bool) {
	if value, found, known := u.inMemory(key, field); known {
		return kv.First(value, found)
	}
	return u.reading().FirstByte(key, field)
}

// Fields implements kv.Reader.
func (u *Underlay) Fields(key, from []byte, yield func(field, value []byte) bool) {
	u.reading().Fields(key, from, yield)
}

// Keys implements kv.Reader.
func (u *Underlay) Keys(from []byte, yield func(key []byte) bool) { u.reading().Keys(from, yield) }

// Lost is for kv.IsLost.
func (u *Underlay) Lost(key []byte) bool { return u.chain.store.engine.Holes(u.chain.id).Has(key) }

// ChargeTo is for kv.ChargeTo.
func (u *Underlay) ChargeTo(budget *kv.Budget) {
	if u.budget = budget; u.rest != nil {
		u.rest.ChargeTo(budget)
	}
}

// Err implements kv.Reading.
func (u *Underlay) Err() error {
	if u.rest == nil {
		return nil
	}
	return u.rest.Err()
}

// Close implements kv.Reading.
func (u *Underlay) Close() {
	if u.rest != nil {
		u.rest.Close()
	}
	if cap(u.copies)+cap(u.spare) <= maxPooledBytes {
		u.chain, u.budget, u.rest, u.short, u.copies = nil, nil, nil, u.short[:0], u.copies[:0]
		underlays.Put(u)
	}
}
