package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/near"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// slotRange is one row of CLUSTER SLOTS.
type slotRange struct {
	first, last  int64
	addrs, zones []string
}

func (s *Store) suspectRoutes() { s.stale.Wake() }

// followLayout asks a node at random for the layout after each error, and once a
// second anyway: a node forwards what it is not responsible for, without complaint.
func (s *Store) followLayout() {
	const (
		leastGap = 25 * time.Millisecond
		patience = 300 * time.Millisecond // another node will do, if this one is paused
	)
	for wait.Sleep(s.ctx, leastGap) && s.stale.Wait(s.ctx, time.Second) {
		nodes := slices.DeleteFunc(s.knownNodes(), func(n *node) bool { return n.down.Load() })
		if len(nodes) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		ranges, err := s.askLayout(ctx, nodes[rand.IntN(len(nodes))].addr)
		cancel()
		if err != nil {
			s.suspectRoutes()
			continue
		}
		s.adopt(ranges)
	}
}

// adopt publishes new routes. A slot that is not listed keeps its old ones.
func (s *Store) adopt(ranges []slotRange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *s.routes.Load()
	var chains []near.Range[*node]
	for _, r := range ranges {
		var members []*node
		for i, addr := range r.addrs {
			if s.byAddr[addr] == nil {
				s.byAddr[addr] = &node{index: len(s.nodes), addr: addr, Health: near.Health{Zone: r.zones[i]}}
				s.nodes = append(s.nodes, s.byAddr[addr])
			}
			members = append(members, s.byAddr[addr])
		}
		for slot := r.first; slot <= r.last; slot++ {
			next[slot] = &members
		}
		chains = append(chains, near.Range[*node]{First: view.Slot(r.first), Last: view.Slot(r.last), Members: members})
	}
	s.near.SetLayout(chains)
	s.routes.Store(&next)
}

// numberChains takes each range for a chain, and checks that every slot has one.
func (s *Store) numberChains(ranges []slotRange) error {
	slices.SortFunc(ranges, func(a, b slotRange) int { return cmp.Compare(a.first, b.first) })
	var slot int64
	for chain, r := range ranges {
		for ; r.first <= slot && slot <= r.last; slot++ {
			s.chainOf[slot] = uint16(chain)
		}
	}
	if slot < view.SlotCount {
		return fmt.Errorf("no node serves slot %d", slot)
	}
	s.chains = len(ranges)
	return nil
}

var errLayout = errors.New("its reply to CLUSTER SLOTS is malformed")

func (s *Store) askLayout(ctx context.Context, addr string) ([]slotRange, error) {
	reply, err := s.ask(ctx, addr, "CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	var ranges []slotRange
	for _, row := range reply.elements {
		if len(row.elements) < 3 {
			return nil, errLayout
		}
		r := slotRange{first: row.elements[0].number, last: row.elements[1].number}
		if r.first < 0 || r.last >= view.SlotCount {
			return nil, errLayout
		}
		for i, member := range row.elements[2:] {
			if len(member.elements) < 2 {
				return nil, errLayout
			}
			host, port := member.elements[0].text, int(member.elements[1].number)
			if i > 0 && !s.isRedis() {
				port -= int(view.ReplicaPort) // either port serves all, so one connection will do
			}
			r.addrs = append(r.addrs, net.JoinHostPort(host, strconv.Itoa(port)))
			r.zones = append(r.zones, zoneOf(member))
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// zoneOf looks among the names and values that may follow a node's ID.
func zoneOf(member tree) string {
	if len(member.elements) > 3 {
		for pair := range slices.Chunk(member.elements[3].elements, 2) {
			if len(pair) == 2 && pair[0].text == "availability-zone" {
				return pair[1].text
			}
		}
	}
	return ""
}
