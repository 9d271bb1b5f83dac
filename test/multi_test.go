package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// Each stock client funds a wallet with 1,000 coins in a MULTI. Under a WATCH, it then takes 300 and adds a line to
// a stream. The first time, the wallet is changed and changed back meanwhile. It reports its tries, the wallet and the stream.
//
//ci:long
func TestStockClientsUseMultiWatchAndStreams(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	for name, buy := range map[string]func(t *testing.T, mode, addr, player string) string{
		"go-redis2":  watchWithGoRedis(2),
		"go-redis3":  watchWithGoRedis(3),
		"rueidis":    watchWithRueidis,
		"redis-py":   watchWithScript("/usr/bin/python3", "clients/multi.py"),
		"ioredis":    watchWithScript("node", "clients/multi.js", "ioredis"),
		"node-redis": watchWithScript("node", "clients/multi.js", "node-redis"),
	} {
		for _, mode := range []string{"cluster", "single"} {
			t.Run(name+" "+mode, func(t *testing.T) {
				player, want := "{"+name+"-"+mode+"}", "2 700 1 -300"
				if name == "ioredis" { // Its WATCH is refused, so it pays with none.
					want = "0 700 1 -300"
				}
				members, err := c.Members(clustertest.Context(t), player)
				must(t, err)
				if got := strings.TrimSpace(buy(t, mode, members[1].Addr, player)); got != want { // It is not the head.
					t.Errorf("got %q, want %q", got, want)
				}
				expectOnEveryReplica(t, c, player+":wallet", "700")
			})
		}
	}

	for _, mode := range []string{"cluster", "single"} {
		t.Run("glide "+mode+" gets no WATCH", func(t *testing.T) {
			said := watchWithScript("node", "clients/nowatch.js")(t, mode, c.NodeAddrs()[0], "glide-"+mode)
			if !strings.Contains(said, "use a TXN") || !strings.Contains(said, "a WATCH on this connection has failed") {
				t.Errorf("its WATCH and EXEC got %q", said)
			}
		})
	}

	t.Run("a new head aborts", func(t *testing.T) {
		ctx := clustertest.Context(t)
		members, err := c.Members(ctx, "wallet")
		must(t, err)
		store := redis.NewClient(&redis.Options{Addr: members[2].Addr, MaxRetries: -1})
		defer store.Close()
		pay := func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, "wallet").Err() })
			return err
		}
		err = store.Watch(ctx, func(tx *redis.Tx) error {
			members[0].Kill()
			awaitRemoval(t, c, members[0])
			eventually(t, func(ctx context.Context) error { return store.Set(ctx, "{wallet}:other", 1, 0).Err() })
			return pay(tx)
		}, "wallet")
		if err != redis.TxFailedErr {
			t.Errorf("got %v, want an abort", err)
		}
		must(t, store.Watch(ctx, pay, "wallet"))
		if got := store.Get(ctx, "wallet").Val(); got != "1" {
			t.Errorf("the wallet has %q", got)
		}
	})
}

func watchWithScript(program string, args ...string) func(*testing.T, string, string, string) string {
	return func(t *testing.T, mode, addr, player string) string {
		host, port, _ := net.SplitHostPort(addr)
		return run(t, program, slices.Concat(args, []string{mode, host, port, player})...)
	}
}

func watchWithGoRedis(protocol int) func(*testing.T, string, string, string) string {
	return func(t *testing.T, mode, addr, player string) string {
		ctx, wallet, ledger := clustertest.Context(t), player+":wallet", player+":ledger"
		store := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: mode == "cluster", Protocol: protocol})
		defer store.Close()
		_, err := store.TxPipelined(ctx, func(p redis.Pipeliner) error {
			p.Set(ctx, wallet, 1000, 0)
			return p.IncrBy(ctx, wallet, 0).Err()
		})
		must(t, err)
		tries := 0
		for err = redis.TxFailedErr; errors.Is(err, redis.TxFailedErr) && tries < 5; {
			err = store.Watch(ctx, func(tx *redis.Tx) error {
				coins, err := tx.Get(ctx, wallet).Int()
				must(t, err)
				if tries++; tries == 1 {
					must(t, errors.Join(store.Incr(ctx, wallet).Err(), store.Decr(ctx, wallet).Err()))
				}
				_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
					p.Set(ctx, wallet, coins-300, 0)
					return p.XAdd(ctx, &redis.XAddArgs{Stream: ledger, MaxLen: 1000, Approx: true, Values: []any{"coins", -300}}).Err()
				})
				return err
			}, wallet)
		}
		must(t, err)
		lines, err := store.XRevRangeN(ctx, ledger, "+", "-", 5).Result()
		must(t, err)
		return fmt.Sprintln(tries, store.Get(ctx, wallet).Val(), store.XLen(ctx, ledger).Val(), lines[0].Values["coins"])
	}
}

func watchWithRueidis(t *testing.T, mode, addr, player string) string {
	ctx, wallet, ledger := clustertest.Context(t), player+":wallet", player+":ledger"
	store, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: mode == "single"})
	must(t, err)
	defer store.Close()
	b := store.B()
	for _, reply := range store.DoMulti(ctx, b.Multi().Build(), b.Set().Key(wallet).Value("1000").Build(), b.Exec().Build()) {
		must(t, reply.Error())
	}
	tries := 0
	for err = rueidis.Nil; rueidis.IsRedisNil(err) && tries < 5; {
		err = store.Dedicated(func(conn rueidis.DedicatedClient) error {
			must(t, conn.Do(ctx, b.Watch().Key(wallet).Build()).Error())
			coins, err := conn.Do(ctx, b.Get().Key(wallet).Build()).AsInt64()
			must(t, err)
			if tries++; tries == 1 {
				must(t, errors.Join(store.Do(ctx, b.Incr().Key(wallet).Build()).Error(), store.Do(ctx, b.Decr().Key(wallet).Build()).Error()))
			}
			return conn.DoMulti(ctx, b.Multi().Build(), b.Set().Key(wallet).Value(strconv.FormatInt(coins-300, 10)).Build(),
				b.Xadd().Key(ledger).Id("*").FieldValue().FieldValue("coins", "-300").Build(), b.Exec().Build())[3].Error()
		})
	}
	must(t, err)
	lines, err := store.Do(ctx, b.Xrevrange().Key(ledger).End("+").Start("-").Count(5).Build()).AsXRange()
	must(t, err)
	coins, err := store.Do(ctx, b.Get().Key(wallet).Build()).ToString()
	must(t, err)
	return fmt.Sprintln(tries, coins, len(lines), lines[0].FieldValues["coins"])
}
