package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Exited takes proof that a process of another node has ended (L13). It will use no promise again, so this
// is its hand-back (L3). The node may be running all the same: as a later process, or on a copy of its folder.
func (r *Replica) Exited(now Time, node string, process view.Incarnation) {
	r.observe(now)
	itsOwn := func(p promise) bool { return p.node == node && p.process == process }
	if process == 0 || !slices.ContainsFunc(r.given, itsOwn) {
		return
	}
	for _, p := range r.given {
		if m := r.mate(p.node, p.incarnation); m != nil && itsOwn(p) {
			m.exited = true
		}
	}
	r.withdrawPromises(itsOwn)
	r.given = slices.DeleteFunc(r.given, itsOwn)
	r.noteSilence()
	r.host.Changed()
	r.advance()
}

// exitedMates is for the manager.
func (r *Replica) exitedMates() (ended []view.Incarnation) {
	for i := range r.mates {
		if m := &r.mates[i]; m.exited {
			ended = append(ended, m.Incarnation)
		}
	}
	return ended
}
