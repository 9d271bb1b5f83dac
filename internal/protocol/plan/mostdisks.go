package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is C8: with the setting restart-from=most, C3 does not wait for nodes that stay away.
//
// It counts the constant members, which are in every view that may be in use and that names a node which the chain does without.
// Each has synced every acknowledged write that such a node has, so one true disk among them is enough. And a member that is
// only cut off needs the promise of one of them for its lease (L2, L5), which L3 waits out before the new view opens.
//
// Machines lose their power a moment apart, so later views may have fewer members than that. All of those are constant, and have been heard.

// mostMembers is how many constant members must have restarted with a log.
func (c *draft) mostMembers() int {
	sizes := c.binding()
	return max(sizes.Replicas/2+1, sizes.MinReplicas)
}

// constantOffers returns the logs of the constant members. Only those join the new view, since
// V2 and V7 later count its members as if a member that was left out needed their promises.
func (c *draft) constantOffers(missing []string, offers []offer) []offer {
	stays := slices.Clone(c.Former)
	for _, m := range c.members {
		stays = append(stays, Former{Node: m.Node, Since: view.FirstView(c.Stays, m.Member), Until: c.View.Number})
	}
	fromTheFirst := func(f Former) bool {
		// A member that was moved to the end joined anew, but was in the view before too.
		moved := f.Node == c.Moved.Node && f.Since == c.Moved.Since && f.Since == c.Opened+1
		return 0 < f.Since && f.Since <= c.Opened || moved
	}
	last := c.Opened // The newest view that names a node which is missing, or which has joined since.
	for _, f := range stays {
		if !fromTheFirst(f) || slices.Contains(missing, f.Node) {
			last = max(last, f.Until)
		}
	}
	return without(offers, func(o offer) bool {
		return !slices.ContainsFunc(stays, func(f Former) bool { return f.Node == o.node.Name && fromTheFirst(f) && f.Until >= last })
	})
}

// mayDoWithout reports whether the chain may restart from these logs, though the missing nodes have offered none.
// A node that is in touch is about to offer its log, and one that has stopped again may have offered the best.
func (c *draft) mayDoWithout(missing []string, offers []offer) bool {
	if !c.settings.RestartFromMost || len(c.constantOffers(missing, offers)) < c.mostMembers() {
		return false
	}
	expected := func(name string) bool {
		n := c.byName[name]
		t := c.outsiderReport(n)
		return !n.away || t != nil && t.Log != nil
	}
	return !slices.ContainsFunc(missing, expected) && c.passed(lastStart(offers), lateStartFor) && c.reachFloors(c.constantOffers(missing, offers))
}

// mostHaveRestarted reports whether a chain is to be recovered though some of its members may still run.
func (c *draft) mostHaveRestarted() bool {
	if c.running() == c.everyone() {
		return false
	}
	offers, _ := c.offers()
	return c.mayDoWithout(c.names(c.running()), offers)
}
