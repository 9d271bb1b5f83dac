package chain

// fullMember names a member whose disk is nearly full, or none (W8).
//
// The others say so in every Grant. That is too seldom for a small disk and a fast
// writer, so a member that is nearly full also tells the head after each sync.
func (r *Replica) fullMember() string {
	if r.host.NearlyFull() {
		return r.node
	}
	for i := range r.mates {
		if r.mates[i].nearlyFull {
			return r.mates[i].Node
		}
	}
	return ""
}

func (r *Replica) warnHeadIfFull() {
	if r.place > 0 && r.host.NearlyFull() {
		r.send(&r.mates[0], Message{Kind: News, NearlyFull: true})
	}
}
