package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// maxEdits is the most changes that one entry makes to cached blocks. Each copies
// its block, so a larger entry evicts its keys instead.
const maxEdits = 32

// applyJob is an entry to apply, or a request to pause at one.
type applyJob struct {
	chain *Chain
	entry kv.Entry
	pause *pause
}

// applier shows committed entries to readers. It changes the cache at once, and
// leaves Pebble's share pending. Its fields, but for queue, belong to its goroutine.
type applier struct {
	store *Store
	queue *queue[applyJob]

	reached map[*Chain]view.Seq // since the last report
	pauses  []*pause
	edits   []edit
}

// edit is a key's next block, or nil to evict it.
type edit struct {
	hash  uint64
	block block
}

func newApplier(s *Store) *applier {
	return &applier{store: s, queue: newQueue[applyJob](), reached: map[*Chain]view.Seq{}}
}

func (a *applier) serve(jobs []applyJob) {
	var size int64
	for i, job := range jobs {
		if job.pause != nil {
			a.pauses = append(a.pauses, job.pause)
		} else {
			a.apply(job.chain, job.entry)
			a.reached[job.chain] = job.entry.Seq
			size += int64(job.entry.Size())
		}
		a.pauses = slices.DeleteFunc(a.pauses, (*pause).tryTake)
		if size < maxChainPendingBytes && i < len(jobs)-1 {
			continue
		}
		a.store.backlog.Add(-size)
		for c, seq := range a.reached {
			a.store.opts.Events.Applied(c.id, seq)
		}
		for c := range a.reached {
			a.store.spiller.notice(c)
		}
		clear(a.reached)
		size = 0
	}
}

func (a *applier) apply(c *Chain, e kv.Entry) {
	if at := view.Seq(c.applied.Load()); e.Seq != at+1 {
		panic(fmt.Sprintf("store: chain %d applies entry %d after %d", c.id, e.Seq, at))
	}
	cache, owner, p := a.store.cache, c.owner(), &c.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	edits := 0
	for op := range e.Effects.Ops() {
		hash := cache.hash(owner, op.Key)
		if op.Kind == kv.Forget {
			hash = anyTimedKey
		} else if op.Key[0] == kv.SpaceTimed {
			c.timedCeiling.Store(max(c.timedCeiling.Load(), timedRank(op.Key)))
		} else if cacheable(op.Key) {
			edits++
			a.edit(owner, hash, op, edits > maxEdits)
		}
		p.touch(hash)
	}
	// Only now, so that a key shows all of the entry or none of it.
	for _, edit := range a.edits {
		cache.set(edit.hash, edit.block)
	}
	clear(a.edits)
	a.edits = a.edits[:0]

	p.add(e)
	a.store.pendingBytes.Add(int64(e.Size()))
	c.applied.Store(uint64(e.Seq))
}

func (a *applier) edit(o owner, hash uint64, op kv.Op, evict bool) {
	i := slices.IndexFunc(a.edits, func(e edit) bool { return e.hash == hash })
	var b block
	if i >= 0 {
		b = a.edits[i].block
	} else {
		b = a.store.cache.peek(hash)
	}
	switch {
	case !b.is(o, op.Key), b.huge() && op.Kind != kv.Clear:
		return
	case evict:
		b = nil
	case op.Kind == kv.Clear:
		b = b.emptied()
	default:
		b = b.with(op.Field, op.Value, op.Kind == kv.Put)
	}
	switch {
	case i >= 0:
		a.edits[i].block = b
	case evict:
		a.store.cache.set(hash, nil) // A reader that misses it waits for the whole entry.
	default:
		a.edits = append(a.edits, edit{hash, b})
	}
}

func cacheable(key []byte) bool {
	return (key[0] == kv.SpaceData || key[0] == kv.SpaceChain) && len(key) <= maxBlockKeyBytes
}

// timedRank is a number that never falls as keys of SpaceTimed rise. It is above 0.
func timedRank(key []byte) uint64 {
	var first [8]byte
	copy(first[:], key[1:])
	return max(binary.BigEndian.Uint64(first[:]), 1)
}
