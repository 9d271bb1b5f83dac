package sim

import (
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// maxReading bounds a node's reads in flight, and with them the linearizability check's search.
const maxReading = 3

// read is a client's read on one replica, in the steps that internal/server takes.
// The client has no network to cross, which would only excuse a stale answer.
type read struct {
	*replica
	account *account
	kind    operationKind
	began   int64
	beganAt time.Duration
	arrived chain.Time
}

func (n *node) readSomething() {
	if len(n.replicas) > 0 && !n.relapsed {
		r := oneOf(n.world, n.replicas...)
		r.read(oneOf(n.world, r.oracle.accounts...))
	}
}

// readSoon reads the account from any replica, member or not.
func (a *account) readSoon(delay time.Duration) {
	if o := a.oracle; len(o.replicas) > 0 {
		r := oneOf(o.world, o.replicas...)
		r.after(delay, func() { r.read(a) })
	}
}

func (r *replica) read(a *account) {
	if r.reading >= maxReading {
		return
	}
	r.reading++
	rd := &read{r, a, oneOf(r.world, readWallet, countOrders), r.moment(), r.now, r.time()}
	if r.chance(0.3) { // It waits in a pipeline, while questions that others ask come and go.
		r.after(r.upTo(10*r.shape.latency), rd.admit)
	} else {
		_, clean := r.logic.Gate().Admit(rd.Keys(), chain.JustNow)
		_, current := r.logic.Gate().Admit(rd.Keys(), rd.arrived)
		r.reachIf(current && !clean, ReadUnderStandstill)
		rd.admit()
	}
}

func (rd *read) admit() {
	if ticket, current := rd.logic.Gate().Admit(rd.Keys(), rd.arrived); current {
		rd.Ready(ticket, nil)
		return
	}
	rd.logic.Await(rd.time(), rd)
	rd.inspect()
}

func (rd *read) Arrived() chain.Time { return rd.arrived }

func (rd *read) Keys() [][]byte { return rd.account.reads[rd.kind].Keys() }

// Ready reads and then confirms. Anything may happen before either step.
func (rd *read) Ready(ticket chain.Ticket, err error) {
	if err != nil {
		rd.reading--
		return
	}
	rd.after(rd.hesitation(), func() {
		value := number(rd.account.reads[rd.kind].Read(rd.stored().open(), rd.replica, command.RESP2, nil))
		if delay := rd.hesitation(); delay > 0 {
			rd.after(delay, func() { rd.confirm(ticket, value) })
		} else {
			rd.confirm(ticket, value)
		}
	})
}

func (w *world) hesitation() time.Duration {
	if w.chance(0.01) {
		return w.upTo(w.leases(2))
	}
	return 0
}

func (rd *read) confirm(ticket chain.Ticket, value int) {
	rd.reading--
	if !rd.logic.Gate().Confirm(rd.time(), ticket) {
		rd.reach(LeaseLapsedInRead)
		return
	}
	if rd.options.Verbose {
		rd.tracef("  %v reads %d from %s, asked at %v", rd.replica, value, rd.Keys()[0][3:], rd.beganAt)
	}
	if rd.oracle.leavesOut(rd.replica) {
		rd.fail(LeaseFences, "%v answers a read although view %d is open", rd.replica, rd.oracle.current.Number)
	}
	rd.account.witness(operation{kind: rd.kind, result: value}, rd.began)
	rd.oracle.lastReadServed = max(rd.oracle.lastReadServed, rd.beganAt)
	if rd.chance(0.3) { // A value that one replica has shown, no other may take back.
		rd.account.readSoon(0)
	}
}
