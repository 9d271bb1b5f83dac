package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// While a move lasts, one of its chains has spare rows: those of slots that the other chain serves. An erasure reaches
// them late or never, and a backup cannot leave them out, since the slots may yet be that chain's at the cut.
// So a backup begins once each chain has been seen without any (B12). A later move copies only what was not erased by then.

var errSpareRows = errors.New("a split or merge has stalled, and until it ends its chains may have rows of players who have been erased")

// awaitEarlierMoves waits for as long as the moves that have left spare rows make progress.
func awaitEarlierMoves(ctx context.Context, options Options) error {
	c, err := connect(ctx, options)
	if err != nil {
		return err
	}
	defer c.close()
	if c.settings.FirstChains == 0 {
		return nil
	}
	waiting := c.withSpareRows(ctx, chainsBelow(c.ids()))
	if len(waiting) > 0 {
		slog.Info("the backup waits for a split or merge to end", "chains", waiting)
	}
	for len(waiting) > 0 && err == nil {
		progress := c.progressOf(waiting)
		err = c.persist(ctx, func(int) error {
			waiting = c.withSpareRows(ctx, waiting)
			if len(waiting) == 0 || !slices.Equal(c.progressOf(waiting), progress) {
				return nil
			}
			return fmt.Errorf("chains %v: %w", waiting, errSpareRows)
		})
	}
	switch {
	case !errors.Is(err, errSpareRows):
		return cmp.Or(err, ctx.Err())
	case options.Partial: // A move whose chain is lost never ends, and the other chains must still be rescued.
		slog.Warn("this backup may hold players who were erased since a stalled split or merge began", "chains", waiting)
		return nil
	}
	return fmt.Errorf("%w; nothing was written; run this again once the move has ended, or give --partial to accept those rows", err)
}

// progressOf returns the ordered moves in which some chains have a part, as the newest status has them.
func (c *cluster) progressOf(chains []view.ChainID) []control.MoveStatus {
	return slices.DeleteFunc(slices.Clone(c.status.Load().Moves), func(move control.MoveStatus) bool {
		return !move.Ordered || !slices.Contains(chains, move.From) && !slices.Contains(chains, move.To)
	})
}

// withSpareRows asks the chains themselves, since they hand slots over without the managers.
// For a chain that does not say, it goes by the managers.
func (c *cluster) withSpareRows(ctx context.Context, chains []view.ChainID) (found []view.ChainID) {
	var mu sync.Mutex
	eachChain(ctx, chains, askedAtOnce, func(ctx context.Context, id view.ChainID) error {
		has := len(c.progressOf([]view.ChainID{id})) > 0
		for _, node := range c.chain(id).Members {
			if answer, err := c.ask(ctx, node, request{Action: actPosition, Chain: id}); err == nil && answer.Tenure != nil {
				has = hasSpareRows(id, *answer.Tenure)
				break
			}
		}
		if has {
			mu.Lock()
			defer mu.Unlock()
			found = append(found, id)
		}
		return nil
	})
	slices.Sort(found)
	return found
}

// hasSpareRows is false for the rows that an ended move has left to drop, which command.Redactor leaves out.
func hasSpareRows(id view.ChainID, t view.Tenure) bool {
	if t.Move.To == id {
		return t.Stage != view.Idle && t.Stage != view.Acquired
	}
	return t.Stage == view.Released
}
