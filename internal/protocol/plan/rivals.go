package plan

import (
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is the manager's half of C5. A chain that is started again from its disks may lack
// what another disk has. If that one returns, the chain has two histories, and only an
// operator can say which to give up. Until then the copy is kept, and the chain serves no client.

// These bound what the map says of one chain. No report can show that a gap is needless, since it may come from an old disk.
// Every power cut leaves a routine one in every chain, and each makes the next restart slower.
// So fewer of those are kept, unless a node may still need them. A copy from before one that is forgotten is in doubt (C7).
const (
	maxGaps        = 32
	maxRoutineGaps = 8
)

// noteGap follows C3's choice of a log for the view that has just been issued.
func (c *draft) noteGap(chosen offer, incomplete bool) {
	gaps, gap := slices.Clone(c.Gaps), view.Gap{After: chosen.log, Until: c.View.Number, Routine: !incomplete, Slots: c.slotsAtRisk()}
	// The chosen log comes of the last restart before its own view, which went on from a log that comes of an earlier one, and so on.
	// The other restarts are of histories that are now given up. A later choice may go back to one of those.
	from := chosen.log
	for i := len(gaps) - 1; i >= 0; i-- {
		g := &gaps[i]
		if g.Until <= from.View {
			from, g.GivenUp = g.After, false
		} else if !g.GivenUp {
			g.GivenUp, gap.Routine = true, gap.Routine && g.Routine
			if c.Epoch != 0 { // The new gap holds all that the old one did.
				gap.Slots = gap.Slots.Span(c.slotsOf(*g))
			}
		}
	}
	gap.Forgot = view.ForgottenBefore(gaps)
	for i := c.spareGap(gaps); i >= 0; i = c.spareGap(gaps) {
		gap.Forgot = max(gap.Forgot, gaps[i].Until)
		gaps = slices.Delete(gaps, i, i+1)
	}
	if c.Gaps = append(gaps, gap); chosen.diverged {
		c.Rivals = c.inherited
	}
}

// spareGap returns the gap to forget before another is added, or -1. One that has halted the chain stays, or the halt would end.
func (c *draft) spareGap(gaps []view.Gap) int {
	isRoutine := func(g view.Gap) bool { return g.Routine && !g.Contested }
	oldest := slices.IndexFunc(gaps, isRoutine)
	switch {
	case len(gaps) >= maxGaps && oldest < 0:
		return slices.IndexFunc(gaps, func(g view.Gap) bool { return !g.Contested })
	case len(gaps) >= maxGaps:
		return oldest
	case len(gaps)-len(without(gaps, isRoutine)) < maxRoutineGaps:
		return -1
	case slices.ContainsFunc(c.nodes, func(n *node) bool { return c.mayHold(n, gaps[oldest]) }):
		return -1
	}
	return oldest
}

// mayHold reports whether the node is away, or has yet to show that its log does not end in the gap.
func (c *draft) mayHold(n *node, g view.Gap) bool {
	switch t := c.lastWordOf(n); {
	case !n.reached:
		return !n.Lost
	case t == nil:
		return slices.Contains(n.heard.report.Stored, c.View.Chain)
	default:
		return t.Opened < g.Until && (t.Log == nil || g.Holds(*t.Log))
	}
}

// noteSuspects gives each chain the nodes that speak of a copy which may be another history.
func (p *planner) noteSuspects() {
	suspect := func(id view.ChainID, n *node) {
		if c := p.chain(id); c != nil {
			c.suspects = append(c.suspects, n.Name)
		}
	}
	for _, n := range p.nodes {
		if n.heard == nil {
			continue
		}
		for _, id := range slices.Concat(n.heard.diverged, n.heard.report.Damaged) {
			suspect(id, n)
		}
	}
}

// reviewRivals stores which nodes hold another history, so that the halt outlasts them and this leader.
func (p *planner) reviewRivals() {
	p.noteSuspects()
	own := map[*draft][]string{}
	for _, c := range p.chains {
		rivals := without(union(c.Rivals, c.suspects), func(name string) bool { return !c.isRival(c.byName[name]) })
		c.noteContested(rivals)
		if len(rivals) > 0 {
			own[c] = rivals
			c.haltHeirs(rivals)
		}
	}
	for _, c := range p.chains {
		if rivals := union(own[c], c.inherited); !slices.Equal(rivals, c.Rivals) {
			c.Rivals, c.changed = rivals, true
		}
	}
}

func union(a, b []string) []string {
	names := slices.Concat(a, b)
	slices.Sort(names)
	return slices.Compact(names)
}

// noteContested marks the gaps in which the rivals' logs end.
func (c *draft) noteContested(rivals []string) {
	for i, g := range c.Gaps {
		endsIn := func(name string) bool { return g.Holds(c.logEnd(c.byName[name])) }
		if contested := len(rivals) > 0 && (g.Contested || slices.ContainsFunc(rivals, endsIn)); contested != g.Contested {
			c.Gaps, c.changed = slices.Clone(c.Gaps), true
			c.Gaps[i].Contested = contested
		}
	}
}

// restartedDamaged reports whether a member's node has found its log damaged since the member joined (D4).
// Only a process that started after the member did can have entries of the member's views, however long its report was delayed.
func (c *draft) restartedDamaged(m *member) bool {
	h := m.node.heard
	return h != nil && slices.Contains(h.report.Damaged, c.View.Chain) && h.report.Tips[c.View.Chain].View >= m.Since
}

// logEnd returns where the node last said that its log ends, if it has.
func (c *draft) logEnd(n *node) (end view.Position) {
	if t := c.lastWordOf(n); t != nil && t.Log != nil {
		return *t.Log
	} else if n.heard != nil {
		return n.heard.report.Tips[c.View.Chain]
	}
	return end
}

// isRival goes by what is stored, unless the node is lost or has spoken of its copy since.
func (c *draft) isRival(n *node) bool {
	switch t := c.lastWordOf(n); {
	case n.Lost:
		return false
	case t != nil && t.View == c.View.Number && (t.Diverged || t.Log != nil || t.Opened > 0):
		return t.Diverged
	case t != nil || !n.reached:
	case slices.Contains(n.heard.report.Damaged, c.View.Chain):
		sure, tells := n.heard.report.Sure[c.View.Chain]
		return view.InGap(c.Gaps, n.heard.report.Tips[c.View.Chain]) && (!tells || view.InGap(c.Gaps, sure))
	case !slices.Contains(n.heard.report.Stored, c.View.Chain):
		return false // Its folder has been moved aside.
	}
	return slices.Contains(c.Rivals, n.Name)
}

func (c *draft) diagnoseRivals() Diagnosis {
	if former := c.contestedFormerOwner(); former != nil {
		return c.diagnoseInherited(former)
	}
	return Diagnosis{Health: Halted,
		Problem: "has two histories: it went on without entries that are on " + strings.Join(c.Rivals, ", "),
		Remedy: "both are kept, so wipe nothing; to go on with the one that its members have, " + c.emptying(c.Rivals) +
			"; to go back to theirs, see \"Choose between two histories\" in the runbook"}
}

// emptying says how these nodes give up their copies of one chain. Their folders hold other chains too, and may hold all of one.
func (p *planner) emptying(nodes []string) string {
	steps := "take those nodes one at a time: stop it, move its folder aside, start it again, and wait until it has rejoined its other chains"
	if sole := without(nodes, func(name string) bool { return !p.byName[name].soleMember }); len(sole) > 0 {
		steps += "; but leave " + strings.Join(sole, ", ") + " alone while another chain has no other member"
	}
	return steps
}
