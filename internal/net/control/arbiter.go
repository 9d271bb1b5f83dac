package control

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	briefingRetry = 100 * time.Millisecond
	// arbiterTimeout is short so that a call lost in a partition does not hold up those after it.
	arbiterTimeout = time.Second
	// arbiterIdle is how long a connection to an arbiter is kept without a call.
	arbiterIdle = 10 * time.Second
	// maxArbiterCalls is how many calls may wait for one arbiter. All callers repeat theirs.
	maxArbiterCalls = 2
)

// ArbiterRequest is a node's ask for promises (L5), or the leading manager's bars (V7) or notices (M11).
type ArbiterRequest struct {
	Cluster string `json:"cluster"`
	// To guards against a process that has inherited an address. A node leaves
	// a manager's name out, since any manager's promise will do.
	To    view.Arbiter `json:"to"`
	Bar   bool         `json:"bar,omitempty"`
	Views []view.Ref   `json:"views"`
	// Notice asks the witness to store Knows, and then to list Views. It goes only to releases that know format 11.
	Notice bool `json:"notice,omitempty"`
	// Asker is the node that asks for promises. An earlier release leaves it out.
	Asker string `json:"asker,omitempty"`
	// From is the manager that bars, or gives notice.
	From Sender `json:"from,omitzero"`
	// Knows is the history of the map that has the bars or notices.
	Knows view.History `json:"knows,omitzero"`
	// Lease is how long the promises are to last (L7).
	Lease time.Duration `json:"lease,omitempty"`
	// PackedViews takes the place of Views on the wire. It has each one's chain and number, as varints.
	PackedViews []byte `json:"packed_views,omitempty"`
}

// Packed returns the same request, with PackedViews.
func (r ArbiterRequest) Packed() ArbiterRequest {
	r.PackedViews = make([]byte, 0, 4*len(r.Views))
	for _, v := range r.Views {
		r.PackedViews = binary.AppendUvarint(binary.AppendUvarint(r.PackedViews, uint64(v.Chain)), uint64(v.Number))
	}
	r.Views = nil
	return r
}

// views returns those of either form, in a list of the caller's own.
func (r ArbiterRequest) views() []view.Ref {
	views := append(make([]view.Ref, 0, len(r.Views)+len(r.PackedViews)/2), r.Views...)
	for packed := (patchReader{rest: r.PackedViews}); len(packed.rest) > 0; {
		views = append(views, view.Ref{Chain: view.ChainID(packed.number()), Number: view.Number(packed.number())})
		if packed.malformed {
			return nil
		}
	}
	return views
}

// ArbiterReply lists the views that were promised for, or released.
type ArbiterReply struct {
	Views []view.Ref `json:"views,omitempty"`
	// All stands for every view of a packed request.
	All bool `json:"all,omitempty"`
}

// BriefingRequest asks the leading manager for what an arbiter starts from (L6).
type BriefingRequest struct {
	From  view.Arbiter `json:"from"`
	Knows view.History `json:"knows"`
}

// Arbiter puts an arbiter.Arbiter on the network. Every node has one.
type Arbiter struct {
	// Newest, if set, returns the newest view that this process knows of a view's chain. It may return nil if that is no newer, and must not block.
	Newest func(view.Ref) *view.View

	self    view.Arbiter
	started time.Duration

	mu      sync.Mutex
	cluster string
	logic   *arbiter.Arbiter // nil until it is briefed
}

// NewArbiter must be called only once the last process of this name is certain to have ended.
func NewArbiter(self view.Arbiter) *Arbiter { return &Arbiter{self: self, started: leaseclock.Now()} }

// AwaitBriefing returns once a leader has briefed the arbiter, or ctx has ended. Before each
// try it asks whereabouts who may be leading, and for the newest map that this process knows.
func (a *Arbiter) AwaitBriefing(ctx context.Context, network transport.Network, whereabouts func() (managers []string, knows view.History)) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, briefingRetry) {
		managers, knows := whereabouts()
		if knows.Cluster == "" {
			continue
		}
		briefing, err := fetchBriefing(ctx, NewClient(managers, network), BriefingRequest{From: a.self, Knows: knows})
		if err == nil && briefing.Settings.Cluster == knows.Cluster {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.cluster, a.logic = knows.Cluster, arbiter.New(briefing, 0)
			return
		}
	}
}

func fetchBriefing(ctx context.Context, c *Client, request BriefingRequest) (arbiter.Briefing, error) {
	defer c.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := askAll[arbiter.Briefing](ctx, c, c.managers, request.Knows.Cluster, BriefingPath, request)
	for range c.managers {
		if answer := <-answers; answer.err == nil {
			return answer.reply, nil
		}
	}
	return arbiter.Briefing{}, ErrNotLeader
}

// Answer never fails. An arbiter that is not briefed, or not the one that was meant, lists no views.
func (a *Arbiter) Answer(_ context.Context, request ArbiterRequest) (reply ArbiterReply, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch now := leaseclock.Now() - a.started; {
	case a.logic == nil || request.Cluster != a.cluster || request.To != a.self:
	case request.Bar:
		reply.Views = a.logic.Bar(now, request.Views)
	default:
		views := request.views()
		asked := len(views)
		if a.Newest != nil && request.Asker != "" {
			views = slices.DeleteFunc(views, func(v view.Ref) bool { return arbiter.Removed(request.Asker, v, a.Newest(v)) })
		}
		reply.Views = a.logic.Promise(now, request.Lease, views)
		if request.PackedViews != nil && asked > 0 && len(reply.Views) == asked {
			reply = ArbiterReply{All: true}
		}
	}
	return reply, nil
}

// Serve answers on a connection to a node's peer port, whose greeting has been read.
func (a *Arbiter) Serve(conn net.Conn, session *Session) {
	stream := newStream(conn, conn)
	for {
		var request ArbiterRequest
		if stream.receive(&request, 2*arbiterIdle) != nil || (request.Bar || request.Notice) && !session.Heeds(request.From) {
			return
		}
		var reply ArbiterReply
		if !request.Notice {
			reply, _ = a.Answer(context.Background(), request)
		} else if request.To == a.self && session.takeNotice(request.Knows) {
			reply.Views = request.Views
		}
		// The next run must take no briefing from managers that have forgotten this bar (L6).
		if request.Bar && len(reply.Views) > 0 && session.remember(request.Knows) != nil {
			return
		}
		if stream.send(reply) != nil {
			return
		}
	}
}

// ArbiterClient calls many arbiters at once, so that a dead one delays no other.
// It has a goroutine and a connection for an arbiter only while that is in use.
type ArbiterClient struct {
	ctx     context.Context
	network transport.Network

	mu      sync.Mutex
	queues  map[string]chan arbiterCall // by address
	workers sync.WaitGroup
}

type arbiterCall struct {
	request  ArbiterRequest
	answered func([]view.Ref)
}

// NewArbiterClient returns a client that lasts until ctx ends.
func NewArbiterClient(ctx context.Context, network transport.Network) *ArbiterClient {
	return &ArbiterClient{ctx: ctx, network: network, queues: map[string]chan arbiterCall{}}
}

// Call sends a request to the process whose first port is addr, and never blocks. If an answer lists
// any views, another goroutine calls answered with them. The request may be lost, and must not be changed.
func (c *ArbiterClient) Call(addr string, request ArbiterRequest, answered func([]view.Ref)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	queue := c.queues[addr]
	if queue == nil {
		queue = make(chan arbiterCall, maxArbiterCalls)
		c.queues[addr] = queue
		c.workers.Go(func() { c.work(addr, queue) })
	}
	if len(queue) == cap(queue) {
		select {
		case <-queue: // The oldest is worth the least.
		default:
		}
	}
	queue <- arbiterCall{request, answered}
}

// Wait returns once the client's context has ended, and no more answers will be delivered.
func (c *ArbiterClient) Wait() {
	<-c.ctx.Done()
	c.mu.Lock()
	clear(c.queues) // Holding the lock outlasts any Call that may still start a worker.
	c.mu.Unlock()
	c.workers.Wait()
}

func (c *ArbiterClient) work(addr string, queue chan arbiterCall) {
	manager := NewClient(nil, c.network)
	defer manager.Close()
	witness := peerCaller{network: c.network, addr: addr, purpose: transport.Arbiter}
	defer witness.Close()
	var renewal renewal
	for {
		select {
		case call := <-queue:
			var reply ArbiterReply
			var err error
			ctx, cancel := context.WithTimeout(c.ctx, arbiterTimeout)
			if call.request.To.Manager {
				err = manager.Call(ctx, addr, ArbiterPath, call.request, &reply)
			} else {
				err = witness.call(ctx, call.request, &reply)
			}
			if reply.All {
				reply.Views = call.request.views()
			}
			if cancel(); err == nil && len(reply.Views) > 0 {
				call.answered(reply.Views)
			} else if err == nil && renewal.due() { // An arbiter that is not the one meant lists no views.
				manager.Close()
				witness.Close()
			}
		case <-time.After(arbiterIdle):
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.queues, addr)
			return
		case <-c.ctx.Done():
			return
		}
	}
}

// Whereabouts is for Arbiter.AwaitBriefing.
func (s *Session) Whereabouts() (managers []string, knows view.History) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leader == nil || s.latest == nil {
		return nil, knows
	}
	// The leader may have been reached by another manager's name, while that was stale.
	managers = []string{s.leader.addr}
	for _, addr := range s.options.Managers {
		if addr != s.leader.addr && slices.Contains(s.leader.intro.Peers, addr) {
			managers = append(managers, addr)
		}
	}
	return managers, *s.history
}

// Managers returns every address at which the node has been told to find a manager.
func (s *Session) Managers() (addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.links {
		addrs = append(addrs, l.addr)
	}
	return addrs
}
