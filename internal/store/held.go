package store

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Holds reports whether the keys can most likely be read without the disk. It asks for their memory too,
// for a caller that is about to read them, and mostly does not wait for that.
func (c *Chain) Holds(keys [][]byte) bool {
	prefetch.Value(c)
	var probes [8]cache.Probe
	for some := range slices.Chunk(keys, len(probes)) {
		for i, key := range some {
			if !engine.HasRecord(key) { // It is a request ID.
				key = kv.HorizonKey
			}
			c.store.small.Aim(&probes[i], c.id, key)
		}
		for i, key := range some {
			switch cached := probes[i].FetchLonger(len(record.Stub)); {
			case cached && engine.HasRecord(key):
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
