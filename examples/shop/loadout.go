package main

import (
	"context"
	"errors"

	"github.com/redis/go-redis/v9"
)

func loadout(player string) string { return tag(player) + ":loadout" }

// Equip puts an item that the player owns in their hand.
//
// This is ordinary Redis code, with WATCH and MULTI, and it runs unchanged. An EXEC has no
// request ID, so keep it for writes that may happen twice, as these may, and use a Txn for money.
func (s Shop) Equip(ctx context.Context, player string, item Item) error {
	equip := func(tx *redis.Tx) error {
		owned, err := tx.HGet(ctx, inventory(player), item.Name).Int()
		if err != nil && !errors.Is(err, redis.Nil) {
			return err
		} else if owned < 1 {
			return ErrNotOwned
		}
		_, err = tx.TxPipelined(ctx, func(multi redis.Pipeliner) error {
			multi.HSet(ctx, loadout(player), "hand", item.Name)
			multi.SAdd(ctx, tag(player)+":ever-equipped", item.Name)
			return nil
		})
		return err
	}
	for {
		if err := s.Redis.Watch(ctx, equip, inventory(player)); !errors.Is(err, redis.TxFailedErr) {
			return err
		}
	}
}

// Unequip empties a player's hand.
func (s Shop) Unequip(ctx context.Context, player string) error {
	return s.Redis.HDel(ctx, loadout(player), "hand").Err()
}
