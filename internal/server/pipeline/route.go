package pipeline

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// A lane that has been turned away freeRetries times, or has met damage, pauses before each further try.
	freeRetries = 2
	retryPause  = 10 * time.Millisecond
)

// turnedAway reports whether the error means no effect, and that another node may do better.
func turnedAway(err error) bool {
	_, moved := errors.AsType[forward.Moved](err)
	return moved || errors.Is(err, chain.ErrElsewhere) || errors.Is(err, forward.ErrUnreachable)
}

// detour is what a lane has learned from being turned away. This node's view may
// stay stale for as long as the manager is down, but the members know better (V3).
type detour struct {
	node    string      // where to try instead
	within  view.Number // a newer view overrules it
	retries int
}

// errNotYet says that a call is to be held, and that its lane will be advanced again.
var errNotYet = errors.New("the call has no route yet")

// route returns the link that a call should take, or nil for the local replica.
func (p *Pipeline) route(c *call) (*forward.Link, error) {
	l := c.lane
	if p.pausing(l) {
		return nil, errNotYet
	}
	if c.following && l.link == nil || !c.following && c.direct {
		return nil, nil
	}
	// A write is not sent to a head that is known to be silent. It may wait out a failover. Once that is
	// overdue it fails at once, or it would hold up other chains' replies while the manager has no majority.
	if c.write {
		if silent, overdue := p.node.HeadSilent(l.chain); overdue {
			return nil, chain.ErrMemberMissing
		} else if silent {
			l.noteTrouble(p.now)
			p.wakeBy(p.now + retryPause)
			return nil, errNotYet
		}
	}
	v := p.node.View(l.chain)
	key := forward.Key{Protocol: c.protocol, Writes: c.write || c.following}
	switch {
	case c.following:
		key.Node = l.link.Node
	case len(v.Members) == 0:
		return nil, backend.ErrNoView
	case l.detour.node != "" && l.within == v.Number:
		key.Node = l.detour.node
	case c.write:
		key.Node = v.Members[0].Node
	case v.Names(p.node.Name):
		key.Node = p.selfUnlessCold(l.chain, key)
	default:
		key.Node = p.memberToRead(v, key)
	}
	if key.Node == p.node.Name {
		return nil, nil
	}
	return p.shared.links.Get(key), nil
}

// selfUnlessCold spares a member the reads that would miss its cache while it loads, if another member has the keys in memory.
func (p *Pipeline) selfUnlessCold(id view.ChainID, key forward.Key) string {
	if replica := p.node.Replica(id); replica != nil {
		if key.Node = replica.WarmMate(); key.Node != "" && p.shared.links.Answers(key) {
			return key.Node
		}
	}
	return p.node.Name
}

// memberToRead prefers a member that answers, and then one in this node's zone. Connections start their search at different ones.
func (p *Pipeline) memberToRead(v *view.View, key forward.Key) string {
	nodes, start := p.node.Map().Nodes, int(p.conn.ID)
	far := ""
	for i := range v.Members {
		key.Node = v.Members[(start+i)%len(v.Members)].Node
		switch {
		case !p.shared.links.Answers(key):
		case nodes[key.Node].Zone == nodes[p.node.Name].Zone:
			return key.Node
		case far == "":
			far = key.Node
		}
	}
	return cmp.Or(far, key.Node)
}

// reroute picks where a lane tries next: the head that it was told of, or else the
// member after the one that failed, which will serve the call or name the head.
func (p *Pipeline) reroute(l *lane, err error) {
	failed := p.node.Name
	if l.link != nil {
		failed = l.link.Node
	}
	v := p.node.View(l.chain)
	if len(v.Members) == 0 {
		return
	}
	nodes := v.Nodes()
	switch head, _ := errors.AsType[forward.Moved](err); {
	case l.first.write && l.within != v.Number && failed != nodes[0]: // The view changed on the way.
		l.detour.node = nodes[0]
	case head != "" && string(head) != failed:
		l.detour.node = string(head)
	case !l.first.write && errors.Is(err, forward.ErrUnreachable) && !v.Names(p.node.Name):
		l.detour.node = "" // memberToRead now avoids the one that failed.
	default:
		l.detour.node = nodes[(slices.Index(nodes, failed)+1)%len(nodes)]
	}
	l.within = v.Number
	l.retries++
	if l.retries > freeRetries {
		l.pauseUntil = p.now + retryPause
	}
}
