package chain

import (
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// arbitration is L5: the promises that a member holds from its view's arbiters.
// They name no view, as its mates' promises do not, and so outlast a change of view.
type arbitration struct {
	witnessedUntil map[string]Time // by witness; empty in a healthy chain
	managedUntil   Time            // the latest from any manager
}

// mayLack is how many of its mates' promises a lease from the arbiters may do without.
// A view that needs no bar keeps one member more than that, and so one whose promise is held (V7).
func (r *Replica) mayLack() int { return r.sizes().Quorum() - 1 }

// askArbiters follows each beat. It waits for real silence and ignores a refused connection, since
// the manager has usually removed a dead member by then, and a promise could delay the next view.
func (r *Replica) askArbiters() {
	maps.DeleteFunc(r.witnessedUntil, func(_ string, until Time) bool { return until <= r.now })
	silent := 0
	for i := range r.mates {
		if r.mates[i].unanswered(r.beats) >= silentAfter {
			silent++
		}
	}
	if r.isMember() && len(r.view.Arbiters.Witnesses) > 0 && silent > 0 && silent <= r.mayLack() {
		r.host.AskArbiters(r.view, r.now)
	}
}

// ArbiterPromised brings one arbiter's answer to Host.AskArbiters, with the time that was
// given there, and the lease for which the host asked.
func (r *Replica) ArbiterPromised(now Time, by view.Arbiter, asked, lease Time) {
	r.observe(now)
	until := promiseEnds(asked, lease)
	if by.Manager {
		r.managedUntil = max(r.managedUntil, until)
	} else {
		if r.witnessedUntil == nil {
			r.witnessedUntil = map[string]Time{}
		}
		r.witnessedUntil[by.Name] = max(r.witnessedUntil[by.Name], until)
	}
	r.publishLease()
	r.advance()
}

// arbitersPromiseUntil returns until when most of the view's witnesses have
// promised, and one of its managers too if it names any; or else so many witnesses as need no manager.
func (r *Replica) arbitersPromiseUntil() Time {
	arbiters := r.view.Arbiters
	if len(r.witnessedUntil) == 0 || len(arbiters.Witnesses) == 0 {
		return 0
	}
	ends := make([]Time, 0, 16)
	for _, name := range arbiters.Witnesses {
		ends = append(ends, r.witnessedUntil[name])
	}
	slices.Sort(ends)
	until := allBut((len(ends)-1)/2, ends)
	if len(arbiters.Managers) > 0 {
		until = min(until, r.managedUntil)
	}
	if arbiters.Alone > 0 {
		until = max(until, allBut(len(ends)-arbiters.Alone, ends))
	}
	return until
}
