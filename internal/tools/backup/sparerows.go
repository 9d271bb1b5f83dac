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
	reached := furthest{}
	reached.advance(c.progressOf(waiting))
	for len(waiting) > 0 && err == nil {
		err = c.persist(ctx, func(int) error {
			waiting = c.withSpareRows(ctx, waiting)
			if len(waiting) == 0 || reached.advance(c.progressOf(waiting)) {
				return nil
			}
			return fmt.Errorf("chains %v: %w", waiting, errSpareRows)
		})
	}
	switch {
	case !errors.Is(err, errSpareRows):
		return cmp.Or(err, ctx.Err())
	case !c.eachLacksAChain(ctx, waiting):
		return fmt.Errorf("%w; nothing was written; mend what `picket status` shows, and run this again once the move has ended", err)
	case options.Partial && !options.SpareRows:
		return fmt.Errorf("%w; nothing was written; only the chain that is down knows of those erasures, so bring that back, "+
			"or give --spare-rows too, and delete this backup once you have a whole one", err)
	case options.Partial:
		slog.Warn("this backup may hold players whose erasure had reached only the chain that is down", "chains", waiting)
		return nil
	}
	return fmt.Errorf("%w; nothing was written; one chain of the move is down, so bring that back, or give --partial and --spare-rows to rescue the others", err)
}

// furthest has the most bytes that each move, by its target, has been seen to have copied.
// A target whose source is down begins its copy again and again, so a mere change is no progress.
type furthest map[view.ChainID]int64

// advance reports whether some move has got further than ever.
func (f furthest) advance(moves []control.MoveStatus) (advanced bool) {
	for _, move := range moves {
		if move.Done > f[move.To] {
			f[move.To], advanced = move.Done, true
		}
	}
	return advanced
}

// eachLacksAChain reports whether each of the chains is in a move of which one end cannot be read. Such a move may never end,
// and the other chains must still be rescued. Any other move can be mended, so no flag gets past it.
func (c *cluster) eachLacksAChain(ctx context.Context, chains []view.ChainID) bool {
	moves := c.progressOf(chains)
	var ends []view.ChainID
	for _, move := range moves {
		ends = append(ends, move.From, move.To)
	}
	readable := slices.DeleteFunc(c.readable(ctx, ends), c.isLost)
	chains = slices.Clone(chains)
	for _, move := range moves {
		if !slices.Contains(readable, move.From) || !slices.Contains(readable, move.To) {
			chains = slices.DeleteFunc(chains, func(id view.ChainID) bool { return id == move.From || id == move.To })
		}
	}
	return len(chains) == 0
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
