package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/client"
)

// ErrOfferGone says that an offer has been sold, withdrawn or changed.
var ErrOfferGone = errors.New("that offer is gone")

// Gear is an item of which each is unique, and has a state of its own.
type Gear struct{ Kind, ID, State string }

// Offer is gear on sale. The market holds it meanwhile, so the seller can neither use it nor sell it twice.
type Offer struct {
	Gear
	Seller string
	Price  int64
}

// Fee is what the buyer pays besides the price. It leaves the economy.
func (o Offer) Fee() int64 { return max(1, o.Price/20) }

// terms keeps the seller's name byte for byte, which JSON would not.
func (o Offer) terms() string { return fmt.Sprintf("%d %s", o.Price, o.Seller) }

// maxState leaves room in the Transfer that takes the gear off the market, which is longer than the one that puts it there.
const maxState = 32 << 10

func gear(player string) string { return tag(player) + ":gear" }

// Each kind of gear has a hash tag of its own, which spreads the market over the cluster.
func goods(kind string) string  { return braced("market", kind) + ":goods" }
func terms(kind string) string  { return braced("market", kind) + ":terms" }
func prices(kind string) string { return braced("market", kind) + ":prices" }

// Sell moves gear from its owner to the market.
func (s Shop) Sell(ctx context.Context, order string, o Offer) error {
	if o.Price < 1 {
		return errors.New("a price must be positive")
	} else if len(o.State) > maxState {
		return fmt.Errorf("the market takes a state of at most %d bytes", maxState)
	}
	if err := s.noteElsewhere(ctx, order, offered(o.Seller), fmt.Sprintf("%q %q", o.Kind, o.ID)); err != nil {
		return err
	}
	return explain(s.Store.Transfer(ctx, client.NewTransferWithID(tag(o.Seller), "order:"+order).
		MoveField(gear(o.Seller), goods(o.Kind), o.ID, o.State).
		Do("HSET", terms(o.Kind), o.ID, o.terms()).
		Do("ZADD", prices(o.Kind), strconv.FormatInt(o.Price, 10), o.ID)), ErrNotOwned)
}

// Offers returns the ten cheapest of a kind.
func (s Shop) Offers(ctx context.Context, kind string) ([]Offer, error) {
	return s.offers(ctx, kind, `local ids = redis.call('ZRANGE', KEYS[1], 0, 9)`)
}

// offers returns those that the start of a script puts in `ids`.
func (s Shop) offers(ctx context.Context, kind, choose string, args ...string) (offers []Offer, err error) {
	const describe = `
local offers = {}
for _, id in ipairs(ids) do
  local terms = redis.call('HGET', KEYS[2], id)
  if terms then table.insert(offers, {id, terms, redis.call('HGET', KEYS[3], id)}) end
end
return offers`
	reply, err := s.Store.EvalRO(ctx, choose+describe, []string{prices(kind), terms(kind), goods(kind)}, args...)
	if err != nil {
		return nil, err
	}
	for _, item := range reply.Items() {
		parts := item.Items()
		price, seller, _ := strings.Cut(parts[1].String(), " ")
		o := Offer{Gear: Gear{kind, parts[0].String(), parts[2].String()}, Seller: seller}
		if o.Price, err = strconv.ParseInt(price, 10, 64); err != nil {
			return nil, err
		}
		offers = append(offers, o)
	}
	return offers, nil
}

// offersOf returns all that a player has on sale.
func (s Shop) offersOf(ctx context.Context, player string) (all []Offer, _ error) {
	listings, err := s.Store.SMembers(ctx, offered(player))
	if err != nil {
		return nil, err
	}
	for _, listing := range listings {
		var kind, id string
		if _, err := fmt.Sscanf(listing, "%q %q", &kind, &id); err != nil {
			return nil, err
		}
		offers, err := s.offers(ctx, kind, `local ids = ARGV`, id)
		if err != nil {
			return nil, err
		} else if len(offers) > 0 && offers[0].Seller == player {
			all = append(all, offers[0])
		}
	}
	return all, nil
}

// BuyOffer gives the buyer the gear, pays the seller and takes the fee: all of that, or none.
func (s Shop) BuyOffer(ctx context.Context, order, buyer string, o Offer) error {
	if buyer == o.Seller {
		return s.Withdraw(ctx, order, o)
	}
	return explain(s.Store.Transfer(ctx, takeOffer(order, buyer, o).
		Give(wallet(buyer), wallet(o.Seller), o.Price).
		Spend(wallet(buyer), o.Fee()).
		XAdd(ledger(buyer), line(-o.Price-o.Fee(), "bought "+o.ID)...).
		XAdd(ledger(o.Seller), line(o.Price, "sold "+o.ID)...)),
		ErrOfferGone, ErrOfferGone, ErrOfferGone, ErrOfferGone, ErrTooPoor, ErrTooPoor)
}

// Withdraw gives a seller their gear back, unless it has been sold.
func (s Shop) Withdraw(ctx context.Context, order string, o Offer) error {
	return explain(s.Store.Transfer(ctx, takeOffer(order, o.Seller, o)), ErrOfferGone, ErrOfferGone)
}

// takeOffer starts a Transfer of four steps, which is refused unless the offer still has the terms that the player saw.
func takeOffer(order, player string, o Offer) *client.Transfer {
	return client.NewTransferWithID(tag(player), "order:"+order).
		Require(client.Field(terms(o.Kind), o.ID).Is(o.terms())).
		MoveField(goods(o.Kind), gear(player), o.ID, o.State).
		Do("HDEL", terms(o.Kind), o.ID).
		Do("ZREM", prices(o.Kind), o.ID)
}
