package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const gachaPull = `
if tonumber(redis.call('GET', KEYS[1])) < 10 then return redis.error_reply('REFUSED too few gems') end
local prize = 'prize-' .. math.random(1e12)
redis.call('SADD', KEYS[2], prize)
return {prize, redis.call('DECRBY', KEYS[1], 10)}`

//ci:long
func TestScriptsThroughAFailover(t *testing.T) {
	t.Parallel()
	const buyers, pullsEach = 8, 50
	c := clustertest.Start(t, cluster.Config{Nodes: 7})
	ctx, store, keys := clustertest.Context(t), dial(t, c), []string{"{p}:gems", "{p}:bag"}
	members, err := c.Members(ctx, "{p}")
	must(t, err)
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs()})
	defer stock.Close()
	must(t, stock.Set(ctx, keys[0], 10*buyers*pullsEach, 0).Err())

	count := redis.NewScript("return redis.call('SCARD', KEYS[1])")
	useLibraries := func(round string) {
		for name, test := range map[string][3]string{
			"redis-py": {"/usr/bin/python3", "clients/scripts.py", "True False True True True 5"},
			"ioredis":  {"node", "clients/scripts.js", "1 1 null 1 4"},
		} {

			host, port, _ := strings.Cut(members[2].Addr, ":")
			if got := strings.Join(strings.Fields(run(t, test[0], test[1], host, port, "{p}:"+round)), " "); got != test[2] {
				t.Errorf("%s %s the failover: got %q, want %q", name, round, got, test[2])
			}
		}
	}
	useLibraries("before")
	must(t, count.Run(ctx, stock, keys[1:]).Err())

	pull := func(buyer, n int) string {
		replies, err := store.Commit(ctx, client.NewTxnWithID(fmt.Sprint(buyer, "-", n)).Eval(gachaPull, keys))
		if err != nil {
			t.Error(err)
			return ""
		}
		return replies[0].Items()[0].String()
	}
	var prizes [buyers][pullsEach]string
	var pulling sync.WaitGroup
	for buyer := range buyers {
		pulling.Go(func() {
			for n := range pullsEach {
				if buyer == 0 && n == pullsEach/2 {
					members[0].Kill()
				}
				prizes[buyer][n] = pull(buyer, n)
			}
		})
	}
	pulling.Wait()
	awaitRemoval(t, c, members[0])

	eventually(t, func(ctx context.Context) error { // The new head has never seen the script.
		n, err := count.Run(ctx, stock, keys[1:]).Int()
		if err == nil && n != buyers*pullsEach {
			t.Errorf("the bag has %d prizes", n)
		}
		stock.ReloadState(ctx)
		return err
	})
	for buyer := range buyers {
		for n, prize := range prizes[buyer] {
			if again := pull(buyer, n); again != prize || !stock.SIsMember(ctx, keys[1], prize).Val() {
				t.Fatalf("pull %d of buyer %d gave %s, and then %s", n, buyer, prize, again)
			}
		}
	}
	if _, err := store.Commit(ctx, client.NewTxn().Eval(gachaPull, keys)); err == nil || !strings.Contains(err.Error(), "too few gems") {
		t.Errorf("a pull with no gems: %v", err)
	}
	for _, member := range members[1:] {
		replica := direct(c, member)
		defer replica.Close()
		want := stock.Incr(ctx, "{p}:n").Val()
		if got, err := replica.EvalRO(ctx, "return redis.call('GET', KEYS[1])", []string{"{p}:n"}).Int64(); got != want {
			t.Errorf("a script at %s reads %d (%v), want %d", member.Name, got, err, want)
		}
	}
	useLibraries("after")
}

// expectRunawaysToEnd sends each script that never ends as a write and as a read. It bounds the wait for each reply,
// less what the machine has caused, and the head's time on cores, which also shows slow work on the busiest machine.
func expectRunawaysToEnd(t *testing.T, c *cluster.Cluster, head *cluster.Process, longestWait, mostOnCores time.Duration) {
	conn := direct(c, head)
	defer conn.Close()
	patient := conn.WithTimeout(time.Minute)
	expectEnd := func(command, source string) {
		before, began := spentBy(t, head), time.Now()
		err := patient.Do(t.Context(), command, source, 1, "{p}:n").Err()
		waited, after := time.Since(began), spentBy(t, head)
		if err == nil || !strings.HasPrefix(err.Error(), "ERR script exceeds its limit") {
			t.Errorf("%s %s: %v", command, source, err)
		}
		heldBack, onCores := after.heldBackSince(before), after.onCores-before.onCores
		report := t.Logf
		if waited-heldBack > longestWait || onCores > mostOnCores {
			report = t.Errorf
		}
		report("%s %s: the wait was %v, less %v for the machine (limit %v), with %v on cores (limit %v)", command, source,
			waited.Round(time.Millisecond), heldBack.Round(time.Millisecond), longestWait, onCores.Round(time.Millisecond), mostOnCores)
	}
	for _, source := range []string{
		"while true do pcall(function() while true do end end) end",
		"local function f() pcall(f) pcall(f) end f()",
		"local s = 'x' while true do s = s .. s end",
		"local t = {} for i = 1, 1e9 do t[i] = {} end",
		"string.find(('a'):rep(40), ('a*'):rep(40) .. 'b')",
		"while true do redis.call('GET', KEYS[1]) end",
	} {
		expectEnd("EVAL", "redis.call('INCR', KEYS[1]) "+source)
		expectEnd("EVAL_RO", source)
	}
}

//ci:long
func TestScriptsThatRunAwayCostNoLease(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ctx, began := t.Context(), ownTime(t, c) // The flood keeps every core busy, so no deadline would suit a busy machine.
	members, err := c.Members(clustertest.Context(t), "{p}")
	must(t, err)
	head := direct(c, members[0])
	defer head.Close()
	views := func() (all []string) {
		status, err := c.Await(clustertest.Context(t), func(*control.Status) bool { return true })
		must(t, err)
		for _, chain := range status.Chains {
			all = append(all, fmt.Sprint(chain.View, chain.Members))
		}
		return all
	}
	before := views()
	const stockTimeout = 5 * time.Second // go-redis waits so long for a reply.
	expectRunawaysToEnd(t, c, members[0], stockTimeout, stockTimeout)
	// Many at once, on all chains, wait in line.
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), ReadTimeout: -1})
	defer stock.Close()
	var flood sync.WaitGroup
	for n := range 60 {
		flood.Go(func() {
			key := player(n) + ":n"
			err := stock.Eval(ctx, "redis.call('INCR', KEYS[1]) local t = {} for i = 1, 1e9 do t[i] = {} end", []string{key}).Err()
			if found, _ := stock.Exists(ctx, key).Result(); err == nil || found != 0 {
				t.Errorf("%s has been written: %v", key, err)
			}
		})
	}
	flood.Wait()
	if n, err := head.Incr(ctx, "{p}:n").Result(); n != 1 || !slices.Equal(views(), before) {
		t.Errorf("the count is %d (%v), and the views were %v and are %v", n, err, before, views())
	}
	took := ownTime(t, c) - began
	if t.Logf("all of it took %v, without what the machine has added", took); took > clustertest.Patience {
		t.Errorf("that is over %v", clustertest.Patience)
	}
}

// The manual gives such a script about 0.2 s, on the program that users run. The race detector makes it nine times slower.
//
//ci:long
func TestScriptsThatRunAwayEndSoon(t *testing.T) {
	t.Parallel()
	c := clustertest.Launch(t, cluster.Config{Binary: clustertest.Plain(t)})
	ctx := clustertest.Context(t)
	must(t, c.Init(ctx))
	must(t, c.WaitWritable(ctx))
	members, err := c.Members(ctx, "{p}")
	must(t, err)
	expectRunawaysToEnd(t, c, members[0], 3*time.Second, 550*time.Millisecond)
}
