package store

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// maxKeysExpected are more than a purchase has.
const maxKeysExpected = 8

// Expect asks for the first of the memory that Holds will read. It is given the chain's ID so that it need not wait for
// the chain's own memory.
func (s *Store) Expect(c *Chain, id view.ChainID, keys [][]byte) {
	c.prefetch()
	prefetch.Value(&c.frozen.newestID)
	prefetch.Value(&c.lastTimed)
	var probe cache.Probe
	for _, key := range keys[:min(len(keys), maxKeysExpected)] {
		s.small.Aim(&probe, id, cachedFor(key))
	}
}

// cachedFor returns what a request reads in the cache on account of a key.
func cachedFor(key []byte) []byte {
	if !engine.HasRecord(key) { // It is a request ID.
		return kv.HorizonKey
	}
	return key
}

// Holds reports whether the keys can most likely be read without the disk. It asks for their memory too,
// for a caller that is about to read them, and mostly does not wait for that.
func (c *Chain) Holds(keys [][]byte) bool {
	var probes [maxKeysExpected]cache.Probe
	for some := range slices.Chunk(keys, len(probes)) {
		for i, key := range some {
			c.store.small.Aim(&probes[i], c.id, cachedFor(key))
		}
		for i := range some {
			probes[i].FetchHead()
		}
		for i, key := range some {
			switch {
			case engine.HasRecord(key) && probes[i].SeemsLonger(len(record.Stub)):
			case key[0] == kv.SpaceTimed && c.isAboveTables(key):
			case !c.peeksAt(key):
				return false
			}
		}
	}
	return true
}

func (c *Chain) isAboveTables(id []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bytes.Compare(id, c.lastTimed) > 0
}

func (c *Chain) peeksAt(key []byte) bool {
	state := c.Peek()
	defer state.Close()
	state.FirstByte(key, nil)
	return !state.Missed()
}
