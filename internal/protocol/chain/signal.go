package chain

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Signal is the short form of an Append, a Mark or a Commit. A write costs twelve of those, so an open star sends them
// in a form that needs no view, no node's name and no mate's record. Every member has the view by then, and no release
// from before format.Eleven is ever in a star.
type Signal struct {
	Kind     Kind
	Chain    view.ChainID
	View     view.Number
	From, To view.Incarnation
	// Seq is the mark, the commit point, or that of the last of the Entries, of which an Append has at least one.
	Seq     view.Seq
	Entries []kv.Entry
}

// Link is the way to one node.
type Link interface {
	// Signal is Host.Send for a Signal.
	Signal(Signal)
	// Excess returns how many more bytes wait to be sent than should, which is usually none.
	Excess() int
	// Await joins the link's queue of chains. LinkMoved follows each time that it has sent some, until the chain has had its turn.
	Await(view.ChainID)
}

// Message returns the long form, which shares the entries.
func (s *Signal) Message() Message {
	m := Message{Kind: s.Kind, Chain: s.Chain, View: s.View, From: s.From, To: s.To}
	switch s.Kind {
	case Append:
		m.Entries, m.Last = s.Entries, s.Entries[len(s.Entries)-1].Position
	case Mark:
		m.Mark = s.Seq
	case Commit:
		m.Commit = s.Seq
	}
	return m
}

// ReceiveSignal does what Receive does with the long form, and leaves the unusual cases to it.
func (r *Replica) ReceiveSignal(now Time, from string, s *Signal) {
	sender := r.stream.Find(s.From)
	if sender < 0 || s.View != r.stream.View() || s.To != r.incarnation || !r.stream.IsStar() {
		m := s.Message()
		r.Receive(now, from, &m)
		return
	}
	r.observe(now)
	switch s.Kind {
	case Append:
		if r.takeEntries(sender, s.Entries, s.Seq) { // Nothing follows until they are synced.
			return
		}
	case Mark:
		if !r.stream.Gather(sender, s.Seq) {
			return
		}
	case Commit:
		r.learnCommit(s.Seq)
	}
	r.flow()
}

// signal sends a mate entries, a mark or a commit point, in the short form if that will do.
func (r *Replica) signal(mate int, kind Kind, seq view.Seq, entries []kv.Entry) {
	s := Signal{Kind: kind, Chain: r.chain, View: r.stream.View(), From: r.incarnation, To: r.stream.Incarnation(mate), Seq: seq, Entries: entries}
	if r.stream.IsStar() && !r.isOpening() {
		r.links[mate].Signal(s)
	} else {
		r.send(&r.mates[mate], s.Message())
	}
}
