package view

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Random splits and merges never bring a slot to a chain from one that is called unrelated, even while the map has the move as unfinished.
func TestNoSlotHasComeFromAnUnrelatedChain(t *testing.T) {
	const firstChains = 3
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var holdings []Holding
		var order []ChainID              // of the standing chains, by their slots
		var past []Move                  // all so far
		sources := map[[2]ChainID]bool{} // to, from
		for id := range ChainID(firstChains) {
			holdings, order = append(holdings, Holding{Slots: new(EvenSlots(id, firstChains))}), append(order, id)
		}
		check := func() {
			m := &Map{Settings: Settings{Chains: len(order), FirstChains: firstChains}}
			for id, h := range holdings {
				m.Chains = append(m.Chains, EntryOf(Assignment{View: View{Chain: ChainID(id)}, Holding: h}))
			}
			for i, id := range order {
				bits := m.UnrelatedTo(id)
				for other := range ChainID(len(holdings)) {
					unrelated := bits != nil && bits[other/8]>>(other%8)&1 == 1
					isAbove := slices.Contains(order[i+1:], other) && holdings[id].Move == nil && holdings[other].Move == nil
					if unrelated && sources[[2]ChainID{id, other}] || !unrelated && isAbove {
						t.Fatalf("after %v, chain %d has %08b for chain %d", past, id, bits, other)
					}
				}
			}
		}
		for range 12 {
			i := random.IntN(len(order))
			move := Move{From: order[i], To: ChainID(len(holdings)), Slots: *holdings[order[i]].Slots}
			merges := i > 0 && random.IntN(2) == 0
			if merges {
				move.To = order[i-1]
			} else {
				move.Slots.First += Slot(move.Slots.Len() / 2)
				holdings = append(holdings, Holding{})
			}
			past = append(past, move)
			for _, earlier := range past {
				if earlier.Slots.Intersect(move.Slots) != NoSlots {
					sources[[2]ChainID{move.To, earlier.From}] = true
				}
			}
			from, to := &holdings[move.From], &holdings[move.To]
			from.Move, to.Move = &move, &move
			check()
			from.Move, to.Move = nil, nil
			if merges {
				from.Retired, to.Slots, order = true, new(to.Slots.Join(move.Slots)), slices.Delete(order, i, i+1)
			} else {
				from.Slots, to.Slots, order = new(from.Slots.Without(move.Slots)), &move.Slots, slices.Insert(order, i+1, move.To)
			}
			check()
		}
	}
}
