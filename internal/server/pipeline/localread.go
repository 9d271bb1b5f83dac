package pipeline

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// localRead is the state of a call that reads this node's replica.
type localRead struct {
	step     step
	ticket   chain.Ticket
	asOf     chain.Time // A dirty read must see all that had committed by then: see Pipeline.readsArrived.
	outgrown bool       // Its last run has needed a stream.
	apart    bool       // Its batch lacked only a value that lies apart from its key.
}

// These methods make a call a chain.Read. The replica calls Ready once a dirty read may go ahead.

func (c *call) Keys() [][]byte      { return c.request.Keys() }
func (c *call) Arrived() chain.Time { return c.read.asOf }

func (c *call) Slot() view.Slot { return c.request.Slot() }

func (c *call) Group() (kv.Group, bool) { return c.request.Group() }

func (c *call) Ready(ticket chain.Ticket, err error) {
	c.read.ticket = ticket
	c.Done(err)
}
