package pipeline

import (
	"hash/maphash"
	"time"
)

// overflow stands in for the refused keys that a connection has no room for. It forgets none for
// longestRefusal, but may take another key of their slots for one of them.
type overflow struct {
	slots        map[string]refusedKey // the latest refusal on each, by slotKey(someKey)
	newer, older *keyFilter
}

// add takes over a pipeline's refusedKeys.
func (o *overflow) add(keys map[string]refusedKey, now time.Duration) {
	if o.slots == nil {
		o.slots = map[string]refusedKey{}
	}
	if o.newer == nil || now > o.newer.began+longestRefusal {
		o.older, o.newer = o.newer, &keyFilter{began: now, seed: maphash.MakeSeed()}
	}
	for key, refused := range keys {
		if len(key) == slotKeyLen && key[0] == someKey {
			o.slots[key] = refused
		}
		o.newer.add(key)
	}
}

// find returns the latest refusal on a read's slot if it may have been of the key.
func (o *overflow) find(c *call, key string) refusedKey {
	if refused, found := o.slots[c.slotKey(someKey)]; found && (o.newer.mayHave(key) || o.older.mayHave(key)) {
		return refused
	}
	return refusedKey{}
}

const filterBits = 1 << 22

// keyFilter is a Bloom filter. With 100,000 keys, it is wrong about one other in 3,000.
type keyFilter struct {
	began time.Duration
	seed  maphash.Seed
	bits  [filterBits / 8]byte
}

func (f *keyFilter) places(key string) [3]uint64 {
	hash := maphash.String(f.seed, key)
	return [3]uint64{hash % filterBits, hash >> 21 % filterBits, hash >> 42}
}

func (f *keyFilter) add(key string) {
	for _, bit := range f.places(key) {
		f.bits[bit/8] |= 1 << (bit % 8)
	}
}

func (f *keyFilter) mayHave(key string) bool {
	if f == nil {
		return false
	}
	for _, bit := range f.places(key) {
		if f.bits[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}
