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
// Every replica of a key is current. So reads go to a few nodes that are in [Options.Zone] and
// answer promptly, and a read that has to wait, or is large, never holds up one that does not.
//
// Each call retries until it has a final answer or its context ends, so give
// the context a deadline. Test its error with [errors.Is].
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/near"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// Options says how to connect. The zero value suits `picket dev`.
type Options struct {
	// TLS, if set, secures every connection. Its RootCAs must hold the cluster's CA.
	TLS *tls.Config
	// Username and Password are those of a line in the nodes' users file.
	Username, Password string
	// Zone is where this program runs, as in the nodes' --zone. Reads stay in it while they can.
	Zone string
}

// Client is a handle on one cluster. It is safe for concurrent use, and calls
// from many goroutines share pipelined connections, so a program needs only one.
type Client struct {
	seeds  []string
	links  *links
	routes atomic.Pointer[routes]
	near   *near.Router[*node]
	reader *near.Reader[*node]
	stale  wait.Signal // asks for fresh routes
	close  context.CancelFunc
}

// Dial connects to the cluster that any of the given nodes belongs to. It fails
// if none of them answers. The context bounds this call only.
//
// The Client learns of other nodes every few seconds, and asks the given ones
// again if those fail. So give several, or a DNS name that outlives any node.
func Dial(ctx context.Context, addrs []string, options Options) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("picket: Dial needs the address of at least one node")
	}
	c := &Client{seeds: slices.Clone(addrs), links: newLinks(options), stale: wait.NewSignal()}
	c.near = near.NewRouter[*node](options.Zone)
	c.reader = c.near.NewReader()
	giveUp := time.Now().Add(connectTimeout)
	err := c.refresh(ctx, addrs)
	for errors.Is(err, errStillConnecting) && time.Now().Before(giveUp) {
		err = c.refresh(ctx, addrs)
	}
	if err != nil {
		c.links.close()
		return nil, err
	}
	var open context.Context
	open, c.close = context.WithCancel(context.Background())
	go c.keepRoutesFresh(open)
	go c.near.Run(open, c.links.probe)
	return c, nil
}

// Close drops every connection. Calls that are under way end with [ErrClosed].
func (c *Client) Close() {
	c.close()
	c.links.close()
}

// kind says where a request goes, and whether a lost reply leaves it in doubt.
type kind uint8

const (
	read kind = iota
	write
	// quickRead is a read's first try, on a connection on which the node turns away what would wait (PICKET NOWAIT).
	quickRead
)

// do sends a request until it gets a final answer. That is safe only because
// every request is a read or carries a request ID.
func (c *Client) do(ctx context.Context, kind kind, key string, words ...string) (rueidis.RedisMessage, error) {
	var (
		last    error  // why the latest attempt failed
		inDoubt bool   // some attempt may have been applied
		movedTo string // where the latest attempt was told to go
	)
	for attempt := 0; pause(ctx, attempt); attempt++ {
		addr, reply, err := c.attempt(ctx, kind, key, words, movedTo, attempt == 0)
		if err == nil {
			return reply, nil
		}
		failure := judge(err)
		inDoubt = inDoubt || kind == write && failure.mayHaveApplied
		if !failure.retry {
			if inDoubt && !failure.outcome {
				return reply, fmt.Errorf("%w: %w", ErrInDoubt, failure.err)
			}
			return reply, failure.err
		}
		if ctx.Err() == nil || last == nil {
			last = fmt.Errorf("%s: %v", addr, err)
		}
		movedTo = failure.movedTo
		c.stale.Wake()
	}
	verdict := ErrUnavailable
	if inDoubt {
		verdict = ErrInDoubt
	}
	if last == nil {
		return rueidis.RedisMessage{}, fmt.Errorf("%w: %w", verdict, ctx.Err())
	}
	return rueidis.RedisMessage{}, fmt.Errorf("%w: %w; last try: %v", verdict, ctx.Err(), last)
}

// attempt sends a read to a near node at first. If that fails, any replica will do.
func (c *Client) attempt(ctx context.Context, kind kind, key string, words []string, movedTo string, first bool) (addr string, reply rueidis.RedisMessage, err error) {
	if kind == read && first {
		if n, ok := c.reader.Pick(view.SlotOf([]byte(key))); ok && !c.links.shuns(n.addr) {
			reply, err = c.links.read(ctx, n, words)
			return n.addr, reply, err
		}
	}
	if addr = movedTo; addr == "" {
		addr = c.pick(kind, key)
	}
	reply, err = c.links.send(ctx, addr, kind, words)
	return addr, reply, err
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
