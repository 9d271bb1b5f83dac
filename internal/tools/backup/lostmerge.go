package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// expectNoLaterOwner refuses to restore a merge's source if the archive shows that its lost target has acquired the slots.
// The source would call the merge off, and take them back to older rows. The target's restore ends the merge instead (S7).
func (l *loss) expectNoLaterOwner(ctx context.Context) error {
	for _, move := range l.moves {
		isMerge := move.Ordered && move.From == l.chain && slices.Contains(chainsIn(l.now), move.To)
		if !isMerge || !l.cluster.isLost(move.From) || !l.cluster.isLost(move.To) || int(move.To) >= len(l.Chains) {
			continue
		}
		target := command.NewExcerpt(nil)
		if err := l.replayArchived(ctx, move.To, target.Apply); err != nil {
			return l.miss(err)
		}
		if target.Tenure.Stage == view.Acquired && target.Tenure.Move.From == l.chain {
			return fmt.Errorf("chain %d has taken over slots %d-%d, and the archive has their later writes there; "+
				"restore that chain with --partial instead, which ends the merge", move.To, move.Slots[0], move.Slots[1])
		}
	}
	return nil
}

// endArchivedMerge gives the lost chain the slots that its files show it to have acquired, if the map lags behind that.
// The chain will serve them as soon as it opens (S7), so their transfers and erasures are this restore's to see to.
func (l *loss) endArchivedMerge() {
	acquired := l.excerpt.Tenure.Move
	isAcquired := func(move control.MoveStatus) bool {
		return move.Ordered && move.From == acquired.From && move.To == l.chain && move.Slots == [2]view.Slot{acquired.Slots.First, acquired.Slots.Last}
	}
	if l.excerpt.Tenure.Stage != view.Acquired || !slices.ContainsFunc(l.moves, isAcquired) {
		return
	}
	l.now = slices.DeleteFunc(slices.Clone(l.now), func(share view.Share) bool { return share.Range == acquired.Slots })
	own := &l.now[slices.Index(chainsIn(l.now), l.chain)]
	own.Range = own.Join(acquired.Slots)
}
