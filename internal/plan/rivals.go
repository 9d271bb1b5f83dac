package plan

import (
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/view"
)

// This file is the manager's half of C5. A chain that is started again without one of its disks
// may lack what that disk has. If the disk returns, the chain has two histories, and only an
// operator can say which to give up. Until then the copy is kept, and the chain takes no writes.

// keptGaps bounds what the map says of one chain.
const keptGaps = 4

// noteGap follows C3's choice of a log for the view that has just been issued.
func (c *draft) noteGap(chosen offer, incomplete bool) {
	// A gap that this log never got past belongs to a history that has now been given up.
	c.Gaps = without(c.Gaps, func(g view.Gap) bool { return g.Until > chosen.log.View })
	if chosen.diverged {
		c.Rivals = nil
	}
	if incomplete {
		c.Gaps = append(c.Gaps[max(0, len(c.Gaps)+1-keptGaps):], view.Gap{After: chosen.log, Until: c.View.Number})
	}
}

// reviewRivals stores which nodes hold another history, so that the halt outlasts them and this leader.
func (c *draft) reviewRivals() {
	var rivals []string
	for i := 0; len(c.Gaps) > 0 && i < len(c.nodes); i++ {
		if c.isRival(c.nodes[i]) {
			rivals = append(rivals, c.nodes[i].Name)
		}
	}
	if !slices.Equal(rivals, c.Rivals) {
		c.Rivals, c.changed = rivals, true
	}
}

// isRival goes by what is stored, unless the node is lost or has spoken of its copy since.
func (c *draft) isRival(n *node) bool {
	switch t := c.lastWordOf(n); {
	case n.Lost:
		return false
	case t != nil && t.View == c.View.Number:
		return t.Diverged
	case t == nil && n.reached && !slices.Contains(n.heard.report.Stored, c.View.Chain):
		return false // Its folder has been moved aside.
	}
	return slices.Contains(c.Rivals, n.Name)
}

func (c *draft) diagnoseRivals() Diagnosis {
	return Diagnosis{Health: Halted,
		Problem: "has two histories: it went on without entries that are on " + strings.Join(c.Rivals, ", "),
		Remedy: "both are kept, so wipe nothing; to go on with the one that it serves, stop those nodes, move their folders aside, " +
			"and start them again; to go back to theirs, see \"Choose between two histories\" in the runbook"}
}
