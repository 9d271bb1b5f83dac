// Shop is a small game shop on Picket. docs/use/guide.md walks through it.
//
//	go run ./cmd/picket dev      # in one terminal
//	go run ./examples/shop       # in another
//
// Run it twice. Its receipts and orders are the same each time, so the second
// run gets the same answers and changes nothing.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
)

func main() {
	addr := flag.String("addr", "127.0.0.1:7000", "the address of any node")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	shop, err := Open(ctx, []string{*addr})
	if err != nil {
		log.Fatal(err)
	}
	defer shop.Close()
	if err := openingDay(ctx, shop, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// Open connects to the cluster that the nodes belong to.
func Open(ctx context.Context, addrs []string) (Shop, error) {
	store, err := client.Dial(ctx, addrs, client.Options{})
	if err != nil {
		return Shop{}, err
	}
	return Shop{store, redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs})}, nil
}

// Close drops the connections.
func (s Shop) Close() {
	s.Store.Close()
	s.Redis.Close()
}

// openingDay tells what became of each of a day's orders.
func openingDay(ctx context.Context, shop Shop, out io.Writer) error {
	sword, crown, horse := Item{"sword", 300}, Item{"crown", 500}, Item{"horse", 20}
	var trouble error
	tell := func(what string, err error) {
		switch {
		case err == nil:
			fmt.Fprintf(out, "%-42s ok\n", what)
		case slices.Contains([]error{ErrTooPoor, ErrSoldOut, ErrHeld, ErrNotOwned, ErrTooSoon, ErrReceiptUsed}, err):
			fmt.Fprintf(out, "%-42s no: %v\n", what, err)
		case trouble == nil:
			trouble = fmt.Errorf("%s: %w", what, err)
		}
	}
	tell("archer pays for 1000 coins", shop.Credit(ctx, "r1", "archer", 1000))
	tell("bard shows the same receipt", shop.Credit(ctx, "r1", "bard", 1000))
	tell("bard pays for 900 coins", shop.Credit(ctx, "r2", "bard", 900))
	tell("archer buys a sword", shop.Buy(ctx, "o1", "archer", sword))
	tell("archer claims the daily reward", shop.ClaimDaily(ctx, "o2", "archer"))
	tell("archer claims it again", shop.ClaimDaily(ctx, "o3", "archer"))
	tell("archer rents a horse for an hour", shop.Rent(ctx, "o4", "archer", horse, time.Hour))
	tell("one crown goes on sale", shop.OpenDrop(ctx, crown, 1))
	tell("archer goes for the crown", shop.BuyDrop(ctx, "o5", "archer", crown))
	tell("bard goes for the crown", shop.BuyDrop(ctx, "o6", "bard", crown))
	tell("bard buys archer's sword for 250", shop.Trade(ctx, "o7", "bard", "archer", Item{"sword", 250}))
	tell("bard draws it", shop.Equip(ctx, "bard", sword))
	tell("bard gives archer 600 coins", shop.Gift(ctx, "o8", "bard", "archer", 600))
	if trouble != nil {
		return trouble
	}
	return backOffice(ctx, shop, out)
}

// backOffice shows what support and the fraud team can see.
func backOffice(ctx context.Context, shop Shop, out io.Writer) error {
	lines, err := shop.History(ctx, "archer", 10)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "\narcher's ledger, newest first:")
	for _, line := range lines {
		fmt.Fprintf(out, "%6s  %s\n", line.Fields["coins"], line.Fields["what"])
	}

	cursors, err := shop.Store.Cursors(ctx, client.Oldest)
	if err != nil {
		return err
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	if err := shop.WatchGifts(watching, &cursors, 500, func(order string, coins int64) {
		fmt.Fprintf(out, "\nthe feed shows a large gift: %d coins, in order %s\n", coins, order)
		stop()
	}); !errors.Is(err, context.Canceled) {
		return err
	}

	// A visitor's orders need new IDs on each run, since the erased ones stay spent.
	if err := shop.ClaimDaily(ctx, client.NewTxn().ID(), "cleric"); err != nil {
		return err
	}
	before, err := shop.Export(ctx, "cleric")
	if err != nil {
		return err
	}
	if err := shop.Forget(ctx, "cleric"); err != nil {
		return err
	}
	after, err := shop.Export(ctx, "cleric")
	fmt.Fprintf(out, "cleric asks to be forgotten: %d records before, %d after\n", len(before), len(after))
	return err
}
