package node

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

const (
	// leavePatience is how long a leaving node waits for the manager to take it out
	// of another chain. The manager may have no majority, or need this node to stay.
	leavePatience = 2 * time.Second
	// drainTimeout bounds the wait for clients to go elsewhere. Those that have no map never do.
	drainTimeout = 3 * time.Second
	// finishTimeout covers the requests in flight, which are answered within 1.5 s.
	finishTimeout = 2 * time.Second
)

// leave has the manager take this node out of its chains while it can still hand
// its promises back (L3), so that they need not wait out a lease. Then it sends its clients elsewhere.
func (n *node) leave(ctx context.Context) {
	n.Logger.Info("leaving its chains before it stops")
	n.leaving.Store(true)
	n.session.Changed()
	timing := n.Map().Timing()
	patience := leavePatience + 2*(timing.Commit()+timing.Write()) // A head takes two views to leave (C6).
	left, giveUp := n.memberships(), time.Now().Add(patience)
	for left > 0 && ctx.Err() == nil {
		if time.Now().After(giveUp) {
			n.Logger.Warn("stopping although it is still a member; those chains will treat it as failed", "chains", left)
			return
		}
		time.Sleep(chain.TickEvery)
		if still := n.memberships(); still < left {
			left, giveUp = still, time.Now().Add(patience)
		}
	}
	time.Sleep(2 * chain.TickEvery) // for the last hand-backs to leave
	draining, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	n.server.Drain(draining)
}

func (n *node) memberships() (count int) {
	for r := range n.replicas() {
		if r.Status().Role.IsMember() {
			count++
		}
	}
	return count
}
