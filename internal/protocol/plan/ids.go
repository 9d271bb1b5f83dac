package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A rebuild may miss the newest chains, and even the nodes that have them. If a later split took one of their IDs,
// only one of the two chains could be kept when those disks return. So the first split passes over some IDs (M5).
// No number of them is always enough, so a new chain also has the rebuild's era, which tells its copies from a namesake's (M12).

// skippedIDs is twice as many chains as the managers make at a time.
const skippedIDs = 2 * maxMoves

// eraOf returns the number of the last rebuild that the chain's views come of, or 0.
func eraOf(c *Chain) view.Number { return rebuiltAt(uint64(c.View.Number)) }

// nextID returns the ID of the next chain to be made. One that was made since a rebuild counts its views from its era.
// Successive rebuilds pass over different numbers, since one may have missed the very chain that followed the other.
func nextID(s *State) int {
	next := len(s.Chains)
	if next == 0 || eraOf(s.Chains[next-1]) <= s.Chains[next-1].Era {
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
		made := newChain(first+i, split)
		if s.Settings.Format >= format.Eleven {
			made.Chain.Era = eraOf(s.Chains[0])
		}
		changes = append(changes, made)
	}
	return changes
}

func newChain(id int, awaits view.Share) Change {
	return Change{Chain: &Chain{Revision: 1, View: view.View{Chain: view.ChainID(id)}, Holding: view.Holding{Awaits: &awaits}}}
}

// checkNewerChains refuses to take slots from a chain that was made after a rebuild, for moves which that rebuild missed.
// Their rows are the older ones, however high their epochs are. Such a chain's ID is above some that were passed over.
func (r *relayout) checkNewerChains(rebuilt view.Number, seen *Observations, holders [][]string) error {
	returned := map[string]bool{} // the nodes that know of a missed move
	var older []string            // those of them that are below an ID which was passed over
	for i, nodes := range holders {
		id, was := view.ChainID(i), r.remembered[i]
		if len(older) > 0 && len(nodes) > 0 && !within(r.served(id).Intersect(r.slotsOf(id, was)), r.slotsOf(id, r.holdings[id])) {
			return errOlderMoves(id, losesSlots, older)
		}
		for _, name := range nodes {
			if h := seen.nodes[name]; h.tenure(id) != nil && h.tenure(id).Epoch() > was.Epoch && h.logEnd(id).View < rebuilt {
				returned[name] = true
			}
		}
		if was.MayBeMissed() && len(returned) > len(older) {
			older = slices.Sorted(maps.Keys(returned))
		}
	}
	return nil
}

// checkEras refuses to let the moves from before a chain's era bear on that chain (M12). They may take none of its slots,
// and one that names its ID means a namesake.
func (r *relayout) checkEras(seen *Observations, holders [][]string) error {
	type record struct {
		node string
		end  view.Position
		move view.Move
	}
	var missed []record // the copies whose tenures are ahead of the map
	for id := range view.ChainID(len(holders)) {
		for _, name := range holders[id] {
			if t := seen.nodes[name].tenure(id); t != nil && t.Epoch() > r.remembered[id].Epoch {
				missed = append(missed, record{name, seen.nodes[name].logEnd(id), t.Move})
			}
		}
	}
	for i, was := range r.remembered {
		if was.Era == 0 {
			continue
		}
		id := view.ChainID(i)
		var older, naming []string
		for _, m := range missed {
			if !m.end.Predates(was.Era) {
				continue
			}
			older = append(older, m.node)
			if m.move.Epoch != 0 && (m.move.From == id || m.move.To == id) {
				naming = append(naming, m.node)
			}
		}
		if len(older) > 0 && !within(r.served(id).Intersect(r.slotsOf(id, was)), r.slotsOf(id, r.holdings[id])) {
			return errOlderMoves(id, losesSlots, union(older, nil))
		}
		if len(naming) > 0 {
			return errOlderMoves(id, "would be taken for an earlier chain with its ID", union(naming, nil))
		}
	}
	return nil
}

const losesSlots = "would lose slots to older rows"

func errOlderMoves(id view.ChainID, harm string, nodes []string) error {
	return fmt.Errorf("chain %d was made after a rebuild, and %s, from moves which that rebuild missed; "+
		"nothing was changed; to keep the newer writes, stop %s, and keep their folders, which have the older ones; "+
		"then start the managers on empty folders, and rebuild with those nodes in --lost if it asks for them", id, harm, strings.Join(nodes, ", "))
}
