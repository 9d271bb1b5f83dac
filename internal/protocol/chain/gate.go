package chain

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/dirty"
)

// Gate lets clean reads through without entering the Replica, so that they
// never queue behind a write. Admit and Confirm are safe for concurrent use.
//
// Reads see only the applied state. That state is current for a key unless an
// entry that touches the key may have committed and is not yet applied. CRAQ
// calls a key dirty from when such an entry arrives. But no entry commits before
// this member has passed the durable mark for it (W3), so the key is dirty only
// from then on, and reads do not wait for this member's disk.
//
// A hot key is dirty all the time, but its reads need not all wait. One answer from
// the tail serves every read that had arrived before the question was sent (R3), so
// the rest of a client's pipeline passes the gate once its first read has been answered.
// While the tail stands still, an answer serves the reads that arrive later too (R6).
type Gate struct {
	// generation numbers the periods in which this replica has served reads, and is 0 between them.
	// A read's Ticket is the generation that admitted it, so Confirm can tell if that period has ended (R5).
	generation atomic.Uint64
	leaseEnds  atomic.Int64
	applied    atomic.Uint64
	passed     atomic.Uint64 // the highest mark passed in any view of this generation, less what has been truncated
	// sealedTag is set while that hash tag alone is being restored (B3).
	sealedTag atomic.Pointer[kv.TagHash]
	served    atomic.Uint32 // see Served

	touched dirty.Set

	paired atomic.Pointer[pairedLease] // may outlast leaseEnds
	// currentAsOf is a time such that all that commits before it is applied here. In a standstill it is in the future.
	currentAsOf atomic.Int64

	// dirtyReads counts those since the last question, for the tail to decide on a standstill.
	dirtyReads      atomic.Uint32
	tailStandsStill atomic.Bool

	failingOver atomic.Bool
	headLostAt  atomic.Int64 // 0 unless another member is the head, and is silent
	warmMate    atomic.Pointer[string]

	generations uint64 // how many there have been
}

// FailingOver reports whether the chain has lost a member, so that a read which
// is waiting may have to wait for a lease to run out.
func (g *Gate) FailingOver() bool { return g.failingOver.Load() }

// HeadLost reports whether the head has fallen silent, and if so when. A write
// that is passed on to it now would most likely end in doubt.
func (g *Gate) HeadLost() (at Time, lost bool) {
	at = Time(g.headLostAt.Load())
	return at, at != 0
}

// Admit lets a read go ahead if its keys (nil for any key) are clean, or if the state
// has caught up with the time at which it arrived. For that time, see Read.Arrived.
// If it does not, the caller turns to Replica.Await.
func (g *Gate) Admit(keys [][]byte, arrived Time) (Ticket, bool) {
	generation := g.generation.Load()
	switch {
	case g.isSealedTo(keys):
		return Ticket(generation), false
	case g.passed.Load() <= g.applied.Load(): // No key is dirty.
	case uint64(g.newest(keys)) <= g.applied.Load(): // These keys are clean.
	case int64(arrived) < g.currentAsOf.Load(): // An answer from the tail covers the read (R3, R6).
		g.countDirtyRead()
	default:
		return Ticket(generation), false
	}
	return Ticket(generation), generation != 0
}

func (g *Gate) isSealedTo(keys [][]byte) bool {
	tag := g.sealedTag.Load()
	return tag != nil && (keys == nil || slices.ContainsFunc(keys, tag.Has))
}

// countDirtyRead stops at a count that is plenty, so that the cores which serve a hot key do not contend for it.
func (g *Gate) countDirtyRead() {
	const plenty = 2048
	if g.dirtyReads.Load() < plenty {
		g.dirtyReads.Add(1)
	}
}

// TailStandsStill reports whether the last answer promised a standstill. If so, the next will most
// likely come unasked, and admit all the reads that have arrived by then (R6).
func (g *Gate) TailStandsStill() bool { return g.tailStandsStill.Load() }

// Confirm reports whether an admitted read may be answered: the lease must still hold, and the replica
// must have served throughout. It comes after the read, with a fresh reading of the clock (R1).
func (g *Gate) Confirm(now Time, ticket Ticket) bool {
	leased := int64(now) < g.leaseEnds.Load() || g.paired.Load().holds(now)
	return leased && g.generation.Load() == uint64(ticket)
}

// newest returns the last entry that touches the keys and may have committed.
func (g *Gate) newest(keys [][]byte) view.Seq {
	if keys == nil {
		return view.Seq(g.passed.Load())
	}
	var newest view.Seq
	for _, key := range keys {
		newest = max(newest, g.touched.Newest(xxhash.Sum64(key), view.Seq(g.applied.Load())))
	}
	return newest
}

func (g *Gate) touch(hash uint64, seq view.Seq) { g.touched.Add(hash, seq, view.Seq(g.applied.Load())) }

// pass makes dirty the keys of the entries up to the durable mark. It must come before
// the mark leaves this member, since from then on the tail may commit those entries.
func (g *Gate) pass(l *log, mark view.Seq) {
	passed := max(view.Seq(g.passed.Load()), l.applied.Seq)
	if mark <= passed {
		return
	}
	for _, e := range l.between(passed, mark) {
		if isHuge(e) || releases(e) {
			g.touched.AddAll(e.Seq)
			continue
		}
		if carriesRows(e) {
			g.touchShared(e)
		} else {
			g.touchKeys(e)
		}
	}
	g.passed.Store(uint64(mark))
}

func (g *Gate) touchKeys(e kv.Entry) {
	var previous []byte
	for op := range e.Effects.Ops() {
		if !bytes.Equal(op.Key, previous) {
			hash := xxhash.Sum64(op.Key)
			g.touch(hash, e.Seq)
			previous = op.Key
		}
	}
}

// takeBack follows a truncation of the log.
func (g *Gate) takeBack(keep view.Seq) {
	if g.passed.Load() > uint64(keep) {
		g.touched.LowerTo(keep)
		g.passed.Store(uint64(keep))
	}
}

func (g *Gate) open() {
	if g.generation.Load() == 0 {
		g.generations++
		g.generation.Store(g.generations)
	}
}

// renew voids every ticket, and leaves the gate open if it was.
func (g *Gate) renew() {
	if g.generation.Load() != 0 {
		g.generations++
		g.generation.Store(g.generations)
	}
}

// close voids every ticket (R5), and forgets entries that may now be cut.
func (g *Gate) close(applied view.Seq) {
	g.generation.Store(0)
	g.touched.LowerTo(0)
	g.passed.Store(0)
	g.applied.Store(uint64(applied))
}
