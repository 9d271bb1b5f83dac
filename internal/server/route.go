package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/view"
)

// headIs is another node's MOVED. It names the head as that node sees it.
type headIs string

func (h headIs) Error() string { return "the head is " + string(h) }

// turnedAway reports whether the error means no effect, and that another node may do better.
func turnedAway(err error) bool {
	_, moved := errors.AsType[headIs](err)
	return moved || errors.Is(err, chain.ErrElsewhere) || errors.Is(err, errUnreachable)
}

// detour is what a lane has learned from being turned away. This node's view may
// stay stale for as long as the manager is down, but the members know better (V3).
type detour struct {
	node       string      // where to try instead
	within     view.Number // a newer view overrules it
	bounces    int
	pauseUntil time.Duration
}

// hasChains is false until a manager has sent a map, and until picket init.
func hasChains(m *view.Map) bool { return m != nil && len(m.Chains) > 0 }

// view returns the newest view of a chain. It has no members if the chain has had none yet.
func (s *Server) view(id view.ChainID) *view.View {
	if v := s.Backend.View(id); v != nil {
		return v
	}
	return &view.View{Chain: id}
}

// errAwaitHead says that a write is to be held until its chain has a head that answers.
var errAwaitHead = errors.New("the head is silent")

// checkHead keeps a write from being sent to a head that this node knows to be silent. It may
// wait out a failover. Once that is overdue it fails at once, or it would hold up its
// connection's other chains for as long as the manager has no majority.
func (s *Server) checkHead(id view.ChainID) error {
	replica := s.Backend.Replica(id)
	if replica == nil {
		return nil
	}
	switch ago, lost := replica.HeadLost(); {
	case !lost:
		return nil
	case ago < startWithin:
		return errAwaitHead
	}
	return chain.ErrMemberMissing
}

// route returns the link that a call should take, or nil for the local replica.
func (c *conn) route(l *lane, call *call, following bool) (*link, error) {
	if following && l.link == nil || !following && c.direct {
		return nil, nil
	}
	if call.write {
		if err := c.server.checkHead(l.chain); err != nil {
			return nil, err
		}
	}
	v, self := c.server.view(l.chain), c.server.Name
	key := linkKey{protocol: call.protocol, writes: call.write || following}
	switch {
	case following:
		key.node = l.link.node
	case len(v.Members) == 0:
		return nil, errNoView
	case l.detour.node != "" && l.within == v.Number:
		key.node = l.detour.node
	case call.write:
		key.node = v.Members[0].Node
	case v.Names(self):
		key.node = self
	default:
		key.node = v.Members[int(c.id)%len(v.Members)].Node
	}
	if key.node == self {
		return nil, nil
	}
	if !key.writes {
		key.stripe = uint8(c.id % readStripes)
	}
	return c.server.links.get(key), nil
}

// reroute picks where a lane tries next: the head that it was told of, or else the
// member after the one that failed, which will serve the call or name the head.
func (c *conn) reroute(l *lane, err error) {
	failed := c.server.Name
	if l.link != nil {
		failed = l.link.node
	}
	v := c.server.view(l.chain)
	if len(v.Members) == 0 {
		return
	}
	nodes := v.Nodes()
	switch head, _ := errors.AsType[headIs](err); {
	case l.first.write && l.within != v.Number && failed != nodes[0]: // The view changed on the way.
		l.detour.node = nodes[0]
	case head != "" && string(head) != failed:
		l.detour.node = string(head)
	default:
		l.detour.node = nodes[(slices.Index(nodes, failed)+1)%len(nodes)]
	}
	l.within = v.Number
	if l.bounces++; l.bounces > freeBounces {
		l.pauseUntil = c.now + bouncePause
	}
}

// redirect returns the error that sends a request to its chain's head.
// Another node gets the head's name, and a client its address.
func (c *conn) redirect(slot view.Slot) error {
	m := c.server.Backend.Map()
	v := c.server.view(slot.Chain(len(m.Chains)))
	if len(v.Members) == 0 {
		return errNoView
	}
	head := v.Members[0].Node
	if c.fromNode() {
		if err := c.server.checkHead(v.Chain); err == chain.ErrMemberMissing {
			return err
		}
		return fmt.Errorf("MOVED %d %s", slot, head)
	}
	node, known := m.Nodes[head]
	if !known || head == c.server.Name {
		return chain.ErrChanging
	}
	return fmt.Errorf("MOVED %d %s", slot, endpointOf(node, view.HeadPort))
}

const (
	// nudgeFor is how long a slot is MOVED, and the least time between two such slots.
	nudgeFor = time.Second
	// nudgeAfter is the number of misrouted requests that earn a MOVED although the map has not changed.
	nudgeAfter = 100
)

// nudge decides when a misrouted request gets a MOVED rather than being forwarded,
// since cluster clients refresh their map on nothing else.
type nudge struct {
	// followsMap is set by commands that only cluster clients send. It says nothing
	// of other connections from the same host, which may be other programs'.
	followsMap bool
	mapSeen    uint64
	misrouted  int
	// A client sends a MOVED request again only after those that it had pipelined
	// behind it. To keep their order, the slot's next requests are MOVED too.
	slot  view.Slot
	until time.Duration
}

// nudged reports whether a request for the slot comes behind one that was MOVED.
func (c *conn) nudged(slot view.Slot) bool { return c.arrived < c.nudge.until && slot == c.nudge.slot }

// maybeNudge reports whether to answer a request with MOVED. Only one that arrived alone may be.
func (c *conn) maybeNudge(m *view.Map, slot view.Slot, write bool) bool {
	n := &c.nudge
	if !n.followsMap || c.direct { // A direct connection gets a MOVED for each request that earns one, and no other.
		return false
	}
	v, self := c.server.view(slot.Chain(len(m.Chains))), c.server.Name
	if len(v.Members) == 0 || v.Members[0].Node == self || !write && v.Names(self) {
		return false
	}
	n.misrouted++
	alone := c.first == nil && c.inBatch == 1 && c.requests.Buffered() == 0
	if !alone || c.arrived < n.until || n.mapSeen == m.Version && n.misrouted < nudgeAfter {
		return false
	}
	*n = nudge{followsMap: true, mapSeen: m.Version, slot: slot, until: c.arrived + nudgeFor}
	return true
}
