package chain

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/flow"
)

// replication moves entries and marks between the members, as package flow directs. It starts afresh in each view.
//
// A feeder streams each new entry and keeps no record of what arrived. A member that finds a gap says where its log
// ends, and is sent what follows. The same exchange mends a lost message, brings a newcomer level, and replaces the
// entries that a new head lacks (V4).
type replication struct {
	stream flow.Flow
	// links has one for each mate of a star. Its memory is usualLinks, in a chain of up to five.
	links      []Link
	usualLinks [4]Link
	linkTurn   linkTurn
}

// want remembers a request for missing entries, so that a gap is asked about
// once and not once for every message that arrives behind it.
type want struct {
	sent          bool
	last, matched view.Position
}

func (r *Replica) startReplication() {
	r.stream.Start(r.view, r.place, r.log.committed)
	r.links, r.linkTurn, r.lastWant = r.usualLinks[:0], notQueued, want{}
	for i := 0; r.stream.IsStar() && i < len(r.mates); i++ {
		r.links = append(r.links, r.host.Link(r.mates[i].Node))
	}
}

func (r *Replica) mayAccept() bool {
	return r.hasLease() && !r.replacing && !r.host.Overloaded() // L4
}

func (r *Replica) onAppend(sender *mate, m *Message) {
	if !r.stream.IsStar() {
		r.stream.Gather(sender.index, m.Mark)
	}
	r.takeEntries(sender.index, m.Entries, m.Last.Seq)
}

// takeEntries is told where the sender's log ends. It reports whether it only added entries of an open view to the log.
func (r *Replica) takeEntries(sender int, entries []kv.Entry, last view.Seq) (usual bool) {
	if !r.stream.IsFeeder(sender) {
		return false
	}
	r.stream.NoteFeeder(last)
	switch {
	case len(entries) == 0:
	case !r.mayAccept():
		r.lastWant = want{}
	case r.accept(entries):
		r.stream.NoteMatched(entries[len(entries)-1].Seq)
		r.noteMarker()
		return r.isOpen() && !r.readsMayMove && r.stream.Matched() == r.stream.FeederLast()
	}
	return false
}

func (r *Replica) askForMissing() {
	level := r.marker > 0 && r.log.last().Seq >= r.stream.FeederLast()
	if level || r.stream.FeederLast() == 0 || !r.mayAccept() {
		return
	}
	next := want{true, r.log.last(), r.log.at(max(r.stream.Matched(), r.log.committed))}
	if next != r.lastWant {
		r.lastWant = next
		r.send(&r.mates[r.stream.Feeder()], Message{Kind: Want, Last: next.last, Matched: next.matched})
	}
}

// onWant always sends something. The asker may be unable to name a point where the logs meet, if its log ends in another
// head's entries and it has missed many commits. But if it is proven, it holds all that is applied here.
func (r *Replica) onWant(sender *mate, m *Message) {
	if r.marker == 0 { // V4
		return
	}
	_, entries, met := r.continuation(m, r.log.last().Seq)
	if !met {
		entries = oneMessage(r.log.entries)
	}
	sender.stranded = !met
	r.feed(sender.index, entries, r.log.last())
}

// strandedMate returns the last mate that this member cannot bring level, or "". The proven members come first, and
// only seem to be stranded.
func (r *Replica) strandedMate() (node string) {
	for i := range r.mates {
		if r.mates[i].stranded {
			node = r.mates[i].Node
		}
	}
	return node
}

// feed sends entries, of which there may be none, in the long form. In a line the mark goes with them.
func (r *Replica) feed(mate int, entries []kv.Entry, last view.Position) {
	m := Message{Kind: Append, Entries: entries, Last: last}
	if !r.stream.IsStar() {
		m.Mark = r.stream.TakeMark()
	}
	r.send(&r.mates[mate], m)
}

// forward sends new entries on without waiting for this member's disk (W2), and then a new mark (W3).
func (r *Replica) forward() {
	if r.marker == 0 || r.isTail() { // V4
		return
	}
	first, end := r.stream.Fed()
	for last := r.log.last().Seq; first < end && r.stream.Sent() < last; {
		entries := oneMessage(r.log.between(r.stream.Sent(), last))
		upTo := entries[len(entries)-1].Position
		r.stream.NoteSent(upTo.Seq)
		for mate := first; mate < end; mate++ {
			if r.stream.IsStar() {
				r.signal(mate, Append, upTo.Seq, entries)
			} else {
				r.feed(mate, entries, upTo)
			}
		}
	}
	if r.stream.OwesMark() {
		r.sendMark()
	}
}

// sendMark uses another kind of message in a star, where a mark speaks for one disk alone. So no member can take it for
// a line's, which speaks for all disks upstream, even if managers that forgot gave the two members different shapes.
func (r *Replica) sendMark() {
	if r.stream.IsStar() {
		r.signal(r.stream.Mates()-1, Mark, r.stream.TakeMark(), nil)
	} else {
		next, _ := r.stream.Fed()
		r.feed(next, nil, r.log.last())
	}
}

// repeatFlow shows the others a gap that no later entry has shown them, and sends a mark again that may have been lost.
func (r *Replica) repeatFlow() {
	if r.marker == 0 || r.isTail() || r.log.committed == r.log.last().Seq {
		return
	}
	for mate, end := r.stream.Fed(); mate < end; mate++ {
		r.feed(mate, nil, r.log.last())
	}
	if r.stream.IsStar() && r.stream.Mark() > r.log.committed {
		r.sendMark()
	}
}

// passMark raises the durable mark (W3). The tail commits up to it; the others send it on in forward.
func (r *Replica) passMark() {
	mark := r.stream.Durable(r.log.synced)
	if mark <= r.stream.Mark() || r.marker == 0 || mark < r.marker {
		return
	}
	if r.stream.Mark() == 0 && r.boundByPromise() { // L3
		return
	}
	if r.standsStill() { // R6
		return
	}
	r.stream.Pass(mark)
	r.gate.pass(&r.log, mark)
	if r.isTail() {
		r.commit(mark)
	}
}
