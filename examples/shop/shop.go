package main

import (
	"context"
	"errors"

	"github.com/tallow-arcade/picket/client"
)

// Why a player did not get an item. Both are final for that order.
var (
	ErrTooPoor = errors.New("not enough coins")
	ErrSoldOut = errors.New("sold out")
)

// Shop sells items for coins. It keeps no state of its own, so any number of
// game servers can run one.
//
// Every request ID is made from a receipt or an order number. After any error
// that is not listed above, or a crash, call the same method with the same
// arguments: nothing will happen twice.
type Shop struct {
	Store *client.Client
}

// Item is something for sale.
type Item struct {
	Name  string
	Price int64
}

// The {hash tag} puts all of a player's keys on one chain, so one Txn can change them all.
func wallet(player string) string    { return "{p:" + player + "}:wallet" }
func inventory(player string) string { return "{p:" + player + "}:inventory" }

// Credit gives a player the coins of an app store's receipt.
func (s Shop) Credit(ctx context.Context, receipt, player string, coins int64) error {
	_, err := s.Store.Commit(ctx, client.NewTxnWithID("receipt:"+receipt).IncrBy(wallet(player), coins))
	return err
}

// Buy trades a player's coins for an item.
func (s Shop) Buy(ctx context.Context, order, player string, item Item) error {
	_, err := s.Store.Commit(ctx, client.NewTxnWithID("pay:"+order).
		Require(client.Value(wallet(player)).AtLeast(item.Price)).
		DecrBy(wallet(player), item.Price).
		HIncrBy(inventory(player), item.Name, 1))
	if errors.Is(err, client.ErrRefused) {
		return ErrTooPoor
	}
	return err
}

// Coins returns a player's balance.
func (s Shop) Coins(ctx context.Context, player string) (int64, error) {
	return s.Store.GetInt(ctx, wallet(player))
}

// Owned returns how many of an item a player has.
func (s Shop) Owned(ctx context.Context, player string, item Item) (int64, error) {
	return s.Store.HGetInt(ctx, inventory(player), item.Name)
}
