package manager

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

//ci:long
func TestALeaderCommitsThoughTheBestConnectedManagerTakesNoEntries(t *testing.T) {
	c := newCluster(t, 3, 5)
	var narrow atomic.Value
	for _, name := range c.managers() {
		c.stop(name)
		options := c.options(name)
		options.Network = narrowNetwork{options.Network, func(addr string) bool { return narrow.Load() == addr }}
		c.spawn(name, func(ctx context.Context) error { return Run(ctx, options) })
	}
	c.init()
	behind := c.managers(c.leader())[0]
	narrow.Store(view.RaftPort.At(c.peers[behind]))
	c.check(c.admin.Drain(c.ctx(), "n5"))
	c.await("n5 is empty", func(s *control.Status) bool { return s.Nodes[4].Replicas == 0 && s.Whole() })

	c.stop("n1")
	c.nodes[0].network = c.network("n1")
	c.board.Change([]string{"n1"}, func(_ string, faults *fault.Faults) {
		for _, name := range c.managers(behind) {
			faults.Links[c.peers[name]] = fault.Link{Out: fault.Lane{Cut: true}}
		}
	})
	c.startNode(c.nodes[0])
	time.Sleep(15 * time.Second) // The second offer of the lead is the one that would never end.
	c.check(c.admin.Drain(c.ctx(), "n4"))
}
