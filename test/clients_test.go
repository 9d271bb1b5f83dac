package test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// Each stock client funds a wallet with 1,000 coins, buys a sword for 300,
// sends that request again, and reads the wallet and the sword from a replica.
func TestStockClients(t *testing.T) {
	t.Parallel()
	const want = "OK 700 1 OK 700 1 700 1"
	// With seven nodes, some that a client knows are not in the key's chain.
	c := clustertest.Start(t, cluster.Config{Nodes: 7})
	for name, buy := range map[string]func(*testing.T, *cluster.Cluster, string) string{
		"redis-cli":      buyWithRedisCLI,
		"go-redis RESP2": buyWithGoRedis(2),
		"go-redis RESP3": buyWithGoRedis(3),
		"rueidis":        buyWithRueidis,
		"redis-py":       buyWithScript("/usr/bin/python3", "clients/buy.py"),
		"ioredis":        buyWithScript("node", "clients/buy.js"),
	} {
		t.Run(name, func(t *testing.T) {
			player := "{" + strings.ReplaceAll(name, " ", "-") + "}"
			if got := strings.Join(strings.Fields(buy(t, c, player)), " "); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			expectOnEveryReplica(t, c, player+":wallet", "700")
		})
	}
}

func purchase(player string) []string {
	return strings.Fields(strings.ReplaceAll(
		"TXN P order-1  5 REQUIRE GE 300 GET P:wallet  3 DECRBY P:wallet 300  4 HINCRBY P:inventory sword 1", "P", player))
}

func buyWithRedisCLI(t *testing.T, c *cluster.Cluster, player string) string {
	cli := func(node *cluster.Process, words ...string) string {
		host, port, _ := net.SplitHostPort(node.Addr)
		return run(t, "redis-cli", slices.Concat([]string{"-c", "-h", host, "-p", port}, words)...)
	}
	members, err := c.Members(clustertest.Context(t), player)
	must(t, err)
	nodes, tail := c.Nodes(), members[len(members)-1]
	cli(nodes[0], "SET", player+":wallet", "1000")
	return cli(nodes[1], purchase(player)...) + cli(nodes[2], purchase(player)...) +
		cli(tail, "GET", player+":wallet") + cli(tail, "HGET", player+":inventory", "sword")
}

func buyWithGoRedis(protocol int) func(*testing.T, *cluster.Cluster, string) string {
	return func(t *testing.T, c *cluster.Cluster, player string) (out string) {
		ctx := clustertest.Context(t)
		store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()[:1], ReadOnly: true, Protocol: protocol})
		defer store.Close()
		must(t, store.Set(ctx, player+":wallet", 1000, 0).Err())
		var words []any
		for _, word := range purchase(player) {
			words = append(words, word)
		}
		for range 2 {
			replies, err := store.Do(ctx, words...).Slice()
			must(t, err)
			out += fmt.Sprintln(replies...)
		}
		replica, err := store.SlaveForKey(ctx, player)
		must(t, err)
		if head, _ := store.MasterForKey(ctx, player); head == replica {
			t.Error("go-redis knows of no replica")
		}
		return out + fmt.Sprintln(store.Get(ctx, player+":wallet").Val(), replica.HGet(ctx, player+":inventory", "sword").Val())
	}
}

func buyWithRueidis(t *testing.T, c *cluster.Cluster, player string) (out string) {
	ctx := clustertest.Context(t)
	store, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress:    c.NodeAddrs()[:1],
		SendToReplicas: func(cmd rueidis.Completed) bool { return cmd.IsReadOnly() },
	})
	must(t, err)
	defer store.Close()
	do := func(cmd rueidis.Completed) any {
		reply, err := store.Do(ctx, cmd).ToAny()
		must(t, err)
		return reply
	}
	do(store.B().Set().Key(player + ":wallet").Value("1000").Build())
	for range 2 {
		out += fmt.Sprintln(do(store.B().Arbitrary("TXN").Keys(player).Args(purchase(player)[2:]...).Build()).([]any)...)
	}
	return out + fmt.Sprintln(
		do(store.B().Get().Key(player+":wallet").Build()),
		do(store.B().Hget().Key(player+":inventory").Field("sword").Build()))
}

func buyWithScript(interpreter, script string) func(*testing.T, *cluster.Cluster, string) string {
	return func(t *testing.T, c *cluster.Cluster, player string) string {
		host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
		return run(t, interpreter, script, host, port, player)
	}
}
