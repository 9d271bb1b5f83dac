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

	"github.com/tallow-arcade/picket/internal/near"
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
	chains  []near.Range[*node]
	byAddr  map[string]*node
}

// node is what the client knows of one address.
type node struct {
	near.Health
	addr string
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
			c.near.SetLayout(routes.chains)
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
	r := &routes{byAddr: map[string]*node{}}
	for _, slotRange := range ranges {
		first, last, members, zones, err := parseRange(slotRange)
		if err != nil {
			return nil, err
		}
		for slot := first; slot <= last; slot++ {
			r.members[slot] = members
		}
		chain := near.Range[*node]{First: view.Slot(first), Last: view.Slot(last)}
		for i, member := range members {
			chain.Members = append(chain.Members, r.node(member, zones[i], c.routes.Load()))
		}
		r.chains = append(r.chains, chain)
	}
	if len(r.byAddr) == 0 {
		return nil, errors.New("it knows of no chains yet")
	}
	r.nodes = slices.Collect(maps.Keys(r.byAddr))
	return r, nil
}

// node returns the same node for an address as the earlier routes did, so that its health is remembered.
func (r *routes) node(addr, zone string, earlier *routes) *node {
	n := r.byAddr[addr]
	if n == nil && earlier != nil {
		n = earlier.byAddr[addr]
	}
	if n == nil || n.Zone != zone {
		n = &node{Health: near.Health{Zone: zone}, addr: addr}
	}
	r.byAddr[addr] = n
	return n
}

// parseRange reads one element of CLUSTER SLOTS: [first, last, [host, port, ID, {facts}]...].
func parseRange(slotRange rueidis.RedisMessage) (first, last int64, members, zones []string, err error) {
	malformed := errors.New("its reply to CLUSTER SLOTS is malformed")
	parts, _ := slotRange.ToArray()
	if len(parts) < 2 {
		return 0, 0, nil, nil, malformed
	}
	first, badFirst := parts[0].AsInt64()
	last, badLast := parts[1].AsInt64()
	if badFirst != nil || badLast != nil || first < 0 || last >= view.SlotCount {
		return 0, 0, nil, nil, malformed
	}
	for i, part := range parts[2:] {
		node, _ := part.ToArray()
		if len(node) < 2 {
			return 0, 0, nil, nil, malformed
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
		zones = append(zones, facts["availability-zone"])
		members = append(members, net.JoinHostPort(host, strconv.FormatInt(port, 10)))
	}
	return first, last, members, zones, nil
}
