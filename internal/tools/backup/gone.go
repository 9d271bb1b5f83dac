package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A chain that has gone has no feed, but may have taken halves of a lost chain's transfers since the cut (B4, C9).

// idsEver is above the number of every chain that has had slots, or may get some.
func (c *cluster) idsEver() int {
	ids := c.ids()
	for id := range c.status.Load().Gone {
		ids = max(ids, int(id)+1)
	}
	return ids
}

// expectEndArchived is for a chain that had no slots at the cut, and whose feed is not read. It returns errGone
// if the chain has gone, unless the archive reaches the merge that retired it.
func (l *loss) expectEndArchived(ctx context.Context, id view.ChainID) error {
	last, gone := l.cluster.status.Load().Gone[id]
	if !gone || l.Chains[id].Retired {
		return nil
	}
	isLast := func(move view.Move) bool { return move.From == id && move.Slots == *last.Slots }
	l.mu.Lock()
	isRecent := slices.ContainsFunc(l.inherited.released, isLast)
	l.mu.Unlock()
	if isRecent {
		return nil
	}
	found, err := l.source.hasTenure(ctx, id, func(t view.Tenure) bool { return isLast(t.Move) && t.Slots == view.NoSlots })
	if !found && err == nil {
		// Epochs rise with each move of a slot, and the merge has the one before the chain's last.
		found, err = l.source.hasTenure(ctx, l.layout().ChainOf(last.Slots.First), func(t view.Tenure) bool {
			return t.Slots.Has(last.Slots.First) && t.Epoch()+1 >= last.Epoch
		})
	}
	if found || err != nil {
		return err
	}
	return errGone
}

// hasEndedByTheCut reports whether a lost chain's files have the merge that retired it. Its disks could then tell nothing more.
func (l *loss) hasEndedByTheCut(ctx context.Context, id view.ChainID) (bool, error) {
	if chain := l.cluster.chain(id); !chain.Lost || !chain.Retired || l.tenureOf(id).any {
		return false, nil
	}
	return l.source.hasTenure(ctx, id, func(t view.Tenure) bool {
		return t.Move.From == id && t.Slots == view.NoSlots && t.Stage == view.Released
	})
}

// hasTenure reports whether a chain's files have a tenure that matches. It reads the newest first.
func (s *source) hasTenure(ctx context.Context, id view.ChainID, match func(view.Tenure) bool) (bool, error) {
	for _, file := range slices.Backward(s.Chains[id].files()) {
		err := s.scanFile(ctx, id, file, func(effects kv.Batch) error {
			if t, found := kv.TenureIn(effects); found && match(t) {
				return errFound
			}
			return nil
		})
		if errors.Is(err, errFound) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
