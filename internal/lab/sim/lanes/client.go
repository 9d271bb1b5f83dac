package lanes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

// command is a write that adds itself to the log, or a read of the log's length.
type command struct {
	client uint64
	number int
	write  bool

	redirections int
	deadline     *deadline // of its latest attempt, if it is a write
	passedMiss   bool      // It succeeded behind a write that had missed their deadline.
	// These are of its last reply.
	err  error
	seen int
}

// deadline is shared by the writes that a client sends together on one connection.
type deadline struct {
	lane.Deadline
	refused bool
}

func (c *command) String() string {
	return fmt.Sprintf("%s %d.%d", map[bool]string{true: "write", false: "read"}[c.write], c.client, c.number)
}

// client sends one pipeline at a time, each on one connection. Like the stock libraries, it goes by an error's first word:
// once it has all the replies, it sends the commands that got one of Redis's words for a retry again, by itself.
type client struct {
	w     *world
	id    uint64
	conns map[*node]*conn

	// repeatsAll says that it sends the whole pipeline again if the first reply asks for a retry, as go-redis does.
	repeatsAll bool
	pipelines  []*pipeline
}

type pipeline struct{ commands []*command }

func (w *world) newClient(id uint64) *client {
	c := &client{w: w, id: id, conns: map[*node]*conn{}, repeatsAll: w.oneIn(4)}
	c.begin()
	return c
}

func (c *client) begin() {
	if len(c.pipelines) == pipelinesEach {
		return
	}
	p := new(pipeline)
	for i := range 1 + c.w.random.IntN(8) {
		p.commands = append(p.commands, &command{client: c.id, number: 10*len(c.pipelines) + i, write: c.w.oneIn(2)})
	}
	c.pipelines = append(c.pipelines, p)
	to := c.w.anyNode()
	c.send(p.commands, func(*command) *node { return to })
}

// connTo returns a connection to the node's present process.
func (c *client) connTo(n *node) *conn {
	if old := c.conns[n]; old == nil || old.process != n.process {
		c.conns[n] = c.w.newConn(n, false)
	}
	return c.conns[n]
}

// send sends each command to its node, and to all of those nodes at once, as go-redis does.
func (c *client) send(commands []*command, nodeOf func(*command) *node) {
	unanswered, deadlines := len(commands), map[*conn]*deadline{}
	for _, command := range commands {
		answer := func(outcome lane.Outcome, seen int) {
			command.err, command.seen = outcome.Err, seen
			if d := command.deadline; d != nil {
				command.passedMiss = d.refused && outcome.Err == nil
				d.refused = d.refused || outcome.Err == lane.ErrDeadline
			}
			unanswered--
			if unanswered == 0 {
				c.retry(commands)
			}
		}
		conn := c.connTo(nodeOf(command))
		if c.w.busyNodes && command.write {
			deadlines[conn] = cmp.Or(deadlines[conn], new(deadline))
			command.deadline = deadlines[conn]
		}
		c.w.post(&conn.socket, func() {
			c.w.trace("%v reaches %s", command, conn.node.name)
			if err := conn.moves(command); err != nil {
				answer(lane.Refusal(err), 0)
			} else {
				conn.submit(command, false, answer)
			}
		})
	}
}

// moves returns the MOVED that a command gets, if any.
func (c *conn) moves(command *command) error {
	const slot = 0
	return c.moved.Check(slot, c.process.stopping, func() lane.Misrouted {
		if c.node.knownHead == c.node || c.node.member && !command.write {
			return lane.Misrouted{}
		}
		return lane.Misrouted{Redirect: moved{c.node.knownHead}, ByMap: !c.w.oneIn(20)}
	})
}

func asksForRetry(err error) bool {
	return err != nil && (strings.HasPrefix(err.Error(), "TRYAGAIN ") || strings.HasPrefix(err.Error(), "CLUSTERDOWN "))
}

func (c *client) retry(commands []*command) {
	var again []*command
	all := c.repeatsAll && asksForRetry(commands[0].err)
	for _, command := range commands {
		if _, isMoved := command.err.(moved); isMoved || all || asksForRetry(command.err) {
			again = append(again, command)
		}
	}
	if again == nil {
		c.begin()
		return
	}
	other := c.w.anyNode()
	c.send(again, func(command *command) *node {
		if redirection, isMoved := command.err.(moved); isMoved {
			command.redirections++
			return redirection.head
		}
		return other
	})
}

// check holds what the client's caller was told against the log.
func (c *client) check() error {
	for _, p := range c.pipelines {
		for i, command := range p.commands {
			if err := c.checkReply(command); err != nil {
				return fmt.Errorf("%v %w", command, err)
			}
			for _, earlier := range p.commands[:i] {
				if c.passes(command, earlier) {
					return fmt.Errorf("%v took effect before %v", command, earlier)
				}
			}
		}
	}
	if len(c.pipelines) < pipelinesEach {
		return errors.New("a pipeline is never answered")
	}
	return nil
}

func (c *client) checkReply(command *command) error {
	at := slices.Index(c.w.log, command)
	switch {
	case command.err == nil && command.write && command.seen == 0:
		return errors.New("is never answered")
	case command.err == lane.ErrBehind || command.err != nil && !c.w.stormy:
		return fmt.Errorf("got %q for no fault", command.err)
	case command.passedMiss:
		return errors.New("was applied behind a write that had missed their deadline")
	case command.redirections > c.w.stops:
		return errors.New("got MOVED more often than nodes have stopped")
	case at >= 0 && slices.Contains(c.w.log[at+1:], command):
		return errors.New("was applied twice")
	case command.write && command.err == nil && at+1 != command.seen:
		return errors.New("was acknowledged, and is not where it said")
	case at >= 0 && command.err != nil && command.err != chain.ErrInDoubt:
		return fmt.Errorf("was applied, and got %q", command.err)
	}
	return nil
}

// passes reports whether a command took effect before an earlier one that succeeded.
func (c *client) passes(command, earlier *command) bool {
	switch {
	case earlier.err != nil:
		return false
	case command.write:
		at := slices.Index(c.w.log, command)
		return at >= 0 && at < earlier.seen
	}
	return command.err == nil && command.seen < earlier.seen
}
