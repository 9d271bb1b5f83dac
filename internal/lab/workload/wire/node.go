package wire

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/near"
	"github.com/tallow-arcade/picket/internal/wait"
)

// A node is one server process.
type node struct {
	near.Health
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

const errDown = workload.Unreachable + " the node has not answered since a connection to it failed"

// shun keeps requests away from a node until it answers again.
func (s *Store) shun(n *node) {
	const probeGap = 50 * time.Millisecond
	s.suspectRoutes()
	n.Fail()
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

func (s *Store) probe(ctx context.Context, n *node) (time.Duration, error) {
	k, err := s.connect(ctx, n.addr)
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
	if n.down.Load() {
		return nil, errDown
	}
	outages := n.outages.Load()
	k, err := s.connect(ctx, n.addr)
	switch {
	case err == nil:
		k.outages = outages
		return k, ""
	case ctx.Err() != nil:
		return nil, errClosed
	}
	s.shun(n)
	return nil, workload.Unreachable + " " + err.Error()
}

// outlived reports whether the node has gone down since this connection was opened.
func (k *socket) outlived(n *node) bool { return k.outages != n.outages.Load() }
