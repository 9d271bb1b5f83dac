package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is what a restart owes to logs that are damaged, or may come to be (D4).

// reachFloors reports whether the best of these logs has all that may have committed in any of them.
// One that was cut for damage has given way to a whole log, which may be the very one that is away (C8).
func (c *draft) reachFloors(offers []offer) bool {
	return !slices.ContainsFunc(offers, func(o offer) bool { return c.outsiderReport(o.node).Floor.Compare(offers[0].log) > 0 })
}

// staysOf tells which members of the view that C3 is about to make are in the newest one too. All of them join anew, so their
// logs would otherwise show nothing of the earlier views, and a write that was in flight then could keep a damaged log waiting.
// Nobody knows who was in the views before a rebuild (M5).
func (c *draft) staysOf(next []view.Member) (stays []view.Stay) {
	for _, m := range c.members {
		if m.Incarnation != 0 && slices.ContainsFunc(next, func(n view.Member) bool { return n.Node == m.Node }) {
			stays = append(stays, view.Stay{Node: m.Node, First: view.FirstView(c.Stays, m.Member), Since: c.View.Number + 1})
		}
	}
	return stays
}
