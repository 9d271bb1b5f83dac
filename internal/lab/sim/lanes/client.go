package lanes

import (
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

	sent int // times
	// These are of its last reply.
	err  error
	seen int
}

func (c *command) String() string {
	return fmt.Sprintf("%s %d.%d", map[bool]string{true: "write", false: "read"}[c.write], c.client, c.number)
}

// client sends one pipeline at a time, each on one connection. Like the stock libraries, it goes by an error's first word:
// once it has all the replies, it sends the commands that got one of Redis's words for a retry again, by itself.
type client struct {
	w      *world
	id     uint64
	conns  map[*node]*conn
	socket queue

	// repeatsAll says that it sends the whole pipeline again if the first reply asks for a retry, as go-redis does.
	repeatsAll bool
	pipelines  []*pipeline
}

type pipeline struct {
	commands []*command
	// returned says that the slot left a node and came back to it amid the pipeline. P4 promises no order then.
	returned bool
}

func (w *world) newClient(id uint64) *client {
	c := &client{w: w, id: id, conns: map[*node]*conn{}, repeatsAll: w.oneIn(4)}
	for _, n := range w.nodes {
		c.conns[n] = w.newConn(n, false)
	}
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
	c.send(p, p.commands, c.w.anyNode())
}

func (c *client) send(p *pipeline, commands []*command, to *node) {
	conn, unanswered, anyMoved := c.conns[to], len(commands), false
	for _, command := range commands {
		command.sent++
		answer := func(outcome lane.Outcome, seen int) {
			command.err, command.seen = outcome.Err, seen
			unanswered--
			if unanswered == 0 {
				c.retry(p, commands)
			}
		}
		c.w.post(&c.socket, func() {
			c.w.trace("%v reaches %s", command, to.name)
			p.returned = p.returned || anyMoved && to.knownHead == to
			if conn.moves(command) {
				anyMoved = true
				answer(lane.Refusal(moved{to.knownHead}), 0)
			} else {
				conn.submit(command, false, answer)
			}
		})
	}
}

// moves reports whether a command gets MOVED. One that is misrouted may at any time, as at a node that is draining.
func (c *conn) moves(command *command) bool {
	const slot = 0
	head, member := c.node.knownHead == c.node, c.node.member
	if c.moved.Stays(slot, command.write, head, member) {
		return true
	} else if head || member && !command.write || !c.w.oneIn(10) {
		return false
	}
	c.moved.Add(slot, command.write)
	return true
}

func asksForRetry(err error) bool {
	return err != nil && (strings.HasPrefix(err.Error(), "TRYAGAIN ") || strings.HasPrefix(err.Error(), "CLUSTERDOWN "))
}

func (c *client) retry(p *pipeline, commands []*command) {
	var again []*command
	to, all := c.w.anyNode(), c.repeatsAll && asksForRetry(commands[0].err)
	for _, command := range commands {
		redirection, isMoved := command.err.(moved)
		if isMoved {
			to = redirection.head
		}
		if isMoved || all || asksForRetry(command.err) {
			again = append(again, command)
		}
	}
	if again == nil {
		c.begin()
	} else {
		c.send(p, again, to)
	}
}

// check holds what the client's caller was told against the log.
func (c *client) check() error {
	for _, p := range c.pipelines {
		for i, command := range p.commands {
			if err := c.checkReply(command); err != nil {
				return fmt.Errorf("%v %w", command, err)
			}
			for _, earlier := range p.commands[:i] {
				if !p.returned && c.passes(command, earlier) {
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
	case !earlier.write && earlier.sent > command.sent: // Between two reads, the node became a member again: see P4.
		return false
	}
	return command.err == nil && command.seen < earlier.seen
}
