package chain

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is C7 for a copy of which the gaps cannot tell: one from before a gap that has been forgotten, or before a rebuild
// in which a position may name two entries (M5). It compares its last entries with a member's, and sets aside what that does not have.

// doubt is how far that has got.
type doubt struct {
	// clearedBefore is the DoubtsBefore for which nothing is left to set aside.
	clearedBefore view.Number
	// lastApplied is that entry, once it has been read, if the disk still has it.
	lastApplied []kv.Entry
	// sameUpTo is how far a member has shown the same history.
	sameUpTo view.Position
	// allAsideAt is where the log ended when the whole copy was last set aside.
	allAsideAt view.Position
}

func (r *Replica) inDoubt() bool {
	return r.past.InDoubt(r.log.last()) && r.clearedBefore < r.past.DoubtsBefore()
}

// comparable returns the entries to compare. The last applied one stands for the whole state. Without it there are none.
func (r *Replica) comparable() []kv.Entry {
	if r.log.holds(r.sameUpTo) { // as it does at first, if nothing has been applied
		return r.log.between(r.sameUpTo.Seq, r.log.last().Seq)
	}
	if len(r.lastApplied) == 0 || r.lastApplied[0].Position != r.log.applied {
		r.lastApplied = r.host.AppliedEntry(r.log.applied.Seq)
	}
	if len(r.lastApplied) == 0 {
		return nil
	}
	return slices.Concat(r.lastApplied, r.log.entries)
}

// comparedFrom is the position that those follow.
func (r *Replica) comparedFrom() view.Position {
	if own := r.comparable(); len(own) > 0 {
		return own[0].Prev()
	}
	return r.log.applied
}

func (r *Replica) askToCompare(source *mate) {
	from := r.comparedFrom()
	r.send(source, Message{Kind: Fetch, Last: from, Matched: from, MaxBytes: r.learners.share()})
}

// compare takes a member's answer.
func (r *Replica) compare(m *Message) {
	if r.isMember() || r.isBusy() || !r.learning && !r.isSurplus() || !m.TooFar && m.Matched != r.comparedFrom() {
		return
	}
	own, same := r.comparable(), 0
	for same < min(len(own), len(m.Entries)) && sameEntry(own[same], m.Entries[same]) {
		r.sameUpTo = own[same].Position
		same++
	}
	switch r.fetching = false; {
	case same > 0 && same == len(m.Entries) && same < len(own):
		r.fetchDue = true
	case r.log.holds(r.sameUpTo):
		r.clearDoubt(r.sameUpTo.Seq)
	default:
		r.setAllAside()
	}
}

func (r *Replica) setAllAside() {
	r.level, r.replacing = false, true
	r.host.SetStateAside()
}

// sameEntry looks beyond the position, which two lines of managers may both have used.
func sameEntry(a, b kv.Entry) bool {
	return a.Position == b.Position && a.Time == b.Time && bytes.Equal(a.Effects, b.Effects)
}

// StateSetAside says that Host.SetStateAside has succeeded.
func (r *Replica) StateSetAside() {
	r.clearDoubt(0)
	r.allAsideAt = r.log.last()
}

func (r *Replica) clearDoubt(same view.Seq) {
	r.setAsideThose(r.log.entries, func(p view.Position) bool { return p.Seq > same })
	r.doubt = doubt{clearedBefore: r.past.DoubtsBefore()}
}
