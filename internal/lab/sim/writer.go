package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	writersPerChain = 2
	retryAfter      = 150 * ms
)

type clients struct {
	moments int64
	orders  int
	// namesakes counts, for a request ID, the other hash tags that use it too.
	namesakes map[string]int
}

// order is a TXN: a credit, or with a negative amount a purchase. Its client
// sends it again and again, to any replica that takes itself for the head.
type order struct {
	account  *account
	id       string
	amount   int
	request  *command.Request
	rerouted *command.Request // the same, with another routing key
	began    int64
	loggedIn view.Number
	reply    []byte // the first final one
	next     func() // what its client does then; nil once it has
}

func (w *world) startClients() {
	w.clients.namesakes = map[string]int{}
	for _, o := range w.chains {
		w.after(w.upTo(w.leases(1)), o.rent)
		for range writersPerChain {
			w.after(w.upTo(w.leases(1)), o.shop)
		}
		o.openBook()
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

// newID returns a request ID of either form.
func (w *world) newID() string {
	w.clients.orders++
	if millis := epoch.Add(w.now).UnixMilli(); w.chance(0.5) {
		return fmt.Sprintf("%08x-%04x-7000-8000-%012x", millis>>16, millis&0xffff, w.clients.orders) // a UUIDv7
	}
	return fmt.Sprint("order-", w.clients.orders)
}

func (a *account) newOrder() *order {
	w := a.oracle.world
	o := &order{account: a, amount: 1 + w.rand.IntN(1000), id: w.newID(), began: w.moment()}
	if theirs := a.mate.orders; len(theirs) > 0 && w.chance(0.3) {
		id := theirs[len(theirs)-1].id
		if !slices.ContainsFunc(a.orders, func(own *order) bool { return own.id == id }) {
			o.id = id
			w.clients.namesakes[id]++
		}
	}
	steps := fmt.Sprintf("3 INCRBY %s %d", a.wallet, o.amount)
	if w.chance(0.6) {
		steps = fmt.Sprintf("5 REQUIRE GE %[2]d GET %[1]s 3 DECRBY %[1]s %[2]d", a.wallet, o.amount)
		o.amount = -o.amount
	}
	steps += fmt.Sprintf(" 4 HINCRBY %s %s 1", a.ledger, o.id)
	o.request = parse(fmt.Sprintf("TXN %s %s %s", a.wallet, o.id, steps))
	o.rerouted = parse(fmt.Sprintf("TXN %s %s %s", a.mate.wallet, o.id, steps))
	a.orders = append(a.orders, o)
	return o
}

func (o *order) send() {
	if o.reply != nil && o.account.oracle.chance(0.5) { // A first attempt would spend the ID for the mate too.
		o.account.submit(&attempt{request: o.rerouted, order: o, answered: o.answered})
		return
	}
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
	case bytes.HasPrefix(reply, []byte("-IDREUSED")):
		chain.fail(AtMostOnce, "%s of %s is taken for another request: %q", o.id, o.account.wallet, reply)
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
