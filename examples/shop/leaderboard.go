package main

import (
	"context"

	"github.com/tallow-arcade/picket/client"
)

func board(season string) string { return braced("season", season) + ":top" }

// Score adds a match's points to a player's total, once. All players share the board's hash tag, so the ID names the player too.
func (s Shop) Score(ctx context.Context, season, match, player string, points int64) error {
	if err := s.noteElsewhere(ctx, match, seasons(player), season); err != nil {
		return err
	}
	_, err := s.Store.Commit(ctx, client.NewTxnWithID(tag(player)+match).ZIncrBy(board(season), player, float64(points)))
	return explain(err)
}

// TopTen returns a season's best players, the best first.
func (s Shop) TopTen(ctx context.Context, season string) ([]client.Scored, error) {
	return s.Store.ZRevRange(ctx, board(season), 0, 9)
}

// Place returns a player's, from 1, or client.ErrNotFound.
func (s Shop) Place(ctx context.Context, season, player string) (int64, error) {
	rank, err := s.Store.ZRevRank(ctx, board(season), player)
	if err != nil {
		return 0, err
	}
	return rank + 1, nil
}
