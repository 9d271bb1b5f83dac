package plan

import "slices"

// This file is C8: with the setting restart-from=most, C3 does not wait for nodes that stay away.
//
// It counts the constant members, which are in every view that may be in use. Each has synced every
// acknowledged write, so one true disk among them is enough. And a member that is only cut off needs
// the promise of one of them for its lease (L2, L5), which L3 waits out before the new view opens.

// mostMembers is how many constant members must have restarted with a log.
func (c *draft) mostMembers() int {
	sizes := c.binding()
	return max(sizes.Replicas/2+1, sizes.MinReplicas)
}

// constantOffers returns the logs of the constant members. Only those join the new view, since
// V2 and V7 later count its members as if a member that was left out needed their promises.
func (c *draft) constantOffers(offers []offer) []offer {
	constant := c.names(c.those(func(m *member) bool { return m.Since <= c.Opened }))
	return without(offers, func(o offer) bool { return !slices.Contains(constant, o.node.Name) })
}

// mayDoWithout reports whether the chain may restart from these logs, though the missing nodes have offered none.
// A node that is in touch is about to offer its log, and one that has stopped again may have offered the best.
func (c *draft) mayDoWithout(missing []string, offers []offer) bool {
	if !c.settings.RestartFromMost || len(c.constantOffers(offers)) < c.mostMembers() {
		return false
	}
	expected := func(name string) bool {
		n := c.byName[name]
		t := c.outsiderReport(n)
		return !n.away || t != nil && t.Log != nil
	}
	return !slices.ContainsFunc(missing, expected) && c.passed(lastStart(offers), lateStartFor)
}

// mostHaveRestarted reports whether a chain is to be recovered though some of its members may still run.
func (c *draft) mostHaveRestarted() bool {
	if c.running() == c.everyone() {
		return false
	}
	offers, _ := c.offers()
	return c.mayDoWithout(c.names(c.running()), offers)
}
