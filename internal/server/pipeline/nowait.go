package pipeline

import (
	"errors"

	"github.com/tallow-arcade/picket/internal/command"
)

var errWouldWait = errors.New("WOULDWAIT send this read on another connection")

// ReadOrRefuse answers a read if it can do so at once, and otherwise turns it
// away (see PICKET NOWAIT). Replies keep their order, so a read that waited would hold up all behind it.
func (p *Pipeline) ReadOrRefuse(request Request, protocol command.Protocol) {
	c, chains := request.call, p.node.Chains()
	p.prepare(c, protocol)
	slot := c.request.Slot()
	if chains == 0 || p.lanes[laneKey(0, slot)] != nil || !p.readAtOnce(c, slot.Chain(chains)) {
		p.Fail(errWouldWait)
	}
}
