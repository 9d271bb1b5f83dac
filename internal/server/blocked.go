package server

import (
	"bytes"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/pipeline"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/server/wake"
)

const (
	// lookAnywayWithin bounds the wait for a hint that never comes, as at a node that has been cut off and cannot know it.
	lookAnywayWithin = 5 * time.Second
	// A wait outlasts so many times the patience of one read before it passes a refusal on, and pauses between its tries.
	refusalsOutlasted = 4
	lookAgainAfter    = 40 * time.Millisecond
)

const (
	errWaitCutShort chain.TryAgain = "this connection is closing, because its node is stopping or its user has changed"
	errStreamMoved  chain.TryAgain = "the stream left this node during the wait, and sending $ or + again could skip entries"
)

// blockedRead is an XREAD with BLOCK. It is a series of looks, which are ordinary reads, and the client gets only the last
// one's reply. Between looks it holds nothing of the pipeline's or of a replica's. As in Redis, the connection's later requests stay unread.
type blockedRead struct {
	command.Wait
	conn   *conn
	slot   view.Slot
	waiter *wake.Waiter
	alarm  *time.Timer
	state  waitState
	// relative is set if it was sent with $ or +, so that sending it again could skip entries.
	relative bool

	// These are uptimes.
	until    time.Duration
	lookedAt time.Duration // when the last look began; its reply may be judged much later
	lookAt   time.Duration // with or without a hint
	giveUpAt time.Duration // 0 unless the last look was refused
}

type waitState uint8

const (
	firstLook waitState = iota
	resting
	laterLook
	answered
)

// block starts a request that Blocks, or returns the error that it gets instead.
func (c *conn) block(request pipeline.Request) error {
	if c.session.NoWait {
		return pipeline.ErrWouldWait
	}
	wait, err := request.Wait()
	if err != nil {
		return err
	} else if c.server.node.Chains() == 0 { // Nobody could be asked for hints.
		return backend.ErrNoMap
	}
	waiter, err := c.server.Wakes.Add(request.Slot(), request.Keys(), c.task.Wake)
	if err != nil {
		return err
	}
	c.blocked = &blockedRead{
		Wait: wait, conn: c, slot: request.Slot(), waiter: waiter, alarm: time.AfterFunc(wait.Timeout, c.task.Wake),
		relative: wait.IsRelative(), until: c.server.node.Uptime() + wait.Timeout,
	}
	c.blocked.look()
	c.requests.Retained = c.session.Retained()
	c.requests.Rest()
	return nil
}

// stillBlocked moves the blocked read along, and reports whether it has yet to be answered. An error ends the connection.
func (c *conn) stillBlocked() (bool, error) {
	b := c.blocked
	for b.state == resting {
		switch now := c.server.node.Uptime(); {
		case c.task.InputEnded(): // The client has most likely gone, and only a reply would show it.
			return false, io.EOF
		case c.stopping.Err() != nil: // The requests behind it are dropped, since their user may have lost the right to them.
			c.refuse(b.farewell())
			return false, errStopping
		case b.waiter.Woken() || now >= b.lookAt:
			b.state = laterLook
			b.look()
		default:
			b.alarm.Reset(b.lookAt - now)
			c.meter.Block("xread")
			return true, nil
		}
	}
	if b.state != answered {
		return true, nil
	}
	c.unblock()
	return false, nil
}

func (c *conn) unblock() {
	if b := c.blocked; b != nil {
		b.alarm.Stop()
		c.requests.Pause()
		c.server.Wakes.Remove(b.waiter)
		c.blocked, c.meter.Blocked = nil, false
		c.meter.Publish()
	}
}

// farewell sends the client of a node that is stopping to another. Clients follow a MOVED by themselves, so a relative read gets none.
func (b *blockedRead) farewell() error {
	if s := b.conn.server; s.commands.Draining.Load() && !b.relative {
		return s.node.Redirect(b.slot, false)
	}
	return errWaitCutShort
}

func (b *blockedRead) look() {
	c := b.conn
	// The look must see all that has committed by now. And neither its time nor that of the requests behind it includes the wait.
	b.lookedAt = c.server.node.Uptime()
	c.pipeline.BeginBatch(0)
	request, err := c.pipeline.Parse(b.Look)
	if err != nil {
		c.refuse(err)
		b.state = answered
		return
	}
	request.SetUser(c.session.User())
	c.pipeline.Submit(request, pipeline.Options{Protocol: c.session.Protocol, Direct: c.session.Direct, Edit: b.judge})
}

// judge takes a look's reply, or a piece of it, and returns what the client is to get. That is nothing if the wait goes on.
func (b *blockedRead) judge(reply []byte) []byte {
	if b.state == answered {
		return reply
	}
	node := b.conn.server.node
	now, pause := node.Uptime(), lookAnywayWithin-rand.N(lookAnywayWithin/4)
	_, refused := resp.CutRefusal(reply)
	// As in Redis, a wait goes on if its key is replaced by another type.
	replaced := b.state == laterLook && b.Streams == 1 && bytes.HasPrefix(reply, []byte("-WRONGTYPE"))
	nothing := replaced || b.FoundNothing(reply)
	switch {
	case nothing && b.lookedAt >= b.until:
		b.state = answered
		return command.AppendNullArray(nil, b.conn.session.Protocol)
	case nothing:
		b.giveUpAt = 0
	case b.relative && b.state == laterLook && bytes.HasPrefix(reply, []byte("-MOVED ")): // A client would follow it unasked.
		b.state = answered
		return command.AppendError(nil, errStreamMoved.Error())
	case !refused || b.state == firstLook || now >= b.until || b.giveUpAt != 0 && now >= b.giveUpAt:
		b.state = answered
		return reply
	case b.giveUpAt == 0:
		b.giveUpAt = now + refusalsOutlasted*node.Timing().AnswerWithin()
		fallthrough
	default:
		pause = lookAgainAfter
	}
	// Looks that fall due together share one wake-up of the event loop, which costs more than a look does.
	b.state, b.lookAt = resting, min((now+pause).Truncate(lookAgainAfter), b.until)
	return nil
}
