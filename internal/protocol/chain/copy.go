package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is C7: when a replica may destroy what it holds. There are three ways in which it does.
// It cuts its log, it installs a snapshot, or it drops its copy. Each may take the last copy of an acknowledged
// write if the chain has since been started again from older disks, and only the map's gaps can tell of that.
// The package lineage judges those. This file gathers the evidence, and acts on it.

// knowsGaps reports whether the map has every gap up to the newest view.
func (r *Replica) knowsGaps() bool { return r.past.HasGapsUpTo(r.view) }

// diverged reports whether this copy holds a history that its chain went on without (C5).
func (r *Replica) diverged() bool {
	last := r.log.last()
	if r.isNamesake() { // It is no history of this chain, whatever gap it falls into (M12).
		return false
	}
	if !r.isMember() && r.past.InGap(last) && slices.ContainsFunc(r.log.entries, r.isWriteLostToCopies) {
		return true
	}
	return !r.isMember() && r.past.InGap(last) && r.past.Diverged(last, r.log.surelyCommitted()) && !r.past.OnlyMarkersInGap(last, r.beforeMarker)
}

func (r *Replica) isWriteLostToCopies(e kv.Entry) bool {
	return len(e.Effects) > 0 && r.past.LostToCopies(e.Position)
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
	var marker view.Seq
	if i := slices.IndexFunc(doomed, r.past.MayHaveCommittedOthers); i >= 0 {
		marker = doomed[i].Seq
	}
	r.setAsideThose(doomed, func(p view.Position) bool { return p.Seq < marker || r.past.MustSetAside(p, r.isMember()) })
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

// isSurplus reports whether the map has no more use for this copy (C4).
func (r *Replica) isSurplus() bool {
	return r.past.Surplus(r.view, r.node, r.log.last()) && !r.learning && !r.isBusy() && !r.diverged()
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
