package test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func threeNodes(chains int, nodeFlags ...string) cluster.Config {
	return cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: chains, Replicas: 3}, Prepare: func(p *cluster.Process) {
		if slices.Contains(p.Argv, "node") {
			p.Argv = append(p.Argv, nodeFlags...)
		}
	}}
}

// reshape runs a command that splits or merges, and returns the layout once `status --wait` says that it is done.
func reshape(t *testing.T, c *cluster.Cluster, command string) view.Layout {
	t.Helper()
	picket(t, c, strings.Fields(command)...)
	var status control.Status
	must(t, json.Unmarshal([]byte(picket(t, c, "status", "--json", "--wait=100s")), &status))
	if len(status.Chains) != status.Settings.Chains {
		t.Fatalf("after %s there are %d chains", command, len(status.Chains))
	}
	return status.Layout()
}

//ci:long
//ci:cores 4
func TestDoubleAndHalveUnderLoad(t *testing.T) {
	t.Parallel()
	doubleAndHalve(t, clustertest.Start(t, threeNodes(4)))
}

//ci:long
//ci:cores 4
func TestAClusterOfTheLastReleaseGrowsAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	c := clustertest.StartRelease(t, lastRelease, threeNodes(4))
	k := &keepsake{t: t, conn: plain(t, c), lasting: true}
	k.add("before")
	for _, p := range c.Processes() {
		must(t, p.Stop())
		p.Argv[0] = clustertest.Binary(t)
		must(t, p.Start())
		picket(t, c, "status", "--wait=100s")
	}
	picket(t, c, "upgrade")
	c.UseBinary(clustertest.Binary(t))
	doubleAndHalve(t, c, func() { k.expectIn(t, c) })
}

func doubleAndHalve(t *testing.T, c *cluster.Cluster, checks ...func()) {
	ledger, before := newLedger(t, c), await(t, c, "all is well", (*control.Status).Whole).Layout()
	ledger.payEveryone()
	step := func(command string) (layout view.Layout) {
		awaitStillViews(t, c) // A change of head may leave a write in doubt, which a stock client cannot repeat.
		ledger.during(func() { whileCounting(t, c, func() { layout = reshape(t, c, command) }) })
		ledger.check()
		picket(t, c, "verify")
		for _, check := range checks {
			check()
		}
		return layout
	}
	ledger.during(func() {
		for range 3 {
			p, err := c.AddNode()
			must(t, err)
			await(t, c, p.Name+" has replicas", func(s *control.Status) bool { return replicasOn(s, p) > 0 })
		}
	})
	for _, share := range step("settings --chains=8") {
		if share.Len() != view.SlotCount/8 {
			t.Errorf("chain %d has slots %v", share.Chain, share.Range)
		}
	}
	if after := step("settings --chains=4"); !slices.Equal(after, before) {
		t.Errorf("the layout went from %v to %v", before, after)
	}
	ledger.during(func() {
		for _, p := range c.Nodes()[3:] {
			picket(t, c, "node", "drain", p.Name)
		}
	})
	ledger.check()
}

func awaitStillViews(t *testing.T, c *cluster.Cluster) {
	version, since := uint64(0), time.Now()
	await(t, c, "no view changes", func(s *control.Status) bool {
		if s.Version != version || !s.Whole() {
			version, since = s.Version, time.Now()
		}
		return time.Since(since) > 3*s.Settings.Lease
	})
}

// whileCounting has stock clients count up during the events. None may get an error, or a wrong count.
func whileCounting(t *testing.T, c *cluster.Cluster, events func()) {
	ctx := clustertest.Context(t)
	forwarded := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], MaxRetries: -1, ReadTimeout: clustertest.Patience})
	defer forwarded.Close()
	routed := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()[:1], ReadTimeout: clustertest.Patience})
	defer routed.Close()
	for _, key := range everyKey(t, forwarded) {
		if prefix, _, _ := strings.Cut(key, ":"); slices.Contains([]string{"stop", "py", "js", "forwarded", "routed"}, prefix) {
			must(t, forwarded.Del(ctx, key).Err())
		}
	}
	var counting sync.WaitGroup
	defer counting.Wait()
	defer eventually(t, func(ctx context.Context) error { return forwarded.Set(ctx, "stop", 1, 0).Err() })
	for name, store := range map[string]redis.Cmdable{"forwarded": forwarded, "routed": routed} {
		counting.Go(func() {
			if err := countInPipelines(ctx, store, name); err != nil {
				t.Errorf("go-redis, %s: %v", name, err)
			}
		})
	}
	host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
	for interpreter, script := range map[string]string{"/usr/bin/python3": "clients/count.py", "node": "clients/count.js"} {
		cmd, complaints := exec.CommandContext(ctx, interpreter, script, host, port), new(strings.Builder)
		cmd.Stderr = complaints
		out, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		bufio.NewReader(out).ReadString('\n')
		counting.Go(func() {
			if err := cmd.Wait(); err != nil {
				t.Errorf("%s: %v\n%s", script, err, complaints)
			}
		})
	}
	events()
}

// countInPipelines has several writes and a read of each slot under way at once, so their replies show their order.
func countInPipelines(ctx context.Context, store redis.Cmdable, prefix string) error {
	for base := 0; store.Exists(ctx, "stop").Val() == 0; base += 2 {
		replies, err := store.Pipelined(ctx, func(p redis.Pipeliner) error {
			for n := range 50 {
				for _, name := range []string{"INCR", "GET", "INCR"} {
					p.Do(ctx, name, fmt.Sprint(prefix, ":", n))
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i, reply := range replies {
			if want := base + 1 + i%3/2; fmt.Sprint(reply.(*redis.Cmd).Val()) != strconv.Itoa(want) {
				return fmt.Errorf("%v, want %d", reply, want)
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

func everyKey(t *testing.T, conn *redis.Client) (keys []string) {
	for cursor := "0"; ; {
		page, err := conn.Do(clustertest.Context(t), "PICKET", "SCAN", cursor, "COUNT", 100).Slice()
		must(t, err)
		for _, key := range page[1].([]any) {
			keys = append(keys, key.(string))
		}
		if cursor = page[0].(string); cursor == "0" {
			return keys
		}
	}
}

//ci:long
func TestScansAndCountsAcrossMoves(t *testing.T) {
	t.Parallel()
	const keys = 500
	c, ctx := clustertest.Start(t, threeNodes(2)), clustertest.Context(t)
	conns := map[string]*redis.Client{}
	for _, p := range c.Nodes() {
		conns[p.Name] = redis.NewClient(&redis.Options{Addr: p.Addr})
		defer conns[p.Name].Close()
	}
	conn := conns[c.Nodes()[0].Name]
	for n := range keys {
		eventually(t, func(ctx context.Context) error { return conn.Set(ctx, player(n), n, 0).Err() })
	}
	for _, command := range []string{"chain split 1 --at=9000", "settings --chains=7", "settings --chains=1"} {
		before := await(t, c, "all is well", (*control.Status).Whole)
		reshape(t, c, command)
		if all := everyKey(t, conn); len(all) != keys {
			t.Errorf("after %s, PICKET SCAN gives %d keys", command, len(all))
		}
		toured := map[string]bool{}
		for _, chain := range before.Chains { // the masters of a client whose map is old
			scan := conns[chain.Members[0]].Scan(ctx, 0, "", 100).Iterator()
			for key := range scan.Vals(ctx) {
				toured[key] = true
			}
			must(t, scan.Err())
		}
		if len(toured) != keys {
			t.Errorf("after %s, a tour of the old masters gives %d keys", command, len(toured))
		}
		eventually(t, func(ctx context.Context) error { // The sum is off while a head moves.
			var total int64
			for _, conn := range conns {
				total += conn.DBSize(ctx).Val()
			}
			if total != keys {
				return fmt.Errorf("after %s, the sizes add up to %d", command, total)
			}
			return nil
		})
	}
}

//ci:long
func TestTheFeedAcrossMoves(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, threeNodes(2)), clustertest.Context(t)
	ledger, conn, saved := newLedger(t, c), plain(t, c), filepath.Join(t.TempDir(), "cursors")
	oldCursor := conn.Do(ctx, "PICKET", "FEED", 0, "NEWEST").Val().([]any)[0]
	// Each reader's wallets must count up by one.
	type wallets map[string]int64
	take := func(w wallets, key, value string) {
		if w[key]++; value != strconv.FormatInt(w[key], 10) {
			t.Errorf("%s became %s, want %d", key, value, w[key])
			w[key], _ = strconv.ParseInt(value, 10, 64)
		}
	}
	expectAll := func(w wallets) {
		t.Helper()
		for p, coins := range ledger.coins {
			if w[player(p)] != coins {
				t.Errorf("the feed has %d of the %d coins of %s", w[player(p)], coins, player(p))
			}
		}
	}
	readOnce := func(w wallets, flags ...string) {
		t.Helper()
		for text := range strings.Lines(run(t, clustertest.Binary(t), append([]string{"feed", "--once", "--addr", c.NodeAddrs()[0]}, flags...)...)) {
			var line struct{ Changes [][]string }
			must(t, json.Unmarshal([]byte(text), &line))
			if len(line.Changes) != 1 || line.Changes[0][0] != "SET" {
				t.Fatalf("no client made %s", text)
			}
			take(w, line.Changes[0][1], line.Changes[0][2])
		}
		expectAll(w)
	}
	live, followed := wallets{}, make(chan error, 1)
	follower := dial(t, c)
	go func() {
		followed <- follower.Follow(ctx, []client.Cursor{client.Oldest, client.Oldest}, func(page client.Page) error {
			for _, e := range page.Entries {
				for _, change := range e.Changes {
					take(live, change.Key, strings.Join(change.Args[:min(1, len(change.Args))], ""))
				}
			}
			if live["{end}"] > 0 {
				return context.Canceled
			}
			return nil
		})
	}()
	ledger.payEveryone()
	resumed := wallets{}
	readOnce(resumed, "--cursors", saved)
	ledger.during(func() {
		for _, chains := range []int{7, 2, 4, 1} {
			reshape(t, c, fmt.Sprint("settings --chains=", chains))
		}
	})
	must(t, conn.Incr(ctx, "{end}").Err()) // With one chain left, this follows all else.
	if err := <-followed; err != context.Canceled {
		t.Fatal(err)
	}
	expectAll(live)
	readOnce(resumed, "--cursors", saved)
	readOnce(resumed, "--cursors", saved)
	readOnce(wallets{})

	for {
		page, err := conn.Do(ctx, "PICKET", "FEED", 0, oldCursor).Slice()
		if err != nil && strings.HasPrefix(err.Error(), "RESHARDED") {
			break
		} else if must(t, err); page[2].(int64) == 0 {
			t.Fatal("a reader that knows of no moves was not told of one")
		}
		oldCursor = page[0]
	}
}

//ci:long
func TestRetiredChainsGoAndARebuildKeepsTheRanges(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, threeNodes(4, "--feed-retention=0")), clustertest.Context(t)
	ledger, conn := newLedger(t, c), plain(t, c)
	cursor := conn.Do(ctx, "PICKET", "FEED", 1, "NEWEST").Val().([]any)[0]
	ledger.payEveryone()
	reshape(t, c, "settings --chains=2")
	layout := reshape(t, c, "chain split 0 --at=1000")
	await(t, c, "the retired chains have gone", func(s *control.Status) bool { return len(s.Slotless) == 0 })
	eventually(t, func(ctx context.Context) error {
		if err := conn.Do(ctx, "PICKET", "FEED", 1, cursor, "MOVES").Err(); err == nil || !strings.HasPrefix(err.Error(), "FELLOFF") {
			return fmt.Errorf("the feed of a chain that has gone gives %v", err)
		}
		return nil
	})
	for args, saying := range map[string]string{"chain split 1": "no chain 1", "chain split 0 --at=0": "from 1 to 999", "settings --chains=0": "1 to 16384"} {
		expectRefusal(t, saying, append(strings.Fields(args), "--managers", managers(c))...)
	}

	c.KillAll()
	must(t, c.Managers()[0].Wipe())
	must(t, c.StartAll())
	if rebuilt := reshape(t, c, "manager rebuild"); !slices.Equal(rebuilt, layout) {
		t.Errorf("the layout went from %v to %v", layout, rebuilt)
	}
	ledger.during(func() { reshape(t, c, "settings --chains=5") })
	ledger.check()
}
