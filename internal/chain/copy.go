package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// This file is C7: when a replica may destroy what it holds. There are three ways in which it does.
// It cuts its log, it installs a snapshot, or it drops its copy. Each may take the last copy of an acknowledged
// write if the chain has since been started again from older disks, and only the map's gaps can tell of that.

// mapWord is what the newest map says of the chain's past. The replica may know later views than that map does.
type mapWord struct {
	view, forked, forgot view.Number
	whole, fallback      bool
	gaps                 []view.Gap
}

// knowsGaps reports whether the map has every gap up to the newest view. All members
// of a view from C3 join anew, so one that has stayed since the map shows that there was none.
func (r *Replica) knowsGaps() bool {
	return r.view.Number == r.mapWord.view || slices.ContainsFunc(r.view.Members, func(m view.Member) bool { return m.Since <= r.mapWord.view })
}

func (r *Replica) inGap(p view.Position) bool { return view.InGap(r.mapWord.gaps, p) }

// diverged reports whether this copy holds a history that its chain went on without (C5).
func (r *Replica) diverged() bool {
	return !r.isMember() && r.inGap(r.log.last()) && r.inGap(r.log.surelyCommitted()) && !r.onlyMarkersInGap()
}

// onlyMarkersInGap reports whether this log is the very one that the chain went on from, but for the markers of later views.
// On any other log a marker may have committed a write that the chain lacks, even one that ranks below the gap.
func (r *Replica) onlyMarkersInGap() bool {
	for p := r.log.last(); r.inGap(p); {
		before, isMarker := r.beforeMarker(p)
		if !isMarker {
			return false
		}
		if !r.inGap(before) {
			return slices.ContainsFunc(r.mapWord.gaps, func(g view.Gap) bool { return g.Holds(p) && g.After == before })
		}
		p = before
	}
	return false
}

// beforeMarker returns the position before p, if this copy can show that its entry at p is a marker.
func (r *Replica) beforeMarker(p view.Position) (before view.Position, isMarker bool) {
	if p.Seq > r.log.applied.Seq {
		e := r.log.between(p.Seq-1, p.Seq)[0]
		return e.Prev(), opensView(e)
	}
	before, read := r.log.appliedMarkers[p]
	if !read {
		if e := r.host.AppliedEntry(p.Seq); len(e) > 0 && e[0].Position == p && opensView(e[0]) {
			before = e[0].Prev()
		}
		r.log.appliedMarkers[p] = before
	}
	return before, before.Seq > 0
}

func opensView(e kv.Entry) bool { return len(e.Effects) == 0 && e.PrevView < e.View }

// mayOverwrite reports whether the chain's entries, or its snapshot at p, may take the place of what this copy has.
func (r *Replica) mayOverwrite(p view.Position) bool {
	return r.log.last().Seq == 0 || p.View <= r.view.Number && r.knowsGaps() && !r.diverged() && !r.inDoubt()
}

// setAside comes before entries are destroyed. One in a gap may have been
// acknowledged, although nothing in this log shows it, so the Host keeps it for an operator.
func (r *Replica) setAside(doomed []kv.Entry) {
	r.setAsideThose(doomed, func(p view.Position) bool { return r.inGap(p) || r.isMember() && p.View < r.mapWord.forgot })
}

func (r *Replica) setAsideThose(entries []kv.Entry, match func(view.Position) bool) {
	var kept []kv.Entry
	for _, e := range entries {
		if len(e.Effects) > 0 && match(e.Position) {
			kept = append(kept, e)
		}
	}
	if len(kept) > 0 {
		r.host.SetAside(kept)
	}
}

// isSurplus reports whether the map has no more use for this copy (C4). A log that reaches into this view
// belongs to a node that has been, or is about to be, in a later one, of which the manager has yet to tell.
func (r *Replica) isSurplus() bool {
	last := r.log.last()
	return r.mapWord.whole && r.mapWord.view == r.view.Number && !r.view.Names(r.node) && !r.learning &&
		last.Seq > 0 && last.View < r.view.Number && !r.isBusy() && !r.diverged()
}

// askWhoHolds checks the map's word, since a map goes on calling a chain whole after all of its members have died.
func (r *Replica) askWhoHolds() {
	if !r.isSurplus() {
		return
	}
	if r.inDoubt() {
		r.askToCompare(&r.mates[0])
	}
	for i := range r.mates {
		r.send(&r.mates[i], Message{Kind: Ask, Asked: r.now})
	}
}

// onHolder takes a member's answer to askWhoHolds. Only one whose view is open tells its commit point, and it holds every committed write.
func (r *Replica) onHolder(sender *mate, m *Message) {
	if m.View == r.view.Number && m.Commit > 0 {
		sender.holdsIn, sender.holdsAsOf = m.View, m.Asked
	}
	doubtful := func(m mate) bool { return m.holdsIn != r.view.Number || r.now-m.holdsAsOf > r.settings.Lease }
	if r.isSurplus() && !r.inDoubt() && !slices.ContainsFunc(r.mates, doubtful) {
		r.replace(view.Position{})
		r.host.Drop()
	}
}
