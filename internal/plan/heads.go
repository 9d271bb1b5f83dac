package plan

import (
	"slices"
	"time"
)

// A chain's former heads are forgotten once its view has stood for headsKept, and no node has served a scan for scanPause.
// A tour of the masters that is still under way thus keeps them, however long it takes (journal/scan.md).
const (
	headsKept = time.Hour
	scanPause = 10 * time.Minute
)

// rememberHeads keeps FormerHeads. It runs after all that may issue a view, and is given the record from before that.
func (c *draft) rememberHeads(stored *Chain, seen *Observations) {
	switch {
	case c.issued && !stored.bootstrapping() && len(stored.View.Members) > 0:
		heads := slices.Concat(c.FormerHeads, []string{stored.View.Members[0].Node})
		c.FormerHeads = without(heads, func(node string) bool { return node == c.View.Members[0].Node || c.byName[node] == nil })
	case len(c.FormerHeads) == 0:
	// A new leader knows nothing of earlier scans, and its clock may differ from the one that dated the view.
	case c.now.Sub(seen.began) > headsKept && c.now.Sub(c.changedAt) > headsKept && c.now.Sub(seen.scannedAt) > scanPause:
		c.FormerHeads, c.changed = nil, true
	}
}
