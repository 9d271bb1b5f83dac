package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/client"
)

// History answers "where did my coins go?" with the newest lines of a player's ledger.
func (s Shop) History(ctx context.Context, player string, lines int) ([]client.Line, error) {
	return s.Store.XRevRange(ctx, ledger(player), "", lines)
}

// A tag finds only a player's own keys. These two list where their name stands under other tags: on boards, and in the market.
func seasons(player string) string { return tag(player) + ":seasons" }
func offered(player string) string { return tag(player) + ":offered" }

// noteElsewhere comes before the write under the other tag, so that a crash between them leaves nothing unlisted.
// Its ID comes from the order, so a repeat does not bring a forgotten player's list back.
func (s Shop) noteElsewhere(ctx context.Context, order, list, place string) error {
	id := fmt.Sprintf("note:%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", order, list, place)))
	_, err := s.Store.Commit(ctx, client.NewTxnWithID(id).SAdd(list, place))
	if errors.Is(err, client.ErrIDErased) {
		return nil
	}
	return err
}

// Export returns all that the shop keeps about a player.
func (s Shop) Export(ctx context.Context, player string) ([]client.Change, error) {
	records, exporting := s.Store.ExportTag(ctx, tag(player))
	played, listing := s.Store.SMembers(ctx, seasons(player))
	offers, err := s.offersOf(ctx, player)
	if err = errors.Join(exporting, listing, err); err != nil {
		return nil, err
	}
	for _, season := range played {
		score, err := s.Store.ZScore(ctx, board(season), player)
		if errors.Is(err, client.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		records = append(records, client.Change{Command: "ZADD", Key: board(season), Args: []string{fmt.Sprint(score), player}})
	}
	for _, o := range offers {
		records = append(records,
			client.Change{Command: "HSET", Key: terms(o.Kind), Args: []string{o.ID, o.terms()}},
			client.Change{Command: "HSET", Key: goods(o.Kind), Args: []string{o.ID, o.State}})
	}
	return records, nil
}

// Forget erases a player, with their scores and offers. Close their account first, so that no order of theirs is under way.
// Their orders stay spent, and get client.ErrIDErased from then on. Request IDs are never erased, and
// those of Score name the player, so call players by a number and not by their real names.
func (s Shop) Forget(ctx context.Context, player string) error {
	played, listing := s.Store.SMembers(ctx, seasons(player))
	offers, err := s.offersOf(ctx, player)
	if err = errors.Join(listing, err); err != nil {
		return err
	}
	for _, season := range played {
		if _, err := s.Store.Commit(ctx, client.NewTxn().ZRem(board(season), player)); err != nil {
			return err
		}
	}
	for _, o := range offers {
		if err := s.Withdraw(ctx, client.NewTxn().ID(), o); err != nil {
			return err // If it has just been sold, its price may be on the way. The next call erases that too.
		}
	}
	_, err = s.Store.EraseTag(ctx, tag(player)) // This is last, since it takes the lists.
	return err
}

// WatchGifts follows the whole cluster's changes, and reports each gift of at least so many coins, as a
// fraud check might. It moves the cursors on as it goes. Save them, and a later call misses nothing and repeats nothing.
func (s Shop) WatchGifts(ctx context.Context, cursors *[]client.Cursor, least int64, report func(order string, coins int64)) error {
	return s.Store.Follow(ctx, slices.Clone(*cursors), func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if coins := giftIn(change); coins > 0 && coins >= least && len(entry.Requests) > 0 {
					report(strings.TrimPrefix(entry.Requests[0].ID, "order:"), coins)
				}
			}
		}
		for len(*cursors) <= page.Chain { // A split has made a chain.
			*cursors = append(*cursors, client.First)
		}
		(*cursors)[page.Chain] = page.Cursor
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
