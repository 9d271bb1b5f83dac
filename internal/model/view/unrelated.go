package view

// UnrelatedTo returns a bit for each chain, lowest first, which is set if no slot can have come from it to this one, even by way of others (F6).
//
// A chain has one range of slots, and keeps the first of those until it is merged away. So what a standing chain has given
// away lies above its first slot, out of reach of the chains below. And no slot has ever crossed the first slot of a
// standing chain that is as old as the cluster.
func (m *Map) UnrelatedTo(id ChainID) []byte {
	standing := func(id ChainID) (first Slot, _ bool) {
		slots, any := m.SlotsOf(id)
		a := m.Chain(id)
		return slots.First, any && !a.Retired && (a.Move == nil || !a.Move.Slots.Has(slots.First))
	}
	own, stands := standing(id)
	if !stands {
		return nil
	}
	var floor Slot
	for other := range ChainID(m.Settings.ChainsAtInit()) {
		if first, stands := standing(other); stands && first <= own {
			floor = max(floor, first)
		}
	}
	bits := make([]byte, (len(m.Chains)+7)/8)
	for other := range m.Chains {
		if first, stands := standing(ChainID(other)); stands && (first > own || first < floor) {
			bits[other/8] |= 1 << (other % 8)
		}
	}
	return bits
}
