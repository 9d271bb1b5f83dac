package plan

import "github.com/tallow-arcade/picket/internal/view"

// A rebuild may miss the newest chains, and even the nodes that have them. If a later split took one of their IDs,
// only one of the two chains could be kept when those disks return. So the first split passes over some IDs (M5).

// skippedIDs is twice as many chains as the managers make at a time.
const skippedIDs = 2 * maxMoves

// nextID returns the ID of the next chain to be made. One that was made since a rebuild counts its views from 1.
// Successive rebuilds pass over different numbers, since one may have missed the very chain that followed the other.
func nextID(s *State) int {
	next := len(s.Chains)
	if next == 0 || s.Chains[next-1].View.Number < era {
		return next
	}
	earlierRebuilds := int(s.Chains[next-1].View.Number-era) / (2 * era)
	return min(next+skippedIDs*(1+earlierRebuilds%4), view.MaxChainIDs)
}

// newChains returns the changes that make a chain for each of the splits.
func newChains(s *State, splits []view.Share) (changes []Change) {
	if len(splits) == 0 {
		return nil
	}
	first := nextID(s)
	for id := len(s.Chains); id < first; id++ {
		// Only a chain that awaits slots can be added. Its last view is the first, so any copy that turns up is ahead of this record (M4).
		gone := &Chain{Revision: 2, View: view.View{Chain: view.ChainID(id), Number: 1}, Holding: view.Holding{Retired: true, Gone: true}}
		changes = append(changes, newChain(id, splits[0]), Change{Chain: gone})
	}
	for i, split := range splits {
		changes = append(changes, newChain(first+i, split))
	}
	return changes
}

func newChain(id int, awaits view.Share) Change {
	return Change{Chain: &Chain{Revision: 1, View: view.View{Chain: view.ChainID(id)}, Holding: view.Holding{Awaits: &awaits}}}
}
