package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestFeed(t *testing.T) {
	t.Parallel()
	const chains, players = 4, 12
	// Each chain lacks one of the nodes, and n1 keeps no feed. Either has to ask the others.
	c := clustertest.Start(t, cluster.Config{Nodes: 4, Managers: 1, Settings: view.Settings{Chains: chains, Replicas: 3}, Prepare: func(p *cluster.Process) {
		if p.Name == "n1" {
			p.Argv = append(p.Argv, "--feed-retention=0")
		} else if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--feed-size=1MiB")
		}
	}})
	ctx, store := clustertest.Context(t), dial(t, c)
	start, err := store.Cursors(ctx, client.Newest)
	must(t, err)
	orders := 0
	credit := func(count int) (ids []string) {
		for range count {
			orders++
			ids = append(ids, fmt.Sprint("order-", orders))
			_, err := store.Commit(ctx, client.NewTxnWithID(ids[len(ids)-1]).IncrBy(player(orders%players), 1))
			must(t, err)
		}
		return ids
	}
	expectIDs := func(t *testing.T, got, want []string) {
		t.Helper()
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("the feed gave %q, want %q", got, want)
		}
	}
	ids := credit(30)

	t.Run("a stock client takes each page from another node", func(t *testing.T) {
		var nodes []*redis.Client
		for i, addr := range c.NodeAddrs() {
			nodes = append(nodes, redis.NewClient(&redis.Options{Addr: addr, Protocol: 2 + i%2}))
			defer nodes[i].Close()
		}
		var got []string
		for chain, cursor := range start {
			for turn, behind := 0, int64(1); behind > 0; turn++ {
				page, err := nodes[turn%len(nodes)].Do(ctx, "PICKET", "FEED", chain, string(cursor), "COUNT", 1).Slice()
				must(t, err)
				for _, entry := range page[1].([]any) {
					got = append(got, entry.([]any)[2].([]any)[0].([]any)[0].(string))
				}
				cursor, behind = client.Cursor(page[0].(string)), page[2].(int64)
			}
		}
		expectIDs(t, got, ids)
	})

	t.Run("OLDEST is the oldest that any member has", func(t *testing.T) {
		n1 := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
		defer n1.Close()
		entries := 0
		for chain := range chains {
			page, err := n1.Do(ctx, "PICKET", "FEED", chain, "OLDEST").Slice()
			must(t, err)
			entries += len(page[1].([]any))
		}
		if entries != len(ids) {
			t.Errorf("it gave %d of %d entries", entries, len(ids))
		}
	})

	t.Run("PICKET DIRECT does not make one member's gap the chain's", func(t *testing.T) {
		n1 := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0],
			OnConnect: func(ctx context.Context, conn *redis.Conn) error { return conn.Do(ctx, "PICKET", "DIRECT").Err() }})
		defer n1.Close()
		served := 0
		for chain, cursor := range start {
			for _, from := range []string{string(cursor), "OLDEST"} {
				page, err := n1.Do(ctx, "PICKET", "FEED", chain, from).Slice()
				if err != nil && strings.HasPrefix(err.Error(), "MOVED") {
					continue
				} else if served++; err != nil || len(page[1].([]any)) == 0 {
					t.Errorf("chain %d from %s gave %v, %v", chain, from, page, err)
				}
			}
		}
		if served == 0 {
			t.Error("n1 is in no chain")
		}
	})

	t.Run("picket feed goes on where it stopped", func(t *testing.T) {
		cursors := filepath.Join(t.TempDir(), "cursors.json")
		feed := func() (ids []string, out string) {
			out = run(t, clustertest.Binary(t), "feed", "--addr", c.NodeAddrs()[1], "--cursors", cursors, "--once")
			for text := range strings.Lines(out) {
				var line struct{ Requests []struct{ ID string } }
				must(t, json.Unmarshal([]byte(text), &line))
				ids = append(ids, line.Requests[0].ID)
			}
			return ids, out
		}
		got, _ := feed()
		expectIDs(t, got, ids)
		_, err := store.Commit(ctx, client.NewTxnWithID("binary").Set("k", "\xff"))
		must(t, err)
		got, out := feed()
		if expectIDs(t, got, []string{"binary"}); !strings.Contains(out, `"changes":[["SET","k",{"base64":"/w=="}]]`) {
			t.Errorf("it printed %s", out)
		}
	})

	t.Run("picket feed saves its place before its first line", func(t *testing.T) {
		cursors := filepath.Join(t.TempDir(), "cursors.json")
		unread, output, err := os.Pipe()
		must(t, err)
		defer output.Close()
		unread.Close() // So it dies of its first line.
		feed := exec.CommandContext(ctx, clustertest.Binary(t), "feed", "--addr", c.NodeAddrs()[1], "--cursors", cursors, "--once")
		feed.Stdout = output
		if err := feed.Run(); err == nil || feed.ProcessState == nil || feed.ProcessState.Exited() {
			t.Fatalf("it ended with %v, want a signal", err)
		}
		if _, err := os.Stat(cursors); err != nil {
			t.Error(err)
		}
	})

	t.Run("redis-py", func(t *testing.T) {
		const want = `[['SET', '{py}:wallet', '700']] [1, 0]
[['order-1', 'OK']] [['SET', '{py}:wallet', '700']]
[] [['DEL', '{py}:wallet'], ['TAGERASE', '{py}']]
`
		host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
		if got := run(t, "/usr/bin/python3", "clients/feed.py", host, port, "{py}"); got != want {
			t.Errorf("it printed\n%s", got)
		}
	})

	t.Run("a large entry comes through any node", func(t *testing.T) {
		chain := int(view.EvenChain(view.SlotOf([]byte("large")), chains))
		before, err := store.Cursors(ctx, client.Newest)
		must(t, err)
		_, err = store.Commit(ctx, client.NewTxn().Set("{large}", strings.Repeat("x", 300<<10)))
		must(t, err)
		for _, addr := range c.NodeAddrs() {
			node := redis.NewClient(&redis.Options{Addr: addr})
			page, err := node.Do(ctx, "PICKET", "FEED", chain, string(before[chain]), "RAW").Slice()
			if node.Close(); err != nil || len(fmt.Sprint(page)) < 600<<10 {
				t.Errorf("%s gave %d bytes: %v", addr, len(fmt.Sprint(page)), err)
			}
		}
	})

	t.Run("the Go client follows every chain through a failover", func(t *testing.T) {
		cursors, err := store.Cursors(ctx, client.Newest)
		must(t, err)
		var got []string
		balances, done, enough := map[string]int{}, make(chan error), errors.New("enough")
		go func() {
			done <- store.Follow(ctx, cursors, func(page client.Page) error {
				for _, e := range page.Entries {
					balance, _ := strconv.Atoi(e.Changes[0].Args[0])
					if last, known := balances[e.Changes[0].Key]; known && balance != last+1 {
						return fmt.Errorf("%+v follows a balance of %d", e, last)
					}
					got, balances[e.Changes[0].Key] = append(got, e.Requests[0].ID), balance
				}
				if len(got) >= 80 {
					return enough
				}
				return nil
			})
		}()
		want := credit(40)
		c.Nodes()[1].Kill()
		want = append(want, credit(40)...)
		if err := <-done; err != enough {
			t.Fatal(err)
		}
		expectIDs(t, got, want)
	})

	t.Run("a reader that has fallen off is told so", func(t *testing.T) {
		for i := range 5 * players {
			txn := client.NewTxn()
			for field := range 100 {
				txn.HSet(player(i%players)+":notes", strconv.Itoa(field), strings.Repeat("x", 1000))
			}
			_, err := store.Commit(ctx, txn)
			must(t, err)
		}
		errWhole := errors.New("the feed is still whole")
		eventually(t, func(ctx context.Context) error {
			err := store.Follow(ctx, start, func(client.Page) error { return errWhole })
			if errors.Is(err, client.ErrFellOff) {
				return nil
			}
			return err
		})
	})
}

func TestOldestLeadsPastABlockThatIsBadOnEveryMember(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 2, Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 2}})
	ctx, node := clustertest.Context(t), redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer node.Close()
	awaitWhole(t, c)
	for i := range 5 { // Each is a block of the feed.
		setAll(t, c, map[string]string{fmt.Sprint("save", i): noise(i, 400_000)})
	}
	for _, member := range c.Nodes() {
		spoil(t, member, ".blob", noise(2, 400_000))
	}
	eventually(t, func(context.Context) error {
		for cursor, behind := "OLDEST", int64(1); behind > 0; {
			page, err := node.Do(ctx, "PICKET", "FEED", 0, cursor).Slice()
			if err != nil {
				return err
			}
			cursor, behind = page[0].(string), page[2].(int64)
			if behind == 0 && len(page[1].([]any)) == 0 {
				t.Error("the entries behind the damage were given up too")
			}
		}
		return nil
	})
}
