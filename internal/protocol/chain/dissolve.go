package chain

import "github.com/tallow-arcade/picket/internal/model/view"

// This file is the replica's half of C9: what becomes of a copy whose chain has given slots away, or has gone.

// Dissolve is for a chain that has gone, whose last view has no members. It drops the copy once C7 allows,
// and is called again, with the newest map, until it reports that nothing is left.
func (r *Replica) Dissolve(now Time, m *view.Map) (done bool) {
	r.observe(now)
	switch {
	case !r.past.Ended(r.log.last()) || r.view.Number != r.past.View() || r.isBusy():
	case r.log.last() == view.Position{}:
		return true
	case r.tenure.Epoch() > m.Chain(r.chain).Epoch: // The managers have forgotten a move, which may have given it slots (M4).
	case r.diverged() || !m.HeirsAreWhole(r.chain):
	case r.inDoubt(): // No member is left to compare it with.
		r.setAllAside()
	case r.allAsideAt != r.log.last() && r.forfeitsAll(m.Chain(r.chain).Epoch):
		r.setAllAside()
	default:
		r.replace(view.Position{})
		r.host.Drop()
	}
	return false
}

// forfeitsAll reports whether this copy may have served the slots of a split that the managers called off at this epoch.
func (r *Replica) forfeitsAll(epoch view.Epoch) bool {
	forfeits := func(t view.Tenure) bool { return t.Forfeits(epoch, view.NoSlots) }
	return forfeits(r.tenure) || r.hasStep(forfeits)
}

// hasStrandedKeys reports whether this copy has another history of slots that its chain has since given away, and has yet to set
// that aside. If the chain went back to this copy, it would drop those keys as the leftovers of the move.
func (r *Replica) hasStrandedKeys() bool {
	return r.diverged() && r.allAsideAt != r.log.last() && r.past.SlotsLeftSince(r.log.last(), r.chain, &r.settings)
}

func (r *Replica) keepStrandedKeys() {
	if r.hasStrandedKeys() && !r.isBusy() {
		r.setAllAside()
	}
}
