// Package flow is the arithmetic of one member's entries and marks in one view: rules V4, W2 and W3 of docs/design/protocol.md.
//
// The view's shape says who feeds a member with entries, and whose marks it gathers:
//
//	line:  head ──► middle ──► middle ──► tail      Entries and marks both go to the next member.
//	star:  head ──► all, and all ──► tail           The head feeds every member, and the tail gathers every mark.
//
// A member's mates are the others of its view, numbered from 0 in the view's order.
package flow

import "github.com/tallow-arcade/picket/internal/model/view"

// Flow lies in one piece of memory, and points to no view. A node has hundreds, so a write seldom finds its own in the
// processor's cache. A Flow must not be copied once it has started.
type Flow struct {
	view                    view.Number
	star, tail, provisional bool
	// These are spans of mates.
	feeder, fed, sources span

	feederLast view.Seq
	matched    view.Seq // up to here, this log is known to agree with the feeder's
	sent       view.Seq // to those whom it feeds

	gathered view.Seq // the lowest of the sources' marks
	mark     view.Seq
	markSent view.Seq

	mates []mate
	usual [4]mate // the memory of mates, in a chain of up to five
}

type mate struct {
	incarnation view.Incarnation
	mark        view.Seq
}

// span is the mates from first up to, but not including, end.
type span struct{ first, end uint8 }

func between(first, end int) span { return span{uint8(first), uint8(end)} }

func (s span) has(mate int) bool { return int(s.first) <= mate && mate < int(s.end) }

// Start begins a view afresh, so no mark of an earlier view counts (W3). A replica that has no place in it passes -1.
func (f *Flow) Start(v *view.View, place int, committed view.Seq) {
	*f = Flow{view: v.Number, provisional: v.Provisional, matched: committed}
	if place < 0 {
		return
	}
	f.mates = f.usual[:0]
	for i, m := range v.Members {
		if i != place {
			f.mates = append(f.mates, mate{incarnation: m.Incarnation})
		}
	}
	mates := len(f.mates)
	f.star, f.tail = v.Star, place == mates
	if !v.Star {
		before := between(max(place-1, 0), place)
		f.feeder, f.sources, f.fed = before, before, between(place, min(place+1, mates))
		return
	}
	if place == 0 {
		f.fed = between(0, mates)
	} else {
		f.feeder = between(0, 1)
	}
	if f.tail {
		f.sources = between(0, mates)
	}
}

// View returns the number of the view.
func (f *Flow) View() view.Number { return f.view }

// IsStar reports whether this is a member of a star.
func (f *Flow) IsStar() bool { return f.star }

// IsProvisional reports whether the view is (V6).
func (f *Flow) IsProvisional() bool { return f.provisional }

// IsTail reports whether this is the last member.
func (f *Flow) IsTail() bool { return f.tail }

// Mates returns how many there are. The last is the tail, unless this member is.
func (f *Flow) Mates() int { return len(f.mates) }

// Incarnation returns that of a mate.
func (f *Flow) Incarnation(mate int) view.Incarnation { return f.mates[mate].incarnation }

// Find returns the mate that has this incarnation, or -1.
func (f *Flow) Find(incarnation view.Incarnation) int {
	for i := range f.mates {
		if f.mates[i].incarnation == incarnation {
			return i
		}
	}
	return -1
}

// Feeder returns the mate that sends this member its entries. The head has none.
func (f *Flow) Feeder() int { return int(f.feeder.first) }

// IsFeeder reports whether this member takes entries from the mate (V4).
func (f *Flow) IsFeeder(mate int) bool { return f.feeder.has(mate) }

// Fed returns the mates to whom this member sends entries: from first up to, but not including, end (W2).
func (f *Flow) Fed() (first, end int) { return int(f.fed.first), int(f.fed.end) }

// NoteFeeder says that the feeder's log reaches so far.
func (f *Flow) NoteFeeder(last view.Seq) { f.feederLast = max(f.feederLast, last) }

// FeederLast returns how far the feeder's log is known to reach, or 0 before its first word.
func (f *Flow) FeederLast() view.Seq { return f.feederLast }

// NoteMatched says that this log agrees with the feeder's up to an entry.
func (f *Flow) NoteMatched(seq view.Seq) { f.matched = max(f.matched, seq) }

// Matched returns how far this log is known to agree with the feeder's.
func (f *Flow) Matched() view.Seq { return f.matched }

// Sent returns the last entry that has gone to those whom this member feeds.
func (f *Flow) Sent() view.Seq { return f.sent }

// NoteSent says that the entries up to seq need not be sent unasked.
func (f *Flow) NoteSent(seq view.Seq) { f.sent = seq }

// Gather takes a mate's mark, and reports whether the lowest of those that this member gathers has risen.
func (f *Flow) Gather(mate int, mark view.Seq) (risen bool) {
	if !f.sources.has(mate) || mark <= f.mates[mate].mark {
		return false
	}
	f.mates[mate].mark = mark
	for _, source := range f.mates[f.sources.first:f.sources.end] {
		mark = min(mark, source.mark)
	}
	risen, f.gathered = mark > f.gathered, mark
	return risen
}

// Durable returns the newest entry that this member, and all whose marks it gathers, have synced (W3).
func (f *Flow) Durable(synced view.Seq) view.Seq {
	if f.sources.first == f.sources.end {
		return synced
	}
	return min(synced, f.gathered)
}

// DurableWith is Durable as it would be after a mark from the mate that has this incarnation.
func (f *Flow) DurableWith(synced view.Seq, from view.Incarnation, mark view.Seq) view.Seq {
	for _, source := range f.mates[f.sources.first:f.sources.end] {
		if source.incarnation == from {
			source.mark = max(source.mark, mark)
		}
		synced = min(synced, source.mark)
	}
	return synced
}

// Mark returns this member's mark, which is 0 until it has passed one in this view.
func (f *Flow) Mark() view.Seq { return f.mark }

// Pass raises the mark.
func (f *Flow) Pass(mark view.Seq) { f.mark = mark }

// OwesMark reports whether the mark has risen since it was last taken.
func (f *Flow) OwesMark() bool { return f.markSent < f.mark }

// TakeMark returns the mark, for the caller to send.
func (f *Flow) TakeMark() view.Seq {
	f.markSent = f.mark
	return f.mark
}
