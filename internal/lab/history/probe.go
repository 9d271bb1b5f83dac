package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// Config describes a Probe.
type Config struct {
	// Seeds are the first ports of some nodes.
	Seeds   []string
	Network transport.Network
	// Run names the accounts. It must be new to the cluster, and the same for
	// all the Probes whose records are to be merged.
	Run string
	// Pace is the mean time between an account's writes. Reads are four times as many.
	Pace       time.Duration
	ClockError time.Duration
	// Leeway is how early a deadline may come, if some node's clock is wrong.
	Leeway time.Duration
	// Follows adds to each chain a reader of its change feed, and a player who is erased now and
	// then. The feed must keep the whole run, and no other Probe may have the same Run.
	Follows bool
	// SharesIDs has another hash tag of each account's slot use some of its request IDs.
	SharesIDs bool
	// Only, if set, has the chains to work on. The record numbers them by their place in it, so it rules out Follows.
	Only view.Layout
}

const (
	// One account in hotEvery goes hotFactor times as fast, so that its key is often dirty.
	hotEvery  = 50
	hotFactor = 20

	reroutePause = 150 * time.Millisecond
)

// Probe is a group of clients that record everything.
type Probe struct {
	config   Config
	name     string
	accounts []*account // by chain
	desks    []*desk

	stopClients, stopRouting func()

	mu     sync.Mutex
	idle   map[string][]*conn
	ops    opLog
	market Market
}

// Start sets clients to work on every chain. They go on until Finish or Close.
func Start(ctx context.Context, config Config) (*Probe, error) {
	p := &Probe{config: config, name: rand.Text()[:8], idle: map[string][]*conn{}}
	if err := p.openAccounts(ctx); err != nil {
		return nil, err
	}
	// Several, so that a node which does not answer holds up only one.
	const routers = 8
	p.stopRouting = spawn(ctx, slices.Repeat([]func(context.Context){func(ctx context.Context) {
		for rest(ctx, routers*reroutePause, nil) {
			p.reroute(ctx)
		}
	}}, routers))

	roles := []func(context.Context, *account){p.writer, p.straggler, p.reader, p.reader, p.renter}
	if p.trades() {
		p.openTraders(ctx)
		roles = append(roles, p.trader)
	}
	if config.Follows {
		roles = append(roles, p.follower, p.tenant, p.exporter)
	}
	clients := p.openDesks()
	for _, a := range p.accounts {
		for _, client := range roles {
			clients = append(clients, func(ctx context.Context) { client(ctx, a) })
		}
	}
	p.stopClients = spawn(ctx, clients)
	return p, nil
}

func (p *Probe) trades() bool { return len(p.accounts) > 1 }

func spawn(ctx context.Context, tasks []func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	for _, task := range tasks {
		wg.Go(func() { task(ctx) })
	}
	return func() { cancel(); wg.Wait() }
}

func (p *Probe) openAccounts(ctx context.Context) error {
	var members slotMembers
	layout, err := p.config.Only, errors.New("no address was given")
	for i := 0; i < len(p.config.Seeds) && err != nil; i++ {
		members, err = p.askMembers(ctx, p.config.Seeds[i])
		if err == nil && layout == nil {
			layout, err = p.askEvenLayout(ctx, p.config.Seeds[i])
		}
	}
	if err != nil {
		return fmt.Errorf("no node would list the chains: %w", err)
	}
	p.accounts = make([]*account, len(layout))
	for n, missing := 0, len(layout); missing > 0; n++ {
		tag := fmt.Sprintf("{probe:%s:%d}", p.config.Run, n)
		slot := view.SlotOf([]byte(tag))
		chain := view.ChainID(layout.Index(slot))
		if int(chain) == len(layout) || !layout[chain].Has(slot) || p.accounts[chain] != nil {
			continue
		}
		if members.of(slot) == nil {
			return errors.New("some chains have no members yet; wait until `picket status` shows them all")
		}
		a := &account{chain: chain, tag: tag, balanceKey: tag + ":balance", receiptsKey: tag + ":receipts",
			tenantTag: p.tenantTag(chain), cursor: oldest, pace: p.config.Pace, stir: make(chan struct{}), route: route{chain: layout[chain].Chain, members: members.of(slot)}}
		a.namesakeKey = sync.OnceValue(func() string { return keyInSlotOf(tag) })
		if chain%hotEvery == 0 {
			a.pace /= hotFactor
		}
		p.accounts[chain] = a
		missing--
	}
	return nil
}

func (p *Probe) tenantTag(chain view.ChainID) string {
	for n := 0; ; n++ {
		if tag := fmt.Sprintf("tenant:%s:%d", p.config.Run, n); view.EvenChain(view.SlotOf([]byte(tag)), len(p.accounts)) == chain {
			return tag
		}
	}
}

// OpsAfter yields the ops that have ended since a time, and some earlier ones. The caller must not change them.
func (p *Probe) OpsAfter(t Time) iter.Seq[*Op] {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ops.after(t)
}

// Finish stops the clients, settles every doubt, repeats some old requests, and
// audits every replica. It keeps trying until ctx ends; Check tells what it missed.
func (p *Probe) Finish(ctx context.Context) Record {
	defer p.Close()
	p.stopClients()
	p.eachAccount(func(a *account) {
		for _, request := range slices.Concat(a.doubts, a.settled) {
			p.insist(ctx, a, 0, Op{Kind: Write, Request: request, Again: true})
		}
	})
	time.Sleep(2 * p.config.ClockError) // The audits must be after the writes by any clock.
	p.eachAccount(func(a *account) {
		for place := range a.currentRoute().members {
			p.insist(ctx, a, place, Op{Kind: Audit})
			p.insist(ctx, a, place, Op{Kind: Read})
		}
		p.auditRentals(ctx, a)
		if p.config.Follows {
			p.auditFeed(ctx, a)
		}
	})
	header := Header{Run: p.config.Run, Chains: len(p.accounts), ClockError: p.config.ClockError}
	for _, a := range p.accounts {
		header.Rentals = append(header.Rentals, a.rentals...)
	}
	header.Books = p.closeDesks(ctx)
	if p.trades() {
		p.closeMarket(ctx)
		header.Markets = []Market{p.market}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return Record{header, slices.Concat(p.ops...)}
}

func (p *Probe) eachAccount(do func(*account)) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, a := range p.accounts {
		group.Go(func() error { do(a); return nil })
	}
	group.Wait()
}

// insist sends the op to whichever member has that place in the chain, until it is served.
func (p *Probe) insist(ctx context.Context, a *account, place int, op Op) Op {
	for ctx.Err() == nil {
		members := a.currentRoute().members
		op.Node = members[min(place, len(members)-1)]
		if done := p.exchange(ctx, a, op); done.Outcome.Final() || done.Outcome == Unexpected {
			return done
		}
		rest(ctx, retryPause, nil)
	}
	return op
}

// Close stops the Probe without an audit.
func (p *Probe) Close() {
	p.stopClients()
	p.stopRouting()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, idle := range p.idle {
		for _, c := range idle {
			c.socket.Close()
		}
	}
	clear(p.idle)
}
