package chain

import "github.com/tallow-arcade/picket/internal/model/view"

// This file is the replica's half of M12. A namesake is a copy of an earlier chain with this one's ID.
// It offers no log and tells of no tenure, and it becomes an empty replica once all of it is set aside.

func (r *Replica) isNamesake() bool { return r.past.IsNamesake(r.log.last()) }

// ownsTenure reports whether the tenure is surely of this chain. A namesake's outlasts its log until the Host has replaced the data.
func (r *Replica) ownsTenure() bool {
	return !r.isNamesake() && !(r.replacing && r.past.MayHaveNamesakes())
}

// clearNamesake leaves the copy as it is while the chain is halted, since an operator may yet choose the other history.
func (r *Replica) clearNamesake() {
	switch {
	case !r.isNamesake() || r.isMember() || r.isBusy() || r.halted:
	case r.allAsideAt != r.log.last():
		r.setAllAside()
	default:
		r.replace(view.Position{})
		r.host.Drop()
	}
}
