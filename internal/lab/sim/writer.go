package sim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	writersPerChain = 2
	retryAfter      = 150 * ms
)

type clients struct {
	moments int64
	orders  int
}

// order is a TXN: a credit, or with a negative amount a purchase. Its client
// sends it again and again, to any replica that takes itself for the head.
type order struct {
	account  *account
	id       string
	amount   int
	request  *command.Request
	began    int64
	loggedIn view.Number
	reply    []byte // the first final one
	next     func() // what its client does then; nil once it has
}

func (w *world) startClients() {
	for _, o := range w.chains {
		for range writersPerChain {
			w.after(w.upTo(w.leases(1)), o.shop)
		}
	}
}

// shop is one turn of a client.
func (o *oracle) shop() {
	a := oneOf(o.world, o.accounts...)
	if len(a.orders) > 0 && o.chance(0.25) {
		oneOf(o.world, a.orders...).send()
	}
	if o.chance(0.25) {
		a.peek()
	}
	order := a.newOrder()
	order.next = func() { o.after(o.upTo(2*o.shape.thinkTime), o.shop) }
	var insist func()
	insist = func() {
		if order.next != nil {
			order.send()
			o.after(o.about(retryAfter), insist)
		}
	}
	insist()
}

func (a *account) newOrder() *order {
	w := a.oracle.world
	w.clients.orders++
	o := &order{account: a, id: fmt.Sprint("order-", w.clients.orders), amount: 1 + w.rand.IntN(1000), began: w.moment()}
	if millis := epoch.Add(w.now).UnixMilli(); w.chance(0.5) {
		o.id = fmt.Sprintf("%08x-%04x-7000-8000-%012x", millis>>16, millis&0xffff, w.clients.orders) // a UUIDv7
	}
	steps := fmt.Sprintf("3 INCRBY %s %d", a.wallet, o.amount)
	if w.chance(0.6) {
		steps = fmt.Sprintf("5 REQUIRE GE %[2]d GET %[1]s 3 DECRBY %[1]s %[2]d", a.wallet, o.amount)
		o.amount = -o.amount
	}
	o.request = parse(fmt.Sprintf("TXN %s %s %s 4 HINCRBY %s %[2]s 1", a.wallet, o.id, steps, a.ledger))
	a.orders = append(a.orders, o)
	return o
}

func (o *order) send() {
	o.account.submit(&attempt{request: o.request, order: o, answered: o.answered})
	if o.account.oracle.chance(0.1) {
		o.account.submit(&attempt{request: o.request, order: o, answered: o.answered})
	}
}

func (o *order) answered(reply []byte) {
	chain := o.account.oracle
	switch {
	case bytes.HasPrefix(reply, []byte("-IDEXPIRED")):
		chain.reach(IDExpired)
	case o.reply == nil:
		op := operation{kind: declined, amount: o.amount}
		if reply[0] == '*' {
			op.kind, op.result = applied, number(reply)
		}
		o.reply = reply
		o.account.witness(op, o.began)
		o.account.readSoon(0)
	case !bytes.Equal(reply, o.reply):
		chain.fail(AtMostOnce, "%s was answered %q, and then %q", o.id, o.reply, reply)
	}
	if next := o.next; next != nil {
		o.next = nil
		next()
	}
}

// peek reads the wallet with a write that changes nothing, and so is not logged (W4).
func (a *account) peek() {
	began := a.oracle.moment()
	a.submit(&attempt{request: parse("SET " + a.wallet + " 0 NX GET"), answered: func(reply []byte) {
		a.witness(operation{kind: readWallet, result: number(reply)}, began)
	}})
}

// attempt is one sending of a write.
type attempt struct {
	*replica
	account  *account
	request  *command.Request
	order    *order // nil for a peek
	answered func(reply []byte)

	arrived time.Duration
	reply   []byte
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
	at.after(at.hop(), func() {
		at.arrived = at.now
		at.reachIf(at.place() == 0 && at.logic.View().Number < at.oracle.writing.Number && at.oracle.leavesOut(at.replica), DeposedHeadAsked)
		at.logic.Write(at.time(), at)
		at.inspect()
	})
}

func (at *attempt) Execute(state kv.Reader) (effects kv.Batch) {
	number := at.logic.View().Number
	at.reachIf(at.order != nil && at.order.loggedIn > 0 && at.order.loggedIn < number, RepeatedInLaterView)
	if effects, at.reply = at.request.Execute(state, command.RESP2, nil); len(effects) > 0 {
		at.oracle.checkWrite(at.replica, at.arrived)
		at.logged = view.Position{View: number, Seq: view.Seq(len(at.log) + 1)}
		if at.order != nil {
			at.order.loggedIn = number
		}
		at.account.readSoon(at.upTo(at.shape.syncTime + 8*at.shape.latency)) // while it is dirty
	}
	return effects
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
