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

func (r *Replica) prefetchBetween(start, end uintptr) {
	prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(r)), end)[start:])
}

// PrefetchFields asks for the fields that the flow of reads and writes uses. It is safe for concurrent use.
func (r *Replica) PrefetchFields() { r.prefetchBetween(0, unsafe.Offsetof(r.seldomUsed)) }

// PrefetchFor asks for all the fields that a Signal of this kind is likely to use. It is safe for concurrent use.
func (r *Replica) PrefetchFor(kind Kind) {
	if kind == Commit {
		r.PrefetchFields()
	} else {
		r.prefetchBetween(0, unsafe.Offsetof(r.forCommits))
	}
}

// PrefetchLists asks for all else that a Message, a Write or a Tick uses.
func (r *Replica) PrefetchLists() {
	prefetch.Value(r.view)
	prefetch.Slice(r.mates)
	r.prefetchBetween(unsafe.Offsetof(r.seldomUsed), unsafe.Offsetof(r.history))
	r.PrefetchFlow()
}

// PrefetchFlow asks for all else that a sync or a commit uses.
func (r *Replica) PrefetchFlow() {
	if entries := r.log.entries; cap(entries) > len(r.log.usual) {
		prefetch.Slice(entries[:min(len(entries)+1, cap(entries), maxAhead)])
	}
	if r.isMember() && !r.stream.IsStar() {
		prefetch.Value(r.view)
		prefetch.Slice(r.mates)
	}
	if r.isHead() {
		prefetch.Slice(r.owed[:min(len(r.owed)+1, cap(r.owed), maxAhead)])
		prefetch.Value(r.view)
		r.prefetchBetween(unsafe.Offsetof(r.leases), unsafe.Offsetof(r.history)+1)
		r.prefetchBetween(unsafe.Offsetof(r.settings), unsafe.Offsetof(r.newDuties))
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
	From         view.Incarnation
	Mark, Commit view.Seq // from a Message or a Signal
	Ticket       uint64   // for Synced
}

// Foresee guesses at the first entries whose effects the event will read, and whether it will apply them.
// The caller must not keep the slice.
func (r *Replica) Foresee(p Prospect) (entries []kv.Entry, applied bool) {
	l := &r.log
	synced := min(max(l.synced, ticketSeq(p.Ticket)), l.last().Seq)
	after, upTo := max(r.stream.Mark(), l.applying), synced
	switch {
	case p.Commit > l.applying:
		after, upTo, applied = l.applying, min(p.Commit, synced), true
	default:
		upTo, applied = r.stream.DurableWith(synced, p.From, p.Mark), r.isTail()
	}
	if upTo <= after {
		return nil, false
	}
	return l.between(after, min(upTo, after+maxAhead)), applied
}

// Prospect returns what the signal says.
func (s *Signal) Prospect() Prospect {
	switch s.Kind {
	case Mark:
		return Prospect{From: s.From, Mark: s.Seq}
	case Commit:
		return Prospect{Commit: s.Seq}
	}
	return Prospect{}
}
