package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/peer"
	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	gossipEvery = 250 * time.Millisecond
	// gossipRest is how many turns a node sits out after a full answer, which takes it and the other about 10 ms.
	gossipRest = 4
)

// gossip is V3 between nodes that share no chain. A leader that loses its majority may have told
// a new view only to nodes outside it. So while there is no leader, each node asks the others in turn
// for newer views. The order is random, so those that know a view about double with each round.
func (n *node) gossip(ctx context.Context) {
	var unasked []string
	var resting atomic.Int64
	for n.session.AwaitNoLeader(ctx) && wait.Sleep(ctx, gossipEvery) {
		c := n.cluster.Load()
		if c == nil || n.session.HasLeader() || resting.Add(-1) >= 0 {
			continue
		}
		if len(unasked) == 0 {
			unasked = slices.DeleteFunc(slices.Collect(maps.Keys(c.latest.Load().Nodes)), func(name string) bool { return name == n.Info.Name })
			rand.Shuffle(len(unasked), func(i, j int) { unasked[i], unasked[j] = unasked[j], unasked[i] })
		}
		if len(unasked) > 0 {
			from := unasked[0]
			unasked = unasked[1:]
			n.background(func() {
				if n.fetchViews(ctx, c, from) >= peer.MostViews {
					resting.Store(gossipRest)
				}
			})
		}
	}
}

// fetchViews returns how many it got. It gives up without a word, since many nodes may be down.
func (n *node) fetchViews(ctx context.Context, c *cluster, from string) int {
	newer := c.mesh.NewerViews(ctx, from, c.chains.allNumbers())
	for _, v := range newer {
		if n.Deaf != nil && n.Deaf(from, v.Chain) {
			continue
		}
		if r := c.replica(v.Chain); r != nil {
			r.step(func(logic *chain.Replica) { logic.Hear(now(), v) })
		} else {
			c.chains.noteView(v)
		}
	}
	n.flush()
	return len(newer)
}

// serveViews is the other side of fetchViews.
func (c *cluster) serveViews(conn net.Conn) error {
	return peer.ServeViews(conn, c.chains.allNumbers(), c.chains.view)
}
