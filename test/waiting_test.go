package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// fourNodes has a node outside each chain.
var fourNodes = cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: 1, Replicas: 3}}

// addLines adds lines that count from 1 to a ledger, until the returned function is called, which returns their number.
func addLines(t *testing.T, store *client.Client, ledger string) (stop func() int64) {
	adding, cancel := context.WithCancel(t.Context())
	var adder sync.WaitGroup
	var lines int64
	adder.Go(func() {
		for ; wait.Sleep(adding, 20*time.Millisecond); lines++ {
			if _, err := store.Commit(t.Context(), client.NewTxn().XAdd(ledger, "n", fmt.Sprint(lines+1))); err != nil {
				t.Error(err)
			}
		}
	})
	t.Cleanup(adder.Wait)
	return func() int64 {
		cancel()
		adder.Wait()
		return lines
	}
}

// Each client times out on a quiet stream, and then follows a ledger from its end for three lines.
func TestStockClientsWaitForALedger(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, fourNodes)
	store := dial(t, c)
	for name, follow := range map[string]func(*testing.T, *cluster.Cluster, string) string{
		"go-redis": followWithGoRedis,
		"rueidis":  followWithRueidis,
		"redis-py": buyWithScript("/usr/bin/python3", "clients/wait.py"),
		"ioredis":  buyWithScript("node", "clients/wait.js"),
	} {
		t.Run(name, func(t *testing.T) {
			defer addLines(t, store, "{"+name+"}:ledger")()
			said := follow(t, c, "{"+name+"}")
			var quiet, first, second, third int
			if _, err := fmt.Sscan(said, &quiet, &first, &second, &third); err != nil || quiet != 0 || second != first+1 || third != first+2 {
				t.Errorf("it said %q", said)
			}
		})
	}
}

func followWithGoRedis(t *testing.T, c *cluster.Cluster, player string) string {
	ctx, store := clustertest.Context(t), redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), ReadOnly: true})
	defer store.Close()
	if err := store.XRead(ctx, &redis.XReadArgs{Streams: []string{player + ":quiet", "$"}, Block: time.Millisecond}).Err(); err != redis.Nil {
		t.Errorf("a quiet stream gave %v", err)
	}
	said, after := "0", "$"
	for range 3 {
		streams, err := store.XRead(ctx, &redis.XReadArgs{Streams: []string{player + ":ledger", after}, Count: 1}).Result()
		must(t, err)
		said, after = fmt.Sprint(said, " ", streams[0].Messages[0].Values["n"]), streams[0].Messages[0].ID
	}
	return said
}

func followWithRueidis(t *testing.T, c *cluster.Cluster, player string) string {
	ctx, ledger := clustertest.Context(t), player+":ledger"
	store, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: c.NodeAddrs()})
	must(t, err)
	defer store.Close()
	if err := store.Do(ctx, store.B().Xread().Block(1).Streams().Key(player+":quiet").Id("$").Build()).Error(); !rueidis.IsRedisNil(err) {
		t.Errorf("a quiet stream gave %v", err)
	}
	said, after := "0", "+"
	for range 3 {
		streams, err := store.Do(ctx, store.B().Xread().Count(1).Block(0).Streams().Key(ledger).Id(after).Build()).AsXRead()
		must(t, err)
		said, after = said+" "+streams[ledger][0].FieldValues["n"], streams[ledger][0].ID
	}
	return said
}

// Each ledger is followed by the Go client, and by a plain client at every node.
//
//ci:long
func TestFollowersOfALedgerMissNothing(t *testing.T) {
	t.Parallel()
	const players = 4
	c := clustertest.Start(t, fourNodes)
	store := dial(t, c)
	ctx, cancel := context.WithCancel(t.Context())
	var followers sync.WaitGroup
	defer followers.Wait()
	defer cancel()

	var seen [players][5]atomic.Int64
	note := func(p, follower int, n any) {
		if want := seen[p][follower].Add(1); n != strconv.FormatInt(want, 10) {
			t.Errorf("follower %d of player %d got line %v in place of %d", follower, p, n, want)
			cancel()
		}
	}
	var stops [players]func() int64
	for p := range players {
		ledger := player(p) + ":ledger"
		stops[p] = addLines(t, store, ledger)
		followers.Go(func() {
			err := store.XFollow(ctx, ledger, "", func(line client.Line) error {
				note(p, 4, line.Fields["n"])
				return nil
			})
			if !errors.Is(err, context.Canceled) {
				t.Errorf("XFollow ended with %v", err)
			}
		})
		for i, addr := range c.NodeAddrs() {
			conn := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, Protocol: 2 + p%2})
			context.AfterFunc(ctx, func() { conn.Close() })
			followers.Go(func() {
				for after := "0"; ctx.Err() == nil; {
					streams, err := conn.XRead(ctx, &redis.XReadArgs{Streams: []string{ledger, after}}).Result()
					_, isReply := errors.AsType[redis.Error](err)
					if isReply && !redis.HasErrorPrefix(err, "UNAVAILABLE") && !redis.HasErrorPrefix(err, "MOVED") {
						t.Errorf("%s said %v", addr, err)
					}
					if err != nil {
						wait.Sleep(ctx, 50*time.Millisecond)
						continue
					}
					for _, line := range streams[0].Messages {
						note(p, i, line.Values["n"])
						after = line.ID
					}
				}
			})
		}
	}

	member := func(i int) *cluster.Process {
		awaitWhole(t, c)
		members, err := c.Members(clustertest.Context(t), player(0))
		must(t, err)
		return members[min(i, len(members)-1)]
	}
	for _, place := range []int{0, 2} {
		victim := member(place)
		victim.Kill()
		awaitRemoval(t, c, victim)
		must(t, victim.Start())
	}
	awaitWhole(t, c)
	reshape(t, c, "settings --chains=2")
	stopped := member(1)
	must(t, stopped.Stop())
	must(t, stopped.Start())
	awaitWhole(t, c)
	reshape(t, c, "settings --chains=1")

	for p, stop := range stops {
		lines := stop()
		eventually(t, func(context.Context) error {
			for follower := range seen[p] {
				if got := seen[p][follower].Load(); got != lines {
					return fmt.Errorf("follower %d of player %d has seen %d of %d lines", follower, p, got, lines)
				}
			}
			return nil
		})
	}
}

func TestAWaitEndsWithItsUser(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, TLS: true, Settings: view.Settings{Replicas: 1, Chains: 1}})
	node, usersFile := c.Nodes()[0], filepath.Dir(c.Access().AdminCerts)+"/users"
	waiter, admin := presenting(t, connect(t, node.Addr), ""), direct(c, node)
	defer admin.Close()
	fmt.Fprintf(waiter, "AUTH %s %s\r\nXREAD BLOCK 0 STREAMS ledger 0\r\nGET secret\r\n", cluster.Reader, c.Access().Password)
	awaitBlocked := func(clients int) {
		eventually(t, func(ctx context.Context) error {
			if info := admin.Info(ctx, "clients").String(); !strings.Contains(info, fmt.Sprint("blocked_clients:", clients)) {
				return errors.New(info)
			}
			return nil
		})
	}
	leaver := presenting(t, connect(t, node.Addr), "")
	answerTo(leaver, "AUTH "+c.Access().Password+"\r\nXREAD BLOCK 0 STREAMS ledger 0\r\n", len("+OK\r\n"))
	awaitBlocked(2)
	leaver.Close()
	awaitBlocked(1)

	writerAlone, _, _ := strings.Cut(readFile(t, usersFile), "\n")
	must(t, os.WriteFile(usersFile, []byte(writerAlone), 0o600))
	hangUp(t, "reloaded the users", node)
	waiter.SetDeadline(time.Now().Add(clustertest.Patience))
	// The GET must not run. Otherwise a user could park requests behind a wait, and have them run once it has lost its rights.
	if said, err := io.ReadAll(waiter); err != nil || !strings.HasSuffix(string(said), "its user has changed\r\n") {
		t.Errorf("the removed user got %q, and %v", said, err)
	}
	awaitBlocked(0)
}
