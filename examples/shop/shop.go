package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
)

// Why an order had no effect. Each is final for that order.
var (
	ErrTooPoor     = errors.New("not enough coins")
	ErrSoldOut     = errors.New("sold out")
	ErrHeld        = errors.New("another order holds that, and may yet fail; a new order may get it")
	ErrNotOwned    = errors.New("the player does not own that")
	ErrEquipped    = errors.New("the seller has that in their hand")
	ErrTooSoon     = errors.New("already claimed today")
	ErrReceiptUsed = errors.New("the receipt has been used")
	ErrTurnedDown  = errors.New("the order was refused at its first attempt, when the terms were different")
)

// Shop sells items for coins. It keeps no state of its own, so any number of
// game servers can run one.
//
// Every request ID is made from a receipt or an order number. After any error
// that is not listed above, or a crash, call the same method with the same
// order: nothing will happen twice, even if the price has changed meanwhile.
type Shop struct {
	Store *client.Client
	// Redis is a stock client of the same cluster, for code that was written for Redis.
	Redis *redis.ClusterClient
}

// Item is something for sale.
type Item struct {
	Name  string
	Price int64
}

// The {hash tag} puts all of a player's keys on one chain, so one Txn can change them all.
func tag(player string) string       { return braced("p", player) }
func wallet(player string) string    { return tag(player) + ":wallet" }
func inventory(player string) string { return tag(player) + ":inventory" }
func ledger(player string) string    { return tag(player) + ":ledger" }

// braced makes a hash tag of a name. A tag ends at its first brace, so
// if names went in as they are, the player "archer}x" would have archer's.
func braced(kind, name string) string {
	if strings.Contains(name, "}") {
		return fmt.Sprintf("{%s#%x}", kind, name)
	}
	return "{" + kind + ":" + name + "}"
}

// line is what the ledger says of a change to a wallet. It is written in the
// same request as that change, so the two cannot disagree.
func line(coins int64, what string) []string {
	return []string{"coins", strconv.FormatInt(coins, 10), "what", what}
}

// Buy trades a player's coins for an item.
func (s Shop) Buy(ctx context.Context, order, player string, item Item) error {
	_, err := s.Store.Commit(ctx, pay(order, player, item.Price, "bought "+item.Name).
		HIncrBy(inventory(player), item.Name, 1))
	return explain(err, ErrTooPoor)
}

// pay starts a Txn whose first step is refused if the player is too poor. A price below 0 gives client.ErrInvalid.
func pay(order, player string, coins int64, what string) *client.Txn {
	txn := client.NewTxnWithID("order:" + order)
	if coins != 0 {
		txn.Spend(wallet(player), coins)
	}
	return txn.XAdd(ledger(player), line(-coins, what)...)
}

// explain replaces a refusal by the reason for the step that was refused.
// If that is not known any more, or the step failed for another cause, such as a full wallet,
// it stays a client.ErrRefused, which is just as final.
//
// A retry builds its steps anew, and they differ if the price has changed. The order has then ended as its first attempt did.
func explain(err error, byStep ...error) error {
	switch refusal, ok := errors.AsType[*client.RefusedError](err); {
	case errors.Is(err, client.ErrIDReused) && errors.Is(err, client.ErrFirstApplied):
		return nil
	case errors.Is(err, client.ErrIDReused) && errors.Is(err, client.ErrFirstRefused):
		return ErrTurnedDown
	case errors.Is(err, client.ErrHeld):
		return ErrHeld
	case ok && refusal.Step >= 0 && refusal.Step < len(byStep) && !notForWant.MatchString(refusal.Reason):
		return byStep[refusal.Step]
	}
	return err
}

// notForWant matches the refusals of a step whose giver has enough. A refusal's quoted part is data.
var notForWant = regexp.MustCompile(`^[^"]*(finds no room|has a deadline)`)

// Coins returns a player's balance.
func (s Shop) Coins(ctx context.Context, player string) (int64, error) {
	return s.Store.GetInt(ctx, wallet(player))
}

// Owned returns how many of an item a player has.
func (s Shop) Owned(ctx context.Context, player string, item Item) (int64, error) {
	return s.Store.HGetInt(ctx, inventory(player), item.Name)
}
