// Package peer carries the replicas' messages between nodes, over two
// connections each way for all the chains that two nodes share.
//
// It promises nothing: when a connection breaks or its queue is full, messages
// are dropped, and package chain sends again what matters.
package peer

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Options configure a Mesh.
type Options struct {
	Network transport.Network
	Logger  *slog.Logger
	Cluster string
	Self    view.NodeInfo
	// RequiredFormat, if set, returns that of the newest map.
	RequiredFormat func() format.Level
	// Lookup returns the address of a node as the manager last gave it, or "".
	Lookup func(node string) string
	// Led, if set, reports whether a leader is in touch, so that Lookup is current.
	Led func() bool
	// Marks, if set, returns what tells the node's managers from copies of them (I5).
	Marks func() []string
	// Doubted, if set, reports whether the address of a node may be another cluster's (I8).
	Doubted func(node string) bool
	// Believe, if set, is given the address of each node that calls and has those marks (I8).
	Believe func(addr string)
	// Deliver takes a message, which it must not keep. The time was read after
	// the message had arrived.
	Deliver func(now chain.Time, from string, m *chain.Message)
	// Expect, if set, is first shown each group of messages, so that it can fetch the memory that they will need.
	Expect func([]chain.Message)
	// DeliverSignals is Expect and Deliver for a group of signals.
	DeliverSignals func(now chain.Time, from string, signals []chain.Signal)
	// AfterTurn has EndTurn called once the clients that are ready have been served. Only a Mesh that is given a Pace needs it.
	AfterTurn func()
	// LinkMoved is chain.Replica.LinkMoved, for a chain that awaits a link. It must not wait for the replica.
	LinkMoved func(id view.ChainID, turn bool)
	// Refused says that nothing listens where a node should.
	Refused func(node string)
	Now     func() chain.Time
}

// Mesh is one node's links to the others. It connects only to those that it has something to say to.
type Mesh struct {
	Options
	ctx context.Context
	// peers has the links by node. Every message looks here, so the map never changes, and is replaced under adding.
	peers  atomic.Pointer[map[string]links]
	adding sync.Mutex
	// heardAt has a move for each node that has connected from another address than the map's, while no manager led (I4).
	heardAt sync.Map
	// failingAt has the address of each node whose last dial failed.
	failingAt sync.Map

	// These links have messages to flush. A patient link has only such as the pace holds.
	urgent, patient linkSet
	paced           atomic.Uint32 // a Pace
	traffic         traffic
	telling         sync.RWMutex // held to read during each call of LinkMoved
}

// NewMesh returns a Mesh that lasts until ctx ends.
func NewMesh(ctx context.Context, options Options) *Mesh {
	m := &Mesh{Options: options, ctx: ctx}
	m.peers.Store(&map[string]links{})
	return m
}

// links are those to one node. Lease messages have their own: behind a long
// queue of entries they would make a busy node seem dead (M2). So do probes, or that queue
// would pass for a jam (M10). Theirs is connected only after a chain has stood still, or as a bypass.
type links struct{ leases, probes, rest *link }

func isLease(m *chain.Message) bool {
	return m.Kind == chain.Ask || m.Kind == chain.Grant || m.IsForPair() || m.Kind == chain.Echo
}

// Send queues a message until the next Flush. It never blocks.
func (m *Mesh) Send(node string, message *chain.Message) {
	switch to := m.linksTo(node); {
	case message.IsProbe():
		to.probes.enqueue(message)
	case isLease(message):
		to.leases.enqueue(message)
	default:
		to.rest.enqueue(message)
	}
}

// Link returns the way on which Send would queue entries, marks and commit points. It lasts as long as the Mesh.
func (m *Mesh) Link(node string) chain.Link { return m.linksTo(node).rest }

func (m *Mesh) linksTo(node string) links {
	if to, ok := (*m.peers.Load())[node]; ok {
		return to
	}
	return m.addPeer(node)
}

func (m *Mesh) addPeer(node string) links {
	m.adding.Lock()
	defer m.adding.Unlock()
	peers := maps.Clone(*m.peers.Load())
	if _, ok := peers[node]; !ok {
		peers[node] = links{newLink(m, node), newLink(m, node), newLink(m, node)}
		peers[node].rest.carriesData, peers[node].rest.bypass = true, peers[node].probes
		m.peers.Store(&peers)
	}
	return peers[node]
}
