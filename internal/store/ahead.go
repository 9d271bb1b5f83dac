package store

import (
	"bytes"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Ahead asks for the memory that some entries of several chains will need when they are applied. It is only a hint.
//
// Applying is mostly waiting for memory: for the chain, then for each key's slot, for its item's head, and for a field's part.
// Ahead takes each of those steps for all the entries together. The zero Ahead is empty.
type Ahead struct {
	chains  []aheadChain
	effects []kv.Batch
	probes  []aheadProbe
}

type aheadProbe struct {
	cache.Probe
	field []byte
}

type aheadChain struct {
	*Chain
	upTo    view.Seq
	entries int // in Ahead.effects
	bytes   int // of those
}

const (
	// maxEntriesAhead of one chain, with their items, fit in a core's cache many times over.
	maxEntriesAhead = 12
	// maxOpsAhead bounds the work for a chain whose entries change many keys, or many fields of one.
	maxOpsAhead = 96
	// maxBytesAhead is how much of a run of bytes is asked for. The processor fetches the rest by itself.
	maxBytesAhead = 1 << 10
)

// Add takes the first few of a chain's entries, and reads neither them nor the chain. It keeps their Effects until Fetch.
func (a *Ahead) Add(c *Chain, entries []kv.Entry) {
	c.prefetch()
	chain := aheadChain{Chain: c, entries: min(len(entries), maxEntriesAhead)}
	for i := range chain.entries {
		effects := entries[i].Effects
		prefetch.Bytes(effects[:min(len(effects), maxBytesAhead)])
		a.effects = append(a.effects, effects)
		chain.upTo, chain.bytes = entries[i].Seq, chain.bytes+len(effects)
	}
	a.chains = append(a.chains, chain)
}

// prefetch asks for the fields that applying an entry uses.
func (c *Chain) prefetch() {
	prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Offsetof(c.active)+unsafe.Offsetof(c.active.folded)))
}

// Fetch asks for the rest, and leaves the Ahead empty.
func (a *Ahead) Fetch() {
	effects := a.effects
	for _, c := range a.chains {
		prefetch.Line(c.feed)
		prefetch.Value(c.log)
		a.aim(c.Chain, effects[:c.entries])
		effects = effects[c.entries:]
	}
	for _, c := range a.chains {
		c.feed.Prefetch()
		if c.mu.TryLock() {
			notes := c.active.recent.notes
			prefetch.Bytes(notes[len(notes):min(len(notes)+min(c.bytes, maxBytesAhead), cap(notes))])
			c.mu.Unlock()
		}
		c.fetchedUpTo.Store(uint64(c.upTo))
	}
	for i := range a.probes {
		a.probes[i].FetchHead()
	}
	for i := range a.probes {
		a.probes[i].FetchNear(a.probes[i].field)
	}
	clear(a.effects)
	clear(a.probes)
	a.chains, a.effects, a.probes = a.chains[:0], a.effects[:0], a.probes[:0]
}

// aim asks for the slots of the keys that some of a chain's entries change.
func (a *Ahead) aim(c *Chain, entries []kv.Batch) {
	var last []byte // The ops of one key tend to come in a row.
	ops := 0
	for _, effects := range entries {
		for op := range effects.Ops() {
			if ops++; ops > maxOpsAhead {
				return
			}
			if !engine.HasRecord(op.Key) {
				continue
			}
			if !bytes.Equal(op.Key, last) {
				last, a.probes = op.Key, append(a.probes, aheadProbe{})
				c.store.small.Aim(&a.probes[len(a.probes)-1].Probe, c.id, op.Key)
			}
			if len(op.Field) > 0 {
				a.probes[len(a.probes)-1].field = op.Field
			}
		}
	}
}
