package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func smallShop(t *testing.T) Shop {
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 4, Replicas: 3}})
	shop, err := Open(clustertest.Context(t), c.NodeAddrs())
	must(t, err)
	t.Cleanup(shop.Close)
	return shop
}

// expect returns a check of a call's two results.
func expect[T comparable](t *testing.T, want T, wantErr error) func(T, error) {
	return func(got T, err error) {
		t.Helper()
		if got != want || !errors.Is(err, wantErr) {
			t.Errorf("got %v and %v, want %v and %v", got, err, want, wantErr)
		}
	}
}

func TestPullsEnergyAndBoards(t *testing.T) {
	shop, ctx := smallShop(t), clustertest.Context(t)

	t.Run("a pull is drawn once, however often it is sent", func(t *testing.T) {
		banner := Banner{"spring", 10, "slime", "dragon", 50, 90}
		must(t, shop.Credit(ctx, "r1", "ann", 400))
		var dragons atomic.Int64
		var pulls sync.WaitGroup
		for order := range 40 {
			pulls.Go(func() {
				prize, err := shop.Pull(ctx, fmt.Sprint(order), "ann", banner)
				if err != nil {
					t.Error(err)
				} else if prize == "dragon" {
					dragons.Add(1)
				}
				expect(t, prize, nil)(shop.Pull(ctx, fmt.Sprint(order), "ann", banner))
				expect(t, prize, nil)(shop.Pull(ctx, fmt.Sprint(order), "ann", Banner{Name: "changed"}))
			})
		}
		pulls.Wait()
		expect(t, "", ErrTooPoor)(shop.Pull(ctx, "one more", "ann", banner))
		expect(t, dragons.Load(), nil)(shop.Owned(ctx, "ann", Item{Name: "dragon"}))
		expect(t, 40-dragons.Load(), nil)(shop.Owned(ctx, "ann", Item{Name: "slime"}))
		if dragons.Load()%40 == 0 {
			t.Error("all prizes were the same")
		}
	})

	t.Run("pity ends a run of bad luck", func(t *testing.T) {
		for order, prize := range slices.Repeat([]string{"slime", "slime", "dragon"}, 2) {
			expect(t, prize, nil)(shop.Pull(ctx, fmt.Sprint(order), "bob", Banner{"free", 0, "slime", "dragon", 0, 3}))
		}
	})

	t.Run("energy refills up to its limit, and keeps its progress", func(t *testing.T) {
		meter := Meter{Full: 10, Every: time.Hour}
		pass := func(d time.Duration) {
			must(t, shop.Redis.HIncrBy(ctx, energy("cat")[0], "since", -d.Milliseconds()).Err())
		}
		expect[int64](t, 10, nil)(shop.Energy(ctx, "cat", meter))
		expect[int64](t, 4, nil)(shop.SpendEnergy(ctx, "1", "cat", meter, 6))
		expect[int64](t, 4, nil)(shop.SpendEnergy(ctx, "1", "cat", meter, 6))
		expect[int64](t, 0, ErrTired)(shop.SpendEnergy(ctx, "2", "cat", meter, 6))
		pass(150 * time.Minute)
		expect[int64](t, 0, nil)(shop.SpendEnergy(ctx, "3", "cat", meter, 6))
		pass(40 * time.Minute)
		expect[int64](t, 1, nil)(shop.Energy(ctx, "cat", meter))
		pass(100 * time.Hour)
		expect[int64](t, 10, nil)(shop.Energy(ctx, "cat", meter))
	})

	t.Run("a match counts once for each of its players", func(t *testing.T) {
		for range 2 {
			for n := range int64(12) {
				must(t, shop.Score(ctx, "9", "m1", fmt.Sprint("p", n), n))
			}
			must(t, shop.Score(ctx, "9", "m2", "p3", 20))
		}
		text := func(members []client.Scored, err error) (string, error) { return fmt.Sprint(members), err }
		expect(t, "[{p3 23} {p11 11} {p10 10} {p9 9} {p8 8} {p7 7} {p6 6} {p5 5} {p4 4} {p2 2}]", nil)(text(shop.TopTen(ctx, "9")))
		expect[int64](t, 12, nil)(shop.Place(ctx, "9", "p0"))
		expect[int64](t, 0, client.ErrNotFound)(shop.Place(ctx, "9", "nobody"))

		_, err := shop.Store.Commit(ctx, client.NewTxn().ZAddIfHigher(board("9"), "p0", 1.5).ZAddIfHigher(board("9"), "p1", 0))
		must(t, err)
		expect(t, "[{p1 1} {p0 1.5}]", nil)(text(shop.Store.ZRange(ctx, board("9"), 0, 1)))
		expect(t, "[{p4 4} {p5 5}]", nil)(text(shop.Store.ZRangeByScore(ctx, board("9"), 3, 9, 2)))
		expect[int64](t, 1, nil)(shop.Store.ZRank(ctx, board("9"), "p0"))
		expect[int64](t, 6, nil)(shop.Store.ZCount(ctx, board("9"), 3, 9))
	})

	t.Run("a follower goes on after the last line that was read, until its client closes", func(t *testing.T) {
		must(t, shop.Credit(ctx, "r2", "dan", 100))
		lines, err := shop.Store.XRange(ctx, ledger("dan"), "", 10)
		must(t, err)
		must(t, shop.Buy(ctx, "1", "dan", Item{"hat", 30}))
		var heard []string
		err = shop.Store.XFollow(ctx, ledger("dan"), lines[0].ID, func(line client.Line) error {
			heard = append(heard, line.Fields["what"])
			if len(heard) == 1 {
				return shop.Buy(ctx, "2", "dan", Item{"cap", 30})
			}
			shop.Store.Close()
			return nil
		})
		expect(t, "[bought hat bought cap]", client.ErrClosed)(fmt.Sprint(heard), err)
	})
}
