package main

import (
	"context"
	"errors"
	"strconv"

	"github.com/tallow-arcade/picket/client"
)

// Everything here spans two hash tags, and so is a Transfer. Picket finishes one that has
// begun, or gives its goods back, even if this server dies. There is nothing to clean up.

// Credit gives a player the coins of an app store's receipt.
//
// A request ID is unique only within its hash tag, so as a mere ID a receipt that was passed around would
// pay each player once. So the coins are made under the receipt's own tag, where the key then stays, as 0.
func (s Shop) Credit(ctx context.Context, receipt, player string, coins int64) error {
	purse := braced("receipt", receipt)
	err := s.Store.Transfer(ctx, client.NewTransferWithID(tag(player), "receipt:"+receipt).
		Require(client.Missing(purse)).
		Do("SET", purse, strconv.FormatInt(coins, 10)).
		Give(purse, wallet(player), coins).
		XAdd(ledger(player), line(coins, "receipt "+receipt)...))
	if errors.Is(err, client.ErrIDReused) { // the same player, with another amount
		return ErrReceiptUsed
	}
	return explain(err, ErrReceiptUsed)
}

const gotGift = "got a gift"

// Gift moves coins from one player to another.
func (s Shop) Gift(ctx context.Context, order, from, to string, coins int64) error {
	return explain(s.Store.Transfer(ctx, client.NewTransferWithID(tag(from), "order:"+order).
		Give(wallet(from), wallet(to), coins).
		XAdd(ledger(from), line(-coins, "sent a gift")...).
		XAdd(ledger(to), line(coins, gotGift)...)), ErrTooPoor)
}

// Trade swaps one player's coins for another's item, unless the seller has such an item in their hand.
func (s Shop) Trade(ctx context.Context, order, buyer, seller string, item Item) error {
	return explain(s.Store.Transfer(ctx, client.NewTransferWithID(tag(buyer), "order:"+order).
		Give(wallet(buyer), wallet(seller), item.Price).
		GiveField(inventory(seller), inventory(buyer), item.Name, 1).
		Require(client.Field(loadout(seller), "hand").IsNot(item.Name)).
		XAdd(ledger(buyer), line(-item.Price, "traded for "+item.Name)...).
		XAdd(ledger(seller), line(item.Price, "traded away "+item.Name)...)), ErrTooPoor, ErrNotOwned, ErrEquipped)
}

// A drop is an item of which only so many exist. Its stock is an inventory of its own.
func stock(drop Item) string   { return braced("drop", drop.Name) + ":stock" }
func takings(drop Item) string { return braced("drop", drop.Name) + ":takings" }

// OpenDrop puts so many of an item on sale, once.
func (s Shop) OpenDrop(ctx context.Context, drop Item, units int64) error {
	_, err := s.Store.Commit(ctx, client.NewTxnWithID("open:"+drop.Name).HIncrBy(stock(drop), drop.Name, units))
	return err
}

// BuyDrop sells a player one unit of a drop. It starts at the player, so
// those who cannot pay never reach the stock, or hold up those who can.
func (s Shop) BuyDrop(ctx context.Context, order, player string, drop Item) error {
	return explain(s.Store.Transfer(ctx, client.NewTransferWithID(tag(player), "order:"+order).
		Give(wallet(player), takings(drop), drop.Price).
		GiveField(stock(drop), inventory(player), drop.Name, 1).
		XAdd(ledger(player), line(-drop.Price, "bought "+drop.Name)...)), ErrTooPoor, ErrSoldOut)
}

// InStock returns how many units are left.
func (s Shop) InStock(ctx context.Context, drop Item) (int64, error) {
	return s.Store.HGetInt(ctx, stock(drop), drop.Name)
}
