package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// retention is shorter than the longest episode, so that transfers outlive their UUIDv7s.
const retention = 5 * time.Second

var economyEpisodes = []episode{
	{"a head is paused until it is deposed, and wakes", func(a *audit) {
		head, _ := a.someHead()
		head.Pause()
		time.Sleep(3 * lease)
	}},
	{"a node is cut off from all but its clients", (*audit).isolate},
	{"the managers lose their majority during a replacement", func(a *audit) {
		must(a.some(a.Nodes(), 1)[0].Wipe())
		a.sleep(2 * lease)
		a.cut(a.some(a.Managers(), 2), a.Processes())
		time.Sleep(retention + 2*lease)
	}},
	{"faults overlap", (*audit).storm},
	{"everything is killed", func(a *audit) { a.KillAll() }},
	{"four nodes are wiped at once", (*audit).wipeFour},
	{"nodes leave on request", (*audit).leaveInTurn},
}

// evidence is all that the economy's checks go by.
type evidence struct {
	began time.Time
	ops   map[string][]op // by the kind of client that sent them
	// What was left once the cluster had come to rest:
	data     contents
	feeds    [chains]feed    // as they were followed through the faults
	reread   [chains]feed    // from the oldest entry, afterwards
	onDisk   map[string]bool // secrets, after a purge
	outcomes map[string]string
}

// A promise is a kind of client, and the check of what those saw.
type promise struct {
	name  string
	act   func(*customer) // one step of a client
	check func(*evidence, []op) error
}

var promises = []promise{
	{"transfers", (*customer).trade, checkTransfers},
	{"watches", (*customer).count, checkWatches},
	{"deadlines", (*customer).rent, checkDeadlines},
	{"erasures", (*customer).comeAndGo, checkErasures},
}

// customer is a client of one node.
type customer struct {
	*traffic
	lately *lately
}

// lately holds the newest requests of one kind of client, for any of them to repeat or ask about.
type lately struct {
	sync.Mutex
	ops []op
}

func (c *customer) tell(o op) {
	c.lately.Lock()
	defer c.lately.Unlock()
	c.lately.ops = append(c.lately.ops, o)
}

// recall returns one of the last so many. It must follow a tell.
func (c *customer) recall(among int) op {
	c.lately.Lock()
	defer c.lately.Unlock()
	n := len(c.lately.ops)
	return c.lately.ops[n-1-c.IntN(min(n, among))]
}

// do sends a pipeline once, and records it.
func (c *customer) do(ops ...op) []op {
	if !c.conn.send(ops) {
		time.Sleep(50 * time.Millisecond)
		return nil
	}
	c.add(ops)
	return ops
}

func (c *customer) id() string {
	if c.IntN(2) == 0 {
		return c.uuid(time.Now())
	}
	return "order-" + newToken()
}

func command(account string, args ...string) op { return op{account: account, args: args, reply: lost} }

// request is a TXN or TRANSFER, with each step's words in one string.
func request(name, account, id string, steps ...string) op {
	o := command(account, name, keysOf(account)(""), id)
	for _, step := range steps {
		words := strings.Fields(step)
		o.args = append(append(o.args, fmt.Sprint(len(words))), words...)
	}
	return o
}

func (a *audit) connectVerbatim(p process, direct bool) *conn {
	c := a.connect(p, direct)
	c.verbatim = true
	return c
}

func auditEconomy(dir string, seed uint64, rounds int, pause time.Duration) {
	a := start(dir, "economy", 200, seed, retention)
	e := &evidence{began: a.began, ops: map[string][]op{}}
	c := a.connectVerbatim(a.Nodes()[0], false)
	insist(c, endowments())
	c.close()

	ctx, stop := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	records := map[string]*recorder{}
	for _, kind := range promises {
		record, shared := &recorder{began: a.began}, new(lately)
		records[kind.name] = record
		for i := range 3 * nodes { // a third of them direct
			random := rand.New(rand.NewPCG(seed, a.rand.Uint64()))
			c := &customer{&traffic{Rand: random, recorder: record, conn: a.connectVerbatim(a.Nodes()[i/3], i%3 == 0)}, shared}
			clients.Go(func() {
				for ctx.Err() == nil {
					kind.act(c)
					time.Sleep(time.Duration(c.Int64N(int64(4*pause) + 1)))
				}
				c.conn.close()
			})
		}
	}
	for chain := range chains {
		clients.Go(func() { a.follow(chain, &e.feeds[chain], func() bool { return ctx.Err() != nil }) })
	}
	for range rounds {
		for _, i := range a.rand.Perm(len(economyEpisodes)) {
			a.changeReleases()
			time.Sleep(lease)
			a.mend()
			fmt.Printf("%9.1fs %s\n", a.now().Seconds(), economyEpisodes[i].name)
			economyEpisodes[i].run(a)
			a.mend()
		}
	}
	stop()
	clients.Wait()
	fmt.Printf("%9.1fs the clients have stopped\n", a.now().Seconds())
	for name, record := range records {
		e.ops[name] = record.ops
	}
	a.gather(e)
	a.failures = append(a.failures, picket(a.Cluster, "verify"), a.Crashed(), a.expectNoOtherDamage())
	a.KillAll()
	e.onDisk = a.secretsOnDisk()
	for _, kind := range promises {
		a.failures = append(a.failures, e.check(kind.name))
	}
	must(errors.Join(append(a.failures, e.check("feed"))...))
	must(e.checkChecks())
	fmt.Printf("%9.1fs the economy's promises held, and the checks caught all %d forgeries\n%s", a.now().Seconds(), len(tamperings), e.tally())
}

// gather waits until the store has nothing left to do by itself, and reads everything.
func (a *audit) gather(e *evidence) {
	c := a.connectVerbatim(a.Nodes()[0], false)
	defer c.close()
	accounts := map[string]bool{}
	for _, o := range slices.Concat(append(slices.Collect(maps.Values(e.ops)), endowments())...) {
		accounts[o.account] = true
	}
	awaitForgetting(c)
	e.outcomes = awaitOutcomes(c, e.ops["transfers"])
	e.data = export(c, slices.Collect(maps.Keys(accounts)))
	a.KillAll() // The feed must outlast this, and a purge must work on nodes that have just started.
	a.mend()
	var readers sync.WaitGroup
	for chain := range chains {
		for _, f := range []*feed{&e.feeds[chain], &e.reread[chain]} {
			readers.Go(func() {
				from := a.now()
				a.follow(chain, f, func() bool { return f.lastEnded > from || a.now()-from > patience })
			})
		}
	}
	readers.Wait()
	must(picket(a.Cluster, "purge", "--parallel", fmt.Sprint(nodes)))
}

// awaitForgetting returns once every chain has forgotten the UUIDv7s so far. The last deadlines are a second past by then.
func awaitForgetting(c *conn) {
	id := (&traffic{Rand: rand.New(rand.NewPCG(0, 0))}).uuid(time.Now())
	var ops []op
	for i := range 20 * chains { // enough to meet every chain
		ops = append(ops, command("", "OUTCOME", fmt.Sprint(i), id))
	}
	for began := c.now(); len(ops) > 0 && c.now()-began < patience; time.Sleep(100 * time.Millisecond) {
		insist(c, ops)
		ops = slices.DeleteFunc(ops, func(o op) bool { return o.is("IDEXPIRED") })
	}
}

// check runs the check of that name.
func (e *evidence) check(name string) error {
	for _, kind := range promises {
		if kind.name == name {
			return kind.check(e, e.ops[name])
		}
	}
	return checkFeed(e)
}

// tally counts each kind of client's replies, by command and first word.
func (e *evidence) tally() (text string) {
	for _, kind := range promises {
		counts := map[string]int{}
		for _, o := range e.ops[kind.name] {
			outcome := "served"
			if strings.ContainsAny(o.reply[:1], "+-*") {
				outcome = strings.Fields(o.reply)[0]
			}
			if name := o.args[0]; slices.Contains([]string{"TXN", "TRANSFER", "OUTCOME", "EXEC"}, name) {
				counts[name+" "+outcome]++
			}
		}
		text += fmt.Sprintf("%s: %d commands, %v\n", kind.name, len(e.ops[kind.name]), counts)
	}
	entries, nameless := 0, 0 // A settlement shows no ID once that is forgotten.
	for _, f := range e.feeds {
		entries += len(f.entries)
		for _, entry := range f.entries {
			nameless += count(len(entry.requests) == 0 && slices.ContainsFunc(entry.changes, func(c []string) bool { return strings.HasSuffix(c[1], ":lines") }))
		}
	}
	return text + fmt.Sprintf("feed: %d entries; %d transfers were done after their IDs had been forgotten; %d keys of unclaimed goods\n",
		entries, nameless, len(e.data.keysWith(":unclaimed:")))
}

// findings keeps the first few of a check's complaints.
type findings []error

func (f *findings) unless(holds bool, format string, args ...any) {
	if !holds && len(*f) < 8 {
		*f = append(*f, fmt.Errorf(format, args...))
	}
}

func (f findings) err() error { return errors.Join(f...) }
