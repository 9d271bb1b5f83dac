package plan

import (
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/view"
)

// This file is the manager's half of C5. A chain that is started again from its disks may lack
// what another disk has. If that one returns, the chain has two histories, and only an
// operator can say which to give up. Until then the copy is kept, and the chain serves no client.

const (
	// keptRoutineGaps stay even when no node needs them, since a node may have reported from an old disk.
	keptRoutineGaps = 2
	// maxGaps bounds what the map says of one chain.
	maxGaps = 64
)

// noteGap follows C3's choice of a log for the view that has just been issued.
func (c *draft) noteGap(chosen offer, incomplete bool) {
	gap := view.Gap{After: chosen.log, Until: c.View.Number, Routine: !incomplete}
	// A gap that this log never got past is part of the new one, or belongs to a history that has now been given up.
	var gaps []view.Gap
	for _, g := range c.Gaps {
		if g.Until <= chosen.log.View {
			gaps = append(gaps, g)
		} else if !g.Routine {
			gap.Routine = false
		}
	}
	if len(gaps) >= maxGaps {
		oldest := max(slices.IndexFunc(gaps, isRoutine), 0)
		gaps = slices.Delete(gaps, oldest, oldest+1)
	}
	if c.Gaps = append(gaps, gap); chosen.diverged {
		c.Rivals = nil
	}
}

func isRoutine(g view.Gap) bool { return g.Routine }

// forgetGap drops the oldest routine gap, once every node has shown that it has nothing in it.
func (c *draft) forgetGap() {
	if len(c.Gaps)-len(without(c.Gaps, isRoutine)) <= keptRoutineGaps {
		return
	}
	oldest := c.Gaps[slices.IndexFunc(c.Gaps, isRoutine)]
	if !slices.ContainsFunc(c.nodes, func(n *node) bool { return c.mayHold(n, oldest) }) {
		c.Gaps = without(c.Gaps, func(g view.Gap) bool { return g == oldest })
	}
}

// mayHold reports whether the node may have an entry that falls into the gap.
func (c *draft) mayHold(n *node, g view.Gap) bool {
	if !n.reached {
		return !n.Lost
	}
	t := c.lastWordOf(n)
	if t == nil {
		return slices.Contains(n.heard.report.Stored, c.View.Chain)
	}
	return t.Opened < g.Until && (t.Log == nil || g.Holds(*t.Log))
}

// noteSuspects gives each chain the nodes that speak of a copy which may be another history.
func (p *planner) noteSuspects() {
	suspect := func(id view.ChainID, n *node) {
		if int(id) < len(p.chains) {
			p.chains[id].suspects = append(p.chains[id].suspects, n.Name)
		}
	}
	for _, n := range p.nodes {
		if n.heard == nil {
			continue
		}
		for _, t := range n.heard.replicas {
			if t.Diverged {
				suspect(t.Chain, n)
			}
		}
		for _, id := range n.heard.report.Damaged {
			suspect(id, n)
		}
	}
}

// reviewRivals stores which nodes hold another history, so that the halt outlasts them and this leader.
func (c *draft) reviewRivals() {
	names := slices.Concat(c.Rivals, c.suspects)
	slices.Sort(names)
	rivals := without(slices.Compact(names), func(name string) bool { return !c.isRival(c.byName[name]) })
	if !slices.Equal(rivals, c.Rivals) {
		c.Rivals, c.changed = rivals, true
	}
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
		// Such a log cannot show which of its entries committed, nor set them aside.
		return view.InGap(c.Gaps, n.heard.report.Tips[c.View.Chain])
	case !slices.Contains(n.heard.report.Stored, c.View.Chain):
		return false // Its folder has been moved aside.
	}
	return slices.Contains(c.Rivals, n.Name)
}

func (c *draft) diagnoseRivals() Diagnosis {
	return Diagnosis{Health: Halted,
		Problem: "has two histories: it went on without entries that are on " + strings.Join(c.Rivals, ", "),
		Remedy: "both are kept, so wipe nothing; to go on with the one that its members have, stop those nodes, move their folders aside, " +
			"and start them again; to go back to theirs, see \"Choose between two histories\" in the runbook"}
}
