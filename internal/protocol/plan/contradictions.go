package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Managers that have forgotten a move give its epochs, and perhaps its chain's ID, out again.
// This file finds the records that cannot be of one history, so that a rebuild does not rank them by epoch (M5).

// startApart reports whether two ranges cannot be of one chain, which keeps its first slot for life.
func startApart(a, b view.Range) bool {
	return a != view.NoSlots && b != view.NoSlots && a.First != b.First
}

// removeNamesakes takes out of the holders, and returns, those whose copy is of another chain with the same ID.
// A chain's era tells them apart (M12). One that has none goes by its first slot, and the chain that stays is then
// the one that the map knows, if any copy is of that.
func removeNamesakes(last *view.MapSummary, seen *Observations, holders [][]string) map[view.ChainID][]string {
	namesakes := map[view.ChainID][]string{}
	for id := range view.ChainID(min(len(holders), len(last.Holdings))) {
		isOwn := func(name string) bool { return !seen.nodes[name].logEnd(id).Predates(last.Holdings[id].Era) }
		namesakes[id] = without(holders[id], isOwn)
		holders[id] = without(holders[id], func(name string) bool { return !isOwn(name) })
	}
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

// undoOvertakenMerges keeps to the map where the last rebuild, whose view is given, missed a merge and the source has since been restored.
// Clients have gone on from the source's rows, so the target's are the older ones, though their epoch is the later.
func (r *relayout) undoOvertakenMerges(rebuilt view.Number, seen *Observations, holders [][]string) {
	mapped := view.NewLayout(len(r.remembered), func(id view.ChainID) (view.Range, bool) { return r.remembered[id].Range(id, r.settings) })
	ranSince := func(id view.ChainID, node string) bool {
		// A chain that was split off since the rebuild counts its views from 1.
		epoch := r.remembered[id].Epoch
		asMapped := epoch > 0 && r.tenureOf(id).Epoch() == epoch && view.Number(seen.histories[node].Version) >= rebuilt
		return seen.nodes[node].logEnd(id).View >= rebuilt || asMapped && int(id) >= r.settings.ChainsAtInit()
	}
	hasGoneOn := func(owner view.Share) bool {
		return int(owner.Chain) < len(holders) && within(owner.Range, r.tenureOf(owner.Chain).Slots) &&
			slices.ContainsFunc(holders[owner.Chain], func(name string) bool { return ranSince(owner.Chain, name) })
	}
	for i, t := range r.tenures {
		id, h := view.ChainID(i), &r.holdings[i]
		if t == nil || t.Epoch() <= h.Epoch || h.Move != nil || t.Move.To != id || t.Freeze.View >= rebuilt || !within(t.Move.Slots, t.Slots) {
			continue
		}
		ranBeside := slices.ContainsFunc(holders[id], func(name string) bool {
			own := seen.nodes[name].tenure(id)
			return own != nil && own.Slots == t.Slots && seen.nodes[name].logEnd(id).View >= rebuilt
		})
		given := r.slotsOf(id, *h)
		others := without(mapped, func(owner view.Share) bool { return owner.Chain == id || owner.Intersect(t.Slots) == view.NoSlots })
		hasSource := slices.ContainsFunc(others, func(owner view.Share) bool { return owner.Chain == t.Move.From })
		if ranBeside && given.First == t.Slots.First && within(given, t.Slots) && hasSource && len(without(others, hasGoneOn)) == 0 {
			h.Slots, h.Epoch = &given, t.Epoch()+2 // as if a further move had given them back
			r.overtaken = append(r.overtaken, id)
		}
	}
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
