package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// recipe is a command of docs/use/recipes.md, on one line, and what the page shows under it.
type recipe struct{ command, shown string }

// recipesAfter returns those that have the prompt.
func recipesAfter(t *testing.T, prompt string) (recipes []recipe) {
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(prompt) + ` (.*(?:\n {6}\S.*)*)\n((?:[^>$` + "`" + `].*\n)*)`)
	for _, found := range pattern.FindAllStringSubmatch(readFile(t, "../docs/use/recipes.md"), -1) {
		recipes = append(recipes, recipe{strings.Join(strings.Fields(found[1]), " "), found[2]})
	}
	if len(recipes) == 0 {
		t.Fatalf("no recipe starts with %s", prompt)
	}
	return recipes
}

// asRedisCLI prints a reply as redis-cli does.
func asRedisCLI(reply any) string {
	switch reply := reply.(type) {
	case error:
		return "(error) " + reply.Error()
	case int64:
		return fmt.Sprint("(integer) ", reply)
	case []any:
		var lines []string
		for i, item := range reply {
			lines = append(lines, fmt.Sprintf("%d) %s", i+1, strings.ReplaceAll(asRedisCLI(item), "\n", "\n   ")))
		}
		return strings.Join(lines, "\n")
	}
	if reply == "OK" || reply == "DONE" {
		return reply.(string)
	}
	return fmt.Sprintf("%q", reply)
}

// kitchen sends recipes, with the retries that the manual asks for.
type kitchen struct {
	t       *testing.T
	conn    *redis.Client
	recipes []recipe
}

func (k kitchen) send(command string) any {
	var words []any
	for word := range strings.FieldsSeq(command) {
		words = append(words, word)
	}
	for ctx := clustertest.Context(k.t); ; time.Sleep(10 * time.Millisecond) {
		reply, err := k.conn.Do(ctx, words...).Result()
		_, answered := errors.AsType[redis.Error](err)
		if err == nil {
			return reply
		} else if ctx.Err() != nil || answered && !strings.HasPrefix(err.Error(), "UNAVAILABLE") && !strings.HasPrefix(err.Error(), "INDOUBT") {
			return err
		}
	}
}

// with returns the page's first request that has the ID, with some words replaced.
func (k kitchen) with(id string, replacements ...string) string {
	i := slices.IndexFunc(k.recipes, func(r recipe) bool { return strings.Contains(r.command, "} "+id+" ") })
	if i < 0 {
		k.t.Fatalf("the page has no request %s", id)
	}
	return strings.NewReplacer(replacements...).Replace(k.recipes[i].command)
}

// wantOneOf sends requests at once, of which exactly one must be done.
func (k kitchen) wantOneOf(commands ...string) {
	k.t.Helper()
	var done atomic.Int64
	var senders sync.WaitGroup
	for _, command := range commands {
		senders.Go(func() {
			if reply := asRedisCLI(k.send(command)); reply == "DONE" {
				done.Add(1)
			} else if !strings.HasPrefix(reply, "(error) REFUSED") && !strings.HasPrefix(reply, "(error) IDREUSED applied") {
				k.t.Errorf("%s: %s", command, reply)
			}
		})
	}
	if senders.Wait(); done.Load() != 1 {
		k.t.Errorf("%d are done of %q", done.Load(), commands)
	}
}

func (k kitchen) keys(pattern string) (keys []string) {
	for cursor := "0"; ; {
		page, ok := k.send("PICKET SCAN " + cursor + " MATCH " + pattern).([]any)
		if !ok {
			k.t.Fatal("the scan has failed")
		}
		for _, key := range page[1].([]any) {
			keys = append(keys, key.(string))
		}
		if cursor = page[0].(string); cursor == "0" {
			return keys
		}
	}
}

// sum adds up a number that each matching key has.
func (k kitchen) sum(command, pattern, field string) (sum int) {
	for _, key := range k.keys(pattern) {
		n, _ := strconv.Atoi(fmt.Sprint(k.send(command + " " + key + " " + field)))
		sum += n
	}
	return sum
}

func (k kitchen) wantGoods(coins int) {
	k.t.Helper()
	if found := k.sum("GET", "*:wallet", "") + k.sum("GET", "*:takings", ""); found != coins {
		k.t.Errorf("there are %d coins, want %d", found, coins)
	}
	if hats, swords := k.sum("HGET", "*:inventory", "hat")+k.sum("HGET", "*:stock", "hat"), k.sum("HLEN", "*:gear", ""); hats != 100 || swords != 1 {
		k.t.Errorf("there are %d hats and %d swords", hats, swords)
	}
	if left := k.keys("{holds:*"); len(left) > 0 {
		k.t.Errorf("the holds have left %q", left)
	}
	for _, wallet := range k.keys("*:wallet") {
		booked := 0
		for _, line := range k.send("XRANGE " + strings.TrimSuffix(wallet, "wallet") + "ledger - +").([]any) {
			n, _ := strconv.Atoi(line.([]any)[1].([]any)[1].(string))
			booked += n
		}
		if has := k.send("GET " + wallet); has != strconv.Itoa(booked) {
			k.t.Errorf("%s has %v, and its ledger adds up to %d", wallet, has, booked)
		}
	}
}

// cook runs the page twice. The second time, each request with an ID is a repeat.
func (k kitchen) cook() {
	lineID := regexp.MustCompile(`\d{13}-\d+`)
	for _, repeat := range []bool{false, true} {
		for _, r := range k.recipes {
			if repeat && !strings.HasPrefix(r.command, "T") {
				continue
			}
			if got := asRedisCLI(k.send(r.command)) + "\n"; lineID.ReplaceAllString(got, "ID") != lineID.ReplaceAllString(r.shown, "ID") {
				k.t.Fatalf("%s gets\n%s", r.command, got)
			}
		}
		k.wantGoods(800) // a receipt and its chargeback, an order of 200, and a grant of 1,000
	}
}

// race has the page's requests compete, for new players and receipts.
func (k kitchen) race() {
	const players = 5
	for n := range players {
		p := strconv.Itoa(100 + n)
		with := func(id string, more ...string) string { return k.with(id, append(more, "42", p, "77", p)...) }
		k.wantOneOf(with("pay"), with("pay", "player 42", "buyer "+p))
		k.wantOneOf(with("refund"), with("chargeback"))
		k.wantOneOf(with("pay", "77", p+"b"))
		k.wantOneOf(with("claim-1"), with("claim-1", "claim-1", "claim-2"), with("claim-1", "claim-1", "claim-3"))
		k.wantOneOf(with("gift-1"))
		giveBack := k.with("return-b1", "b1:7:60", "g1:"+p+":100", "{p:7}", "{p:"+p+"}", "60", "100")
		k.wantOneOf(with("open-g1", "open-g1", "open-"+p), giveBack)
	}
	for range 2 {
		for _, wallet := range k.keys("{p:*}:wallet") {
			k.send(k.with("winter-gift", "{p:42}", strings.TrimSuffix(wallet, ":wallet")))
		}
	}
	k.wantGoods(800 + players*500 + (players+2)*1000) // Players 7 and 9 have had no grant yet.
}

//ci:long
func TestRecipes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 4, Replicas: 3}})
	k := kitchen{t, redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], Protocol: 2}), recipesAfter(t, ">")}
	defer k.conn.Close()

	archive := filepath.Join(t.TempDir(), "archive")
	cuts := func() int {
		files, _ := os.ReadDir(filepath.Join(archive, "cuts"))
		return len(files)
	}
	var since, until time.Time
	archiveDuring(t, clustertest.Binary(t), c, archive, func() {
		since = time.Now()
		k.cook()
		before := cuts()
		eventually(t, func(context.Context) error {
			if cuts() < before+3 { // One may have been under way, and the last may be half written.
				return errors.New("the day has not ended in a cut")
			}
			return nil
		})
		until = time.Now()
		k.race() // This is the next day.
	})

	here := strings.NewReplacer("picket ", clustertest.Binary(t)+" ", "/backups/week-2", archive,
		"2027-01-05T00:00:00Z", since.Format(time.RFC3339Nano), "2027-01-06T00:00:00Z", until.Format(time.RFC3339Nano))
	for _, r := range recipesAfter(t, "$") {
		shell := exec.CommandContext(clustertest.Context(t), "bash", "-o", "pipefail", "-c", here.Replace(r.command))
		shell.Stderr = t.Output()
		if got, err := shell.Output(); err != nil || string(got) != r.shown {
			t.Errorf("%s prints (%v)\n%s", r.command, err, got)
		}
	}
}
