package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/tallow-arcade/picket/client"
)

// Banner is what a pull costs, and what it may give.
type Banner struct {
	Name         string
	Price        int64
	Common, Rare string
	Percent      int // the chance of the rare prize
	Pity         int // so many pulls always include a rare one; 0 for no such promise
}

// draw runs inside the order's Txn, so a retry gets the same prize, and a player cannot draw again by hanging up.
const draw = `
local inventory, misses = KEYS[1], KEYS[2]
local banner, prize, pity = ARGV[1], ARGV[2], tonumber(ARGV[5])
local pulls = redis.call('HINCRBY', misses, banner, 1)
if (pity > 0 and pulls >= pity) or math.random(100) <= tonumber(ARGV[4]) then
  prize = ARGV[3]
  redis.call('HDEL', misses, banner)
end
redis.call('HINCRBY', inventory, prize, 1)
return prize`

// Pull trades a player's coins for a random prize.
func (s Shop) Pull(ctx context.Context, order, player string, b Banner) (prize string, err error) {
	pull := pay(order, player, b.Price, "pulled on "+b.Name).
		Eval(draw, []string{inventory(player), tag(player) + ":misses"},
			b.Name, b.Common, b.Rare, strconv.Itoa(b.Percent), strconv.Itoa(b.Pity))
	replies, err := s.commitOrRecall(ctx, player, pull)
	if err != nil {
		return "", explain(err, ErrTooPoor)
	}
	return replies[len(replies)-1].String(), nil
}

// commitOrRecall returns the replies of the order's first attempt, even if its terms or its script have changed since.
func (s Shop) commitOrRecall(ctx context.Context, player string, txn *client.Txn) ([]client.Reply, error) {
	replies, err := s.Store.Commit(ctx, txn)
	if errors.Is(err, client.ErrIDReused) {
		replies, err = s.Store.TxnOutcome(ctx, tag(player), txn.ID())
	}
	if err == nil && len(replies) == 0 {
		return nil, fmt.Errorf("%w: by a Transfer", client.ErrIDReused)
	}
	return replies, err
}
