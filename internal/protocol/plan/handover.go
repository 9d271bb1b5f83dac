package plan

import (
	"maps"
	"slices"
	"time"
)

// handoverAfter outlasts the differences in when the managers notice that a node has come or gone.
const handoverAfter = 1500 * time.Millisecond

// Handover is M7: a leader that is cut off from nodes gives the lead to a manager that is not.
// Raft would let it lead for good, since its followers still hear it. The zero value is ready to use.
type Handover struct {
	since time.Time // when the reason to hand over arose, or zero
}

// To returns the manager that should lead instead, or "". It is told how many nodes have a stream open to this
// manager, and to each of the others. The lead moves only toward more nodes, and only for a chain's sake.
func (h *Handover) To(s *State, seen *Observations, ours int, theirs map[string]int, now time.Time) (best string) {
	for _, name := range slices.Sorted(maps.Keys(theirs)) {
		if theirs[name] > max(ours, theirs[best]) {
			best = name
		}
	}
	troubled := func(d Diagnosis) bool { return d.Health != Whole || !d.Writable }
	switch {
	case best == "" || s.Initialized() && !missesAMember(s, seen, now) && !slices.ContainsFunc(Diagnose(s, seen, now), troubled):
		h.since = time.Time{}
	case h.since.IsZero():
		h.since = now
	case now.Sub(h.since) >= handoverAfter:
		return best
	}
	return ""
}

// missesAMember is true even of a member that serves its chain well, since a move or a drain needs each one's own word.
func missesAMember(s *State, seen *Observations, now time.Time) bool {
	for _, c := range s.Chains {
		for _, m := range c.View.Members {
			if !c.Gone && seen.quietFor(m.Node, now) > awayAfter.of(s.Settings.Lease) {
				return true
			}
		}
	}
	return false
}
