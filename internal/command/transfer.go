package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A transfer is three writes (rules T1 to T9 of docs/design/protocol.md):
//
//	take      at home   takes the goods, and puts the request in the chain's outbox
//	deliver   away      runs the other half once, and remembers its outcome in an inbox
//	settle    at home   pays out what was swapped, or else the refund, and empties the outbox again
//
// The client sends the first. Package transfer sees to the others.

var (
	outcomePending = result{kind: resultStatus, text: []byte("PENDING")}
	outcomeDone    = result{kind: resultStatus, text: []byte("DONE")}

	// ErrStillPending answers a caller who waits, in the words that make it send the request again.
	ErrStillPending = errors.New("INDOUBT the transfer is under way, and Picket will finish it; send it again with the same request ID to learn how")

	errForgotten = errors.New("ERR this transfer was settled, and its outcome is forgotten")
)

func failure(err error) result { return result{kind: resultError, text: []byte(err.Error())} }

func (r result) is(status result) bool {
	return r.kind == status.kind && bytes.Equal(r.text, status.text)
}

func (t *transfer) isWrite() bool { return true }

func (t *transfer) run(x *execution, p Protocol, out []byte) []byte {
	return t.stage(x, t).encode(out, p)
}

// take is the first stage (T1). Like a TXN, it runs only if its ID is new.
func (x *execution) take(t *transfer) result {
	t.found = nothingFound
	if expired(x.state, t.receiptKey) {
		return failure(errIDExpired)
	}
	u := x.lookUp(&t.claim)
	stored, known := u.receipt, u.receipt != nil
	if err := t.cannotBegin(x.turn.Format); !known && err != nil {
		return failure(OfAttempt(err))
	}
	if !known {
		outcome := x.runHalf(func() error { return x.explained(t, waitIfHeld(x.takeAtHome(t))) }, outcomePending)
		if outcome.is(failure(ErrInEscrow)) { // That passes, so it must not spend the ID.
			return outcome
		} else if outcome.is(failure(ErrTransferPending)) { // So does this, and the node waits for it.
			x.fail(ErrTransferPending)
			return outcome
		} else if outcome.is(outcomePending) {
			x.post(t)
			x.changeEscrow(t, +1)
		}
		stored = x.putOutcome(t, u.field, outcome)
		x.keepScope(t.receiptKey, u, x.user.Keys())
	}
	if stored.digest() != t.digest && x.hides(t.receiptKey, u) {
		return failure(errOthersID)
	} else if stored.digest() != t.digest {
		return failure(stored.reused())
	}
	if known {
		x.spendAtHome(t, u)
	}
	outcome := stored.sinceErasures(x.state).first()
	if !outcome.is(outcomePending) {
		t.found = ended
	} else if t.found = stillPending; t.waits {
		return failure(ErrStillPending)
	}
	if outcome.kind == resultError && t.away.hasScript && x.hides(t.receiptKey, u) && known {
		return failure(errHiddenRefusal)
	}
	return x.shown(t, outcome)
}

func (x *execution) putOutcome(t *transfer, field []byte, outcome result) receipt {
	x.noteTag(t.args[0])
	if _, explained := cutEvidence(outcome.text); explained {
		return x.keepExplained(t, field, outcome)
	}
	stored := t.receipt(outcome)
	x.keep(t.receiptKey, use{stored, field})
	x.noteSpelling(t.receiptKey, t.args[1])
	return stored
}

// runHalf leaves all of a half's effects in the draft and returns success, or else none and the error.
func (x *execution) runHalf(run func() error, success result) result {
	before := x.savepoint()
	if err := run(); err != nil {
		x.rollBack(before)
		x.recover()
		return failure(err)
	}
	return success
}

// recover lets the execution go on after an error, with its limits renewed,
// unless it has to stop for lack of budget.
func (x *execution) recover() {
	if x.err != errOverBudget {
		x.err, x.bytesRead, x.visits, x.work = nil, 0, 0, 0
	}
}

// takeAtHome first tries out all the home legs, in order. So a REQUIRE sees the steps before it, and a transfer that is
// bound to meet trouble is refused before it starts. Then it takes what leaves. The rest is for settle.
func (x *execution) takeAtHome(t *transfer) error {
	if x.mayHaveLostID(t) { // Like any refusal this is stored, so it outlasts the blind spot.
		return errBlindSpot
	}
	if err := x.tryPayeesLines(t); err != nil {
		return err
	}
	before := x.savepoint()
	if err := x.runLegs(t.home.legs); err != nil {
		return err
	}
	x.rollBack(before)
	if err := x.awaitPendingGoods(t); err != nil {
		return err
	}
	for i := range t.home.legs {
		l := &t.home.legs[i]
		if l.isLine() && len(l.step.args[0]) > maxHomeKey {
			return inStep(l.number, errHomeKeyTooLong)
		} else if !l.leaving {
			continue
		}
		if err := x.runLeg(l); isHeldBack(err) || x.err != nil {
			return err
		} else if err != nil {
			return l.refusal("cannot take at home what the transfer has yet to bring; make the other tag its home")
		}
	}
	return x.err
}

func (l *leg) isLine() bool { return l.goods == nil && l.step.write }

func (l *leg) refusal(why string) error {
	return fmt.Errorf("REFUSED step %d: %s %s", l.number, strings.ToUpper(l.goods.name), why)
}

func (x *execution) runLegs(legs []leg) error {
	for i := range legs {
		if err := x.runLeg(&legs[i]); err != nil {
			return err
		}
	}
	return nil
}

func (x *execution) runLeg(l *leg) error {
	g := l.goods
	if l.step.isScript() {
		return x.runAwayScript(l)
	} else if g == nil {
		x.outcome = x.outcome[:0] // Steps' replies are not kept.
		return x.runStep(l.number, &l.step)
	}
	var refusal string
	switch {
	case l.leaving && g.held(x, l.key) < g.amount:
		if refusal = g.lack(); x.mayGetEnough(l) {
			return heldBack{l}
		}
	case l.leaving && g.runsOut(x, l.key):
		refusal = "cannot take what has a deadline"
	case g.runsOut(x, l.key):
		refusal = "cannot add to what has a deadline"
	case l.leaving:
		g.add(x, g, l.key, -g.amount)
	case !g.fit(x, l.key):
		refusal = "finds no room, or the member there already"
	default:
		g.add(x, g, l.key, g.amount)
	}
	if x.err != nil {
		return inStep(l.number, x.err)
	} else if refusal != "" {
		return refuse(l.number, strings.ToUpper(g.name)+" "+refusal, l.key, g.find(x, l.key, g.item))
	}
	return nil
}

// deliver is the second stage (T3). It replies with the outcome as a string, so that
// no error that arises on the way can be mistaken for a refusal.
func (x *execution) deliver(t *transfer) result {
	t.lacking, t.paidBeside = nil, false
	if t.awaitsVerdict() {
		return failure(errNoVerdict)
	}
	route := t.route(&x.turn)
	outcome, decided, forgotten := x.recall(t)
	if forgotten {
		return failure(settledAs(x.state, route, t))
	}
	if !decided {
		first := x.runHalf(func() error { return x.runAway(t) }, outcomeDone)
		if first.is(failure(ErrInEscrow)) { // The courier will try again.
			return first
		}
		if t.index > 0 && first.is(outcomeDone) {
			x.notePart(t, "PAID")
		} else if t.index > 0 {
			x.notePart(t, "UNPAID")
		}
		if first.is(outcomeDone) {
			x.noteSale(t)
		}
		inbox, copyKey := route.key(partOutcomes), t.copyKey()
		outcome = first.pack(nil)
		x.draft.add(kv.Op{Kind: kv.Put, Key: inbox, Field: t.deliveryID(), Value: slices.Concat(outcome, t.args[1])}) // The feed shows the request ID.
		x.noteHome(t.args[0])
		if t.label != (label{}) {
			x.draft.add(kv.Op{Kind: kv.Put, Key: route.key(partLabels), Field: t.deliveryID(), Value: t.label.pack()})
		}
		if !expired(x.state, copyKey) {
			x.draft.add(kv.Op{Kind: kv.Put, Key: copyKey, Value: t.receipt(first)})
		} else { // A restore of the home makes its receipt from this entry.
			x.draft.add(kv.Op{Kind: kv.Delete, Key: digestKey, Field: slices.Concat(t.digest[:], t.owners[0].field())})
		}
		if t.origin == x.turn.Chain && t.home.slot != t.away.slot && first.is(outcomeDone) && !expired(x.state, copyKey) {
			x.leaveTraces(t)
		}
		x.raiseFloor(route, t.floor)
	}
	return result{kind: resultBulk, text: outcome}
}

// recall returns the packed outcome of a delivery that has run before.
func (x *execution) recall(t *transfer) (outcome []byte, decided, forgotten bool) {
	inbox := t.route(&x.turn).key(partOutcomes)
	if stored, found := x.state.Get(inbox, t.deliveryID()); found {
		first, _ := unpack(stored)
		return first.pack(nil), true, false
	}
	if settled := t.number < inboxFloor(x.state, inbox); !settled {
		return nil, false, false
	}
	stored, kept := x.state.Get(t.copyKey(), nil)
	if !kept || expired(x.state, t.copyKey()) {
		return nil, true, true
	}
	return receipt(stored).first().pack(nil), true, false
}

// copyKey holds a copy of the outcome that outlives the inbox's, for a home chain that is restored as of an earlier time.
func (t *transfer) copyKey() []byte {
	return binary.BigEndian.AppendUint16(append([]byte{kv.SpaceTimed}, t.deliveryID()...), uint16(t.away.slot))
}

// deliveryID starts with the serial, and so with a time, as a UUIDv7 does. The rest tells
// transfers apart even if a restore and a wrong clock together make a chain use a serial again.
func (t *transfer) deliveryID() []byte {
	return binary.BigEndian.AppendUint64(t.number.field(), xxhash.Sum64(t.receiptKey))
}

// settle is the last stage (T4). Nothing in it can fail (T5). It replies with how many legs had to go beside their keys.
func (x *execution) settle(t *transfer) result {
	t.found = stillPending
	if _, waiting := x.state.Get(outboxKey, t.number.field()); !waiting {
		if !x.hasPendingParts(t) {
			t.found = ended
		}
		return null
	}
	beside := x.receive(t, t.home.legs, t.outcome.is(outcomeDone))
	x.end(t)
	return integer(beside)
}

// receive gives a half what it gets from a transfer that is done, or else its refund. It returns how many legs went beside their keys.
func (x *execution) receive(t *transfer, legs []leg, done bool) (beside int) {
	for i := range legs {
		if l := &legs[i]; l.goods != nil && l.leaving != done && !x.payOut(t, l) {
			beside++
		}
	}
	for i := range legs {
		if l := &legs[i]; done && l.isLine() && !x.writeLine(t, l) {
			beside++
		}
	}
	return beside
}

// end takes a parcel out of the outbox. If it was its transfer's last, that stores the outcome.
func (x *execution) end(t *transfer) {
	if !x.isReleased(t) {
		x.changeEscrow(t, -1)
	}
	x.draft.add(kv.Op{Kind: kv.Delete, Key: outboxKey, Field: t.number.field()})
	x.takeLabel(labelsKey, t.number.field())
	verdict, last := x.endPart(t)
	if last {
		t.found = ended
	} else {
		x.notePart(t, "SETTLED")
	}
	if last && !isForgotten(x.state, t.receiptKey) {
		x.putOutcome(t, x.lookUp(&t.claim).field, verdict)
	} else if !t.outcome.is(outcomeDone) { // With no receipt, nothing else in the entry would show that.
		x.draft.add(kv.Op{Kind: kv.Delete, Key: refundKey})
	}
}

// payOut adds goods to their key, and reports whether it could. Since they left, the key may have changed its
// type, grown too large, or gained the member again or a deadline.
func (x *execution) payOut(t *transfer, l *leg) (inPlace bool) {
	entering := func(key []byte) *leg { return &leg{number: l.number, goods: l.goods, key: key} }
	return x.place(t, l.name, entering(l.key), entering)
}

// writeLine adds a line to its stream, and reports whether it could. Since the take,
// the key may have changed its type, or the stream passed the line's ID.
func (x *execution) writeLine(t *transfer, l *leg) (inPlace bool) {
	return x.place(t, l.step.args[0], l, func(key []byte) *leg { return x.lineOn(l, key) })
}

// lineOn returns the same line for another key.
func (x *execution) lineOn(l *leg, key []byte) *leg {
	_, line := x.parseTrimming(l.step.args[1:], true) // The options are for the stream itself, and could drop the line.
	c := callOn(key, line...)
	c.spec = l.step.spec
	return &leg{number: l.number, step: step{call: c}}
}

// place runs a leg of a settlement or of a payee, and reports whether that worked. If not, it
// runs the leg that beside makes for a new key next to the named one, which is still the player's.
func (x *execution) place(t *transfer, name []byte, l *leg, beside func(key []byte) *leg) (inPlace bool) {
	works := func(l *leg) bool { return x.runHalf(func() error { return x.runLeg(l) }, okay).is(okay) }
	if works(l) {
		return true
	}
	// What goes beside is small. With no limit, only a key that exists can turn it away, so the search ends.
	defer func(limit int) { x.writeLimit = limit }(x.writeLimit)
	x.writeLimit = math.MaxInt
	for try := 1; x.err == nil; try++ { // Otherwise the budget is spent, and the write will run again.
		other := fmt.Appendf(nil, "%s:unclaimed:%s", name, t.args[1])
		if try > 1 {
			other = fmt.Appendf(other, ":%d", try)
		}
		if key := appendKey(nil, view.SlotOf(name), other); !x.kind(key).timed && works(beside(key)) {
			break
		}
	}
	return false
}
