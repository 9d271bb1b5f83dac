package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/near"
)

const refreshEvery = 10 * time.Second

// node is what the client knows of one address.
type node struct{ near.Health }

func newNode(m near.Member) *node { return &node{near.Health{Member: m}} }

// pick returns where an attempt goes, given where the last one went, if any. A read goes to a near
// node at first, and then to any replica. A write goes to the head, or if that is down to a member that forwards it.
func (c *Client) pick(kind kind, slot view.Slot, tried, movedTo string) (n *node, via kind) {
	members := c.router.Members(slot)
	switch {
	case movedTo != "":
		nodes := c.router.Nodes()
		if i := slices.IndexFunc(nodes, func(n *node) bool { return n.Addr == movedTo }); i >= 0 {
			return nodes[i], kind
		}
		return newNode(near.Member{Addr: movedTo}), kind
	case len(members) == 0:
		return near.Any(c.router.Nodes(), tried), kind
	case kind.writes():
		return members[max(slices.IndexFunc(members, func(n *node) bool { return !n.Down() }), 0)], kind
	case tried == "" && kind == read:
		if n, ok := c.reader.Pick(slot); ok {
			return n, quickRead
		}
	}
	return near.Any(members, tried), kind
}

// probe pings a node twice, since the first may have to connect and log in.
func (c *Client) probe(ctx context.Context, n *node) (took time.Duration, err error) {
	for i := 0; i < 2 && err == nil; i++ {
		began := time.Now()
		_, err = c.links.send(ctx, linkID{n.Addr, quickRead}, []string{"PING"}, unwatched{})
		took = time.Since(began)
	}
	return took, err
}

// routed is the watcher of a node that requests are routed to.
type routed struct {
	client *Client
	node   *node
}

func (r routed) failedOver() bool           { return r.client.router.FailedOver(r.node) }
func (r routed) fail()                      { r.client.router.Fail(r.node) }
func (routed) late(context.CancelCauseFunc) {}

// firstLayout returns the layout of the first of the nodes that has any.
func (c *Client) firstLayout(ctx context.Context, addrs []string) ([]near.Range, error) {
	var failures []error
	for _, addr := range addrs {
		ranges, err := c.layout(ctx, addr)
		if err == nil {
			return ranges, nil
		}
		if denial := judge(err).err; errors.Is(denial, ErrDenied) {
			return nil, denial
		}
		failures = append(failures, fmt.Errorf("%s: %w", addr, err))
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(failures...))
}

// checkSeeds asks the given nodes that the first layout does not list. The one that gave it may have merely inherited its address.
func (c *Client) checkSeeds(ctx context.Context, addrs []string, ranges []near.Range) error {
	unlisted := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		return slices.ContainsFunc(ranges, func(r near.Range) bool {
			return slices.ContainsFunc(r.Members, func(m near.Member) bool { return m.Addr == addr })
		})
	})
	failures := make(chan error, len(unlisted))
	for _, addr := range unlisted {
		go func() {
			if _, err := c.links.send(ctx, linkID{addr, read}, []string{"PING"}, unwatched{}); errors.Is(err, errOtherCluster) {
				failures <- fmt.Errorf("picket: the given nodes are not all of one cluster: %s: %w", addr, err)
			} else {
				failures <- nil
			}
		}()
	}
	for range unlisted {
		if err := <-failures; err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) layout(ctx context.Context, addr string) ([]near.Range, error) {
	ask := func(words ...string) (rueidis.RedisMessage, error) {
		return c.links.send(ctx, linkID{addr, read}, words, unwatched{})
	}
	ranges, err := c.pages.Fetch(func() ([]near.Range, error) {
		reply, err := ask("CLUSTER", "SLOTS")
		if err != nil {
			return nil, err
		}
		return parseRanges(reply)
	}, func(digests string) (string, []near.Range, error) {
		reply, err := ask("PICKET", "SLOTS", digests)
		if _, refused := rueidis.IsRedisErr(err); err != nil && !refused {
			return "", nil, err
		}
		parts, _ := reply.ToArray()
		if len(parts) != 2 {
			return "", nil, near.ErrNoPages
		}
		digests, _ = parts[0].ToString()
		ranges, err := parseRanges(parts[1])
		return digests, ranges, err
	})
	if err == nil && len(ranges) == 0 {
		return nil, errors.New("it knows of no chains yet")
	}
	return ranges, err
}

func parseRanges(reply rueidis.RedisMessage) (ranges []near.Range, err error) {
	rows, _ := reply.ToArray()
	for _, row := range rows {
		chain, ok := parseRange(row)
		if !ok {
			return nil, errors.New("its reply to CLUSTER SLOTS is malformed")
		}
		ranges = append(ranges, chain)
	}
	return ranges, nil
}

// parseRange reads one element of CLUSTER SLOTS: [first, last, [host, port, ID, {facts}]...].
func parseRange(row rueidis.RedisMessage) (chain near.Range, ok bool) {
	parts, _ := row.ToArray()
	if len(parts) < 3 {
		return chain, false
	}
	first, badFirst := parts[0].AsInt64()
	last, badLast := parts[1].AsInt64()
	if badFirst != nil || badLast != nil || first < 0 || last < first || last >= view.SlotCount {
		return chain, false
	}
	chain.First, chain.Last = view.Slot(first), view.Slot(last)
	for i, part := range parts[2:] {
		node, _ := part.ToArray()
		if len(node) < 2 {
			return chain, false
		}
		host, _ := node[0].ToString()
		port, _ := node[1].AsInt64()
		if i > 0 {
			port -= int64(view.ReplicaPort) // Either port serves all, so a node is known by its first.
		}
		var facts map[string]string
		if len(node) > 3 {
			facts, _ = node[3].AsStrMap()
		}
		addr := net.JoinHostPort(host, strconv.FormatInt(port, 10))
		chain.Members = append(chain.Members, near.Member{Addr: addr, Zone: facts["availability-zone"], Region: facts["region"]})
	}
	return chain, true
}
