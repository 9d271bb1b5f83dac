package pipeline

import (
	"errors"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

const (
	// A lane that has been turned away freeRetries times, or has met damage, pauses before each further try.
	freeRetries = 2
	retryPause  = 10 * time.Millisecond
)

// errNotYet says that a call is to be held, and that its lane will be advanced again.
var errNotYet = errors.New("the call has no route yet")

// route returns the link that a call should take, or nil for the local replica.
func (p *Pipeline) route(c *call) (*forward.Link, error) {
	l, follows := c.lane, c.Way() == lane.Follow
	if c == l.First() && p.changedChain(l) { // No call is under way, so the lane may follow its slot (P1).
		l.chain, _ = p.node.ChainOf(l.slot)
		l.detour, l.retries, l.pauseUntil = forward.Detour{}, 0, 0
		l.pass.failed = true
	}
	if c.request.Unbound() { // No other node could run it. It is held for a moment, so that the writes behind it are refused with it (P3).
		if until := c.started + retryPause; p.now < until {
			p.wakeBy(until)
			return nil, errNotYet
		}
		return nil, command.ErrUnbound
	}
	if p.pausing(l) {
		return nil, errNotYet
	}
	if follows && l.Route() == nil || !follows && c.options.Direct {
		return nil, nil
	}
	// A write is not sent to a head that is known to be silent. It may wait out a failover. Once that is
	// overdue it fails at once, or it would hold up other chains' replies while the manager has no majority.
	if c.Writes {
		if silent, overdue := p.node.HeadSilent(l.chain); overdue {
			return nil, chain.ErrMemberMissing
		} else if silent {
			l.noteTrouble(p.now)
			p.wakeBy(p.now + retryPause)
			return nil, errNotYet
		}
	}
	v := p.node.View(l.chain)
	key := forward.Key{Protocol: c.options.Protocol, Writes: c.Writes || follows}
	switch {
	case follows:
		key.Node = l.Route().Node
	case len(v.Members) == 0:
		return nil, backend.ErrNoView
	case l.detour.In(v) != "":
		key.Node = l.detour.In(v)
	case c.Writes:
		key.Node = v.Members[0].Node
	case l.pass.leads(c):
		key.Node = l.pass.to
	case v.Names(p.node.Name):
		key.Node = p.selfUnlessCold(l.chain, key)
	default:
		key.Node = p.shared.links.MemberToRead(key, v, p.node.Map().Nodes, p.node.Name, int(p.conn.ID))
	}
	if key.Node == p.node.Name {
		return nil, nil
	}
	return p.shared.links.Get(key), nil
}

// changedChain reports whether the lane's slot has moved.
func (p *Pipeline) changedChain(l *slotLane) bool {
	id, _ := p.node.ChainOf(l.slot)
	return id != l.chain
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

// reroute follows a first call that has been turned away.
func (p *Pipeline) reroute(l *slotLane) {
	failed := p.node.Name
	if link := l.Route(); link != nil {
		failed = link.Node
	}
	first := l.First()
	answers := func(node string) bool {
		return p.shared.links.Answers(forward.Key{Node: node, Protocol: first.options.Protocol})
	}
	l.detour.Learn(p.node.View(l.chain), p.node.Name, failed, first.Writes, first.Err(), answers)
	l.retries++
	if l.retries > freeRetries {
		l.pauseUntil = p.now + retryPause
	}
}
