package chain

import "github.com/tallow-arcade/picket/internal/model/view"

// replication is the flow of entries down the chain. It starts afresh in each view.
//
// A member streams each new entry to its successor and keeps no record of what
// arrived. A successor that finds a gap says where its log ends, and is sent
// what follows. The same exchange mends a lost message, fills the hole left by
// a dead middle member, and brings a newcomer level (V4).
type replication struct {
	// From the predecessor.
	upstreamLast view.Seq
	upstreamMark view.Seq
	matched      view.Seq // up to here, this log is known to agree with the predecessor's
	lastWant     want

	// To the successor.
	sent     view.Seq
	mark     view.Seq
	markSent view.Seq
	// stranded is set if the successor lacks entries that this member no longer keeps.
	stranded bool
}

// want remembers a request for missing entries, so that a gap is asked about
// once and not once for every message that arrives behind it.
type want struct {
	sent          bool
	last, matched view.Position
}

func (r *Replica) mayAccept() bool {
	return r.hasLease() && !r.replacing && !r.host.Overloaded() // L4
}

func (r *Replica) onAppend(m *Message) {
	r.upstreamLast = max(r.upstreamLast, m.Last.Seq)
	r.upstreamMark = max(r.upstreamMark, m.Mark)
	switch {
	case len(m.Entries) == 0:
	case !r.mayAccept():
		r.lastWant = want{}
	case r.accept(m.Entries):
		r.matched = max(r.matched, m.Entries[len(m.Entries)-1].Seq)
		r.noteMarker()
	}
}

func (r *Replica) askForMissing() {
	level := r.marker > 0 && r.log.last().Seq >= r.upstreamLast
	if level || r.upstreamLast == 0 || !r.mayAccept() {
		return
	}
	next := want{true, r.log.last(), r.log.at(max(r.matched, r.log.committed))}
	if next != r.lastWant {
		r.lastWant = next
		r.send(r.predecessor(), Message{Kind: Want, Last: next.last, Matched: next.matched})
	}
}

func (r *Replica) onWant(m *Message) {
	if r.marker == 0 { // V4
		return
	}
	last := r.log.last()
	_, entries, ok := r.continuation(m, last.Seq)
	if r.stranded = !ok; ok {
		r.send(r.successor(), Message{Kind: Append, Entries: entries, Last: last, Mark: r.mark})
	}
}

// forward sends new entries on without waiting for this member's disk (W2).
func (r *Replica) forward() {
	if r.marker == 0 || r.isTail() { // V4
		return
	}
	last := r.log.last().Seq
	for r.sent < last || r.markSent < r.mark {
		entries := oneMessage(r.log.between(r.sent, last))
		r.sent, r.markSent = r.sent+view.Seq(len(entries)), r.mark
		r.send(r.successor(), Message{Kind: Append, Entries: entries, Last: r.log.at(r.sent), Mark: r.mark})
	}
}

// probeSuccessor shows the successor a gap that no later entry has shown it.
func (r *Replica) probeSuccessor() {
	if r.marker > 0 && !r.isTail() && r.log.committed < r.log.last().Seq {
		r.send(r.successor(), Message{Kind: Append, Last: r.log.last(), Mark: r.mark})
	}
}

// passMark raises the durable mark, which is the newest entry that this member and all
// before it have synced (W3). The tail commits up to it; the others send it on in forward.
func (r *Replica) passMark() {
	mark := r.log.synced
	if !r.isHead() {
		mark = min(mark, r.upstreamMark)
	}
	if mark <= r.mark || r.marker == 0 || mark < r.marker {
		return
	}
	if r.mark == 0 && r.boundByPromise() { // L3
		return
	}
	if r.standsStill() { // R6
		return
	}
	r.mark = mark
	r.gate.pass(&r.log, mark)
	if r.isTail() {
		r.commit()
	}
}
