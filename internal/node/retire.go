package node

import (
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// freeIfGone forgets the replica of a chain that has gone, once it has dropped its copy.
func (n *node) freeIfGone(r *replica) {
	c := n.cluster.Load()
	m := c.latest.Load()
	if !isGone(m, r.id) {
		return
	}
	r.step(func(logic *chain.Replica) {
		if logic.Dissolve(now(), m) {
			c.chains.setReplica(r.id, nil)
		}
	})
}

func isGone(m *view.Map, id view.ChainID) bool {
	return int(id) < len(m.Chains) && m.Chains[id].Outline().Gone
}
