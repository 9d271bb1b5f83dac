package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestNoOrderMakesOrLosesGoods(t *testing.T) {
	shop, ctx := smallShop(t), clustertest.Context(t)

	t.Run("a price below 0 is refused, and one of 0 is not", func(t *testing.T) {
		_, pulled := shop.Pull(ctx, "1", "ann", Banner{"summer", -200, "slime", "dragon", 3, 90})
		for _, err := range []error{pulled, shop.Buy(ctx, "2", "ann", Item{"sword", -200}), shop.Rent(ctx, "3", "ann", Item{"horse", -200}, time.Hour)} {
			if !errors.Is(err, client.ErrInvalid) {
				t.Errorf("got %v", err)
			}
		}
		must(t, shop.Buy(ctx, "4", "ann", Item{"sword", 0}))
		expect[int64](t, 0, nil)(shop.Coins(ctx, "ann"))
		expect[int64](t, 1, nil)(shop.Owned(ctx, "ann", Item{Name: "sword"}))
	})

	t.Run("a second rental follows the first", func(t *testing.T) {
		horse := Item{"horse", 1}
		must(t, shop.Credit(ctx, "bob", "bob", 10))
		must(t, shop.Rent(ctx, "1", "bob", horse, 720*time.Hour))
		for range 2 {
			must(t, shop.Rent(ctx, "2", "bob", horse, time.Hour))
		}
		if shop.Rent(ctx, "3", "bob", horse, -time.Hour) == nil {
			t.Error("a term below 0 is sold")
		}
		if left, err := shop.Redis.HTTL(ctx, rentals("bob"), "horse").Result(); err != nil || (left[0]+1800)/3600 != 721 {
			t.Errorf("%v seconds are left (%v), want 721 hours", left, err)
		}
	})

	t.Run("what is in a hand is not traded", func(t *testing.T) {
		sword := Item{"sword", 1}
		must(t, errors.Join(shop.Credit(ctx, "cy", "cy", 1), shop.Credit(ctx, "di", "di", 1)))
		must(t, errors.Join(shop.Buy(ctx, "1", "cy", sword), shop.Equip(ctx, "cy", sword)))
		if err := shop.Trade(ctx, "1", "di", "cy", sword); err != ErrEquipped {
			t.Fatalf("got %v", err)
		}
		must(t, errors.Join(shop.Unequip(ctx, "cy"), shop.Trade(ctx, "2", "di", "cy", sword)))
		expect[int64](t, 1, nil)(shop.Owned(ctx, "di", sword))
	})

	t.Run("a banner with no pity goes by its chance", func(t *testing.T) {
		expect(t, "slime", nil)(shop.Pull(ctx, "1", "ed", Banner{Name: "plain", Common: "slime", Rare: "dragon"}))
	})

	t.Run("a pull cannot have a gift's order number", func(t *testing.T) {
		must(t, errors.Join(shop.Credit(ctx, "flo", "flo", 5), shop.Gift(ctx, "1", "flo", "ed", 1)))
		expect(t, "", client.ErrIDReused)(shop.Pull(ctx, "1", "flo", Banner{"summer", 1, "slime", "dragon", 3, 90}))
	})

	t.Run("full takings make nobody too poor", func(t *testing.T) {
		planet := Item{"planet", 5e18}
		must(t, errors.Join(shop.OpenDrop(ctx, planet, 5), shop.Credit(ctx, "gil", "gil", 6e18), shop.Credit(ctx, "hal", "hal", 6e18)))
		must(t, shop.BuyDrop(ctx, "1", "gil", planet))
		if err := shop.BuyDrop(ctx, "1", "hal", planet); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "no room") {
			t.Errorf("got %v", err)
		}
	})

	t.Run("whatever the market takes can be bought", func(t *testing.T) {
		buyer := strings.Repeat("b", 700)
		must(t, shop.Credit(ctx, "buyer", buyer, 1000))
		for i, o := range []Offer{
			{Gear{"binary", "b1", "\x08\x96\x01"}, "ivy", 100},
			{Gear{"name", "n1", "level 9"}, "ドラゴン スレイヤー"[:17], 100},
			{Gear{"large", strings.Repeat("l", 700), strings.Repeat("x", maxState)}, strings.Repeat("s", 700), 100},
		} {
			must(t, shop.Redis.HSet(ctx, gear(o.Seller), o.ID, o.State).Err())
			must(t, shop.Sell(ctx, "1", o))
			offers, err := shop.Offers(ctx, o.Kind)
			if err != nil || len(offers) != 1 || offers[0] != o {
				t.Fatalf("the market has %.60q (%v)", fmt.Sprint(offers), err)
			}
			must(t, shop.BuyOffer(ctx, fmt.Sprint(i), buyer, offers[0]))
			expect(t, o.State, nil)(shop.Store.HGet(ctx, gear(buyer), o.ID))
		}
	})

	t.Run("a ledger's line may repeat a field", func(t *testing.T) {
		_, err := shop.Store.Commit(ctx, client.NewTxn().XAdd(ledger("kit"), "item", "sword", "item", "shield"))
		must(t, err)
		if lines, err := shop.History(ctx, "kit", 1); err != nil || fmt.Sprint(lines[0].Pairs) != "[item sword item shield]" {
			t.Errorf("it has %v (%v)", lines, err)
		}
	})

	t.Run("a mailbox is read and cleared at once", func(t *testing.T) {
		mail := tag("jo") + ":mail"
		replies, err := shop.Store.Commit(ctx, client.NewTxn().HSet(mail, "sword", "1").HSet(mail, "potion", "3").Do("HGETALL", mail).Del(mail))
		must(t, err)
		if gifts := replies[2].Fields(); len(gifts) != 2 || gifts["potion"].Int() != 3 || replies[3].Fields() != nil {
			t.Errorf("it had %v", gifts)
		}
	})
}

func TestAForgottenPlayerLeavesBoardsAndMarkets(t *testing.T) {
	shop, ctx := smallShop(t), clustertest.Context(t)
	for _, player := range []string{"cleric", "bard"} {
		must(t, shop.Redis.HSet(ctx, gear(player), player+"'s lute", "tuned").Err())
		must(t, shop.Sell(ctx, "1", Offer{Gear{"lute", player + "'s lute", "tuned"}, player, 10}))
		must(t, shop.Score(ctx, "9", "m1", player, 25))
	}
	records, err := shop.Export(ctx, "cleric")
	if all := fmt.Sprint(records); err != nil || !strings.Contains(all, "[25 cleric]") || !strings.Contains(all, "tuned") || strings.Contains(all, "bard") {
		t.Errorf("the export has %s (%v)", all, err)
	}
	must(t, shop.Forget(ctx, "cleric"))
	must(t, shop.Score(ctx, "9", "m1", "cleric", 25))
	if records, err = shop.Export(ctx, "cleric"); len(records) > 0 || err != nil {
		t.Errorf("a repeat has brought back %v (%v)", records, err)
	}
	top, ranking := shop.TopTen(ctx, "9")
	offers, err := shop.Offers(ctx, "lute")
	if left := fmt.Sprint(top, offers); ranking != nil || err != nil || len(top) != 1 || len(offers) != 1 || strings.Contains(left, "cleric") {
		t.Errorf("the shop still has %s (%v, %v)", left, ranking, err)
	}
}

func TestGiftsAreWatchedThroughASplit(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	ctx := clustertest.Context(t)
	shop, err := Open(ctx, c.NodeAddrs())
	must(t, err)
	defer shop.Close()
	cursors, err := shop.Store.Cursors(ctx, client.Newest)
	must(t, err)
	must(t, c.Admin().Configure(ctx, control.SettingsRequest{Chains: new(3)}))
	_, err = c.Await(ctx, func(s *control.Status) bool { return len(s.Chains) == 3 && s.Reshaped() })
	must(t, errors.Join(err, shop.Credit(ctx, "r1", "bard", 1000)))

	for round := range 2 { // The second goes on from the cursors of the first.
		const gifts = 20
		for i := range gifts {
			must(t, shop.Gift(ctx, fmt.Sprint(round, "-", i), "bard", fmt.Sprint("friend", i), 10))
		}
		seen := map[string]bool{}
		watching, stop := context.WithCancel(ctx)
		err := shop.WatchGifts(watching, &cursors, 1, func(order string, _ int64) {
			if seen[order] || !strings.HasPrefix(order, fmt.Sprint(round)) {
				t.Errorf("%s is reported again", order)
			}
			if seen[order] = true; len(seen) == gifts {
				stop()
			}
		})
		if stop(); !errors.Is(err, context.Canceled) {
			t.Fatalf("after %d gifts: %v", len(seen), err)
		}
	}
}
