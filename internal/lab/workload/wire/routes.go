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
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// routes has each slot's members, head first. It is never changed once published.
type routes [view.SlotCount]*[]*node

// A node is one server process.
type node struct {
	index int // in Store.nodes
	addr  string
	// down is set from a connection's failure until the node answers a PING.
	down atomic.Bool
	// outages counts the times that it has gone down. A socket that was idle then may
	// lead to a process that has died, and would say so only at the cost of a request.
	outages atomic.Int32

	startClients sync.Once
	jobs         chan job
}

// slotRange is one row of CLUSTER SLOTS.
type slotRange struct {
	first, last int64
	addrs       []string
}

// route finds a node for the operation. If there is none, it fails the operation and returns nil.
func (s *Store) route(op *workload.Op) *node {
	members := *s.routes.Load()[op.Player.Slot]
	switch {
	case op.Kind.IsWrite() || s.options.ReadFrom == Head:
		members = members[:1]
	case s.options.ReadFrom == Tail:
		members = members[len(members)-1:]
	}
	n := members[rand.IntN(len(members))]
	if n.down.Load() {
		// Draw again among the living. Taking the next in line would double that one's load.
		living := 0
		for _, other := range members {
			if !other.down.Load() {
				if living++; rand.IntN(living) == 0 {
					n = other
				}
			}
		}
	}
	op.Node = n.addr
	if n.down.Load() {
		s.suspectRoutes()
		op.Fail(errDown)
		return nil
	}
	return n
}

const errDown = workload.Unreachable + " the node has not answered since a connection to it failed"

// shun keeps requests away from a node until it answers again.
func (s *Store) shun(n *node) {
	const probeGap = 50 * time.Millisecond
	s.suspectRoutes()
	if n.down.Swap(true) {
		return
	}
	n.outages.Add(1)
	s.background.Go(func() {
		for {
			if _, err := s.ask(s.ctx, n.addr, "PING"); err == nil || !wait.Sleep(s.ctx, probeGap) {
				n.down.Store(false)
				return
			}
		}
	})
}

// Forget gives up the connections to a node that is known to have died. The routes
// may drop it before any request has found that out.
func (s *Store) Forget(addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := s.byAddr[addr]; n != nil {
		n.outages.Add(1)
	}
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

func (s *Store) knownNodes() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.nodes)
}

// adopt publishes new routes. A slot that is not listed keeps its old ones.
func (s *Store) adopt(ranges []slotRange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *s.routes.Load()
	for _, r := range ranges {
		var members []*node
		for _, addr := range r.addrs {
			if s.byAddr[addr] == nil {
				s.byAddr[addr] = &node{index: len(s.nodes), addr: addr}
				s.nodes = append(s.nodes, s.byAddr[addr])
			}
			members = append(members, s.byAddr[addr])
		}
		for slot := r.first; slot <= r.last; slot++ {
			next[slot] = &members
		}
	}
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
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}
