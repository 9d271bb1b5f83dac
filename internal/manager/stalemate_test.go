package manager

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// narrowNetwork loses the writes that are larger than a greeting or a heartbeat, on the connections that isNarrow picks.
type narrowNetwork struct {
	transport.Network
	isNarrow func(addr string) bool
}

type narrowConn struct {
	net.Conn
	isNarrow func() bool
}

func (n narrowNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &narrowConn{conn, func() bool { return n.isNarrow(addr) }}, nil
}

func (c *narrowConn) Write(b []byte) (int, error) {
	if len(b) > 500 && c.isNarrow() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestALeaderWhoseEntriesAreLostGivesWay(t *testing.T) {
	c := newCluster(t, 3, 4)
	var narrow atomic.Value
	raftPorts := map[string]bool{}
	for _, addr := range c.peers {
		raftPorts[view.RaftPort.At(addr)] = true
	}
	for _, name := range c.managers() {
		c.stop(name)
		options := c.options(name)
		options.Network = narrowNetwork{options.Network, func(addr string) bool { return raftPorts[addr] && narrow.Load() == name }}
		c.spawn(name, func(ctx context.Context) error { return Run(ctx, options) })
	}
	c.init()
	narrow.Store(c.leader())
	c.check(c.admin.Drain(c.ctx(), "n4"))
	c.await("n4 is empty", func(s *control.Status) bool { return s.Nodes[3].Replicas == 0 && s.Whole() })
}

func TestALeaderStaysIfTheOthersCouldElectNobody(t *testing.T) {
	var s stalemate
	if s.answered("m2"); s.standAside(3, time.Hour) || s.standsAside() {
		t.Error("it gave way to one manager of three")
	}
}
