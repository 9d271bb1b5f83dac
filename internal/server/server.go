// Package server speaks Redis Cluster to clients on behalf of one node.
//
// This package accepts connections, limits them, and reads their requests (conn.go), each as
// a task of an eventloop.Loop. It hands each request to one of two packages below it:
//
//	pipeline   data commands: on the local replica, or through forward on another node
//	redis      all other commands: HELLO, CLUSTER, INFO, SCAN and so on
//
// Both see the node through package backend, and traffic counts what they do.
package server

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/auth"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/functions"
	"github.com/tallow-arcade/picket/internal/server/pipeline"
	"github.com/tallow-arcade/picket/internal/server/redis"
	"github.com/tallow-arcade/picket/internal/server/throttle"
	"github.com/tallow-arcade/picket/internal/server/traffic"
	"github.com/tallow-arcade/picket/internal/server/wake"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const errStopping chain.TryAgain = "this node is shutting down"

// Options configures a Server. Only Name and Backend are required.
type Options struct {
	// IsNew says that the node has started on an empty folder.
	IsNew bool
	// Unserved, if set, says why the node can serve nothing, for clients that check its health.
	Unserved func() error
	Led      func() bool                       // see backend.Node
	LatePeer func(within time.Duration) string // see traffic.Observers

	Name    string // the node's
	Zone    string // as its clients are told, or ""
	Backend backend.Backend
	Logger  *slog.Logger
	// Store, if set, is kept from being pinned by clients that read slowly.
	Store pipeline.Store
	// MaxClients limits the connections on the client ports together. The default is their share of the open files.
	MaxClients int
	// WriteWindow is how many bytes of writes busy clients may have under way together. The default is throttle.WriteWindow.
	WriteWindow int
	// TLS, if set, is required on the client ports.
	TLS *tls.Config
	// Loop runs the connections, and must last until Shutdown has returned.
	Loop *eventloop.Loop
	// Users, if set, makes clients authenticate.
	Users *auth.Users
	// DialWakes connects to another node's Server.Wakes.
	DialWakes wake.Dial
}

// Server serves one node's clients.
type Server struct {
	Options
	// Wakes must hear of every entry that the node applies.
	Wakes *wake.Board

	node         *backend.Node
	shared       *pipeline.Shared
	commands     *redis.Node
	catalogLinks *forward.Links
	handshakes   *handshakes
	// stopping ends with Shutdown.
	stopping context.Context
	stop     context.CancelFunc

	mu              sync.Mutex
	conns           map[*conn]struct{}
	clients         int       // conns, less those from other nodes
	unauthenticated list.List // the clients that have yet to log in, oldest first
	lastID          int64
	closed          traffic.Stats // the counts of connections that are gone
	closedCalls     map[string]traffic.Calls
	serving         sync.WaitGroup
}

// New returns a Server that listens nowhere yet.
func New(options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxClients = cmp.Or(options.MaxClients, footprint.OpenFiles().Clients)
	node := &backend.Node{Backend: options.Backend, Name: options.Name, Started: time.Now(), Led: options.Led}
	s := &Server{
		Options: options,
		Wakes:   wake.NewBoard(node, options.DialWakes),
		node:    node,
		shared:  pipeline.NewShared(node, options.Store, cmp.Or(options.WriteWindow, throttle.WriteWindow), options.Logger),
		conns:   map[*conn]struct{}{},
		closed:  traffic.NewStats(),

		closedCalls: map[string]traffic.Calls{},
		handshakes:  newHandshakes(options.Loop.Workers),
	}
	s.shared.Observers.LatePeer = s.LatePeer
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.commands = &redis.Node{
		Node: node, Zone: s.Zone, MaxClients: s.MaxClients, Unserved: s.Unserved,
		Stats: s.Stats, Calls: s.calls, Connections: s.connections, Observers: &s.shared.Observers,
	}
	s.catalogLinks = forward.NewLinks(node, s.Logger)
	s.commands.Functions = functions.NewStore(s.stopping, functions.Chain{Node: node, Links: s.catalogLinks, Spread: rand.N(1 << 16)}, node.Now)
	if s.Users != nil {
		s.commands.Logins = auth.NewLogins(s.Users)
	}
	return s
}

// Serve accepts clients on view.HeadPort or view.ReplicaPort. It returns nil after Shutdown.
func (s *Server) Serve(listener net.Listener, port view.Port) error {
	context.AfterFunc(s.stopping, func() { listener.Close() })
	serve := func(socket net.Conn) { s.serve(socket, port) }
	if s.TLS != nil {
		accepted := make(chan net.Conn, acceptedPerTurn)
		var admitting sync.WaitGroup
		admitting.Go(func() { s.handshakes.admit(accepted, func(socket net.Conn) { s.serve(socket, port) }) })
		defer admitting.Wait()
		defer close(accepted)
		serve = func(socket net.Conn) { accepted <- socket }
	}
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			serve(socket) // Few wait at a time, or the sockets that are to be refused could use up the files.
		case s.stopping.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.Logger.Warn("cannot accept a client; if files ran out, raise the limit on open files", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// ServeForwarded serves a connection from another node's DialForward until it ends.
// Its requests need no AUTH, and are never forwarded again.
func (s *Server) ServeForwarded(socket net.Conn) {
	if c := s.serve(socket, view.PeerPort); c != nil {
		<-c.closed
	}
}

// serve starts a connection, or else says why not and returns nil.
func (s *Server) serve(socket net.Conn, port view.Port) *conn {
	c, err := s.admit(socket, port)
	if err != nil {
		if s.TLS == nil && port != view.PeerPort { // A handshake would spend what the limit is there to save.
			socket.SetWriteDeadline(time.Now().Add(linger))
			io.WriteString(socket, "-"+err.Error()+"\r\n")
		}
		socket.Close()
	}
	return c
}

func (s *Server) admit(socket net.Conn, port view.Port) (*conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Err() != nil {
		return nil, errStopping
	}
	if port != view.PeerPort {
		if s.clients >= s.MaxClients && !s.evictUnauthenticated() {
			s.closed.Rejected++
			return nil, errors.New("ERR max number of clients reached")
		}
		s.clients++
	}
	s.lastID++
	c := newConn(s, s.lastID, socket, port)
	if !c.session.LoggedIn() {
		c.listed = s.unauthenticated.PushBack(c)
	}
	s.conns[c] = struct{}{}
	s.serving.Add(1)
	c.start()
	return c, nil
}

// evictUnauthenticated closes the oldest connection that has not logged in, if there is one, to make
// room for a new one. Otherwise anybody who can reach the port could take every slot.
func (s *Server) evictUnauthenticated() bool {
	oldest := s.unauthenticated.Front()
	if oldest == nil {
		return false
	}
	s.unauthenticated.Remove(oldest).(*conn).cut()
	s.closed.Rejected++
	return true
}

// unlistUnauthenticated is for a connection that has logged in or ended.
func (s *Server) unlistUnauthenticated(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.listed != nil {
		s.unauthenticated.Remove(c.listed) // This does nothing the second time.
	}
}

func (s *Server) release(c *conn) {
	s.unlistUnauthenticated(c)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !c.fromNode {
		s.clients--
	}
	delete(s.conns, c)
	c.counters.AddTo(&s.closed)
	c.addCallsTo(s.closedCalls)
	s.serving.Done()
}

// Stats may be called at any time. It does not hold up requests.
func (s *Server) Stats() traffic.Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.closed
	stats.Errors = maps.Clone(stats.Errors)
	stats.Blocked = s.Wakes.Waiters()
	stats.Clients, stats.Accepted = s.clients, uint64(s.lastID)
	stats.BufferedBytes, stats.Stalled = s.shared.Budget.Unread.Used.Load(), s.shared.Budget.Stalled.Load()
	for c := range s.conns {
		c.counters.AddTo(&stats)
		stats.QueuedBytes += c.pipeline.Queued()
	}
	s.shared.Sampler.AddTo(&stats, s.node.Uptime())
	return stats
}

// Drain is for a node that has left its chains. It goes on forwarding, and tells clients with MOVED
// that their maps are old. It returns once they have sent nothing for a while, or when ctx ends.
func (s *Server) Drain(ctx context.Context) {
	const quiet = 500 * time.Millisecond
	s.commands.Draining.Store(true)
	for before := s.Stats(); before.Clients > 0 && wait.Sleep(ctx, quiet); {
		after := s.Stats()
		if after.Reads+after.Writes == before.Reads+before.Writes {
			return
		}
		before = after
	}
}

// Shutdown stops accepting and reading, answers every request that it has read, and
// closes the connections. If ctx ends first, it cuts them and returns ctx's error.
// Once it returns, the Backend's replicas are no longer used.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	s.forEachConn((*conn).stopReading)
	spare := context.AfterFunc(ctx, s.Cut)
	s.serving.Wait()
	s.Wakes.Close()
	s.shared.Close()
	s.catalogLinks.Close()
	if !spare() {
		return ctx.Err()
	}
	return nil
}

// Cut closes every connection at once, whatever it waits for. New ones are served as ever.
func (s *Server) Cut() { s.forEachConn(func(c *conn) { c.out.Close() }) }

func (s *Server) forEachConn(do func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		do(c)
	}
}

// TrafficByChain returns what this node's clients have lately asked of each chain.
func (s *Server) TrafficByChain(m *view.Map) map[view.ChainID]view.ChainUsage {
	return s.shared.Sampler.ByChain(m.ChainOf, s.node.Uptime())
}

// Latencies is the part of Stats that takes no look at each connection.
func (s *Server) Latencies() (reads, writes traffic.Histogram) { return s.shared.Sampler.Latencies() }

// StandInForAll has the node's scans cover every chain for a while.
func (s *Server) StandInForAll() error { return s.commands.StandInForAll() }
