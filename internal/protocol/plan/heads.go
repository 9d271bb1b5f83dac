package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// rememberHeads keeps FormerHeads. It runs after all that may issue a view, and is given the record from before that.
func (c *draft) rememberHeads(stored *Chain, seen *Observations) {
	switch {
	case c.issued && !stored.bootstrapping() && len(stored.View.Members) > 0:
		heads := slices.Concat(c.FormerHeads, []string{stored.View.Members[0].Node})
		fronts := c.frontsOf(stored.View)
		heads = append(heads, without(fronts, func(node string) bool {
			return slices.Contains(heads, node) || slices.Contains(c.frontsOf(c.View), node)
		})...)
		c.FormerHeads = without(heads, func(node string) bool {
			return node == c.View.Members[0].Node || c.byName[node] == nil && node != view.AnyNode
		})
	case len(c.FormerHeads) == 0:
	// A new leader knows nothing of earlier scans, and its clock may differ from the one that dated the view.
	case c.now.Sub(seen.began) > view.HeadsKept && c.now.Sub(later(c.changedAt, c.Grown)) > view.HeadsKept && c.now.Sub(seen.scannedAt) > view.ScanPause:
		c.FormerHeads, c.changed = nil, true
	}
}

// frontsOf returns the view's first member in each region, which the clients there take for its head.
func (p *planner) frontsOf(v view.View) (fronts []string) {
	seen := map[string]bool{}
	for _, m := range v.Members {
		if n := p.byName[m.Node]; n != nil && !seen[n.Region] {
			seen[n.Region], fronts = true, append(fronts, m.Node)
		}
	}
	return fronts
}
