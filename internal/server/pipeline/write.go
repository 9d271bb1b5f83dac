package pipeline

import (
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/server/throttle"
)

// localWrite is the state of a call that its client's node holds to the write window, or that runs at this node's head.
type localWrite struct {
	cost  throttle.Cost
	alone bool // It is light, and began with nothing of its client's before it.

	// While the call is in flight, these belong to the head.
	ran   bool // in its present attempt
	ranAt time.Duration
}

// These methods make a call a chain.Write. The head calls Execute under its lock, and Done once the entry has committed.
// A read goes this way too, if it follows an unfinished write of its lane to the head.

func (c *call) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, c.outcome = c.execute(state, turn)
	c.Fence(c.outcome.State)
	return effects
}

func (c *call) execute(state kv.Reader, turn kv.Turn) (kv.Batch, lane.Outcome) {
	// A TRANSFER runs again for its outcome, when it is too late to take it back.
	repeat := c.write.ran && c.request.IsTransfer()
	if c.Fenced() && !repeat {
		return nil, lane.Outcome{State: lane.Again}
	}
	c.read.outgrown = false
	effects, reply := c.request.Execute(state, turn, c.options.Protocol, c.reply[:0])
	switch putOff := c.request.PutOff(); {
	case putOff == command.ErrStillExpiring: // Its effects only delete what has expired, so each try gets further.
		return effects, lane.Outcome{State: lane.Again}
	case putOff != nil:
		return effects, lane.Refusal(putOff)
	case repeat || !c.read.outgrown && len(reply) <= c.room:
		// A run that spends the budget has no reply. It does not undo the one before it.
		c.reply, c.write.ran, c.write.ranAt = reply, repeat || len(reply) > 0, c.pipeline.node.Uptime()
		return effects, lane.Outcome{State: lane.Done}
	case c.Writes:
		c.room = nextRoom(c.room, len(reply))
	default:
		c.read.step = readLarge
	}
	// The reply has outgrown its room. Dropping the effects undoes the request, which runs again with more.
	return nil, lane.Outcome{State: lane.Again}
}

// nextRoom at least doubles a write's room, or one whose reply grows a little between any two tries would never fit.
func nextRoom(room, needed int) int {
	most := command.MaxWriteReply
	if needed <= resp.Small { // It need not become large yet.
		most = resp.Small
	}
	return max(needed, min(2*room, most))
}

// Request lets the node see that a write is a TRANSFER, which it has to finish.
func (c *call) Request() *command.Request { return &c.request }

// ReplaceReply gives a TRANSFER the outcome that its node has fetched from another.
func (c *call) ReplaceReply(reply []byte) {
	c.reply, c.outcome = append(c.reply[:0], reply...), lane.Outcome{State: lane.Done}
}
