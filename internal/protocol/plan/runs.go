package plan

import "slices"

// placeRuns has each node of a new cell head a run of neighbouring chains with the same members, which clients
// are told of as one range. It returns the few chains that are left over.
func placeRuns(k *cell) []*draft {
	chains, first := k.chains, k.chains[0]
	nodes := without(k.nodes, func(n *node) bool { return !n.usable() || !first.sound(n) })
	heads := first.atHome(nodes)
	if len(heads) == 0 || len(chains) < len(heads) {
		return chains
	}
	length, share := len(chains)/len(heads), len(chains)*first.settings.Replicas/len(nodes)
	for _, run := range first.chooseRuns(heads) {
		for _, c := range chains[:length] {
			if slices.ContainsFunc(run[1:], func(n *node) bool { return n.replicas >= share }) {
				run = run[:1]
			}
			run = c.order(c.chooseNodes(run), run[0])
			c.startOn(run)
		}
		chains = chains[length:]
	}
	return chains
}

// chooseRuns returns the members of each head's run, head first, with the nodes in equally many as far as the domains allow.
// It tries them out with this chain, and leaves no count changed.
func (c *draft) chooseRuns(heads []*node) (runs [][]*node) {
	for _, head := range heads {
		c.addReplica(head, 1) // Or the other runs would leave it no room for its own.
	}
	for _, head := range heads {
		c.addReplica(head, -1)
		runs = append(runs, c.chooseNodes([]*node{head}))
	}
	// An exchange that gains nothing may open the way for one that does.
	for range len(heads) {
		for _, run := range runs {
			for i := 1; i < len(run); i++ {
				from := run[i]
				if to := c.replacing(from, run).best(c.cell.nodes, func(n *node) bool { return c.sound(n) && n.replicas < from.replicas }); to != nil {
					c.addReplica(from, -1)
					c.addReplica(to, 1)
					run[i] = to
				}
			}
		}
	}
	for _, n := range slices.Concat(runs...) {
		c.addReplica(n, -1)
	}
	return runs
}
