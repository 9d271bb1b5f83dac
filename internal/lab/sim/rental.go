package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// longTerm outlasts any run, but not a clock that is an hour out.
const longTerm = 30 * time.Minute

// rental is a key, or a field of a hash, with a deadline.
type rental struct {
	*account
	name             string
	exists, deadline *command.Request
	earliest         time.Duration // the true time before which it must not go, but for the allowance
	unvouched        bool          // a head with a wrong clock may have set its deadline alone, which E1 does not cover
	committed, gone  bool
	shownGone        bool
}

// rent is one turn of a client who takes out rentals. Nothing waits for the reply: the oracle sees what commits.
func (o *oracle) rent() {
	o.after(o.upTo(o.leases(2)), o.rent)
	for _, r := range o.rentals {
		if r.committed && !r.gone && r.earliest < o.now+time.Second {
			r.glanceLate()
		}
	}
	o.clients.orders++
	a, id := oneOf(o.world, o.accounts...), fmt.Sprint("rental-", o.clients.orders)
	term := oneOf(o.world, o.upTo(o.leases(1)), o.upTo(o.leases(5)), longTerm).Truncate(ms) + ms
	r := &rental{account: a, name: a.wallet + id, earliest: o.now + term}
	steps := fmt.Sprintf("5 SET %s 1 PX %d", r.name, term/ms)
	r.exists, r.deadline = parse("EXISTS "+r.name), parse("PEXPIRETIME "+r.name)
	if hash := a.wallet + ":rentals"; o.chance(0.5) {
		steps = fmt.Sprintf("4 HSET %s %s 1 6 HPEXPIRE %[1]s %[3]d FIELDS 1 %[2]s", hash, id, term/ms)
		r.exists, r.deadline = parse("HEXISTS "+hash+" "+id), parse("HPEXPIRETIME "+hash+" FIELDS 1 "+id)
	}
	o.rentals = append(o.rentals, r)
	a.submit(&attempt{request: parse(fmt.Sprintf("TXN %s %s %s", a.wallet, id, steps)), rental: r, answered: func([]byte) {}})
	if term < longTerm {
		for range 3 {
			o.after(term+o.upTo(o.leases(0.3)), r.glance)
		}
	}
}

func (r *rental) noteLogged(head *replica) {
	r.unvouched = head.clock.wasWrong && len(head.logic.View().Members) < 3
}

func (r *rental) isIn(state kv.Reader, clock kv.Clock) bool {
	return number(r.exists.Read(state, clock, command.RESP2, nil)) == 1
}

func (r *rental) deadlineIn(state kv.Reader) kv.Timestamp {
	return kv.Timestamp(number(r.deadline.Read(state, nil, command.RESP2, nil)))
}

// isRefusedBy reports whether the replica will show the rental neither as there nor as gone.
func (r *rental) isRefusedBy(at *replica) bool {
	return bytes.HasPrefix(r.exists.Read(at.stored().open(), at, command.RESP2, nil), []byte("-UNAVAILABLE"))
}

// glanceLate sees that a member refuses the rental if and only if its deadline may have passed.
func (r *rental) glanceLate() {
	for _, at := range r.oracle.replicas {
		if at.place() < 0 || at.paused || at.stored() == nil { // Asking the gate would count as a read.
			continue
		}
		now, _ := at.TimeOfDay()
		if !r.isIn(at.stored().open(), nil) {
			continue
		}
		due := r.deadlineIn(at.stored().open()) <= now
		if refused := r.isRefusedBy(at); refused != due {
			at.fail(NotOverdue, "%v refuses %s: %t, which is due: %t", at, r.name, refused, due)
		}
	}
}

// glance asks every replica that would answer at once, and each by its own clock.
func (r *rental) glance() {
	for _, at := range r.oracle.replicas {
		gate := at.logic.Gate()
		if ticket, ok := gate.Admit(r.exists.Keys(), at.time()); !ok || at.paused || !r.committed || !gate.Confirm(at.time(), ticket) {
			continue
		}
		if r.isRefusedBy(at) {
			continue
		}
		there := r.isIn(at.stored().open(), at)
		if there && r.shownGone || !there && !r.gone {
			at.fail(StaysGone, "%v shows %s as there: %t", at, r.name, there)
		}
		r.shownGone = r.shownGone || !there
	}
}

// checkRentals follows the commit of an entry.
func (o *oracle) checkRentals(e kv.Entry) {
	for _, r := range o.rentals {
		if r.gone || !touches(e, r.exists.Keys()[0]) {
			continue
		}
		there := r.isIn(o.state, kv.Timestamp(0))
		r.gone, r.committed = r.committed && !there, r.committed || there
		if !r.gone {
			continue
		}
		o.reach(RentalExpired)
		if allowance, promised := o.clockAllowance(); promised && !r.unvouched && !o.fewClocks && o.now < r.earliest-allowance {
			o.fail(OnTime, "%s goes %v early, in %v", r.name, r.earliest-o.now, e.Position)
		}
	}
}

func touches(e kv.Entry, key []byte) bool {
	for op := range e.Effects.Ops() {
		if string(op.Key) == string(key) {
			return true
		}
	}
	return false
}

// wrongClocks counts those whose time of day has ever been wrong by itself.
func (w *world) wrongClocks() (wrong int) {
	for _, n := range w.nodes {
		if n.clock.wasWrong {
			wrong++
		}
	}
	return wrong
}

// clockAllowance is how early E1 lets a deadline come. It promises nothing once two clocks have been wrong.
func (w *world) clockAllowance() (allowance time.Duration, promised bool) {
	wrong := w.wrongClocks()
	w.reachIf(wrong == 1, ExpiredDespiteWrongClock)
	if w.crept {
		allowance = kv.SmallestJump
	}
	return allowance + w.leases(2) + time.Duration(2*chain.MaxDrift*float64(w.now)), wrong <= 1
}

// acceptTimeIfAsked is an operator who answers a node that waits for one (E1). That takes wrong clocks which
// could not be outvoted, and have been set right. With one wrong clock among three, no node may ask.
func (o *oracle) acceptTimeIfAsked() {
	asks := slices.IndexFunc(o.nodes, func(n *node) bool { return n.up && n.day.Read().NeedsOperator })
	if asks < 0 || o.dayShift != 0 { // While all clocks are wrong, the remedy is to set them right.
		return
	}
	if o.wrongClocks() <= 1 && !slices.ContainsFunc(o.chains, func(o *oracle) bool { return o.fewClocks }) {
		o.fail(NoIdleDoubt, "%v waits for the operator", o.nodes[asks])
	}
	o.acceptTime()
}

// checkRentalsEnd sees that a chain which has mended deletes what is past its deadline.
func (o *oracle) checkRentalsEnd() {
	if o.startedInDoubt {
		return
	}
	now := kv.Timestamp(epoch.Add(o.now).UnixMilli())
	overdue := func(r *rental) bool {
		return r.committed && !r.gone && r.deadlineIn(o.state) < now
	}
	if !o.runUntil(resumeWithin, func() bool { o.acceptTimeIfAsked(); return !slices.ContainsFunc(o.rentals, overdue) }) {
		o.fail(Expires, "%s is still there", o.rentals[slices.IndexFunc(o.rentals, overdue)].name)
	}
}
