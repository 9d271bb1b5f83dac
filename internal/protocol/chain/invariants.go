package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A broken invariant is a bug in this package, so the replica panics. That is the
// safe way out: a chain survives the crash of a member, but not a member that goes
// on from a wrong state and confirms a write that it lacks.

// assertInvariants runs after every event, in production too, so it only compares numbers.
func (r *Replica) assertInvariants() {
	l := &r.log
	last := l.last().Seq
	r.assert(l.applied.Seq <= l.applying && l.applying <= min(l.committed, l.synced), "only committed and synced entries are applied")
	r.assert(max(l.committed, l.synced, r.marker, r.stream.Sent()) <= last, "nothing points past the end of the log")
	r.assert(r.stream.Mark() <= l.synced, "the durable mark covers only synced entries (W3)")
	r.assert(r.stream.Mark() == 0 || r.marker > 0 && r.stream.Mark() >= r.marker, "the durable mark does not fall short of the view's marker (W3)")
	r.assert(r.isHead() || len(r.held) == 0, "only the head holds writes (W1)")
	r.assert(r.isMember() || r.gate.generation.Load() == 0, "only a member admits reads (R5)")
}

// CheckInvariants panics if the replica's state is not sound. It walks the log
// and the queues, which is too slow for production. The simulator calls it after
// every event, and a build with the tag "invariants" at every Tick.
func (r *Replica) CheckInvariants() {
	r.assertInvariants()
	l := &r.log
	r.assert(!r.steady || !r.isMember() || !r.hasLease() || r.blockage() == "", "whatever blocks a steady chain is followed by advance")

	previous := l.applied
	for _, e := range l.entries {
		r.assert(e.Prev() == previous && e.View >= previous.View, "each entry continues the one before (V4)")
		previous = e.Position
	}
	r.assert(l.bytes == kv.SizeOf(l.entries), "the log knows its size")
	if r.marker > l.applied.Seq {
		r.assert(l.at(r.marker).View == r.view.Number && l.at(r.marker-1).View < r.view.Number, "the marker is the view's first entry (V4)")
	}

	r.assert(r.isMember() || len(r.undone) == 0 && (len(r.owed) == 0 || !r.replacing), "one that has left keeps only replies whose entries it still holds (A5)")
	for i, w := range r.owed {
		r.assert(w.restsOn <= previous.Seq, "a reply rests on an entry of this log (R5)")
		r.assert(i == 0 || r.owed[i-1].restsOn <= w.restsOn, "replies are owed in the order of their entries (W4)")
	}

	if r.gate.generation.Load() != 0 {
		r.checkOpenGate()
	}
}

// checkOpenGate checks what a clean read relies on, since it never enters the Replica.
func (r *Replica) checkOpenGate() {
	l := &r.log
	r.assert(r.Proven() && !r.sealedWhole() && !r.halted, "only a proven member that is neither halted nor being restored admits reads (R1)")
	r.assert(r.gate.applied.Load() == uint64(l.applied.Seq), "the gate knows what is applied")
	r.assert(r.gate.newest(nil) <= l.last().Seq, "no key is dirty for an entry that has been truncated (R5)")
	for _, e := range l.between(l.applied.Seq, max(l.applied.Seq, r.stream.Mark())) {
		dirty := r.gate.newest(nil) >= e.Seq
		left := maxOpsInside
		for op := range e.Effects.Ops() {
			dirty = dirty && (r.gate.newest([][]byte{op.Key}) >= e.Seq || carriesRows(e) && r.isUnread(op.Key))
			if left--; left == 0 {
				break
			}
		}
		r.assert(dirty, "a key is dirty from when its entry may commit until it is applied (W3, R1)")
	}
}

// assert is small enough to be inlined, so an invariant that holds costs no call.
func (r *Replica) assert(holds bool, invariant string) {
	if !holds {
		r.violated(invariant)
	}
}

func (r *Replica) violated(invariant string) {
	l := &r.log
	panic(fmt.Sprintf("chain %d on %s: broken invariant: %s; view=%d place=%d marker=%d mark=%d sent=%d applied=%d applying=%d committed=%d synced=%d last=%d",
		r.chain, r.node, invariant, r.view.Number, r.place, r.marker, r.stream.Mark(), r.stream.Sent(), l.applied.Seq, l.applying, l.committed, l.synced, l.last().Seq))
}

// Overcounts reports whether this replica may rely on a mate's promise for longer than the mate
// keeps it, at some rates of their clocks (L2, L9). It is for the simulator, which can read both clocks at once.
func (r *Replica) Overcounts(now Time, giver *Replica, giversNow Time) bool {
	m := r.mate(giver.node, giver.incarnation)
	if m == nil || !r.isMember() {
		return false
	}
	renewed, _ := r.pairs.renewed(m.standing)
	held, kept := max(m.promisedUntil, renewed.until), giversNow
	for _, p := range giver.given {
		if p.incarnation == r.incarnation {
			kept = max(kept, p.until)
			if p.standsTo != nil {
				kept = max(kept, p.standsTo.until)
			}
		}
	}
	return float64(held-now)/(1-MaxDrift) > float64(kept-giversNow)/(1+MaxDrift)
}

// isUnread reports whether no read could now see a moved row. A release that is yet to be applied hides it too.
func (r *Replica) isUnread(key []byte) bool {
	if key[0] != kv.SpaceData {
		return hasSlot(key)
	}
	return !r.gate.Served().Has(view.Slot(binary.BigEndian.Uint16(key[1:]))) || r.gate.newest([][]byte{key}) > r.log.applied.Seq
}
