package plan

import "slices"

// This file is what a restart owes to logs that are damaged, or may come to be (D4).

// reachFloors reports whether the best of these logs has all that may have committed in any of them.
// One that was cut for damage has given way to a whole log, which may be the very one that is away (C8).
func (c *draft) reachFloors(offers []offer) bool {
	return !slices.ContainsFunc(offers, func(o offer) bool { return c.outsiderReport(o.node).Floor.Compare(offers[0].log) > 0 })
}
