package plan

import (
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A view is a star or a line (W2, W3). A star commits in three hops, but its head sends each entry to every member.
// So a chain that spans regions is a line, in which a write enters each region once.

// wantsStar reports whether a view of these members is to be a star.
func (p *planner) wantsStar(members []view.Member) bool {
	region := ""
	for _, m := range members {
		switch n := p.byName[m.Node]; {
		case !view.SameRegion(region, n.Region):
			return false
		case n.Region != "":
			region = n.Region
		}
	}
	return p.settings.Format >= format.Eleven
}

// renewShapes gives a view of the same members to the chains whose shape is out of date, as all are after an upgrade.
// Any other new view has the right shape too, so this comes last. Each holds up its chain's writes for a moment, and so
// a cell takes only a few at a time.
func (p *planner) renewShapes() {
	for _, k := range p.cells {
		busy := count(k.chains, func(c *draft) bool { return !c.passed(c.changedAt, settleFor) })
		for _, c := range k.chains {
			if busy < maxRearranging && c.misshapen() && c.untroubled() {
				c.issue(c.everyone(), nil, "the chain's shape changed")
				busy++
			}
		}
	}
}

func (c *draft) misshapen() bool {
	return len(c.members) > 0 && c.View.Star != c.wantsStar(c.View.Members)
}
