package chain

import (
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// A node has hundreds of replicas, so an event seldom finds its own in the processor's cache, and waiting for memory
// is most of what it costs. With the hints in this file, a Host that has a group of events waits for all of them at once.
// Each hint reads only what the one before it has asked for. None changes anything, and no rule rests on them.

// PrefetchFields asks for the fields that the flow of writes uses. It is safe for concurrent use.
func (r *Replica) PrefetchFields() {
	prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(r)), unsafe.Offsetof(r.seldomUsed)))
}

// PrefetchLists asks for what those fields point to.
func (r *Replica) PrefetchLists() {
	prefetch.Value(r.view)
	prefetch.Line(r.gate)
	prefetch.Slice(r.mates)
	entries := r.log.entries
	prefetch.Slice(entries[:min(len(entries)+1, cap(entries), maxAhead)])
	prefetch.Line(&r.replacing)
	if r.isHead() {
		prefetch.Slice(r.owed[:min(len(r.owed)+1, cap(r.owed), maxAhead)])
		prefetch.Value(&r.settings)
		prefetch.Value(&r.majority)
	}
}

// PrefetchPromises asks for what lease messages use besides.
func (r *Replica) PrefetchPromises() {
	prefetch.Slice(r.given)
	prefetch.Value(&r.settings)
	prefetch.Line(&r.clock)
	prefetch.Line(&r.learning)
}

// maxAhead is how many entries of one chain are worth asking for. A chain with more is busy enough to stay in the cache.
const maxAhead = 4

// Prospect is what an event that is about to come will say. A part that it will not say is 0.
type Prospect struct {
	Mark, Commit view.Seq // from a Message
	Ticket       uint64   // for Synced
}

// Foresee guesses at the first entries whose effects the event will read, and whether it will apply them.
// The caller must not keep the slice.
func (r *Replica) Foresee(p Prospect) (entries []kv.Entry, applied bool) {
	l := &r.log
	synced := min(max(l.synced, ticketSeq(p.Ticket)), l.last().Seq)
	after, upTo := max(r.mark, l.applying), synced
	switch {
	case p.Commit > l.applying:
		after, upTo, applied = l.applying, min(p.Commit, synced), true
	case r.isMember() && len(r.sources()) > 0:
		upTo, applied = min(max(r.gathered, p.Mark), synced), r.isTail()
	}
	if upTo <= after {
		return nil, false
	}
	return l.between(after, min(upTo, after+maxAhead)), applied
}
