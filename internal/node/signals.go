package node

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// deliverSignals runs a group of entries, marks and commit points, after it has fetched the memory that they all need.
func (n *node) deliverSignals(now chain.Time, from string, signals []chain.Signal) {
	c := n.cluster.Load()
	group, taken := make([]upcoming, 0, peer.GroupSize), make([]*chain.Signal, 0, peer.GroupSize)
	for i := range signals {
		s := &signals[i]
		if s.Kind == chain.Mark {
			n.rounds.noteMarks(now)
		}
		if r := c.replica(s.Chain); r != nil && (n.Deaf == nil || !n.Deaf(from, s.Chain)) {
			group, taken = append(group, upcoming{replica: r, prospect: s.Prospect(), logs: s.Kind == chain.Append, signal: s.Kind}), append(taken, s)
		}
	}
	expect(group)
	for i, s := range taken {
		r := group[i].replica
		if !r.tryStep(func(logic *chain.Replica) { logic.ReceiveSignal(now, from, s) }) && !r.mailbox.full() {
			kept := *s
			kept.Entries = slices.Clone(s.Entries)
			r.post(func(logic *chain.Replica) { logic.ReceiveSignal(now, from, &kept) })
		}
	}
}

func (c *cluster) linkMoved(id view.ChainID, turn bool) {
	moved := func(logic *chain.Replica) { logic.LinkMoved(now(), turn) }
	if r := c.replica(id); r != nil && !r.tryStep(moved) {
		r.post(moved)
	}
}
