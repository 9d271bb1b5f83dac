package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/kv"
)

// maxPooledBytes keeps one large read from pinning its buffer in the pool.
const maxPooledBytes = 64 << 10

// reading reads through one iterator, which fixes the instant that it shows.
type reading struct {
	chain *Chain
	it    *pebble.Iterator

	lower, upper, key []byte
	values            []byte // the copies that Get has returned
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// Read returns the committed state. It shows at least what Events.Applied has
// reported, and never waits for an Apply.
func (c *Chain) Read(isolation kv.Isolation) kv.Reading {
	r := readings.Get().(*reading)
	r.chain = c
	if isolation == kv.AllKeys {
		r.open()
	}
	return r
}

func (r *reading) open() {
	it, err := r.chain.store.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	r.chain.store.check(err)
	r.it = it
}

// bounded returns the iterator, held to the rows from r.lower up to r.upper.
func (r *reading) bounded() *pebble.Iterator {
	if r.it == nil {
		r.open()
	}
	r.it.SetBounds(r.lower, r.upper)
	return r.it
}

func (r *reading) value() []byte {
	value, err := r.it.ValueAndErr()
	r.chain.store.check(err)
	return value
}

func (r *reading) Get(key, field []byte) ([]byte, bool) {
	r.lower = appendRow(r.lower[:0], r.chain.id, key, field)
	r.upper = append(append(r.upper[:0], r.lower...), 0)
	if it := r.bounded(); !it.SeekPrefixGE(r.lower) {
		r.chain.store.check(it.Error())
		return nil, false
	}
	start := len(r.values)
	r.values = append(r.values, r.value()...)
	return r.values[start:len(r.values):len(r.values)], true
}

func (r *reading) Fields(key, from []byte, yield func(field, value []byte) bool) {
	r.lower = appendRow(r.lower[:0], r.chain.id, key, from)
	r.upper = appendKeyEnd(r.upper[:0], r.chain.id, key)
	it := r.bounded()
	for it.First(); it.Valid() && yield(it.Key()[len(r.upper):], r.value()); {
		it.Next()
	}
	r.chain.store.check(it.Error())
}

func (r *reading) Keys(from []byte, yield func(key []byte) bool) {
	id := r.chain.id
	r.lower = appendRow(r.lower[:0], id, from, nil)
	r.upper = append(appendPrefix(r.upper[:0], id, tagRow), from[0]+1)
	it := r.bounded()
	for it.First(); it.Valid(); it.SeekGE(r.lower) {
		r.key, _ = splitRow(r.key[:0], it.Key())
		if !yield(r.key) {
			return
		}
		r.lower = appendKeyEnd(r.lower[:0], id, r.key)
	}
	r.chain.store.check(it.Error())
}

func (r *reading) Close() {
	if r.it != nil {
		r.chain.store.check(r.it.Close())
	}
	r.chain, r.it, r.values = nil, nil, r.values[:0]
	if cap(r.values) <= maxPooledBytes {
		readings.Put(r)
	}
}
