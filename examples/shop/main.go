// Shop is a small game shop on Picket: wallets, purchases and a limited drop.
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
	"time"

	"github.com/tallow-arcade/picket/client"
)

func main() {
	addr := flag.String("addr", "127.0.0.1:7000", "the address of any node")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	store, err := client.Dial(ctx, []string{*addr}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	if err := openingDay(ctx, Shop{store}, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// openingDay has four players each buy a sword, and then go for one of two crowns.
func openingDay(ctx context.Context, shop Shop, out io.Writer) error {
	sword, crown := Item{"sword", 300}, Item{"crown", 500}
	if err := shop.OpenDrop(ctx, crown, 2); err != nil {
		return err
	}
	for _, player := range []struct {
		name  string
		coins int64
	}{{"archer", 1000}, {"bard", 400}, {"cleric", 900}, {"druid", 2000}} {
		name := player.name
		if err := shop.Credit(ctx, name+"-1", name, player.coins); err != nil {
			return err
		}
		if err := shop.Buy(ctx, name+"-1", name, sword); err != nil {
			return err
		}
		result := "got a crown"
		if err := shop.BuyDrop(ctx, name+"-2", name, crown); errors.Is(err, ErrTooPoor) || errors.Is(err, ErrSoldOut) {
			result = "no crown: " + err.Error()
		} else if err != nil {
			return err
		}
		coins, err := shop.Coins(ctx, name)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%-6s %4d coins left, %s\n", name, coins, result)
	}
	return shop.Settle(ctx, crown)
}
