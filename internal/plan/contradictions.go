package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
)

// Managers that have forgotten a move give its epochs, and perhaps its chain's ID, out again.
// This file finds the records that cannot be of one history, so that a rebuild does not rank them by epoch (M5).

// startApart reports whether two ranges cannot be of one chain, which keeps its first slot for life.
func startApart(a, b view.Range) bool {
	return a != view.NoSlots && b != view.NoSlots && a.First != b.First
}

// removeNamesakes takes out of the holders, and returns, those whose copy is of another chain with the same ID.
// The chain that stays is the one that the map knows, if any copy is of that.
func removeNamesakes(last *view.MapSummary, seen *Observations, holders [][]string) map[view.ChainID][]string {
	namesakes := map[view.ChainID][]string{}
	for i, newest := range newestTenures(seen, holders) {
		if newest == nil {
			continue
		}
		id, kept := view.ChainID(i), newest.Slots
		slotsOn := func(name string) view.Range {
			return cmp.Or(seen.nodes[name].tenure(id), &view.Tenure{Slots: view.NoSlots}).Slots
		}
		if i < len(last.Holdings) {
			mapped := slotsIn(last.Holdings[id], id, &last.Settings)
			if slices.ContainsFunc(holders[id], func(name string) bool { return slotsOn(name).First == mapped.First }) {
				kept = mapped
			}
		}
		for _, name := range holders[id] {
			if startApart(slotsOn(name), kept) {
				namesakes[id] = append(namesakes[id], name)
			}
		}
		holders[id] = without(holders[id], func(name string) bool { return slices.Contains(namesakes[id], name) })
	}
	return namesakes
}

// splitIntoNamesake reports whether the chain's latest move was a split, whose target's ID is now another chain's.
func (r *relayout) splitIntoNamesake(id view.ChainID, t *view.Tenure) bool {
	return t.Move.From == id && staying(t) != view.NoSlots && startApart(t.Move.Slots, r.tenureOf(t.Move.To).Slots)
}

// neverJoined reports whether the source was in a forgotten move when this one was ordered. It has the slots still, and the target only began to copy.
func (r *relayout) neverJoined(move view.Move) bool {
	source, target, ordered := r.tenureOf(move.From), r.tenureOf(move.To), r.remembered[move.From].Move
	return ordered != nil && *ordered == move && source.Epoch() > move.Epoch && within(move.Slots, staying(source)) &&
		target.StageOf(move) == view.Copying
}

// checkHeirs refuses a layout that takes slots from a chain which has their rows, unless their new owner
// has rows of them too, or a record that is later than all that the chain knows shows that they have left it.
func (r *relayout) checkHeirs(holders [][]string) error {
	for id := range view.ChainID(len(holders)) {
		if len(holders[id]) == 0 {
			continue
		}
		t, given := r.tenureOf(id), r.slotsOf(id, r.holdings[id])
		has := r.served(id)
		for slot := has.First; slot <= has.Last; slot++ {
			won := r.winners[slot]
			hasLeft := slices.ContainsFunc(r.ceilings[id], func(later view.Move) bool { return slot > later.Slots.Last })
			if given.Has(slot) || hasLeft || won.epoch > t.Epoch() || won.Chain != nobody && r.tenureOf(won.Chain).Slots.Has(slot) {
				continue
			}
			return fmt.Errorf("the nodes' records contradict each other: chain %d has the keys of slots %v, and nothing shows that the other chain "+
				"which claims slot %d ever got them; nothing was changed; bring back any nodes that are lost, or the managers' own folders; "+
				"failing that, keep the nodes' folders, and restore a backup into a new cluster", id, has, slot)
		}
	}
	return nil
}
