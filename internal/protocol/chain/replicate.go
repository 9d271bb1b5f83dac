package chain

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// replication is the flow of entries and marks between the members. It starts afresh in each view.
//
// The view's shape says who feeds a member with entries, and whose marks it gathers:
//
//	line:  head ──► middle ──► middle ──► tail      Entries and marks both go to the next member.
//	star:  head ──► all, and all ──► tail           The head feeds every member, and the tail gathers every mark.
//
// A feeder streams each new entry and keeps no record of what arrived. A member that finds a gap says where its log
// ends, and is sent what follows. The same exchange mends a lost message, brings a newcomer level, and replaces the
// entries that a new head lacks (V4).
type replication struct {
	// From the feeder.
	feederLast view.Seq
	matched    view.Seq // up to here, this log is known to agree with the feeder's
	lastWant   want

	// gathered is the lowest of the marks that this member gathers.
	gathered view.Seq

	sent     view.Seq // to those whom it feeds
	mark     view.Seq
	markSent view.Seq
}

// progress is what a member knows of a mate's log. It starts afresh in each view too.
type progress struct {
	mark view.Seq
	// stranded is set if the mate lacks entries that this member no longer keeps.
	stranded bool
}

// want remembers a request for missing entries, so that a gap is asked about
// once and not once for every message that arrives behind it.
type want struct {
	sent          bool
	last, matched view.Position
}

// feeder returns the mate that sends this member its entries, or nil for the head.
func (r *Replica) feeder() *mate {
	switch {
	case r.isHead():
		return nil
	case r.view.Star:
		return &r.mates[0]
	}
	return &r.mates[r.place-1]
}

// fed returns the mates to whom this member sends entries.
func (r *Replica) fed() []mate {
	switch {
	case !r.view.Star:
		return r.mates[r.place:min(r.place+1, len(r.mates))]
	case r.isHead():
		return r.mates
	}
	return nil
}

// sources returns the mates whose marks this member gathers.
func (r *Replica) sources() []mate {
	switch {
	case !r.view.Star:
		return r.mates[max(r.place-1, 0):r.place]
	case r.isTail():
		return r.mates
	}
	return nil
}

func (r *Replica) mayAccept() bool {
	return r.hasLease() && !r.replacing && !r.host.Overloaded() // L4
}

func (r *Replica) onAppend(sender *mate, m *Message) {
	if sender != r.feeder() {
		return
	}
	r.feederLast = max(r.feederLast, m.Last.Seq)
	r.gather(sender, m.Mark)
	switch {
	case len(m.Entries) == 0:
	case !r.mayAccept():
		r.lastWant = want{}
	case r.accept(m.Entries):
		r.matched = max(r.matched, m.Entries[len(m.Entries)-1].Seq)
		r.noteMarker()
	}
}

// gather takes a mate's mark (W3).
func (r *Replica) gather(sender *mate, mark view.Seq) {
	if mark <= sender.mark {
		return
	}
	sender.mark = mark
	sources := r.sources()
	for i := range sources {
		mark = min(mark, sources[i].mark)
	}
	r.gathered = mark
}

func (r *Replica) askForMissing() {
	level := r.marker > 0 && r.log.last().Seq >= r.feederLast
	if level || r.feederLast == 0 || !r.mayAccept() {
		return
	}
	next := want{true, r.log.last(), r.log.at(max(r.matched, r.log.committed))}
	if next != r.lastWant {
		r.lastWant = next
		r.send(r.feeder(), Message{Kind: Want, Last: next.last, Matched: next.matched})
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
	r.feed(sender, entries, r.log.last())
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

// feed sends entries, of which there may be none. In a line the mark goes with them.
func (r *Replica) feed(to *mate, entries []kv.Entry, last view.Position) {
	m := Message{Kind: Append, Entries: entries, Last: last}
	if !r.view.Star {
		m.Mark = r.mark
	}
	r.send(to, m)
}

// forward sends new entries on without waiting for this member's disk (W2), and then a new mark (W3).
func (r *Replica) forward() {
	if r.marker == 0 || r.isTail() { // V4
		return
	}
	fed, last := r.fed(), r.log.last().Seq
	for len(fed) > 0 && r.sent < last {
		entries := oneMessage(r.log.between(r.sent, last))
		r.sent += view.Seq(len(entries))
		for i := range fed {
			r.feed(&fed[i], entries, r.log.at(r.sent))
		}
		if !r.view.Star {
			r.markSent = r.mark
		}
	}
	if r.markSent < r.mark {
		r.sendMark()
	}
}

// sendMark uses another kind of message in a star, where a mark speaks for one disk alone. So no member can take it for
// a line's, which speaks for all disks upstream, even if managers that forgot gave the two members different shapes.
func (r *Replica) sendMark() {
	r.markSent = r.mark
	if r.view.Star {
		r.send(r.tail(), Message{Kind: Mark, Mark: r.mark})
	} else {
		r.feed(&r.fed()[0], nil, r.log.last())
	}
}

// repeatFlow shows the others a gap that no later entry has shown them, and sends a mark again that may have been lost.
func (r *Replica) repeatFlow() {
	if r.marker == 0 || r.isTail() || r.log.committed == r.log.last().Seq {
		return
	}
	fed := r.fed()
	for i := range fed {
		r.feed(&fed[i], nil, r.log.last())
	}
	if r.view.Star && r.mark > r.log.committed {
		r.sendMark()
	}
}

// passMark raises the durable mark, which is the newest entry that this member, and all whose marks it gathers, have
// synced (W3). The tail commits up to it; the others send it on in forward.
func (r *Replica) passMark() {
	mark := r.log.synced
	if len(r.sources()) > 0 {
		mark = min(mark, r.gathered)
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
