package test

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

const (
	scriptedPurchase = `
local price = tonumber(ARGV[1])
if tonumber(redis.call('GET', KEYS[1]) or 0) < price then return redis.error_reply('REFUSED too little gold') end
redis.call('HINCRBY', KEYS[2], ARGV[2], 1)
return redis.call('DECRBY', KEYS[1], price)`
	// movingPrice cannot be a plain TXN: each step depends on the value.
	movingPrice = `
local price = tonumber(redis.call('GET', KEYS[1]) or 100)
price = 100 + (price * 31 + 7) % 900
redis.call('SET', KEYS[1], price)
return price`
)

// BenchmarkScripts gives the figures of journal/scripts.md. Use -benchtime 100000x.
func BenchmarkScripts(b *testing.B) {
	const players, callers = 1000, 256
	c, ctx := clustertest.Start(b, cluster.Config{}), context.Background()
	store, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: c.NodeAddrs(), DisableCache: true})
	must(b, err)
	defer store.Close()
	shas := map[string]string{}
	for _, node := range store.Nodes() {
		for _, source := range []string{scriptedPurchase, movingPrice} {
			shas[source], err = node.Do(ctx, node.B().ScriptLoad().Script(source).Build()).ToString()
			must(b, err)
		}
	}
	for n := range players {
		must(b, store.Do(ctx, store.B().Set().Key(player(n)+":gold").Value("1000000000").Build()).Error())
	}
	for _, load := range []struct {
		name, steps string
		players     int
	}{
		{"txn", "5 REQUIRE GE 3 GET P:gold 4 HINCRBY P:bag sword 1 3 DECRBY P:gold 3", players},
		{"script", "7 EVALSHA " + shas[scriptedPurchase] + " 2 P:gold P:bag 3 sword", players},
		{"one-value", "4 EVALSHA " + shas[movingPrice] + " 1 P:price", 1},
	} {
		b.Run(load.name, func(b *testing.B) {
			var sent atomic.Int64
			var sending sync.WaitGroup
			before := secondsOfCPU(b, c.Nodes())
			for range callers {
				sending.Go(func() {
					for n := sent.Add(1); n <= int64(b.N); n = sent.Add(1) {
						tag := player(int(n) % load.players)
						txn := store.B().Arbitrary("TXN").Keys(tag).Args(uuid.Must(uuid.NewV7()).String())
						if err := store.Do(ctx, txn.Args(strings.Fields(strings.ReplaceAll(load.steps, "P:", tag+":"))...).Build()).Error(); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			sending.Wait()
			b.ReportMetric(1e6*(secondsOfCPU(b, c.Nodes())-before)/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
		})
	}
}

func secondsOfCPU(t testing.TB, processes []*cluster.Process) (seconds float64) {
	const ticksPerSecond, user, system = 100, 13, 14
	for _, p := range processes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID()))
		must(t, err)
		for _, field := range strings.Fields(string(stat))[user : system+1] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / ticksPerSecond
		}
	}
	return seconds
}
