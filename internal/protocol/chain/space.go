package chain

import "slices"

// fullMember names a member whose disk is nearly full, or none, and says whether it is exhausted too (W8).
//
// The others say so in every Grant. That is too seldom for a small disk and a fast
// writer, so a member that is nearly full also tells the head after each sync.
func (r *Replica) fullMember() (node string, exhausted bool) {
	if r.host.NearlyFull() {
		node, exhausted = r.node, r.host.Exhausted()
	}
	for i := range r.mates {
		if m := &r.mates[i]; m.nearlyFull && (node == "" || m.exhausted && !exhausted) {
			node, exhausted = m.Node, m.exhausted
		}
	}
	return node, exhausted
}

func (r *Replica) warnHeadIfFull() {
	if r.place > 0 && r.host.NearlyFull() {
		r.send(&r.mates[0], Message{Kind: News, NearlyFull: true, Exhausted: r.host.Exhausted()})
	}
}

// NeedsNoRepair reports whether the newest view has all its members, and none is known to be short of room. A retired chain's last view has none.
func (r *Replica) NeedsNoRepair() bool {
	members := len(r.view.Members)
	return members == 0 || members >= r.sizes().Replicas && !r.host.NearlyFull() && !slices.ContainsFunc(r.mates, func(m mate) bool { return m.nearlyFull })
}
