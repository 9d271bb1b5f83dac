package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// refreshEvery picks up the changes that cause no error, such as a new replica.
	refreshEvery = 10 * time.Second
	// refreshGap keeps many failed requests from becoming as many refreshes.
	refreshGap = 100 * time.Millisecond
)

// routes says where each slot lives. Old routes cost a hop and are otherwise
// harmless, because a node forwards what it cannot serve.
type routes struct {
	members [view.SlotCount][]string // head first
	nodes   []string                 // every address in members
}

// pick returns the key's head for a write, and any of its replicas for a read.
func (c *Client) pick(kind kind, key string) string {
	routes := c.routes.Load()
	members := routes.members[view.SlotOf([]byte(key))]
	switch {
	case len(members) == 0:
		return c.links.prefer(routes.nodes, rand.IntN(len(routes.nodes)))
	case kind == write:
		return c.links.prefer(members, 0)
	default:
		return c.links.prefer(members, rand.IntN(len(members)))
	}
}

func (c *Client) keepRoutesFresh(ctx context.Context) {
	for c.stale.Wait(ctx, refreshEvery) {
		// Ask one node, and another next time, since this one may be cut off. If it
		// fails, the old routes stay, and requests that fail on them will ask again.
		known := slices.Concat(c.routes.Load().nodes, c.seeds)
		c.refresh(ctx, []string{c.links.prefer(known, rand.IntN(len(known)))})
		time.Sleep(refreshGap)
	}
}

// refresh takes the routes of the first of the nodes that has any.
func (c *Client) refresh(ctx context.Context, addrs []string) error {
	var failures []error
	for _, addr := range addrs {
		routes, err := c.fetchRoutes(ctx, addr)
		if err == nil {
			c.routes.Store(routes)
			return nil
		}
		if denial := judge(err).err; errors.Is(denial, ErrDenied) {
			return denial
		}
		failures = append(failures, fmt.Errorf("%s: %w", addr, err))
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(failures...))
}

func (c *Client) fetchRoutes(ctx context.Context, addr string) (*routes, error) {
	reply, err := c.links.send(ctx, addr, read, []string{"CLUSTER", "SLOTS"})
	if err != nil {
		return nil, err
	}
	ranges, _ := reply.ToArray()
	r, nodes := new(routes), map[string]bool{}
	for _, slotRange := range ranges {
		first, last, members, err := parseRange(slotRange)
		if err != nil {
			return nil, err
		}
		for slot := first; slot <= last; slot++ {
			r.members[slot] = members
		}
		for _, member := range members {
			nodes[member] = true
		}
	}
	if len(nodes) == 0 {
		return nil, errors.New("it knows of no chains yet")
	}
	r.nodes = slices.Collect(maps.Keys(nodes))
	return r, nil
}

// parseRange reads one element of CLUSTER SLOTS: [first, last, [host, port, ...]...].
func parseRange(slotRange rueidis.RedisMessage) (first, last int64, members []string, err error) {
	malformed := errors.New("its reply to CLUSTER SLOTS is malformed")
	parts, _ := slotRange.ToArray()
	if len(parts) < 2 {
		return 0, 0, nil, malformed
	}
	first, badFirst := parts[0].AsInt64()
	last, badLast := parts[1].AsInt64()
	if badFirst != nil || badLast != nil || first < 0 || last >= view.SlotCount {
		return 0, 0, nil, malformed
	}
	for _, part := range parts[2:] {
		node, _ := part.ToArray()
		if len(node) < 2 {
			return 0, 0, nil, malformed
		}
		host, _ := node[0].ToString()
		port, _ := node[1].AsInt64()
		members = append(members, net.JoinHostPort(host, strconv.FormatInt(port, 10)))
	}
	return first, last, members, nil
}
