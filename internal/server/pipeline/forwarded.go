package pipeline

import (
	"cmp"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// sender is what a call knows of the node that has forwarded it here.
type sender struct {
	credit int           // the room that that node has for the reply
	toldAt time.Duration // see tellPatience
}

// roomForRead returns what a read sets aside for its reply at first.
//
// Room for any small reply lets a connection have only about 60 reads forwarded at a time. So once half of its share is
// taken, a read gets a few times what the latest have needed. A larger reply has to ask for room, and the share's last
// quarter is kept for that. Below format 11, the other node might send it without asking.
func (p *Pipeline) roomForRead(c *call, forwarded bool) int {
	const least, timesMean = 1 << 10, 4
	if p.conn.FromNode && c.reading {
		return min(c.sender.credit, resp.Small)
	} else if !forwarded || c.Way() != lane.Read || p.node.Map().Settings.Format < format.Eleven {
		return resp.Small
	}
	if queued := int(p.queued.Load()); p.hasRoom(queued) || !p.hasRoom(queued/3) {
		return resp.Small
	}
	return min(least+timesMean*p.meanReply, resp.Small)
}

// noteForwardedRead takes every call that has got its reply.
func (p *Pipeline) noteForwardedRead(c *call) {
	const over = 16
	if c.link != nil && !c.Writes {
		p.meanReply += (min(len(c.reply), resp.Small) - p.meanReply) / over
	}
}

// exceedsCredit reports whether the node that has forwarded a read has too little room for a reply that is not large.
func (c *call) exceedsCredit(reply []byte) bool {
	return c.pipeline.conn.FromNode && len(reply) > c.sender.credit && c.sender.credit < resp.Small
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
