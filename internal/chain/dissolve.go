package chain

import "github.com/tallow-arcade/picket/internal/view"

// Dissolve is for a chain that has gone, whose last view has no members. It drops the copy as soon as it can,
// and is called again until it reports that nothing is left.
func (r *Replica) Dissolve(now Time) (done bool) {
	r.observe(now)
	switch {
	case len(r.view.Members) > 0 || r.isBusy():
	case r.log.last() == view.Position{}:
		return true
	default:
		r.replace(view.Position{})
		r.host.Drop()
	}
	return false
}
