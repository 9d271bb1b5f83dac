package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

const (
	sellOutUnits = 100
	sellOutPrice = 500
	// One claimant in richEvery can pay, so that the sale lasts through a failover, and most claims are refused.
	richEvery     = 40
	sellOutClaims = 2 * sellOutUnits * richEvery
)

var sellOut = Drill{
	Name:    "sell-out",
	Summary: "A drop of 100 takes 50,000 TRANSFERs a minute while its chain's head is killed, and sells exactly 100",
	rate:    500,
	script: func(r *run) {
		store, err := client.Dial(r.ctx, r.cluster.NodeAddrs(), client.Options{})
		r.must(err)
		r.onClose(store.Close)
		// A claim that starts at the drop takes a unit, which goes back unless the player can pay.
		r.sell(store, "crown", "Starting at the drop", func(drop, _ string) string { return drop })
		r.settle()
		// One that starts at the player takes the coins, which go back unless a unit is left.
		r.sell(store, "cape", "Starting at the player", func(_, player string) string { return player })
	},
}

func (r *run) sell(store *client.Client, item, title string, home func(drop, player string) string) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	drop := "{drop:" + item + "}"
	player := func(n int) string { return fmt.Sprintf("{%s:%d}", item, n) }
	commit := func(t *client.Txn) {
		_, err := store.Commit(ctx, t)
		r.must(err)
	}
	commit(client.NewTxn().HIncrBy(drop+":stock", item, sellOutUnits))
	for n := 0; n < sellOutClaims; n += richEvery {
		commit(client.NewTxn().IncrBy(player(n)+":wallet", sellOutPrice))
	}

	head := r.membersOf(drop)[0]
	results, took := make([]error, sellOutClaims), make([]time.Duration, sellOutClaims)
	var claiming sync.WaitGroup
	began := time.Now()
	claiming.Go(func() {
		for n := range sellOutClaims {
			due := began.Add(time.Duration(float64(n) / claimsPerSecond * float64(time.Second)))
			time.Sleep(time.Until(due))
			claiming.Go(func() {
				results[n] = store.Transfer(ctx, client.NewTransfer(home(drop, player(n))).
					GiveField(drop+":stock", player(n)+":inventory", item, 1).
					Give(player(n)+":wallet", drop+":takings", sellOutPrice))
				took[n] = time.Since(due)
			})
		}
	})
	const killAfter = 2 * time.Second
	r.wait(killAfter)
	r.kill(head)
	claiming.Wait()
	lasted := time.Since(began)
	r.start(head)

	read := func(n int64, err error) int64 {
		r.must(err)
		return n
	}
	sold, calm, all := 0, newLatencies(), newLatencies()
	honest := r.claim(history.Conserved, "a claimant who was told so has paid and has the item, and any other has neither")
	for n, err := range results {
		coins := int64(0)
		if n%richEvery == 0 {
			coins = sellOutPrice
		}
		has, left := read(store.HGetInt(ctx, player(n)+":inventory", item)), read(store.GetInt(ctx, player(n)+":wallet"))
		honest.Case(err == nil && has == 1 && left == coins-sellOutPrice && left == 0 || errors.Is(err, client.ErrRefused) && has == 0 && left == coins,
			"%s was told %v, and has %d of the item and %d coins", player(n), err, has, left)
		sold += int(has)
		if all.add(took[n], 1); float64(n) < claimsPerSecond*killAfter.Seconds()*0.9 && n%richEvery == 0 {
			calm.add(took[n], 1)
		}
	}
	stock, takings := read(store.HGetInt(ctx, drop+":stock", item)), read(store.GetInt(ctx, drop+":takings"))
	r.claim(history.Conserved, "a drop of %d sells exactly that many", sellOutUnits).
		Case(sold == sellOutUnits && stock == 0 && takings == sellOutUnits*sellOutPrice, "%s: %d sold, %d left, %d coins taken", item, sold, stock, takings)
	r.figure(title, "%d sold of %d claims at %.0f a minute; a sale before the kill took %.1f ms at the median; the slowest claim took %.0f ms",
		sold, sellOutClaims, sellOutClaims/lasted.Minutes(), calm.ms(50), all.ms(100))
}
