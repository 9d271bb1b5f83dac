package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// The chains' newest cursors are taken at different times. If a source's is from before a hand-over, and its target's from
// after it, then a reader gets a key's last changes in the source, and misses its first in the target. A release commits
// before its acquire, so a search that follows the taking of both cursors finds that release ahead (F6).

// takeCursors takes a chain's cursor again while a hand-over lies ahead of it, until a search of all chains finds none.
func (c *Client) takeCursors(ctx context.Context, from Cursor, chains int) ([]Cursor, error) {
	var pages []routedPage // One with no cursor is to be taken.
	for {
		keys := keysByChain(chains)
		pages = append(pages, make([]routedPage, chains-len(pages))...)
		err := eachChain(ctx, chains, func(ctx context.Context, chain int) (err error) {
			if pages[chain].Cursor == "" {
				pages[chain], err = c.page(ctx, math.MaxInt, read, keys[chain], chain, from, "COUNT", "0")
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		cursors := make([]Cursor, chains)
		for chain, page := range pages {
			cursors[chain], chains = page.Cursor, max(chains, page.Chains) // Slots may have gone through a chain that was not counted.
		}
		if from != Newest {
			return cursors, nil
		}
		var moved atomic.Bool
		err = eachChain(ctx, len(pages), func(ctx context.Context, chain int) error {
			found, err := c.hasMoveAhead(ctx, pages[chain])
			if found {
				pages[chain].Cursor = ""
				moved.Store(true)
			}
			return err
		})
		if err != nil {
			return nil, err
		} else if !moved.Load() && chains == len(cursors) {
			return cursors, nil
		}
	}
}

// hasMoveAhead reports whether slots have left the page's chain since its cursor, or come to it.
func (c *Client) hasMoveAhead(ctx context.Context, page routedPage) (bool, error) {
	if page.key == "" { // It is from a release that moves no slots.
		return false, nil
	}
	f := &follower{Client: c}
	for attempt := 1; ; attempt++ {
		next, err := f.nextMove(ctx, page.key, search{chain: page.Chain}, page.Cursor, time.Now(), 0)
		switch {
		case errors.Is(err, ErrFellOff): // So will its reader, which is no silent gap.
			return false, nil
		case !errors.Is(err, ErrUnavailable):
			return next.what == "OUT" || next.what == "IN", err
		case !pause(ctx, attempt):
			return false, fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

func eachChain(ctx context.Context, chains int, do func(ctx context.Context, chain int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOpenPages)
	for chain := range chains {
		group.Go(func() error { return do(ctx, chain) })
	}
	return group.Wait()
}
