package plan

import (
	"slices"
	"time"
)

// Even reports whether the planner has nothing left to even out, until a node fails or the load shifts.
// A calm does not show that, since evening out pauses for every chain and node that is in any trouble.
func Even(s *State, seen *Observations, now time.Time) bool {
	if !s.Initialized() {
		return false
	}
	p := survey(s, seen, now)
	unready := func(c *draft) bool {
		return !c.Gone && (!c.quiet() || c.Heir != "" || c.Move != nil || len(c.Learners) > 0)
	}
	for _, n := range p.nodes {
		n.Overdue = time.Time{} // That lasts for over a minute, and matters only if the node would then be given something.
	}
	heldBack := func(n *node) bool { return n.usable() && p.suspect(n) }
	if !p.steady() || p.hasSteppedAside(p.nodes, steadyAfter) || slices.ContainsFunc(p.chains, unready) || slices.ContainsFunc(p.nodes, heldBack) {
		return false
	}
	// The drafts are thrown away, so these only show what the next round would do.
	p.tally()
	p.moveReplicas()
	p.rearrange()
	return !slices.ContainsFunc(p.chains, func(c *draft) bool { return c.changed })
}
