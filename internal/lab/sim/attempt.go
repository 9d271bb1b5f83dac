package sim

import (
	"errors"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// attempt is one sending of a write.
type attempt struct {
	*replica
	account  *account
	request  *command.Request
	order    *order  // nil unless it is a TXN
	rental   *rental // if it takes one out
	answered func(reply []byte)

	arrived time.Duration
	reply   []byte
	effects kv.Batch
	logged  view.Position
}

func (a *account) submit(at *attempt) {
	var heads []*replica
	for _, r := range a.oracle.replicas {
		if r.place() == 0 {
			heads = append(heads, r)
		}
	}
	if len(heads) == 0 {
		return
	}
	at.account, at.replica = a, oneOf(a.oracle.world, heads...)
	at.travel()
}

// travel takes the write to its replica.
func (at *attempt) travel() {
	at.after(at.hop(), func() {
		at.arrived = at.now
		at.reachIf(at.place() == 0 && at.logic.View().Number < at.oracle.writing.Number && at.oracle.leavesOut(at.replica), DeposedHeadAsked)
		at.logic.Write(at.time(), at)
		at.inspect()
	})
}

func (at *attempt) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	if turn.Budget != nil && at.chance(0.02) {
		*turn.Budget = 1 // so that it has to run as a long write
	}
	at.reachIf(at.order != nil && at.order.loggedIn > 0 && at.order.loggedIn < at.logic.View().Number, RepeatedInLaterView)
	if at.effects, at.reply = at.request.Execute(state, turn, command.RESP2, nil); len(at.effects) > 0 {
		at.executed[&at.effects[0]] = at
	}
	return at.effects
}

// noteLogged follows the head's logging of the attempt's effects.
func (at *attempt) noteLogged(position view.Position) {
	at.oracle.checkWrite(at.replica, at.arrived)
	at.logged = position
	if at.rental != nil {
		at.rental.noteLogged(at.replica)
	}
	if at.order != nil {
		at.order.loggedIn = position.View
	}
	at.account.readSoon(at.upTo(at.shape.syncTime + 8*at.shape.latency)) // while it is dirty
}

func (at *attempt) Done(err error) {
	if at.options.Verbose {
		at.tracef("  %v answers %q, error %v, logged at %v, asked at %v", at.replica, at.reply, err, at.logged, at.arrived)
	}
	switch {
	case errors.Is(err, chain.ErrInDoubt):
		at.reach(InDoubt)
	case errors.Is(err, chain.ErrElsewhere) && at.logged.Seq > 0:
		at.reach(CutWritePassedOn)
		at.world.after(0, at.disown)
	case err != nil && at.logged.Seq > 0:
		at.fail(TryAgain, "%v logged %v, and says %v", at.replica, at.logged, err)
	case err != nil:
		at.reachIf(errors.Is(err, chain.ErrNoMajority), ShortWriteRefused)
	default:
		at.oracle.checkMajority(at.replica, at.arrived, "acknowledges")
		at.world.after(0, at.acknowledge) // once the oracle has seen this event
	}
}

// disown sees that an entry can never commit: a later view has committed without it.
func (at *attempt) disown() {
	if at.oracle.committed(at.logged) || at.oracle.last().View <= at.logged.View {
		at.fail(TryAgain, "%v logged %v, and sends its client elsewhere", at.replica, at.logged)
	}
}

func (at *attempt) acknowledge() {
	if !at.oracle.committed(at.logged) {
		at.fail(TailCommits, "%v acknowledges %v", at.replica, at.logged)
	}
	if at.logged.Seq > 0 {
		at.oracle.lastWriteServed = max(at.oracle.lastWriteServed, at.arrived)
	}
	if at.network.loss == 0 || !at.chance(at.network.loss) {
		at.answered(at.reply)
	}
}
