package lanes

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

// moved names the head, as a node knows it.
type moved struct{ head *node }

func (m moved) Error() string { return "MOVED " + m.head.name }

const errUnreachable chain.TryAgain = "the node cannot be reached"

// conn is a node's end of a connection, from a client or from another node. It drives lanes as package pipeline does.
type conn struct {
	w        *world
	node     *node
	process  *process
	fromNode bool
	lanes    [clients]lane.Lane[*call, *link]
	detours  [clients]*node
	stops    lane.Stops
	moved    lane.Moved
	socket   queue // what a client has sent
	inbox    queue
}

func (w *world) newConn(n *node, fromNode bool) *conn {
	c := &conn{w: w, node: n, process: n.process, fromNode: fromNode}
	w.conns = append(w.conns, c)
	return c
}

// call is a command at one node.
type call struct {
	lane.Call[*call]
	command *command
	conn    *conn
	seen    int // how much of the log it has shown, its own entry included
	ended   bool
	answer  func(outcome lane.Outcome, seen int)
}

func (c *conn) submit(command *command, behind bool, answer func(lane.Outcome, int)) {
	if !c.stops.Admit(command.client, behind) {
		answer(lane.Refusal(lane.ErrBehind), 0)
		return
	}
	call := &call{command: command, conn: c, answer: answer}
	call.Owner, call.Writes, call.Behind = call, command.write, behind
	if command.deadline != nil && !c.fromNode {
		call.Deadline = &command.deadline.Deadline
	}
	c.lanes[command.client].Push(&call.Call)
	c.advance(command.client, nil)
}

// report is for whoever has the call. Its lane hears later.
func (c *call) report(outcome lane.Outcome) {
	c.Fence(outcome.State)
	if outcome.State == lane.Elsewhere && c.conn.fromNode && c.Way() != lane.Follow { // A request is forwarded only once.
		outcome = lane.Refusal(moved{c.conn.node.knownHead})
	}
	c.conn.w.post(&c.conn.inbox, func() {
		if !c.ended {
			c.conn.lanes[c.command.client].Report(&c.Call, outcome)
			c.conn.advance(c.command.client, nil)
		}
	})
}

func (c *conn) runOutOfTime() { c.advance(uint64(c.w.random.IntN(clients)), chain.ErrStalled) }

// advance does all that a client's lane allows. Only its first call can be late.
func (c *conn) advance(client uint64, late error) {
	for l := &c.lanes[client]; !l.Empty(); late = nil {
		c.w.countStep()
		first := l.First()
		switch action, outcome := l.Decide(late); action {
		case lane.Continue:
			first.seen = c.w.read(c.node, first)
			c.finish(first, lane.Outcome{State: lane.Done})
		case lane.End:
			c.finish(first, outcome)
		case lane.Restart:
			c.w.trace("%s starts again from %v", c.node.name, first.command)
			if to, told := first.Err().(moved); told {
				c.detours[client] = to.head
			} else if first.State() == lane.Elsewhere {
				c.detours[client] = c.w.anyNode()
			}
			l.Restart()
		case lane.Wait:
			if !c.startNext(client) {
				return
			}
		}
	}
	c.detours[client] = nil
}

func (c *conn) finish(call *call, outcome lane.Outcome) {
	c.w.trace("%s ends %v, having seen %d: %v", c.node.name, call.command, call.seen, outcome.Err)
	if c.fromNode && (call.Writes || call.Behind) {
		c.stops.Note(call.command.client, outcome)
	}
	c.lanes[call.command.client].End(outcome)
	call.ended = true
	call.answer(outcome, call.seen)
}

func (c *conn) startNext(client uint64) bool {
	l := &c.lanes[client]
	next := l.Next()
	if next == nil {
		return false
	}
	call := next.Owner
	route := c.route(call)
	if !l.MayTake(route) {
		return false
	}
	if call.Deadline != nil && c.w.oneIn(6) && !call.Deadline.MayWait(0) { // It lacks a share.
		return true
	}
	switch behind := l.Start(route); {
	case route != nil:
		route.send(call, behind)
	case call.Way() == lane.Read:
		c.w.admit(c.node, call)
	default:
		c.w.post(&c.node.held, func() { c.w.execute(c.node, call) })
	}
	return true
}

// route returns the link that a call is to take, or nil for the node's own replica.
func (c *conn) route(call *call) *link {
	client, to := call.command.client, c.node.knownHead
	switch {
	case c.fromNode:
		to = c.node
	case call.Way() == lane.Follow && c.lanes[client].Route() == nil:
		to = c.node
	case call.Way() == lane.Follow:
		to = c.lanes[client].Route().far.node
	case c.detours[client] != nil:
		to = c.detours[client]
	case call.Way() == lane.Read && c.node.member:
		to = c.node
	}
	if to == c.node {
		return nil
	}
	writes := call.Way() != lane.Read
	for _, l := range c.w.links {
		if l.from == c.node && l.far.node == to && l.writes == writes {
			return l
		}
	}
	l := &link{w: c.w, from: c.node, far: c.w.newConn(to, true), writes: writes}
	c.w.links = append(c.w.links, l)
	return l
}

// link carries calls to another node, in order or not at all.
type link struct {
	w             *world
	from          *node
	far           *conn
	writes        bool
	out, back     queue
	calls         []*call // that await a reply
	unsent        int     // the last so many of them
	broken, stuck bool    // If it is stuck, the unsent calls never left. Otherwise they may arrive after it has broken.
}

func (l *link) send(c *call, behind bool) {
	l.calls, l.unsent = append(l.calls, c), l.unsent+1
	l.w.post(&l.out, func() {
		l.unsent--
		if l.stuck {
			return
		}
		l.far.submit(c.command, behind && l.writes, func(outcome lane.Outcome, seen int) {
			l.w.post(&l.back, func() { l.deliver(c, outcome, seen) })
		})
	})
}

func (l *link) deliver(c *call, outcome lane.Outcome, seen int) {
	if l.broken {
		return
	}
	if _, told := outcome.Err.(moved); told {
		outcome.State = lane.Elsewhere
	} else if outcome.Err == lane.ErrBehind {
		outcome.State = lane.Again
	}
	l.calls = slices.DeleteFunc(l.calls, func(other *call) bool { return other == c })
	c.seen = seen
	c.report(outcome)
}

func (l *link) cut() {
	l.w.trace("the link from %s to %s breaks", l.from.name, l.far.node.name)
	l.w.links = slices.DeleteFunc(l.w.links, func(other *link) bool { return other == l })
	l.broken, l.stuck = true, l.w.oneIn(2)
	for i, c := range l.calls {
		if c.Writes && !(l.stuck && i >= len(l.calls)-l.unsent) {
			c.report(lane.Outcome{State: lane.InDoubt, Err: chain.ErrInDoubt})
		} else {
			c.report(lane.Outcome{State: lane.Elsewhere, Err: errUnreachable})
		}
	}
}
