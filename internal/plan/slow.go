package plan

// blamed returns the members that have been called slow for at least so long.
// To a slow node everyone else seems slow, so a member that blames most of its
// chain is believed only about itself, unless most members do the same.
func (c *draft) blamed(atLeast leases) (slow group) {
	sweeping := 0
	for i, m := range c.members {
		if m.says == nil || len(m.says.Slow) == 0 || !c.passed(m.says.slowSince, atLeast) {
			continue
		}
		named := c.named(m.says.Slow)
		if named.size() > 1 && 2*named.size() > len(c.members) {
			sweeping++
			named &= 1 << i
		}
		slow |= named
	}
	if 2*sweeping > len(c.members) {
		return c.everyone()
	}
	return slow
}

// removeSlow is M2 for members that answer, but hold up the chain.
func (c *draft) removeSlow() bool {
	slow := c.blamed(slowFor)
	keep := c.everyone() &^ slow
	if slow == 0 || c.disputed() || keep.size() < c.safeSize() || keep&c.present() == 0 || !c.mayKeep(keep) {
		return false
	}
	// When most of the members are blamed, here or in any other chain, the cause is
	// overload or a shared disk, and removing one would only add a copy to the load.
	if suspects := c.those(func(m *member) bool { return m.node.slow }); 2*suspects.size() >= len(c.members) || c.overloaded() {
		return false
	}
	for _, m := range c.among(slow) {
		c.shun(m.Node)
	}
	c.issue(keep, nil, c.list(slow)+" slow")
	return true
}

// overloaded reports whether most members are short of CPU, or lately were. Any of them
// may then answer late for a while, and a repair would only add to their work.
func (c *draft) overloaded() bool {
	busy := c.those(func(m *member) bool { return m.node.heard != nil && !c.passed(m.node.heard.busyAt, overloadFades) })
	return 2*busy.size() >= len(c.members)
}

// connected is more patient than reached, since a busy node's reports are late too,
// as is its first to a new leader.
func (n *node) connected() bool { return !n.away && (n.heard == nil || !n.heard.disconnected) }

// shun keeps the node out of this chain for a while, and longer each time.
func (c *draft) shun(name string) {
	strikes := 0
	c.Shunned = without(c.Shunned, func(s Shun) bool {
		forgiven := c.forgiven(s)
		if s.Node == name && !forgiven {
			strikes = s.Strikes
		}
		return s.Node == name || forgiven
	})
	c.Shunned = append(c.Shunned, Shun{Node: name, Since: c.now, Strikes: min(strikes+1, maxStrikes)})
	c.changed = true
}

func (p *planner) forgiven(s Shun) bool { return p.passed(s.Since, shunFor*(1<<maxStrikes)) }

// shuns reports whether the node must stay out. A chain that is dangerously short takes anyone.
func (c *draft) shuns(n *node) bool {
	for _, s := range c.Shunned {
		if s.Node == n.Name && !c.passed(s.Since, shunFor*leases(int(1)<<(s.Strikes-1))) {
			return len(c.members) >= c.safeSize()
		}
	}
	return false
}
