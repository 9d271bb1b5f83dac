// Package lineage decides whether a copy of a chain may be cut, dropped or overwritten, or must wait: rules C5, C7 and D4
// of docs/design/protocol.md. It does no I/O, so a running replica, the mender of a damaged log and the simulator share it.
//
// It all rests on one fact. Positions rank by view and then by number, and unless a gap parts them, a log
// that ranks at least as high as a committed entry has that entry, and all before it.
package lineage

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Past is what one map says of a chain's history. A node may know later views than its map does.
type Past struct {
	view    view.Number
	members []view.Member
	stays   []view.Stay
	// former are the earlier members whose logs a restart (C3) is waiting for.
	former []string
	whole  bool
	gaps   []view.Gap
	// holding has only the chain's slots and era, and whether it is retired or gone.
	holding view.Holding
	// A position from before forked may name two entries (M5). One from before forgot may be in a gap that is no longer listed.
	forked, forgot view.Number
}

// PastOf keeps no part of the map alive.
func PastOf(a *view.Assignment) Past {
	p := Past{view: a.View.Number, members: slices.Clone(a.View.Members), stays: slices.Clone(a.Stays), whole: a.Whole,
		gaps: slices.Clone(a.Gaps), forked: max(a.Forked, a.Era), forgot: view.ForgottenBefore(a.Gaps)}
	p.holding = view.Holding{Retired: a.Retired, Gone: a.Gone, Era: a.Era}
	if a.Slots != nil {
		p.holding.Slots = new(*a.Slots)
	}
	if a.Recovering {
		for _, l := range a.Learners {
			p.former = append(p.former, l.Node)
		}
	}
	return p
}

// View is the number of the map's newest view.
func (p *Past) View() view.Number { return p.view }

// HasGapsUpTo reports whether the map has every gap up to a view. All members
// of a view from C3 join anew, so one that has stayed since the map shows that there was none.
func (p *Past) HasGapsUpTo(v *view.View) bool {
	return v.Number == p.view || slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Since <= p.view })
}

// InGap reports whether the chain has gone on without the entry at a position.
func (p *Past) InGap(at view.Position) bool { return view.InGap(p.gaps, at) }

// Diverged reports whether a log holds a history that its chain went on without (C5).
// sure is the last of its entries that it knows to have committed.
func (p *Past) Diverged(tip, sure view.Position) bool { return p.InGap(tip) && p.InGap(sure) }

// LostToCopies reports whether the chain went on without an entry, from restored folders alone. Only a true disk that lacks
// a write shows that it was never acknowledged, so such a write counts as committed (C5).
func (p *Past) LostToCopies(at view.Position) bool {
	return slices.ContainsFunc(p.gaps, func(g view.Gap) bool { return g.FromCopies && g.Holds(at) })
}

// OnlyMarkersInGap reports whether a log is the very one that the chain went on from, but for the markers of later views.
// On any other log a marker may have committed a write that the chain lacks, even one that ranks below the gap.
// beforeMarker returns the position before an entry, if the log can show that the entry is a marker.
func (p *Past) OnlyMarkersInGap(tip view.Position, beforeMarker func(view.Position) (view.Position, bool)) bool {
	for at := tip; p.InGap(at); {
		before, isMarker := beforeMarker(at)
		if !isMarker {
			return false
		}
		if !p.InGap(before) {
			return slices.ContainsFunc(p.gaps, func(g view.Gap) bool { return g.Holds(at) && g.After == before })
		}
		at = before
	}
	return false
}

// DoubtsBefore is the first view of which the gaps can tell.
func (p *Past) DoubtsBefore() view.Number { return max(p.forked, p.forgot) }

// InDoubt reports whether a log is from before DoubtsBefore, so that only its contents can show whether it has diverged (C7).
func (p *Past) InDoubt(tip view.Position) bool { return tip.Seq > 0 && tip.View < p.DoubtsBefore() }

// MayHaveNamesakes reports whether the chain was made after a rebuild (M12).
func (p *Past) MayHaveNamesakes() bool { return p.holding.Era != 0 }

// IsNamesake reports whether a log is of an earlier chain with the same ID (M12). It is then in doubt too.
func (p *Past) IsNamesake(tip view.Position) bool { return tip.Predates(p.holding.Era) }

// Ambiguous reports whether a position may name two entries (M5).
func (p *Past) Ambiguous(at view.Position) bool { return at.Seq > 0 && at.View < p.forked }

// MustSetAside reports whether an entry that is about to be destroyed may have been acknowledged, although its log
// does not show it (C7). A member cannot compare its log first, so it also keeps what a forgotten gap may hold.
func (p *Past) MustSetAside(at view.Position, isMember bool) bool {
	return p.InGap(at) || isMember && at.View < p.forgot
}

// MayHaveCommittedOthers reports whether an entry is a marker in a gap, by which earlier entries may have committed that the
// chain lacks although they rank below the gap.
func (p *Past) MayHaveCommittedOthers(e kv.Entry) bool {
	return p.mayHaveBypassed(e.Prev(), e.Position)
}

// mayHaveBypassed reports whether the chain may lack an entry that has committed along with a later one, which is in a gap.
// That is so if the chain went on from a view after the earlier entry's, whose head may have held less (V4).
func (p *Past) mayHaveBypassed(earlier, later view.Position) bool {
	return slices.ContainsFunc(p.gaps, func(g view.Gap) bool { return g.Holds(later) && earlier.View < g.After.View })
}

// Surplus reports whether the map has no more use for a node's copy (C4). newest is the last view that the node knows.
// A log that reaches into that view belongs to a node that has been, or is about to be, in a later one.
func (p *Past) Surplus(newest *view.View, node string, tip view.Position) bool {
	return p.whole && p.view == newest.Number && !newest.Names(node) && tip.Seq > 0 && tip.View < newest.Number
}

// Ended reports whether the chain has gone, and a log ends before its last view (C9). Any other is of views that the managers have forgotten.
func (p *Past) Ended(tip view.Position) bool { return p.holding.Gone && tip.View < p.view }

// SlotsLeftSince reports whether a position falls into a gap from when the chain had slots that it has since given away (C9).
func (p *Past) SlotsLeftSince(at view.Position, id view.ChainID, settings *view.Settings) bool {
	kept, any := p.holding.Range(id, settings)
	if !any {
		kept = view.NoSlots
	}
	return slices.ContainsFunc(p.gaps, func(g view.Gap) bool {
		then := g.SlotsOf(id, p.holding, settings)
		return g.Holds(at) && then.Intersect(kept) != then
	})
}

// member returns the node's place in the map's view, if it has one.
func (p *Past) member(node string) (view.Member, bool) {
	if i := slices.IndexFunc(p.members, func(m view.Member) bool { return m.Node == node }); i >= 0 {
		return p.members[i], true
	}
	return view.Member{}, false
}

// asks reports whether a restart of the chain would wait for the node's log (C3).
func (p *Past) asks(node string) bool {
	_, isMember := p.member(node)
	return isMember || slices.Contains(p.former, node)
}

// covers reports whether a peer's log is whole, and has whatever has committed up to a position.
// A log from beyond the map may have gone on without that position, by a gap which the map lacks.
func (p *Past) covers(peer Peer, at view.Position) bool {
	parted := slices.ContainsFunc(p.gaps, func(g view.Gap) bool { return g.Holds(at) && !g.Holds(peer.Tip) }) ||
		p.InDoubt(at) && !p.InDoubt(peer.Tip)
	return !peer.Lacking && !parted && peer.Tip.Compare(at) >= 0 && peer.Tip.View <= p.view
}
