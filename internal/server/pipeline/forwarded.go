package pipeline

import (
	"cmp"
	"time"

	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

// sender is what a call knows of the node that has forwarded it here.
type sender struct {
	credit int           // the room that that node has for the reply
	toldAt time.Duration // see tellPatience
}

// These methods make a call that this node forwards a forward.Call, along with Done.

func (c *call) Words() [][]byte {
	if user := c.request.User(); user != nil && (c.Writes || user.HasRules()) {
		return forward.WithUser(user, c.input.words)
	}
	return c.input.words
}

func (c *call) IsWrite() bool         { return c.Writes }
func (c *call) Credit() (uint64, int) { return uint64(c.pipeline.conn.ID), c.room }

func (c *call) Deliver(reply []byte) {
	c.reply = append(c.reply, reply...)
	c.Done(nil)
}

func (c *call) Pause(far *forward.Paused, needs int, piece []byte) {
	c.pieces.far, c.room, c.reply = far, cmp.Or(needs, c.room), append(c.reply, piece...)
	c.outcome.State = lane.Paused
	c.Done(nil)
}
