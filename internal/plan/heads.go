package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
)

// rememberHeads keeps FormerHeads. It runs after all that may issue a view, and is given the record from before that.
func (c *draft) rememberHeads(stored *Chain, seen *Observations) {
	switch {
	case c.issued && !stored.bootstrapping() && len(stored.View.Members) > 0:
		heads := slices.Concat(c.FormerHeads, []string{stored.View.Members[0].Node})
		c.FormerHeads = without(heads, func(node string) bool { return node == c.View.Members[0].Node || c.byName[node] == nil })
	case len(c.FormerHeads) == 0:
	// A new leader knows nothing of earlier scans, and its clock may differ from the one that dated the view.
	case c.now.Sub(seen.began) > view.HeadsKept && c.now.Sub(later(c.changedAt, c.Grown)) > view.HeadsKept && c.now.Sub(seen.scannedAt) > view.ScanPause:
		c.FormerHeads, c.changed = nil, true
	}
}
