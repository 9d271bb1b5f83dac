package node

import (
	"sync"
	"unsafe"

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

// prefetch asks for the fields that every event uses.
func (r *replica) prefetch() {
	prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(r)), unsafe.Offsetof(r.mailbox)+unsafe.Sizeof(r.mailbox.waiting)))
}

// maxEffectsAhead is how much of an entry is asked for. The processor follows a longer run of bytes by itself.
const maxEffectsAhead = 512

// expect fetches the memory that a group of events will need. It follows one level of pointers at a time
// for the whole group, so that the group waits for memory three or four times, and not twenty times for each event.
func expect(group []upcoming) {
	for _, u := range group {
		u.replica.prefetch()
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
	expectEntries(group)
}

var aheads = sync.Pool{New: func() any { return new(store.Ahead) }}

// expectEntries fetches the entries that a group will mark. It shows the store all that the group will apply, so that
// it fetches their keys together.
func expectEntries(group []upcoming) {
	var ahead *store.Ahead
	for i := range group {
		u := &group[i]
		r := u.replica
		if u.lease || u.signal == chain.Append || !r.mu.TryLock() {
			continue
		}
		entries, applied := r.logic.Foresee(u.prospect)
		if !u.message && len(entries) > 0 {
			if u.signal == chain.Mark {
				r.logic.PrefetchFields()
			}
			r.logic.PrefetchFlow()
		}
		if applied && len(group) > 1 {
			if ahead == nil {
				ahead = aheads.Get().(*store.Ahead)
			}
			ahead.Add(r.disk, entries)
		} else {
			for i := range entries {
				effects := entries[i].Effects
				prefetch.Bytes(effects[:min(len(effects), maxEffectsAhead)])
			}
		}
		r.mu.Unlock()
	}
	if ahead != nil {
		ahead.Fetch()
		aheads.Put(ahead)
	}
}
