// Package client is the Go client for Picket.
//
// Any Redis Cluster client works with Picket. This one adds what money needs:
// every write is a [Txn] with a request ID, so it can be sent again through a
// failover and still be applied at most once.
//
//	buy := client.NewTxn().
//		Require(client.Value("{p:42}:wallet").AtLeast(300)).
//		DecrBy("{p:42}:wallet", 300).
//		HIncrBy("{p:42}:inventory", "sword", 1)
//	replies, err := c.Commit(ctx, buy)
//
// Every replica of a key is current. So reads go to a few nodes of the nearest region that are in [Options.Zone] and
// answer promptly, and a read that has to wait, or is large, never holds up one that does not.
// A read whose reply is late goes to a second replica as well.
//
// Each call retries until it has a final answer or its context ends, so give
// the context a deadline. Test its error with [errors.Is].
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/near"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Options says how to connect. The zero value suits `picket dev`.
type Options struct {
	// TLS, if set, secures every connection. Its RootCAs must hold the cluster's CA.
	// Set it if the nodes have --certs. That costs them 3 to 7% of their CPU (journal/switches.md).
	TLS *tls.Config
	// Username and Password are those of a line in the nodes' users file.
	Username, Password string
	// Zone is where this program runs, as in the nodes' --zone. Reads stay in it while they can.
	// That spares the traffic between zones, and reading near gave 1.6 to 1.8 times the rate of reading from all nodes
	// (journal/near-reads.md and scaling.md). It is empty since a Client cannot find it out. Set it whenever the nodes have zones.
	Zone string
}

// Client is a handle on one cluster. It is safe for concurrent use, and calls
// from many goroutines share pipelined connections, so a program needs only one.
type Client struct {
	pages  near.Pages
	links  *links
	router *near.Router[*node]
	reader *near.Reader[*node]
	hedges hedgeBudget
}

// Dial connects to the cluster that any of the given nodes belongs to. It fails
// if none of them answers, or if they are of different clusters. The context bounds this call only.
// The Client stays with that cluster, whatever comes to run at its nodes' addresses.
//
// The Client learns of other nodes every few seconds, and asks the given ones
// again if those fail. So give several, or a DNS name that outlives any node.
func Dial(ctx context.Context, addrs []string, options Options) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("picket: Dial needs the address of at least one node")
	}
	c := &Client{links: newLinks(options)}
	giveUp := time.Now().Add(connectTimeout)
	ranges, err := c.firstLayout(ctx, addrs)
	for errors.Is(err, errStillConnecting) && time.Now().Before(giveUp) {
		ranges, err = c.firstLayout(ctx, addrs)
	}
	if err == nil {
		err = c.checkSeeds(ctx, addrs, ranges)
	}
	if err != nil {
		c.links.close()
		return nil, err
	}
	c.router = near.NewRouter(ranges, near.Options[*node]{
		Seeds: slices.Clone(addrs), Zone: options.Zone, RefreshEvery: refreshEvery, NewNode: newNode, Layout: c.layout, Probe: c.probe,
	})
	c.reader = c.router.NewReader()
	return c, nil
}

// Cluster returns the ID of the cluster, which differs from that of any other, even one restored from its backup.
func (c *Client) Cluster() string { return *c.links.cluster.Load() }

// Close drops every connection. Calls that are under way end with [ErrClosed],
// or with [ErrInDoubt] if they are writes that may have been sent.
func (c *Client) Close() {
	c.router.Close()
	c.links.close()
}

// kind says where a request goes, and whether a lost reply leaves it in doubt.
type kind uint8

const (
	read kind = iota
	write
	// quickRead is a read's first try, on a connection on which the node turns away what would wait (PICKET NOWAIT).
	quickRead
	// troubledRead is of a chain that has just failed a read, and may well keep the next one waiting too.
	troubledRead
	// export is a TAGEXPORT, whose node goes through the whole tag before it says anything.
	export
	// awaitedWrite is a Transfer's, whose reply may wait a second for another chain.
	awaitedWrite
	// longWrite is an erasure, or a write that has met silence before. It may simply take its head that long, and must not be cut off each time.
	longWrite
	// largeWrite is a save, which may queue for the disks. No purchase should wait behind it.
	largeWrite
)

// vouched reports whether such a request may meet silence for as long as its node answers elsewhere.
func (k kind) vouched() bool { return k == export || k == longWrite }

func (k kind) writes() bool {
	return k == write || k == awaitedWrite || k == longWrite || k == largeWrite
}

// underWay begins the reply to a TRANSFER that has waited for its outcome in vain.
const underWay = "INDOUBT the transfer is under way"

const pollStep, longestPoll = 100 * time.Millisecond, time.Second

// do sends a request until it gets a final answer. That is safe only because
// every request is a read or carries a request ID.
func (c *Client) do(ctx context.Context, kind kind, key string, words ...string) (rueidis.RedisMessage, error) {
	return c.doUpTo(ctx, math.MaxInt, kind, key, words)
}

// doUpTo gives up after so many failed attempts. A first one that is merely told where to go does not count.
func (c *Client) doUpTo(ctx context.Context, failures int, kind kind, key string, words []string) (rueidis.RedisMessage, error) {
	var (
		last    error  // why the latest attempt failed
		inDoubt bool   // some attempt may have been applied
		polling bool   // a Transfer is known to be under way
		tried   string // where the latest attempt went
		movedTo string // and where it was told to go
	)
	slot := view.SlotOf([]byte(key))
	for attempt := 0; failures > 0 && pause(ctx, attempt); attempt++ {
		n, via := c.pick(kind, slot, tried, movedTo)
		reply, err := c.attempt(ctx, n, via, slot, words)
		if err == nil && !(polling && (Reply{reply}).String() == "PENDING") {
			return reply, nil
		}
		// A transfer that is held up would keep the node's attention for a second each time. From now on, only look in on it.
		if err == nil || kind == awaitedWrite && strings.HasPrefix(err.Error(), underWay) {
			if !polling {
				kind, words = write, slices.Insert(slices.Clone(words), 3, "NOWAIT")
			}
			polling, inDoubt, last, movedTo = true, true, errors.New(underWay), ""
			wait.Sleep(ctx, min(time.Duration(attempt)*pollStep, longestPoll))
			continue
		}
		failure := judge(err)
		inDoubt = inDoubt || kind.writes() && failure.mayHaveApplied
		if !failure.retry {
			if inDoubt && !failure.outcome {
				return reply, fmt.Errorf("%w: %v", ErrInDoubt, failure.err) // That error would say that this call applied nothing.
			}
			return reply, failure.err
		}
		if ctx.Err() == nil || last == nil {
			last = fmt.Errorf("%s: %v", n.Addr, err)
		}
		if (kind == write || kind == largeWrite) && errors.Is(err, errSilent) {
			kind = longWrite
		}
		tried, movedTo = n.Addr, failure.movedTo
		if movedTo == "" || attempt > 0 {
			failures--
		}
		c.router.Refresh()
	}
	verdict := ErrUnavailable
	if inDoubt {
		verdict = ErrInDoubt
	}
	if ctx.Err() == nil {
		return rueidis.RedisMessage{}, fmt.Errorf("%w: %v", verdict, last)
	} else if last == nil {
		return rueidis.RedisMessage{}, fmt.Errorf("%w: %w", verdict, ctx.Err())
	}
	return rueidis.RedisMessage{}, fmt.Errorf("%w: %w; last try: %v", verdict, ctx.Err(), last)
}

// attempt sends a request to one node, and notes what that shows of the node's health.
func (c *Client) attempt(ctx context.Context, n *node, via kind, slot view.Slot, words []string) (rueidis.RedisMessage, error) {
	var w watcher
	if via == quickRead {
		c.hedges.earn()
		w = hedged{routed{c, n}, slot, words}
	} else {
		w = routed{c, n}
	}
	timed := via == quickRead && c.links.connected(linkID{n.Addr, via}) && n.StartTiming()
	reply, err := c.links.send(ctx, linkID{n.Addr, via}, words, w)
	if second, answered := err.(overtaken); answered {
		if timed {
			go c.finishTiming(n)
		}
		return second.reply, nil
	}
	refusal, refused := errors.AsType[*rueidis.RedisError](err)
	if timed {
		n.StopTiming(err == nil || refused)
	}
	_, unsent := err.(unsentError)
	switch {
	case refused && via == quickRead && c.router.WouldWait(refusal.Error()):
		return c.attempt(ctx, n, read, slot, words)
	case err != nil && (unsent || !refused) && ctx.Err() == nil:
		c.router.Fail(n)
	}
	return reply, err
}

// pause waits before an attempt, and reports whether there is time left for it.
// The first retry goes at once, since another replica can usually serve it.
func pause(ctx context.Context, attempt int) bool {
	if attempt >= 2 {
		const first, longest = 4 * time.Millisecond, 200 * time.Millisecond
		limit := min(first<<min(attempt-2, 10), longest)
		wait.Sleep(ctx, limit/2+rand.N(limit/2))
	}
	return ctx.Err() == nil
}
