package plan

import "slices"

// noteExits takes a member's word that a mate's process has exited (L13). That is proof, so one member's is
// enough, and the next view needs no hearing (M2) and no notice (M11).
//
// If too few would be left, the whole cluster may be crashing. Its members then count as silent only,
// so that the witnesses have their say, and so that C3 does not fence members which still serve reads.
func (c *draft) noteExits() {
	var exited group
	for i := range c.members {
		if t := c.members[i].word; t != nil && len(t.Exited) > 0 {
			exited |= c.those(func(m *member) bool { return slices.Contains(t.Exited, m.Incarnation) })
		}
	}
	if exited == 0 {
		return
	}
	if rest := c.running() &^ exited; rest.size() >= c.safeSize() && c.mayKeep(rest) {
		for _, m := range c.among(exited) {
			m.gone, m.exited, m.says = true, true, nil
		}
	}
}
