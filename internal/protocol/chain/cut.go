package chain

import "github.com/tallow-arcade/picket/internal/model/view"

// A backup's cut is the ends of all heads' logs at one instant (B1). To give it time to
// ask them all, each head holds its writes for a moment. Reads and commits go on.

// HoldLog has the head log nothing more until ReleaseLog, and returns where its log ends.
// The caller must call ReleaseLog soon, whatever happens.
func (r *Replica) HoldLog(now Time) (view.Position, error) {
	end, err := r.LogEnd(now)
	r.logHeld = err == nil
	return end, err
}

// ReleaseLog returns where the log ended until now. If that is what HoldLog returned,
// it was the chain's end all the time in between, whoever else held or released it.
func (r *Replica) ReleaseLog(now Time) (view.Position, error) {
	end, err := r.LogEnd(now)
	r.logHeld = false
	r.advance()
	return end, err
}

// LogEnd returns where the head's log ends. It needs the lease, without which another head may have committed more (R1).
func (r *Replica) LogEnd(now Time) (view.Position, error) {
	r.observe(now)
	switch {
	case !r.isHead():
		return view.Position{}, ErrElsewhere
	case !r.hasLease():
		return view.Position{}, ErrNoLease
	case !r.isOpen():
		return view.Position{}, ErrChanging
	case r.sealed: // No cut may have half of a restore.
		return view.Position{}, r.whySealed()
	}
	return r.log.last(), nil
}
