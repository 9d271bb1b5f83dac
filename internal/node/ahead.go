package node

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// upcoming is an event that is about to be run, as one of a group.
type upcoming struct {
	replica  *replica
	prospect chain.Prospect
	logs     bool // it brings entries
	lease    bool // it is an Ask or a Grant
	message  bool // it is no sync, and no signal
	signal   chain.Kind
}

func (c *cluster) expectMessages(messages []chain.Message) {
	group := make([]upcoming, 0, peer.GroupSize)
	for i := range messages {
		m := &messages[i]
		if r := c.replica(m.Chain); r != nil && !m.IsForPair() {
			group = append(group, upcoming{replica: r, prospect: chain.Prospect{From: m.From, Mark: m.Mark, Commit: m.Commit},
				logs: len(m.Entries) > 0, lease: m.Lease > 0, message: true})
		}
	}
	expect(group)
}

// maxEffectsAhead is how much of an entry is asked for. The processor follows a longer run of bytes by itself.
const maxEffectsAhead = 512

// expect fetches the memory that a group of events will need. It follows one level of pointers at a time
// for the whole group, so that the group waits for memory three or four times, and not twenty times for each event.
func expect(group []upcoming) {
	for _, u := range group {
		prefetch.Value(u.replica)
	}
	for _, u := range group {
		if u.signal != 0 {
			u.replica.logic.PrefetchFor(u.signal)
		} else {
			u.replica.logic.PrefetchFields()
		}
		if u.logs {
			u.replica.log.Prefetch()
		}
	}
	for _, u := range group {
		if r := u.replica; u.message && r.mu.TryLock() {
			r.logic.PrefetchLists()
			if u.lease {
				r.logic.PrefetchPromises()
			}
			r.mu.Unlock()
		}
	}
	applying := make([]upcoming, 0, peer.GroupSize)
	for _, u := range group {
		if r := u.replica; !u.lease && u.signal != chain.Append && r.mu.TryLock() {
			entries, applied := r.logic.Foresee(u.prospect)
			if !u.message && len(entries) > 0 {
				r.logic.PrefetchFields()
				r.logic.PrefetchFlow()
			}
			if applied {
				applying = append(applying, u)
			}
			for i := range entries {
				effects := entries[i].Effects
				prefetch.Bytes(effects[:min(len(effects), maxEffectsAhead)])
			}
			r.mu.Unlock()
		}
	}
	if len(applying) > 1 {
		expectApplies(applying)
	}
}

var aheads = sync.Pool{New: func() any { return new(store.Ahead) }}

// expectApplies shows the store all the entries that a group will apply, so that it fetches their keys together.
func expectApplies(group []upcoming) {
	ahead := aheads.Get().(*store.Ahead)
	defer aheads.Put(ahead)
	for _, u := range group {
		if r := u.replica; r.mu.TryLock() {
			if entries, applied := r.logic.Foresee(u.prospect); applied {
				ahead.Add(r.disk, entries)
			}
			r.mu.Unlock()
		}
	}
	ahead.Fetch()
}
