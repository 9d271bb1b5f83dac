package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var must = clustertest.Must

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestShop(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	ctx := clustertest.Context(t)
	shop, err := Open(ctx, c.NodeAddrs())
	must(t, err)
	defer shop.Close()

	expectPlayer := func(t *testing.T, player string, item Item, wantCoins, wantOwned int64) {
		t.Helper()
		coins, err := shop.Coins(ctx, player)
		must(t, err)
		owned, err := shop.Owned(ctx, player, item)
		must(t, err)
		lines, err := shop.History(ctx, player, 100)
		must(t, err)
		booked := int64(0)
		for _, line := range lines {
			n, _ := strconv.ParseInt(line.Fields["coins"], 10, 64)
			booked += n
		}
		if booked != coins {
			t.Errorf("%s has %d coins, and a ledger that adds up to %d", player, coins, booked)
		}
		if coins != wantCoins || owned != wantOwned {
			t.Errorf("%s has %d coins and %d of %s, want %d and %d", player, coins, owned, item.Name, wantCoins, wantOwned)
		}
	}
	expectStock := func(t *testing.T, drop Item, want int64) {
		t.Helper()
		if left, err := shop.InStock(ctx, drop); left != want || err != nil {
			t.Errorf("%d in stock (%v), want %d", left, err, want)
		}
	}

	guide, err := os.ReadFile("../../docs/use/guide.md")
	must(t, err)

	t.Run("each run prints what the guide says", func(t *testing.T) {
		for range 2 {
			var out strings.Builder
			must(t, openingDay(ctx, shop, &out))
			if !strings.Contains(string(guide), "$ go run ./examples/shop\n"+out.String()+"```") {
				t.Errorf("it prints:\n%s", &out)
			}
		}
	})

	t.Run("the guide's commands get the replies that it shows", func(t *testing.T) {
		host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
		varying := regexp.MustCompile(`\d{13}(-\d+)?|\b3[56]\d\d\b`) // times, and what is left of an hour
		sessions := regexp.MustCompile("(?s)```\n(> .*?)```").FindAllStringSubmatch(string(guide), -1)
		if len(sessions) == 0 {
			t.Fatal("it has none")
		}
		for _, session := range sessions {
			var typed, want strings.Builder
			for line := range strings.Lines(session[1]) {
				if command, ok := strings.CutPrefix(line, "> "); ok {
					typed.WriteString(command)
				} else {
					want.WriteString(line)
				}
			}
			cli := exec.CommandContext(ctx, "redis-cli", "-h", host, "-p", port, "--no-raw")
			cli.Stdin = strings.NewReader(typed.String())
			out, err := cli.Output()
			must(t, err)
			got := regexp.MustCompile(`(?m)^\([\d.]+s\)\n`).ReplaceAllString(string(out), "") // how long a slow one took
			if varying.ReplaceAllString(got, "N") != varying.ReplaceAllString(want.String(), "N") {
				t.Errorf("%sgets\n%s", &typed, got)
			}
		}
	})

	t.Run("a receipt that many players present is credited to one", func(t *testing.T) {
		var credited, total atomic.Int64
		var wg sync.WaitGroup
		for n := range 20 {
			wg.Go(func() {
				player := fmt.Sprint("sharer", n)
				if err := shop.Credit(ctx, "shared", player, 100); err == nil {
					credited.Add(1)
				} else if !errors.Is(err, ErrReceiptUsed) {
					t.Error(err)
				}
				coins, err := shop.Coins(ctx, player)
				if err != nil {
					t.Error(err)
				}
				total.Add(coins)
			})
		}
		wg.Wait()
		if credited.Load() != 1 || total.Load() != 100 {
			t.Errorf("one receipt of 100 coins gave %d players %d coins", credited.Load(), total.Load())
		}
	})

	t.Run("a receipt stays its owner's, for its first amount", func(t *testing.T) {
		must(t, shop.Credit(ctx, "kept", "owner", 100))
		for player, coins := range map[string]int64{"thief": 100, "owner": 900} {
			if err := shop.Credit(ctx, "kept", player, coins); !errors.Is(err, ErrReceiptUsed) {
				t.Errorf("%s presents it for %d coins: %v", player, coins, err)
			}
		}
		must(t, shop.Credit(ctx, "kept", "owner", 100))
		expectPlayer(t, "owner", Item{}, 100, 0)
		expectPlayer(t, "thief", Item{}, 0, 0)
	})

	t.Run("an order that is retried at another price is paid once", func(t *testing.T) {
		must(t, shop.Credit(ctx, "sale", "bargainer", 1000))
		must(t, shop.OpenDrop(ctx, Item{Name: "boots"}, 5))
		for _, price := range []int64{240, 300} {
			must(t, shop.Buy(ctx, "sale-1", "bargainer", Item{"boots", price}))
			must(t, shop.BuyDrop(ctx, "sale-2", "bargainer", Item{"boots", price}))
		}
		first, again := shop.Buy(ctx, "sale-3", "bargainer", Item{"boots", 5000}), shop.Buy(ctx, "sale-3", "bargainer", Item{"boots", 1})
		if first != ErrTooPoor || again != ErrTurnedDown {
			t.Errorf("an order got %v, and then %v", first, again)
		}
		expectPlayer(t, "bargainer", Item{Name: "boots"}, 520, 2)
		if replies, err := shop.Store.TxnOutcome(ctx, tag("bargainer"), "order:sale-1"); err != nil || replies[0].Int() != 760 {
			t.Errorf("the first order's outcome is %v (%v)", replies, err)
		}
	})

	t.Run("a retried order ends as it first did", func(t *testing.T) {
		cape := Item{"cape", 100}
		must(t, shop.OpenDrop(ctx, cape, 2))
		must(t, shop.Credit(ctx, "rich", "rich", 250))
		for range 2 {
			must(t, shop.BuyDrop(ctx, "o1", "rich", cape))
			if err := shop.BuyDrop(ctx, "o2", "poor", cape); !errors.Is(err, ErrTooPoor) {
				t.Errorf("an order that its player could not pay for: %v", err)
			}
			must(t, shop.Credit(ctx, "poor", "poor", 100))
		}
		expectPlayer(t, "rich", cape, 150, 1)
		expectPlayer(t, "poor", cape, 100, 0)
		expectStock(t, cape, 1)
	})

	t.Run("a rental runs out, and a retry does not renew it", func(t *testing.T) {
		mule := Item{"mule", 10}
		must(t, shop.Credit(ctx, "rider", "rider", 10))
		must(t, shop.Rent(ctx, "mule", "rider", mule, 100*time.Millisecond))
		for rents := true; rents; time.Sleep(10 * time.Millisecond) {
			rents, err = shop.Rents(ctx, "rider", mule)
			must(t, err)
		}
		must(t, shop.Rent(ctx, "mule", "rider", mule, 100*time.Millisecond))
		if rents, err := shop.Rents(ctx, "rider", mule); rents || err != nil {
			t.Errorf("it runs again: %t, %v", rents, err)
		}
	})

	t.Run("a trade for what the seller lacks is refunded", func(t *testing.T) {
		lute := Item{"lute", 70}
		must(t, shop.Credit(ctx, "dupe", "dupe", 100))
		if err := shop.Trade(ctx, "lute", "dupe", "cheat", lute); err != ErrNotOwned {
			t.Errorf("got %v", err)
		}
		expectPlayer(t, "dupe", lute, 100, 0)
		expectPlayer(t, "cheat", lute, 0, 0)
		if err := shop.Equip(ctx, "dupe", lute); err != ErrNotOwned {
			t.Errorf("equipping it: %v", err)
		}
	})

	t.Run("a name with a brace is another player", func(t *testing.T) {
		must(t, shop.Credit(ctx, "fletcher", "fletcher", 1000))
		must(t, shop.Credit(ctx, "fletcher}x", "fletcher%7Dx", 5))
		if records, err := shop.Export(ctx, "fletcher}x"); len(records) > 0 || err != nil {
			t.Errorf("it is given %v, %v", records, err)
		}
		must(t, shop.Forget(ctx, "fletcher}x"))
		expectPlayer(t, "fletcher", Item{}, 1000, 0)
		if coins, err := shop.Store.GetInt(ctx, "{p:fletcher%7Dx}:wallet"); coins != 5 {
			t.Errorf("a name with no brace has not kept its keys: %d, %v", coins, err)
		}
	})

	t.Run("two drops in one slot both open", func(t *testing.T) {
		first, second := Item{"relic", 1}, Item{"relic0", 1}
		for n := 1; view.SlotOf([]byte(stock(second))) != view.SlotOf([]byte(stock(first))); n++ {
			second.Name = fmt.Sprint("relic", n)
		}
		must(t, shop.OpenDrop(ctx, first, 3))
		must(t, shop.OpenDrop(ctx, second, 4))
		expectStock(t, second, 4)
	})

	t.Run("a rush through a failover sells each unit once", func(t *testing.T) {
		const units, buyers = 20, 60
		gem := Item{"gem", 100}
		coins := func(buyer int) int64 { return int64(50 * (1 + buyer%3)) } // A third are too poor.
		must(t, shop.OpenDrop(ctx, gem, units))
		members, err := c.Members(ctx, stock(gem))
		must(t, err)

		var sold atomic.Int64
		var wg sync.WaitGroup
		for buyer := range buyers {
			wg.Go(func() {
				player := fmt.Sprint("buyer", buyer)
				err := errors.Join(shop.Credit(ctx, player, player, coins(buyer)), shop.BuyDrop(ctx, player, player, gem))
				switch {
				case err == nil:
					if sold.Add(1) == 1 {
						members[0].Kill()
					}
				case !errors.Is(err, ErrSoldOut) && !errors.Is(err, ErrTooPoor):
					t.Error(err)
				}
			})
		}
		wg.Wait()

		var owners int64
		for buyer := range buyers {
			player := fmt.Sprint("buyer", buyer)
			owned, err := shop.Owned(ctx, player, gem)
			must(t, err)
			expectPlayer(t, player, gem, coins(buyer)-owned*gem.Price, min(owned, 1))
			owners += owned
		}
		if owners != sold.Load() || owners != units {
			t.Errorf("%d players own a gem and %d were told so, of %d gems", owners, sold.Load(), units)
		}
		expectStock(t, gem, units-owners)
	})
}

// A chain that was restored late knows that a transfer was refused, but not at which step.
func TestARefusalWithNoStepStaysARefusal(t *testing.T) {
	if err := explain(&client.RefusedError{Step: -1}, ErrTooPoor, ErrNotOwned); !errors.Is(err, client.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAUnitThatIsHeldIsNotCalledSoldOut(t *testing.T) {
	held := &client.RefusedError{Step: 1, Reason: "HGIVE finds the goods held by transfers that may yet be refunded"}
	if err := explain(held, ErrTooPoor, ErrSoldOut); err != ErrHeld {
		t.Errorf("got %v", err)
	}
}
