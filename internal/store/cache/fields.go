package cache

import "github.com/tallow-arcade/picket/internal/model/view"

// This file is for a head, which reads a few fields of each of a write's keys.

// Point is Aim for a caller that goes straight on to View, and so asks for no memory.
func (c *Cache) Point(p *Probe, chain view.ChainID, key []byte) {
	p.shard, p.name = c.locate(chain, key)
}

// Short returns the value if it is too short to have an index, and so has been checked whole.
func (it *Item) Short() (value []byte, ok bool) {
	return it.value, len(it.value) < minIndexed && len(it.index) == 0
}
