package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restore spends again the ID of each transfer that it finds. Wherever it may have missed one, it gives the chain a
// blind spot before that opens, so that no repeat pays twice (B10).

var allSlots = view.Range{Last: view.SlotCount - 1}

// miss tolerates an error that may hide transfers from the lost chain to some slots.
func (l *loss) miss(err error, away ...view.Range) error {
	if err != nil {
		l.addBlindSpots(away...)
	}
	return l.tolerate(err, l.cluster.Options)
}

func (l *loss) addBlindSpots(away ...view.Range) {
	away = slices.Clone(away)
	var passing []command.BlindSpot
	for _, spot := range l.BlindSpots {
		if spot.Until == "" {
			away = append(away, spot.Away)
		} else {
			passing = append(passing, spot)
		}
	}
	l.BlindSpots = passing
	for _, slots := range outside(l.slots(), away) { // A transfer within the chain has lost both halves.
		l.BlindSpots = append(l.BlindSpots, command.BlindSpot{Home: l.reachOf(l.chain), Away: slots})
	}
}

// openBefore is for another lost chain, whose disks may yet come back with halves that the archive lacks.
func (l *loss) openBefore(other view.ChainID) {
	if away := l.reachOf(other); away != view.NoSlots {
		l.BlindSpots = append(l.BlindSpots, command.BlindSpot{Home: l.reachOf(l.chain), Away: away, Until: l.restoreOf(other, away, l.archived[other])})
	}
}

// restoreOf names the restore that takes a chain's slots back to an entry of this archive.
func (l *loss) restoreOf(id view.ChainID, slots view.Range, to view.Position) string {
	return fmt.Sprintf("%d %v %s", id, slots, l.source.nameAfterLoss(to))
}

// endBlindSpots tells the chains that were opened before this one that it has gone back to what they read of it.
// One that cannot be told merely goes on refusing, so that is no reason to keep this one sealed.
func (l *loss) endBlindSpots(ctx context.Context) {
	for _, other := range l.inherited.restored {
		l.cluster.askHead(ctx, request{Action: actTrustIDs, Chain: other, Cut: l.restoreOf(l.chain, l.slots(), l.source.recent.To)}, nil)
	}
}

// reachOf returns a chain's slots, with any that it was being given. It may have served those, since the map lags behind a move.
// For a chain that has gone, it returns the last that it had.
func (l *loss) reachOf(id view.ChainID) view.Range {
	slots, found := slotsIn(l.now, id)
	if last, gone := l.cluster.status.Load().Gone[id]; gone {
		return *last.Slots
	} else if !found {
		slots = view.NoSlots
	}
	for _, move := range l.moves {
		if move.To == id {
			slots = slots.Join(view.Range{First: view.Slot(move.Slots[0]), Last: view.Slot(move.Slots[1])})
		}
	}
	return slots
}

// outside returns the fewest ranges that have all the slots of some, but for those of one.
func outside(except view.Range, some []view.Range) (joined []view.Range) {
	var parts []view.Range
	for _, r := range some {
		if r.Len() > 0 && r.First < except.First {
			parts = append(parts, view.Range{First: r.First, Last: min(r.Last, except.First-1)})
		}
		if r.Len() > 0 && r.Last > except.Last {
			parts = append(parts, view.Range{First: max(r.First, except.Last+1), Last: r.Last})
		}
	}
	slices.SortFunc(parts, func(a, b view.Range) int { return cmp.Compare(a.First, b.First) })
	for _, r := range parts {
		if last := len(joined) - 1; last >= 0 && r.First <= joined[last].Last+1 {
			joined[last] = joined[last].Join(r)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// isTorn reports whether the backup tried for a cut and got none. Earlier formats had no cuts, and could pause transfers instead.
func (m *Manifest) isTorn() bool { return m.CutAt.IsZero() && m.Version >= unmovedFormat }

// blindSpots returns those of a whole cluster that is restored from the backup, with some chains given up.
func (m *Manifest) blindSpots(empty []view.ChainID) (spots []command.BlindSpot) {
	if m.isTorn() {
		return []command.BlindSpot{{Home: allSlots, Away: allSlots}}
	}
	for _, share := range m.layout() {
		if slices.Contains(empty, share.Chain) {
			for _, away := range outside(share.Range, []view.Range{allSlots}) {
				spots = append(spots, command.BlindSpot{Home: share.Range, Away: away})
			}
		}
	}
	return spots
}

// withBlindSpots returns a filling that also gives its chain those.
func (with filling) withBlindSpots(spots []command.BlindSpot) filling {
	if len(spots) == 0 {
		return with
	}
	finish := with.finish
	with.finish = func(ctx context.Context, f *filler) error {
		chunks, err := inChunks(command.BlindSpotRows(spots))
		for i := 0; err == nil && i < len(chunks); i++ {
			err = f.add(ctx, chunks[i], false)
		}
		if err != nil || finish == nil {
			return err
		}
		return finish(ctx, f)
	}
	return with
}

// TrustIDs removes every chain's blind spots, and returns how many chains had any.
func TrustIDs(ctx context.Context, options Options) (int, error) {
	c, err := connect(ctx, options)
	if err != nil {
		return 0, err
	}
	defer c.close()
	var had atomic.Int64
	err = c.stage(ctx, "telling the chains", chainsIn(c.layout), func(ctx context.Context, id view.ChainID) error {
		answer, err := c.askHead(ctx, request{Action: actTrustIDs, Chain: id}, nil)
		if answer.WasBlind {
			had.Add(1)
		}
		return err
	})
	return int(had.Load()), err
}
