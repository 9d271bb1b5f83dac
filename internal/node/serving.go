package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

var errServesNothing = errors.New("this node can serve no chain; it may be cut off from the others")

// timeToJoin is how long a node that has just started answers PING without a map.
// One that waits only for `picket init` goes on doing so, since a script may wait for that answer first.
const timeToJoin = 6 * time.Second

// watchService keeps servesNothing, for the probes. It waits for four seconds, so that no failover takes a node out of a load balancer.
func (n *node) watchService() {
	for served := now(); wait.Sleep(n.ctx, wait.Round(time.Second)); {
		if n.Map() == nil || n.mayServe() {
			served = now()
		}
		n.servesNothing.Store(now()-served > 4*time.Second)
	}
}

// unserved is nil as soon as there is a lease again, without waiting for the next look.
func (n *node) unserved() error {
	if n.Map() == nil && now()-n.started > timeToJoin && !n.session.HasLeader() {
		return errNotJoined
	} else if n.servesNothing.Load() {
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

// mayServe reports whether this node answers for some chain (L4), or else could pass a read on to one that does.
func (n *node) mayServe() bool {
	leased, member := n.holdsALease()
	if leased {
		return true
	}
	m := n.Map()
	ctx, cancel := context.WithTimeout(n.ctx, m.Settings.Lease)
	defer cancel()
	var asking sync.WaitGroup
	var answered atomic.Bool
	for i, first := 0, rand.N(1<<16); i < 5; i++ {
		key := fmt.Append(nil, "probe:", rand.Uint32())
		v := n.View(m.ChainOf(view.SlotOf(key)))
		if len(v.Members) == 0 || member && v.Names(n.Info.Name) {
			continue
		}
		asking.Go(func() {
			if n.getsAnswer(ctx, v.Members[(first+i)%len(v.Members)].Node, key) {
				answered.Store(true)
			}
		})
	}
	asking.Wait()
	return answered.Load()
}

// getsAnswer sends a real read, since a connection alone can also be made to a node that hangs, or has no lease.
func (n *node) getsAnswer(ctx context.Context, from string, key []byte) bool {
	conn, err := n.DialForward(ctx, from)
	if err != nil {
		return false
	}
	defer conn.Close()
	deadline, _ := ctx.Deadline()
	reply, err := forward.Exchange(conn, deadline, []byte("type"), key)
	return err == nil && reply[0] != '-'
}
