package node

import (
	"context"
	"errors"
	"iter"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// cluster is what a node has once a manager has told it which cluster it is in.
type cluster struct {
	mesh   *peer.Mesh
	latest atomic.Pointer[view.Map]
	chains chainTable
	// found lists the chains that were on the disk when it joined.
	found []view.ChainID
	// assigning is held while replicas are started, or told of a map.
	assigning sync.Mutex
	assigned  *view.Map             // the last that they were told of
	short     map[view.ChainID]bool // its chains that name this node, and lack a member
}

// onMap takes the manager's word. The session calls it from one goroutine.
func (n *node) onMap(m *view.Map) error {
	if err := n.store.RequireFormat(m.Settings.RequiredFormat); err != nil {
		return err
	}
	c := n.cluster.Load()
	if c == nil {
		if err := n.inheritScans(m); err != nil {
			return err
		}
		if err := n.store.Claim(m.Settings.Cluster, n.Info.Name); err != nil {
			return err
		}
		c = n.join(m)
	}
	c.assigning.Lock()
	defer c.assigning.Unlock()
	c.chains.grow(len(m.Chains))
	c.changeMap(func(old *view.Map) *view.Map { return m.WithReleased(old.Released()...) })
	if c.assigned != nil && c.assigned.Settings != m.Settings {
		c.assigned = nil // The settings concern every chain.
	}
	for id := range m.ChangedSince(c.assigned) {
		n.assign(c, id, m)
	}
	c.assigned = m
	n.movesChanged.Wake()
	n.store.KeepMissed(len(c.short) > 0)
	n.flush()
	return nil
}

// assign passes on the map's word on one chain. The caller holds assigning.
func (n *node) assign(c *cluster, id view.ChainID, m *view.Map) {
	delete(c.short, id)
	if m.Chains[id].Names(n.Info.Name) {
		n.startReplica(c, id, m.Settings)
		if v := &m.Chain(id).View; len(v.Members) < m.Settings.Replicas && v.Names(n.Info.Name) {
			c.short[id] = true
		}
	}
	if r := c.replica(id); r != nil {
		r.step(func(logic *chain.Replica) {
			logic.Configure(m.Settings)
			logic.Assign(now(), m.Chain(id))
		})
	} else {
		c.chains.noteEntry(id, m.Chains[id])
	}
}

// startReplica does nothing if the chain has one, or while damage has taken part of its log (D4).
func (n *node) startReplica(c *cluster, id view.ChainID, settings view.Settings) {
	if c.replica(id) == nil && !n.store.Chain(id).Lacking() {
		c.chains.setReplica(id, n.newReplica(id, settings))
		n.session.Changed()
	}
}

// unstarted lists the chains on the disk that have no replica yet (D4).
func (c *cluster) unstarted() []view.ChainID {
	return slices.DeleteFunc(slices.Clone(c.found), func(id view.ChainID) bool { return c.replica(id) != nil })
}

func (n *node) flush() {
	if c := n.cluster.Load(); c != nil {
		c.mesh.Flush()
	}
}

func (n *node) join(m *view.Map) *cluster {
	c := &cluster{short: map[view.ChainID]bool{}}
	c.found = n.store.Chains()
	c.chains.grow(len(m.Chains))
	c.latest.Store(m)
	c.mesh = peer.NewMesh(n.ctx, peer.Options{
		Network: n.Network, Logger: n.Logger, Cluster: m.Settings.Cluster, Self: n.Info,
		Lookup:         func(node string) string { return n.locate(c.latest.Load(), node) },
		Doubted:        func(node string) bool { return doubted(c.latest.Load(), node) },
		RequiredFormat: func() format.Level { return c.latest.Load().Settings.RequiredFormat },
		Deliver:        n.deliver, DeliverSignals: n.deliverSignals, Expect: c.expectMessages, Refused: n.onRefused, Now: now,
		Led: n.session.HasLeader, Marks: n.session.Marks, Believe: n.session.Believe, AfterTurn: n.rounds.turnsEnd.Wake,
		LinkMoved: c.linkMoved,
	})
	n.background(c.mesh.Wait)
	// Clients are served from the moment that c is stored, and would take a chain with no view for one that is not ours.
	for id, entry := range m.Chains {
		c.chains.noteEntry(view.ChainID(id), entry)
	}
	last := n.recallTime() // before any replica hears a peer
	n.background(func() { n.keepTime(last) })
	for _, id := range c.found {
		c.chains.grow(int(id) + 1) // The first map may come from a manager that is behind.
		n.startReplica(c, id, m.Settings)
	}
	n.cluster.Store(c)
	n.background(func() { n.store.Mend(n.ctx, holders{n, c}) })
	if n.ScrubEvery > 0 {
		n.background(func() { n.scrubInTurn(n.ctx, len(m.Chains)) })
	}
	n.session.Changed()
	n.Logger.Info("joined the cluster", "cluster", m.Settings.Cluster, "chains_on_disk", len(n.store.Chains()))
	return c
}

// locate is for this node's own calls. The map leaves out the addresses to which no client is sent yet (I8).
func (n *node) locate(m *view.Map, node string) string {
	if doubted(m, node) {
		return n.session.Locate(node)
	}
	return m.Nodes[node].Addr
}

func doubted(m *view.Map, node string) bool {
	info, known := m.Nodes[node]
	return known && info.Addr == ""
}

func (c *cluster) changeMap(change func(*view.Map) *view.Map) {
	for {
		old := c.latest.Load()
		if next := change(old); next == old || c.latest.CompareAndSwap(old, next) {
			return
		}
	}
}

func (c *cluster) replica(id view.ChainID) *replica {
	if c != nil {
		if rows := c.chains.rows(); int(id) < len(rows) {
			return rows[id].replica.Load()
		}
	}
	return nil
}

func (n *node) deliver(now chain.Time, from string, m *chain.Message) {
	switch {
	case (m.Kind == chain.Ask || m.Kind == chain.PairAsk) && n.tickerHangs(now):
	case m.Kind == chain.Echo:
		n.echoes.receive(now, from, m)
	case m.IsForPair():
		n.deliverToPairs(now, from, m)
	case n.Deaf == nil || !n.Deaf(from, m.Chain):
		n.cluster.Load().deliver(now, from, m)
	}
}

func (c *cluster) deliver(now chain.Time, from string, m *chain.Message) {
	switch r := c.replica(m.Chain); {
	case r == nil:
	case r.needsLookup(m):
		r.lookUp(from, *m)
	case r.tryStep(func(logic *chain.Replica) { logic.Receive(now, from, m) }):
	case !r.mailbox.full():
		kept := *m
		kept.Entries = slices.Clone(m.Entries)
		r.post(func(logic *chain.Replica) { logic.Receive(now, from, &kept) })
	}
}

func (n *node) onRefused(node string) {
	for r := range n.replicas() {
		r.step(func(logic *chain.Replica) { logic.Refused(now(), node) })
	}
	n.flush()
}

// replicas yields this node's replicas.
func (n *node) replicas() iter.Seq[*replica] {
	var own []*replica
	if c := n.cluster.Load(); c != nil {
		own = c.chains.ownReplicas()
	}
	return slices.Values(own)
}

// These methods make a node a backend.Backend.

func (n *node) Map() *view.Map {
	if c := n.cluster.Load(); c != nil {
		return c.latest.Load()
	}
	return nil
}

func (n *node) NoteReleased(move view.Move) {
	n.cluster.Load().changeMap(func(m *view.Map) *view.Map { return m.WithReleased(move) })
}

func (n *node) View(id view.ChainID) *view.View { return n.cluster.Load().chains.view(id) }

func (n *node) ViewNumber(id view.ChainID) view.Number { return n.cluster.Load().chains.number(id) }

func (n *node) Replica(id view.ChainID) backend.Replica {
	if r := n.cluster.Load().replica(id); r != nil {
		return r
	}
	return nil
}

func (n *node) Now() chain.Time { return now() }

func (n *node) DialForward(ctx context.Context, node string) (net.Conn, error) {
	c := n.cluster.Load()
	if c == nil {
		return nil, errNotJoined
	}
	return c.mesh.Dial(transport.AllowingBackpressure(ctx), node, transport.Forward)
}

var errNotJoined = errors.New("this node has not heard from a manager yet")
