package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	gossipEvery = 250 * time.Millisecond
	// A node of a cluster of over fewNodes sits a turn out for so many views that it is given. Each costs it and the
	// giver about 25 µs, so a thousand nodes that are behind take about two cores between them.
	viewsPerTurn = 16
	// It also sits one out for so many nodes of the cluster, since each ask takes a new connection.
	nodesPerTurn = 500
	// One ask in so many is for a newer map too. Only that has the addresses of nodes that have moved or joined.
	asksPerMap = 8
)

// gossip is V3 between nodes that share no chain. A leader that loses its majority may have told
// a new view only to nodes outside it. So while there is no leader, each node asks the others in turn
// for newer views. The order is random, so those that know a view about double with each round.
func (n *node) gossip(ctx context.Context) {
	var unasked []string
	var resting atomic.Int64
	var asks int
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
			asks++
			mapDue := asks%asksPerMap == 0 && !n.isDeafTo(c, from)
			n.background(func() {
				got := n.fetchViews(ctx, c, from)
				if mapDue || c.routesToGone() {
					n.fetchMap(ctx, c, from)
				}
				if nodes := len(c.latest.Load().Nodes); nodes > fewNodes {
					resting.Store(int64(got/viewsPerTurn + nodes/nodesPerTurn))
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

// isDeafTo reports whether a test has this node lose any of what a map from that one would say.
func (n *node) isDeafTo(c *cluster, from string) bool {
	for id := 0; n.Deaf != nil && id < len(c.latest.Load().Chains); id++ {
		if n.Deaf(from, view.ChainID(id)) {
			return true
		}
	}
	return false
}

// routesToGone reports whether the map gives slots to a chain that has since lost its last member. While it had
// members, they said where its slots had gone. Now only a newer map does, and the heir may be a chain that this one lacks.
func (c *cluster) routesToGone() bool {
	m := c.latest.Load()
	return slices.ContainsFunc(m.Layout(), func(s view.Share) bool {
		return c.chains.number(s.Chain) > m.Chains[s.Chain].Number() && len(c.chains.view(s.Chain).Members) == 0
	})
}

// fetchMap leaves a failure to the next turn, which asks another node.
func (n *node) fetchMap(ctx context.Context, c *cluster, from string) {
	conn, err := c.mesh.Dial(ctx, from, transport.Map)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := n.session.FetchMap(conn); err != nil {
		n.Logger.Debug("got no map from another node", "peer", from, "error", err)
	}
}

// serveViews is the other side of fetchViews.
func (c *cluster) serveViews(conn net.Conn) error {
	return peer.ServeViews(conn, c.chains.allNumbers(), c.chains.view)
}
