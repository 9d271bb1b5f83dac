package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestTransfers(t *testing.T) {
	t.Parallel()
	const chains = 8
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: chains, Replicas: 2}})
	ctx, store := clustertest.Context(t), dial(t, c)
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer stock.Close()

	// The two players' chains have no node in common.
	ann, bob := player(0), ""
	home, err := c.Members(ctx, ann)
	must(t, err)
	var away []*cluster.Process
	for n := 1; bob == ""; n++ {
		away, err = c.Members(ctx, player(n))
		must(t, err)
		if away[0] != home[0] && away[0] != home[1] && away[1] != home[0] && away[1] != home[1] {
			bob = player(n)
		} else if n > 100*chains {
			t.Fatal("every chain shares a node with the first")
		}
	}
	must(t, stock.Set(ctx, ann+"coins", 100, 0).Err())
	must(t, stock.HSet(ctx, bob+"items", "sword", 1).Err())
	expectCoins := func(t *testing.T, player string, want int64) {
		t.Helper()
		if coins, err := store.GetInt(ctx, player+"coins"); coins != want || err != nil {
			t.Errorf("%s has %d coins (%v), want %d", player, coins, err, want)
		}
	}

	t.Run("a stock client swaps once", func(t *testing.T) {
		for range 2 {
			eventually(t, func(ctx context.Context) error {
				reply, err := stock.Do(ctx, "TRANSFER", ann, "swap", 4, "GIVE", ann+"coins", bob+"coins", 30, 5, "HGIVE", bob+"items", ann+"items", "sword", 1).Text()
				if err == nil && reply != "DONE" {
					t.Errorf("got %q", reply)
				}
				return err
			})
			expectCoins(t, ann, 70)
			expectCoins(t, bob, 30)
			if swords := stock.HGet(ctx, ann+"items", "sword").Val(); swords != "1" {
				t.Errorf("the buyer has %q swords", swords)
			}
		}
	})

	t.Run("a refusal comes after the refund", func(t *testing.T) {
		swap := client.NewTransfer(ann).Give(ann+"coins", bob+"coins", 30).GiveField(bob+"items", ann+"items", "sword", 1)
		if refusal, ok := errors.AsType[*client.RefusedError](store.Transfer(ctx, swap)); !ok || refusal.Step != 1 {
			t.Errorf("got %v", refusal)
		}
		expectCoins(t, ann, 70)
		expectCoins(t, bob, 30)
		if err := store.Outcome(ctx, ann, swap.ID()); !errors.Is(err, client.ErrRefused) {
			t.Errorf("asked later: %v", err)
		}
		if err := store.Outcome(ctx, ann, "never sent"); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("an unknown ID: %v", err)
		}
	})

	t.Run("a sale has paid everyone, or refunded all, when it is answered", func(t *testing.T) {
		const buyer, seller, house, smith = "{buyer}", "{seller}", "{house}", "{smith}"
		must(t, stock.Set(ctx, buyer+"coins", 150, 0).Err())
		must(t, stock.HSet(ctx, seller+"items", "sw-77", "level 9").Err())
		sale := func(id, state string) *client.Transfer {
			return client.NewTransferWithID(buyer, id).Give(buyer+"coins", seller+"coins", 80).MoveField(seller+"items", buyer+"items", "sw-77", state).
				Spend(buyer+"coins", 10).Give(buyer+"coins", house+"coins", 7).Give(buyer+"coins", smith+"coins", 3)
		}
		if refusal, ok := errors.AsType[*client.RefusedError](store.Transfer(ctx, sale("stale", "level 10"))); !ok || refusal.Step != 1 {
			t.Errorf("got %v", refusal)
		}
		expectCoins(t, buyer, 150)
		for range 2 {
			must(t, store.Transfer(ctx, sale("sale", "level 9")))
			for who, coins := range map[string]int64{buyer: 50, seller: 80, house: 7, smith: 3} {
				expectCoins(t, who, coins)
			}
		}
		if state := stock.HGet(ctx, buyer+"items", "sw-77").Val(); state != "level 9" {
			t.Errorf("the buyer has %q", state)
		}
		if refusal, ok := errors.AsType[*client.RefusedError](store.Transfer(ctx, sale("poor", "level 9"))); !ok || refusal.Key != buyer+"coins" || refusal.Found != "50" {
			t.Errorf("got %#v", refusal)
		}
	})

	t.Run("claims that come together keep to a limit at home", func(t *testing.T) {
		const fan, drop, limit = "{fan}", "{hats}", 2
		must(t, stock.Set(ctx, fan+"coins", 100, 0).Err())
		must(t, stock.HSet(ctx, drop+"stock", "hat", 100).Err())
		var claims sync.WaitGroup
		for range 12 {
			claims.Go(func() {
				claim := client.NewTransfer(fan).Require(client.Field(fan+"items", "hat").AtMost(limit-1)).
					Give(fan+"coins", drop+"coins", 5).GiveField(drop+"stock", fan+"items", "hat", 1)
				if err := store.Transfer(ctx, claim); err != nil && !errors.Is(err, client.ErrRefused) {
					t.Error(err)
				}
			})
		}
		claims.Wait()
		if hats, err := stock.HGet(ctx, fan+"items", "hat").Int(); hats != limit {
			t.Errorf("the player has %d hats: %v", hats, err)
		}
		expectCoins(t, fan, 100-5*limit)
	})

	t.Run("a client cannot forge a delivery", func(t *testing.T) {
		const serial = "12345678"
		err := direct(c, away[0]).Do(ctx, "DELIVER", 0, serial, serial, ann, "forged", 4, "GIVE", ann+"coins", bob+"coins", 1).Err()
		if err == nil || !strings.HasPrefix(err.Error(), "NOPERM") {
			t.Errorf("got %v", err)
		}
	})

	t.Run("it outlasts the other chain's outage and its own head", func(t *testing.T) {
		for _, p := range away {
			p.Kill()
		}
		gift := client.NewTransfer(ann).Give(ann+"coins", bob+"coins", 5)
		must(t, store.StartTransfer(ctx, gift))
		expectCoins(t, ann, 65)
		err := direct(c, home[0]).Do(ctx, "TRANSFER", ann, gift.ID(), 4, "GIVE", ann+"coins", bob+"coins", 5).Err()
		if err == nil || !strings.HasPrefix(err.Error(), "INDOUBT") {
			t.Errorf("a caller who waits gets %v", err)
		}
		if err := store.Outcome(ctx, ann, gift.ID()); !errors.Is(err, client.ErrPending) {
			t.Errorf("one who asks gets %v", err)
		}
		eventually(t, func(context.Context) error {
			response, err := http.Get("http://" + view.NodeAdminPort.At(home[0].Addr) + "/metrics")
			must(t, err)
			defer response.Body.Close()
			if metrics, _ := io.ReadAll(response.Body); !strings.Contains(string(metrics), "\npicket_transfers_pending 1\n") {
				return fmt.Errorf("the head does not count it:\n%s", metrics)
			}
			return nil
		})

		home[0].Kill()
		for _, p := range away {
			must(t, p.Start())
		}
		eventually(t, func(ctx context.Context) error { return store.Outcome(ctx, ann, gift.ID()) })
		expectCoins(t, ann, 65)
		expectCoins(t, bob, 35)
	})
}
