package chain

// After a power cut every member is cold: until it has loaded the chain's keys, each read there needs the disk. Such a miss costs
// as much as loading some twenty keys, so a busy node would hardly get to load them. But the members load their chains in different
// orders, and any of them can serve a read. So a cold member has its reads sent to a warm one. No rule of safety rests on this.

// WarmMate returns the node that had better serve this member's reads, or "" if there is none.
func (g *Gate) WarmMate() string {
	if node := g.warmMate.Load(); node != nil {
		return *node
	}
	return ""
}

func (r *Replica) reviewWarmMate() {
	if node := r.chooseWarmMate(); node != r.gate.WarmMate() {
		r.gate.warmMate.Store(new(node))
		r.host.Changed()
	}
}

// chooseWarmMate searches onward from this member's place, so that the cold members do not all turn to the same one.
// A disk is nearer than another region.
func (r *Replica) chooseWarmMate() string {
	if !r.isMember() || r.host.Warm() {
		return ""
	}
	for i := range r.mates {
		if m := &r.mates[(r.place+i)%len(r.mates)]; m.heard && !m.cold && m.trip == 0 && !r.isSilent(*m) {
			return m.Node
		}
	}
	return ""
}
