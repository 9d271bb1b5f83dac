package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

var errServesNothing = errors.New("this node can serve no chain; it may be cut off from the others")

// watchService keeps servesNothing, for the probes. It takes three looks in a row, so that no failover takes a node out of a load balancer.
func (n *node) watchService() {
	for misses := 0; wait.Sleep(n.ctx, 2*time.Second); {
		if misses++; n.Map() == nil || n.mayServe() {
			misses = 0
		}
		n.servesNothing.Store(misses >= 3)
	}
}

// unserved is nil as soon as there is a lease again, without waiting for the next look.
func (n *node) unserved() error {
	if n.servesNothing.Load() {
		if leased, _ := n.holdsALease(); !leased {
			return errServesNothing
		}
	}
	return nil
}

func (n *node) holdsALease() (leased, member bool) {
	for r := range n.replicas() {
		status := r.Status()
		if member = member || status.Role.IsMember(); status.Lease {
			return true, true
		}
	}
	return false, member
}

// mayServe reports whether this node answers for some chain (L4), or else could pass requests on to another's head.
func (n *node) mayServe() bool {
	leased, member := n.holdsALease()
	if leased || member && !n.session.HasLeader() { // Whom it can still reach are then likely to be cut off with it.
		return leased
	}
	m := n.Map()
	for range 4 {
		v := n.View(m.ChainOf(rand.N[view.Slot](view.SlotCount)))
		if len(v.Members) == 0 || member && v.Names(n.Info.Name) {
			continue
		}
		ctx, cancel := context.WithTimeout(n.ctx, m.Settings.Lease)
		conn, err := n.DialForward(ctx, v.Members[0].Node)
		if cancel(); err == nil {
			conn.Close()
			return true
		}
	}
	return false
}
