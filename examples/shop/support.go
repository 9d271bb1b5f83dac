package main

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/client"
)

// History answers "where did my coins go?" with the newest lines of a player's ledger.
func (s Shop) History(ctx context.Context, player string, lines int) ([]client.Line, error) {
	return s.Store.XRevRange(ctx, ledger(player), "", lines)
}

// Export returns all that the shop keeps about a player.
func (s Shop) Export(ctx context.Context, player string) ([]client.Change, error) {
	return s.Store.ExportTag(ctx, tag(player))
}

// Forget erases a player. Their orders stay spent, and get client.ErrIDErased from then on.
// The shop writes no player's name under another tag, so there is nothing else to remove.
func (s Shop) Forget(ctx context.Context, player string) error {
	_, err := s.Store.EraseTag(ctx, tag(player))
	return err
}

// WatchGifts follows the whole cluster's changes, and reports each gift of at least so many coins, as a
// fraud check might. It moves the cursors on as it goes. Save them, and a later call misses nothing and repeats nothing.
func (s Shop) WatchGifts(ctx context.Context, cursors []client.Cursor, least int64, report func(order string, coins int64)) error {
	return s.Store.Follow(ctx, slices.Clone(cursors), func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if coins := giftIn(change); coins > 0 && coins >= least && len(entry.Requests) > 0 {
					report(strings.TrimPrefix(entry.Requests[0].ID, "order:"), coins)
				}
			}
		}
		cursors[page.Chain] = page.Cursor
		return nil
	})
}

// giftIn returns the coins in a change such as: XADD {p:bard}:ledger ID coins 200 what "got a gift"
func giftIn(change client.Change) int64 {
	if change.Command != "XADD" || len(change.Args) != 5 || change.Args[4] != gotGift {
		return 0
	}
	coins, _ := strconv.ParseInt(change.Args[2], 10, 64)
	return coins
}
