// Package peer carries the replicas' messages between nodes, over two
// connections each way for all the chains that two nodes share.
//
// It promises nothing: when a connection breaks or its queue is full, messages
// are dropped, and package chain sends again what matters.
package peer

import (
	"context"
	"log/slog"
	"sync"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

// Options configure a Mesh.
type Options struct {
	Network transport.Network
	Logger  *slog.Logger
	Cluster string
	Self    view.NodeInfo
	// Lookup returns the address of a node as the manager last gave it, or "".
	Lookup func(node string) string
	// Deliver takes a message, which it must not keep. The time was read after
	// the message had arrived.
	Deliver func(now chain.Time, from string, m *chain.Message)
	// Refused says that nothing listens where a node should.
	Refused func(node string)
	Now     func() chain.Time
}

// Mesh is one node's links to the others. It connects only to those that it has something to say to.
type Mesh struct {
	Options
	ctx   context.Context
	links sync.Map // by route
	// heardAt has the address that each node gave when it last connected. It may
	// be newer than the manager's word, or the only word during an outage.
	heardAt sync.Map

	mu        sync.Mutex
	unflushed []*link
}

// NewMesh returns a Mesh that lasts until ctx ends.
func NewMesh(ctx context.Context, options Options) *Mesh {
	return &Mesh{Options: options, ctx: ctx}
}

// route names a link. Lease messages have their own: behind a long queue of
// entries they would make a busy node seem dead (M2).
type route struct {
	node   string
	leases bool
}

// Send queues a message until the next Flush. It never blocks.
func (m *Mesh) Send(node string, message *chain.Message) {
	to := route{node, message.Kind == chain.Ask || message.Kind == chain.Grant}
	l, ok := m.links.Load(to)
	if !ok {
		l, _ = m.links.LoadOrStore(to, newLink(m, node))
	}
	if l.(*link).enqueue(message) {
		m.mu.Lock()
		m.unflushed = append(m.unflushed, l.(*link))
		m.mu.Unlock()
	}
}

// Flush starts the queued messages on their way. Whoever has a batch of events
// calls it after the last: a system call costs far more than a message does.
func (m *Mesh) Flush() {
	for l := m.nextUnflushed(); l != nil; l = m.nextUnflushed() {
		l.flush()
	}
}

func (m *Mesh) nextUnflushed() (l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if last := len(m.unflushed) - 1; last >= 0 {
		l, m.unflushed = m.unflushed[last], m.unflushed[:last]
	}
	return l
}
