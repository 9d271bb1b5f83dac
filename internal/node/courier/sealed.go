package courier

import (
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A hash tag whose restore is stuck stays sealed until an operator comes (B3). Deliveries to it wait outside their window,
// or they would soon fill it, and stop the transfers of all its chain's other players.

// isSealed goes by the text, since the error has come over a link.
func isSealed(err error) bool { return err != nil && err.Error() == command.ErrTagSealed.Error() }

// awaitUnsealing gives a delivery's place in the window to another, and tries it until its tag is open. It returns as try does.
func (c *Courier) awaitUnsealing(id view.ChainID, o *outbox, d Delivery) error {
	if !c.stepAside(id, o, d) {
		return command.ErrTagSealed
	}
	for {
		select {
		case o.sealedTurns <- struct{}{}:
		case <-o.ctx.Done():
			return o.ctx.Err()
		}
		err := c.try(o, d, true, route{})
		again := err != nil && err != command.ErrInEscrow && wait.Sleep(o.ctx, longestPause)
		<-o.sealedTurns
		if !again {
			return err
		}
	}
}
