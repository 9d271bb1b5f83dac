package workload_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestHonestClusterPasses(t *testing.T) {
	for name, options := range map[string]wire.Options{
		"pipelined":   {},
		"unpipelined": {Clients: 12},
		"password":    {User: "shop", Password: "secret"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t)
			f.set(func() { f.password = options.Password })
			w := f.load(t, options, small())
			result := f.drive(t, w, 3000, nil)
			ledger := w.Check(t.Context())
			must(t, ledger.Err())
			if ledger.Players != 20 || len(result.Errors) > 0 || result.Repeats == 0 {
				t.Errorf("checked %d players, with errors %v and %d repeats", ledger.Players, result.Errors, result.Repeats)
			}
			if nodes := result.Server.Nodes; nodes.Processes != 3 || nodes.PeakRSSBytes != 5000 {
				t.Errorf("three nodes, each listed on two ports, were metered as %+v", nodes)
			}
		})
	}
}

func TestReadsGoWhereTheyAreTold(t *testing.T) {
	for from, want := range map[wire.ReadFrom][3]bool{wire.AllReplicas: {true, true, true}, wire.Head: {true, true, false}, wire.Tail: {2: true}} {
		f := startFake(t)
		var read [3]bool
		f.drive(t, f.load(t, wire.Options{ReadFrom: from}, small()), 500, func(c *call) {
			read[c.node] = read[c.node] || !c.isWrite()
			c.run()
		})
		if read != want {
			t.Errorf("reads from %s reached nodes %v, want %v", from, read, want)
		}
	}
}

func TestWritesAreRetriedWithTheirIDs(t *testing.T) {
	faults := map[string]func(*call){
		"UNAVAILABLE":    func(c *call) { c.refuse("UNAVAILABLE no lease") },
		"MOVED":          func(c *call) { c.refuse("MOVED 1 127.0.0.1:1") },
		"NOSPACE":        func(c *call) { c.refuse("NOSPACE a disk is nearly full") },
		"INDOUBT":        func(c *call) { c.run(); c.refuse("INDOUBT the view changed") },
		workload.Dropped: func(c *call) { c.run(); c.reply = nil },
		workload.Timeout: func(c *call) { c.run(); c.silent = true },
	}
	for kind, fault := range faults {
		for _, clients := range []int{0, 6} {
			t.Run(kind, func(t *testing.T) {
				t.Parallel()
				f, options := startFake(t), wire.Options{Clients: clients}
				if kind == workload.Timeout {
					options.Timeout = 250 * time.Millisecond
				}
				w := f.load(t, options, small())
				writes, ids := 0, map[string]bool{}
				result := f.drive(t, w, 600, func(c *call) {
					if c.isWrite() {
						// The 20th and the 40th may both be repeats, whose errors are not counted. The 60th ID's first attempt is none.
						first := !ids[string(c.words[2])]
						ids[string(c.words[2])] = true
						if writes++; writes == 20 || writes == 40 || first && len(ids) == 60 {
							fault(c)
							return
						}
					}
					c.run()
				})
				must(t, w.Check(t.Context()).Err())
				if kind != workload.Timeout && result.Errors[kind] == 0 { // a silent connection may outlast the run
					t.Errorf("errors are %v", result.Errors)
				}
			})
		}
	}
}

// The timeout here is a minute, so it is the new layout that ends the wait.
func TestRequestsToASilentNodeGoElsewhereAfterTheFailover(t *testing.T) {
	for _, clients := range []int{0, 6} {
		f := startFake(t)
		w := f.load(t, wire.Options{Clients: clients}, small())
		result := f.drive(t, w, 2000, func(c *call) {
			if c.silent = c.node == 0 && c.number > 100; c.silent {
				f.failover = true
			} else {
				c.run()
			}
		})
		must(t, w.Check(t.Context()).Err())
		if result.Errors[workload.Dropped] == 0 || result.Errors[workload.Timeout] > 0 || result.Reads.Failed+result.Writes.Failed > 0 {
			t.Errorf("with %d clients, the errors were %v, and %d reads and %d writes failed", clients, result.Errors, result.Reads.Failed, result.Writes.Failed)
		}
	}
}

func TestARestartFailsNoRequestOnTheConnectionsThatWereIdle(t *testing.T) {
	for _, clients := range []int{0, 6} {
		f, config := startFake(t), small()
		config.InFlight = 1
		w := f.load(t, wire.Options{Clients: clients}, config)
		restarted, lastID := false, ""
		result := f.drive(t, w, 600, func(c *call) {
			first := c.isWrite() && string(c.words[2]) != lastID // A repeat's errors are not counted.
			if first {
				lastID = string(c.words[2])
			}
			if restarted || c.number < 200 || !first {
				c.run()
				return
			}
			restarted = true
			for _, conn := range f.conns[c.node] {
				conn.Close()
			}
		})
		if dropped := result.Errors[workload.Dropped]; dropped != 1 {
			t.Errorf("with %d clients, %d requests were dropped, want only the one that was under way", clients, dropped)
		}
	}
}

func TestRedisWritesCountOnlyOnceReplicated(t *testing.T) {
	confirming := func(replicas func() int) func(*call) {
		return func(c *call) {
			if c.run(); c.name() == "WAIT" {
				c.reply = fmt.Appendf(nil, ":%d\r\n", replicas())
			}
		}
	}
	f, waits := startFake(t), 0
	f.set(func() { f.redis, f.meddle = true, confirming(func() int { return 2 }) })
	config := small()
	config.Duration = 50 * time.Millisecond
	w := f.load(t, wire.Options{RedisReplicas: 2}, config)
	f.set(func() { f.meddle = confirming(func() int { waits++; return min(waits, 2) }) })
	for doubted := false; !doubted; { // until a run was long enough to write
		doubted = w.Drive(t.Context()).Errors["INDOUBT"] > 0
		f.set(func() {
			if !doubted && waits > 0 {
				t.Fatal("a write counted although WAIT confirmed too few replicas")
			}
		})
	}
	must(t, w.Check(t.Context()).Err())
}

func TestFailingFastIsLate(t *testing.T) {
	f := startFake(t)
	result := f.drive(t, f.load(t, wire.Options{}, small()), 1000, func(c *call) {
		if c.run(); !c.isWrite() && c.number%10 == 0 {
			c.refuse("UNAVAILABLE overloaded")
		}
	})
	if reads := result.Reads; result.WithinLimits || reads.Failed == 0 || reads.Late < reads.Failed || reads.P99Ms < 10 {
		t.Errorf("a tenth of the reads failed, and they were recorded as %+v", reads)
	}
}

func TestLatencyCountsFromWhenAnOperationWasDue(t *testing.T) {
	const stall = 200 * time.Millisecond
	f, config := startFake(t), small()
	config.InFlight, config.Rate = 0, 1000
	result := f.drive(t, f.load(t, wire.Options{Clients: 1}, config), 150, func(c *call) {
		if c.run(); c.number == 1 {
			time.Sleep(stall)
		}
	})
	// A closed loop would have seen one slow operation on each of the three connections.
	if late := result.Reads.Late + result.Writes.Late; late < 100 {
		t.Errorf("only %d operations were late, though about 200 fell due during a stall", late)
	}
}

// Each lie is told once, or as seldom as it can be, by a cluster that is otherwise honest.
func TestLiesAreCaught(t *testing.T) {
	once := func(picks func(*call) bool, lie func(*call)) func(*call) {
		told, replies := false, map[string][]byte{} // so that no repeat mends the lie
		return func(c *call) {
			switch id := string(c.words[min(2, len(c.words)-1)]); {
			case c.isWrite() && replies[id] != nil:
				c.reply = replies[id]
			case !told && c.number >= 500 && picks(c):
				told = true
				lie(c)
				replies[id] = c.reply
			default:
				c.run()
				replies[id] = c.reply
			}
		}
	}
	has := func(word string) func(*call) bool {
		return func(c *call) bool { return bytes.Contains(bytes.Join(c.words, []byte(" ")), []byte(word)) }
	}
	// A purchase that is declined moves no coins, so to lose it would be no lie.
	purchase := func(c *call) bool {
		c.runOn(c.fake.state)
		return has("DECRBY")(c) && !bytes.HasPrefix(c.reply, []byte("-REFUSED"))
	}
	lose := func(c *call) { c.runOn(c.fake.state) }
	double := func(c *call) { // and gives the first reply
		c.run()
		reply := c.reply
		c.words[2] = []byte("another ID")
		c.run()
		c.reply = reply
	}
	stale := func(name, key string) func(*call) {
		var old *kv.Memory
		return func(c *call) {
			if old == nil {
				old = c.fake.state.Clone()
			}
			if c.run(); c.name() == name && has(key)(c) {
				c.runOn(old)
			}
		}
	}
	replies := func(reply string) func(*call) { return func(c *call) { c.reply = []byte(reply) } }
	for name, meddle := range map[string]func(*call){
		"a lost credit":            once(has(" INCRBY"), lose),
		"a doubled credit":         once(has(" INCRBY"), double),
		"a lost purchase":          once(purchase, lose),
		"a needless refusal":       once(has(" INCRBY"), replies("-REFUSED step 1\r\n")),
		"a final error":            once(has("DECRBY"), replies("-IDREUSED\r\n")),
		"a reply of another shape": once(has("HGETALL"), replies(":1\r\n")),
		"a flipped bit": once(func(c *call) bool { return !c.isWrite() && has(":save:")(c) },
			func(c *call) { c.run(); c.reply[len(c.reply)-3] ^= 1 }),
		"request IDs that are ignored": func(c *call) {
			if c.isWrite() {
				c.words[2] = []byte(time.Now().String())
			}
			c.run()
		},
		"stale wallets":      stale("GET", ":wallet"),
		"stale saves":        stale("GET", ":save:"),
		"stale items":        stale("HGET", ":inventory"),
		"stale inventories":  stale("HGETALL", ":inventory"),
		"stale entitlements": stale("SISMEMBER", ":entitlements"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFake(t)
			w := f.load(t, wire.Options{}, small())
			f.drive(t, w, 3000, meddle)
			if ledger := w.Check(t.Context()); ledger.Err() == nil || ledger.Wrong == 0 {
				t.Errorf("the verdict was %+v", ledger)
			}
		})
	}
}

func TestFinalCheckSeesEveryKey(t *testing.T) {
	for _, change := range []string{
		"DECR @:wallet", "INCR @:wallet", "DEL @:wallet", "DEL @:save:3",
		"HINCRBY @:inventory item-0 1", "HDEL @:inventory item-0", "HSET @:inventory item-9999 1",
		"SREM @:entitlements grant-0", "SADD @:entitlements grant-9999",
	} {
		f, config := startFake(t), small()
		config.Seed = 7
		w := f.load(t, wire.Options{}, config)
		f.drive(t, w, 200, nil)
		must(t, w.Check(t.Context()).Err())
		f.set(func() {
			(&call{fake: f, words: bytes.Fields([]byte(strings.ReplaceAll(change, "@", "{p7:19}")))}).run()
		})
		if ledger := w.Check(t.Context()); ledger.Correct || ledger.Wrong != 1 {
			t.Errorf("after %s the verdict was %+v", change, ledger)
		}
	}
}

func TestWritesInDoubtOutlastTheRun(t *testing.T) {
	t.Parallel()
	f, config := startFake(t), small()
	config.Duration = 50 * time.Millisecond
	w := f.load(t, wire.Options{}, config)
	f.set(func() { f.meddle = func(c *call) { c.run(); c.refuse("INDOUBT the chain is down") } })
	w.Drive(t.Context())
	soon, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if ledger := w.Check(soon); ledger.Err() == nil || ledger.Wrong > 0 {
		t.Errorf("with the cluster down, the verdict was %+v", ledger)
	}
	f.set(func() { f.meddle = nil })
	must(t, w.Check(t.Context()).Err())
}

func TestASeedIsGoodOnlyOnce(t *testing.T) {
	f, config := startFake(t), small()
	config.Seed = 7
	f.load(t, wire.Options{}, config)
	store, err := wire.Dial(t.Context(), wire.Options{Addrs: []string{f.listeners[0].Addr().String()}})
	must(t, err)
	defer store.Close()
	if _, err := workload.Load(t.Context(), store, config); err == nil || !strings.Contains(err.Error(), "new seed") {
		t.Errorf("loading the same players again: %v", err)
	}
}

func TestPartsMerge(t *testing.T) {
	f, config := startFake(t), small()
	config.Seed, config.Parts, config.Duration, config.Interval = 7, 3, 200*time.Millisecond, 100*time.Millisecond
	var loaded []*workload.Workload
	for config.Part = range config.Parts {
		loaded = append(loaded, f.load(t, wire.Options{}, config))
	}
	parts := make([]*workload.Result, config.Parts)
	var running sync.WaitGroup
	for i, w := range loaded {
		running.Go(func() {
			result := w.Drive(t.Context())
			result.Ledger = w.Check(t.Context())
			file, _ := json.Marshal(result)
			json.Unmarshal(file, &parts[i])
		})
	}
	running.Wait()
	var reads int64
	var slowest float64
	for _, part := range parts {
		part.Started = parts[0].Started
		reads, slowest = reads+part.Reads.Count, max(slowest, part.Reads.MaxMs)
	}

	all, err := workload.Merge(parts)
	must(t, err)
	must(t, all.Ledger.Err())
	if all.Reads.Count != reads || all.Reads.MaxMs != slowest || all.Ledger.Players != 20 || len(all.Timeline) != 2 {
		t.Errorf("%d reads of up to %v ms were merged into %+v, for %d players", reads, slowest, all.Reads, all.Ledger.Players)
	}
	parts[1].Ledger = workload.Ledger{Wrong: 1, Examples: []string{"a lost credit"}}
	if all, _ := workload.Merge(parts); all.Ledger.Err() == nil {
		t.Error("one part's wrong answer was merged away")
	}
	for name, parts := range map[string][]*workload.Result{"a part short": parts[:2], "a part twice": {parts[0], parts[1], parts[1]}} {
		if _, err := workload.Merge(parts); err == nil {
			t.Errorf("merged with %s", name)
		}
	}
}
