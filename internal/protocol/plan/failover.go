package plan

import (
	"slices"
	"strings"
)

// accusations holds, for each place in the view, the members that it calls silent.
type accusations [maxReplicas + 1]group

// silences gathers what the running members say of each other.
func (c *draft) silences() (accused accusations, accusers group) {
	running := c.running()
	for i, m := range c.members {
		if m.says != nil && len(m.says.Silent) > 0 {
			if accused[i] = c.named(m.says.Silent) & running &^ (1 << i); accused[i] != 0 {
				accusers |= 1 << i
			}
		}
	}
	return accused, accusers
}

// disputed reports whether some member is gone, or cannot hear another.
func (c *draft) disputed() bool {
	_, accusers := c.silences()
	return accusers != 0 || c.running() != c.everyone()
}

// removeFailed is M2 for members that are gone, silent or cut off.
func (c *draft) removeFailed() bool {
	keep := c.running()
	if accused, accusers := c.silences(); accusers != 0 {
		if best := c.bestGroup(accused, accusers); best != 0 && c.heardEnough(best, accused, accusers) {
			keep = best
		}
	}
	if keep == c.everyone() || keep&c.alive() == 0 || !c.mayKeep(keep) {
		return false
	}
	var reasons []string
	exited := c.those(func(m *member) bool { return m.exited })
	if exited != 0 {
		reasons = append(reasons, c.list(exited)+" exited")
	}
	if gone := c.everyone() &^ c.running() &^ exited; gone != 0 {
		reasons = append(reasons, c.list(gone)+" restarted or lost")
	}
	if silent := c.running() &^ keep; silent != 0 {
		reasons = append(reasons, c.list(silent)+" "+string(Silent))
	}
	c.issue(keep, nil, strings.Join(reasons, "; "))
	return true
}

// bestGroup returns the best group that can all hear each other, satisfies V2
// and includes a node that the leader hears, or 0 if there is none.
//
// Size alone would mislead: the dead accuse nobody, so four dead members make a
// larger group than the one that survived them. What counts first is how many
// are known to live, because the leader hears them, or because a member of the
// group that has noticed the trouble does not blame them for it.
func (c *draft) bestGroup(accused accusations, accusers group) (best group) {
	running, present, proven, quarantined := c.running(), c.present(), c.proven(), c.quarantined()
	var bestScore [6]int
	for g := running; g != 0; g = (g - 1) & running {
		var blamed group
		for i := range c.among(g) {
			blamed |= accused[i]
		}
		if blamed&g != 0 || g&present == 0 || !c.mayKeep(g) {
			continue
		}
		alive := g & present
		if g&accusers != 0 {
			alive = g
		}
		// Of equals, the smallest bit set keeps the members nearest the head.
		score := [...]int{alive.size(), (g & present).size(), g.size(), (g &^ quarantined).size(), (g & proven).size(), -int(g)}
		if best == 0 || slices.Compare(score[:], bestScore[:]) > 0 {
			best, bestScore = g, score
		}
	}
	return best
}

// heardEnough reports whether the evidence for keeping just this group can be
// acted on. Reports arrive one at a time, and the first may be the odd one out.
func (c *draft) heardEnough(keep group, accused accusations, accusers group) bool {
	fewestVotes := len(c.members)
	for suspect := range c.among(c.running() &^ keep) {
		votes := 0
		for i := range c.among(keep) {
			if accused[i].has(suspect) {
				votes++
			}
		}
		fewestVotes = min(fewestVotes, votes)
	}
	wait := hearing
	switch gone := c.those(func(m *member) bool { return !m.node.connected }); {
	case c.overloaded(c.nodesOf(c.everyone())) && gone&c.running()&^keep == 0:
		wait = longHearing
	case 2*fewestVotes > len(c.members):
		return true
	case fewestVotes == 0:
		// Someone is to go merely for accusing. Were the others alive, they would
		// soon accuse it in turn; more likely their last reports were slow to arrive.
		wait = longHearing
	case c.reporting() == c.running() && c.running()&^keep&^c.quarantined() != 0:
		// They all run, so the trouble is in the links, and one chain cannot tell at which end.
		wait = longHearing
	case 2*keep.size() < c.running().size():
		if !c.exceeds(c.leading, findLeader) {
			return false
		}
		wait = minorityHearing
	}
	for _, m := range c.among(accusers) {
		if c.passed(m.says.silentSince, wait) {
			return true
		}
	}
	return false
}

// stranded returns the newcomers that their feeders cannot bring level.
func (c *draft) stranded() (g group) {
	for _, m := range c.members {
		if m.says != nil && m.says.Stranded != "" {
			g |= c.named([]string{m.says.Stranded})
		}
	}
	return g &^ c.proven()
}

// removeStranded does not wait: the view cannot open, and only a learner can take a snapshot.
func (c *draft) removeStranded() bool {
	stranded := c.stranded()
	switch keep := c.running() &^ stranded; {
	case stranded == 0:
		return false
	case c.mayKeep(keep):
		c.issue(keep, nil, c.list(stranded)+" too far behind")
	default: // The view can neither open nor shrink.
		c.Stranded = true
		c.recover()
	}
	return true
}

// removeLeaving takes out the members that are about to stop. If that would leave
// too few, the whole cluster is probably stopping: they all stay, so that all of
// their disks count when it starts again (C3).
func (c *draft) removeLeaving() bool {
	leaving := c.those(func(m *member) bool { return m.node.leaving })
	keep := c.running() &^ leaving
	if leaving == 0 || keep.size() < c.safeSize() || keep&c.present() == 0 || !c.mayKeep(keep) {
		return false
	}
	if !c.disputed() && !c.open() && !c.passed(c.changedAt, handOverFor) || c.stepDown(leaving, "before it stops") {
		return true
	}
	c.issue(keep, nil, c.list(leaving)+" stopping")
	return true
}

// stepDown comes before a planned removal, and reports whether it has taken this round. A head that is removed cannot learn
// what became of its writes, and they end INDOUBT (R5). So it first goes to the end, and sees them commit as that view opens.
func (c *draft) stepDown(going group, why string) bool {
	if !going.has(0) || !c.open() || c.disputed() || !c.mayKeep(c.everyone()&^1) {
		return false
	}
	c.moveToEnd(0, why)
	return true
}
