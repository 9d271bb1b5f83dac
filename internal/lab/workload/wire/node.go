package wire

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/net/near"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A node is one server process.
type node struct {
	near.Health
	index int // in Store.nodes
	// outages counts the times that it has gone down. A socket that was idle then may
	// lead to a process that has died, and would say so only at the cost of a request.
	outages atomic.Int32

	startClients sync.Once
	jobs         chan job
}

const errDown = workload.Unreachable + " the node has not answered since a connection to it failed"

// node is called when an address enters the layout. One that was in it before may have restarted since.
func (s *Store) node(m near.Member) *node {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byAddr[m.Addr] == nil {
		s.byAddr[m.Addr] = &node{index: len(s.nodes), Health: near.Health{Member: m}}
		s.nodes = append(s.nodes, s.byAddr[m.Addr])
	}
	s.byAddr[m.Addr].outages.Add(1)
	return s.byAddr[m.Addr]
}

// fail keeps requests away from a node until it answers again.
func (s *Store) fail(n *node) {
	if s.router.Fail(n) {
		n.outages.Add(1)
	}
}

func (s *Store) probe(ctx context.Context, n *node) (time.Duration, error) {
	k, err := s.connect(ctx, n.Addr)
	if err != nil {
		return 0, err
	}
	defer k.close()
	began := time.Now()
	_, err = k.ask("PING")
	return time.Since(began), err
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

func (s *Store) knownNodes() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.nodes)
}

// reach connects to a node, or says why not.
func (s *Store) reach(ctx context.Context, n *node) (_ *socket, failure string) {
	if n.Down() {
		return nil, errDown
	}
	outages := n.outages.Load()
	wanted, giveUp := context.WithCancel(ctx)
	waiting, connected := context.WithCancel(ctx)
	go func() {
		for pause := near.Overdue; wait.Sleep(waiting, pause); pause = near.RecheckEvery {
			if s.router.FailedOver(n) {
				giveUp()
			}
		}
	}()
	k, err := s.connect(wanted, n.Addr)
	connected()
	if err != nil {
		if giveUp(); ctx.Err() != nil {
			return nil, errClosed
		}
		s.fail(n)
		return nil, workload.Unreachable + " " + err.Error()
	}
	closeSocket := k.close
	k.outages, k.close = outages, func() { closeSocket(); giveUp() }
	k.in.failedOver = func() bool { return s.router.FailedOver(n) }
	return k, ""
}

// outlived reports whether the node has gone down since this connection was opened.
func (k *socket) outlived(n *node) bool { return k.outages != n.outages.Load() }
