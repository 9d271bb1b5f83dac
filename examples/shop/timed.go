package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/client"
)

const dailyCoins = 50

// Rentals have a hash of their own, since a deadline is for a whole field, and would take bought items with it.
func rentals(player string) string { return tag(player) + ":rentals" }

// extend adds to what is left of a rental. An HSET alone would drop that.
const extend = `
local left = redis.call('HPTTL', KEYS[1], 'FIELDS', 1, ARGV[1])[1]
redis.call('HSET', KEYS[1], ARGV[1], 1)
redis.call('HPEXPIRE', KEYS[1], math.max(left, 0) + ARGV[2], 'FIELDS', 1, ARGV[1])`

// Rent sells the use of an item for a time, which follows any that the player has left. It counts
// from the first attempt that is applied, so a retry does not lengthen it.
func (s Shop) Rent(ctx context.Context, order, player string, item Item, term time.Duration) error {
	if term < time.Millisecond {
		return errors.New("a rental must last a millisecond at least")
	}
	_, err := s.Store.Commit(ctx, pay(order, player, item.Price, "rented "+item.Name).
		Eval(extend, []string{rentals(player)}, item.Name, fmt.Sprint(term.Milliseconds())))
	return explain(err, ErrTooPoor)
}

// Rents reports whether a player's rental of the item is still running.
func (s Shop) Rents(ctx context.Context, player string, item Item) (bool, error) {
	n, err := s.Store.HGetInt(ctx, rentals(player), item.Name)
	return n > 0, err
}

// ClaimDaily pays a reward at most once in 24 hours.
func (s Shop) ClaimDaily(ctx context.Context, order, player string) error {
	claimed := tag(player) + ":daily"
	_, err := s.Store.Commit(ctx, client.NewTxnWithID("order:"+order).
		Require(client.Missing(claimed)).
		Set(claimed, "1").
		Expire(claimed, 24*time.Hour).
		IncrBy(wallet(player), dailyCoins).
		XAdd(ledger(player), line(dailyCoins, "daily reward")...))
	return explain(err, ErrTooSoon)
}
