package sim

import (
	"bytes"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/node/courier"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// carrier stands in for courier.Courier, on one replica for as long as it serves as the head.
type carrier struct {
	*replica
	ticket  chain.Ticket
	queue   *courier.Queue
	carried map[command.Serial]bool
}

// runCouriers lets every replica that takes itself for the head look at its outbox.
func (o *oracle) runCouriers() {
	o.after(o.about(50*ms), o.runCouriers)
	for _, r := range o.replicas {
		if r.paused {
			continue
		}
		ticket, serving := r.logic.Gate().Admit([][]byte{}, chain.JustNow)
		if !serving || r.place() != 0 {
			r.courier = nil
			continue
		}
		isNew := r.courier == nil || r.courier.ticket != ticket
		if isNew {
			r.courier = &carrier{r, ticket, courier.NewQueue(o.id, len(o.chains)), map[command.Serial]bool{}}
		}
		for _, d := range r.courier.queue.Start(r.stored().open()) {
			o.reachIf(isNew && o.current.Number > 2, TransferTakenOver)
			r.courier.carried[d.Number] = true
			r.courier.carry(d, 1)
		}
	}
}

func (c *carrier) carries(d courier.Delivery) bool {
	return c.node.replica(c.oracle.id) == c.replica && c.replica.courier == c && c.carried[d.Number]
}

// carry sends a delivery again and again. Any of its copies may arrive long after the transfer was settled.
// So many of its first tries wait for goods that are held.
func (c *carrier) carry(d courier.Delivery, patience int) {
	if !c.carries(d) {
		return
	}
	request, away := new(command.Request), c.chains[d.To]
	words := c.queue.Request(d)
	if patience > 0 {
		words = command.Patient(words)
	}
	if err := request.Parse(words); err != nil {
		panic(err)
	}
	deliver := func() {
		c.reachIf(d.Number.Taken().Time().Before(away.horizon) && c.carries(d), DeliveredPastHorizon)
		away.send(request, func(reply []byte) {
			c.reachIf(bytes.HasPrefix(reply, []byte("-ERR")), DeliveryForgotten)
			c.settle(d, reply)
		})
	}
	if deliver(); c.chance(0.1) {
		c.world.after(c.upTo(c.leases(10)), deliver)
	}
	c.after(c.about(retryAfter), func() {
		c.settle(d, []byte("-"+chain.ErrInDoubt.Error()+"\r\n"))
		c.carry(d, patience-1)
	})
}

func (c *carrier) settle(d courier.Delivery, reply []byte) {
	request, err := d.Parcel.Settlement(reply)
	if err != nil || !c.carries(d) {
		return
	}
	at := &attempt{replica: c.replica, account: c.oracle.accounts[0], request: request, answered: func([]byte) {
		c.reachIf(request.Refunds(), Refunded)
		if c.carries(d) {
			delete(c.carried, d.Number)
			c.queue.Settled(d)
		}
	}}
	at.travel()
}
