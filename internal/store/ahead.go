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
// Applying is mostly waiting for memory: for the chain, then for each key's slot, and then for its item.
// Ahead takes each of those steps for all the entries together. The zero Ahead is empty.
type Ahead struct {
	chains []aheadChain
	probes []cache.Probe
}

type aheadChain struct {
	*Chain
	upTo  view.Seq
	bytes int // of its entries
}

const (
	// maxKeysAhead of one chain, with their items, fit in a core's cache many times over.
	maxKeysAhead = 24
	// maxOpsAhead bounds the work for an entry that changes many fields of one key.
	maxOpsAhead = 4 * maxKeysAhead
	// maxBytesAhead is how much of a run of bytes is asked for. The processor fetches the rest by itself.
	maxBytesAhead = 1 << 10
)

// Add takes the first few of a chain's entries. It keeps their Effects until Fetch.
func (a *Ahead) Add(c *Chain, entries []kv.Entry) {
	prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Offsetof(c.frozen)))
	for _, e := range entries[:min(len(entries), maxKeysAhead/2)] {
		prefetch.Bytes(e.Effects[:min(len(e.Effects), maxBytesAhead)])
	}
	prefetch.Value(c.feed)
	chain, lastProbe, ops := aheadChain{Chain: c}, len(a.probes)+maxKeysAhead, 0
	var last []byte // The ops of one key tend to come in a row.
	for i := 0; i < len(entries) && len(a.probes) < lastProbe && ops < maxOpsAhead; i++ {
		chain.upTo, chain.bytes = entries[i].Seq, chain.bytes+len(entries[i].Effects)
		for op := range entries[i].Effects.Ops() {
			if ops++; ops > maxOpsAhead {
				break
			}
			if engine.HasRecord(op.Key) && !bytes.Equal(op.Key, last) {
				last, a.probes = op.Key, append(a.probes, cache.Probe{})
				c.store.small.Aim(&a.probes[len(a.probes)-1], c.id, op.Key)
			}
		}
	}
	a.chains = append(a.chains, chain)
}

// Fetch asks for the rest, and leaves the Ahead empty.
func (a *Ahead) Fetch() {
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
		a.probes[i].Fetch()
	}
	clear(a.probes)
	a.chains, a.probes = a.chains[:0], a.probes[:0]
}
