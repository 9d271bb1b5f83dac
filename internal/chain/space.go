package chain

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
