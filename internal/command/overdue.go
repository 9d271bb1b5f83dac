package command

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// While the head is behind with expiry, a write first deletes what is due of all that it could see (E4).
// Those effects have an allowance of their own, and count toward none of the request's limits.

// maxOverdueEffects is that allowance. It clears about 8,000 small fields.
const maxOverdueEffects = 1 << 20

// ErrStillExpiring answers a write that could see more than that. Its entry has only the deletions, so each try gets further.
var ErrStillExpiring = errors.New("UNAVAILABLE very many of this request's fields or keys have just run out, and are being deleted")

// ErrMayBeDue answers a write that could see what is due by a clock which may be wrong. It may take it neither for gone nor for there.
var ErrMayBeDue = errors.New("UNAVAILABLE a deadline would have to be set or checked, but the chain cannot trust its clock: it has too few members, or their clocks disagree or have just jumped")

// PutOff returns whichever of those two, ErrTransferPending or ErrTagSealed the last Execute replied with, or nil. The client's later writes must then not pass this one.
func (r *Request) PutOff() error { return r.putOff }

// seesUndecided reports whether the request could see a deadline that may have passed, once all that surely has is gone (E3).
// It changes nothing.
func (x *execution) seesUndecided(r *Request) bool {
	// A WATCH shows nothing, and a settlement or a payee's part pays into nothing that has a deadline.
	if x.turn.Doubt == (kv.Doubt{}) || r.isWatch() || r.cannotFail() {
		return false
	}
	before := x.savepoint()
	defer x.rollBack(before)
	// Moving an alarm that rang early changes no user's data.
	return !x.expireOverdue(r, x.turn.Latest()) ||
		slices.ContainsFunc(x.draft.ops[before.ops:], func(op draftOp) bool { return removesData(x.draft.alone(&op)) })
}

func removesData(ops kv.Batch) bool {
	for op := range ops.Ops() {
		if op.Kind == kv.Clear || op.Kind == kv.Delete && op.Key[0] == kv.SpaceData && !bytes.Equal(op.Field, alarmField) {
			return true
		}
	}
	return false
}

// runAfterExpiry is runWrite for a head that is behind, or in doubt of the time.
func (x *execution) runAfterExpiry(r *Request, p Protocol, out []byte) []byte {
	start, caughtUp := len(out), x.expireOverdue(r, x.turn.Earliest())
	expiry, why := x.savepoint(), ErrStillExpiring
	judgesItself := r.IsDelivery() && r.asTransfer().mayGiveUp // see runAway
	x.needsClock = caughtUp && x.err == nil && x.seesUndecided(r)
	if x.err != nil { // The budget is spent, or the state damaged.
		expiry = savepoint{}
	} else if x.needsClock && !judgesItself {
		why = ErrMayBeDue
	} else if caughtUp {
		x.writeLimit += x.draft.size()
		x.bytesRead = 0
		x.draft.overlay.Effort()
		// The request's listings and roll-backs have to go through the deletions too. If that was too much, the next try is rid of them.
		// It gets only one such try, since the excess may be its own, and more may run out each time. A settlement needs none.
		out = x.runWrite(r, p, out)
		switch {
		case r.cannotFail():
			return out
		case x.metDue && x.mayStartOver():
			x.startOver()
			return x.runAfterExpiry(r, p, out[:start])
		case x.metUndecided:
			why = ErrMayBeDue
		case x.metDue:
		case x.needsClock && !judgesItself:
			why = ErrMayBeDue
		case expiry.ops == 0 || !x.overworked || r.excused:
			return out
		default:
			r.excused = true
		}
	}
	x.rollBack(expiry)
	r.ForgetOutcome()
	r.putOff = why
	return AppendError(out[:start], why.Error())
}

// expireOverdue reports whether all that the request could see of what is due by the given time has gone.
func (x *execution) expireOverdue(r *Request, by kv.Timestamp) bool {
	now := x.turn.Time
	x.turn.Time = by
	gone := r.body.sights(x, x.expireSight)
	for _, key := range x.undeclared {
		gone = gone && x.expireSight(sight{key: key})
	}
	x.turn.Time = now
	return gone || r.isWatch() // A WATCH shows nothing. What is left will only trip it.
}

// sight is what one command can see of a key: all of it, or if names is not nil, only those fields of a hash.
type sight struct {
	key   []byte
	names [][]byte
}

func (x *execution) expireSight(s sight) bool {
	isDue := func(at kv.Timestamp) bool { return at != noDeadline && at <= x.now() }
	alarm := x.getTime(s.key, alarmField)
	if !isDue(alarm) {
		return true
	}
	// A key's own deadline goes with its last field, so then the fields that are not named matter too.
	if s.names != nil && x.deadline(s.key, nil) == noDeadline {
		hash := collection{x, s.key, typeHash}
		for i, name := range s.names {
			if !isDue(x.deadline(s.key, hash.field(name))) {
				continue
			} else if x.draft.size() >= maxOverdueEffects {
				return false
			}
			hash.remove(s.names[i : i+1])
		}
		return true
	}
	if room := maxOverdueEffects - x.draft.size(); room > 0 {
		x.ring(s.key, alarm, room, room)
	}
	return !isDue(x.getTime(s.key, alarmField))
}

func (c *plain) sights(_ *execution, yield func(sight) bool) (more bool) { return c.call.sights(yield) }

func (t *transaction) sights(x *execution, yield func(sight) bool) (more bool) {
	for _, key := range t.watched {
		if !yield(sight{key: key}) {
			return false
		}
	}
	for _, q := range t.queued {
		if q.txn == nil && !q.sights(yield) || q.txn != nil && !q.txn.body.sights(x, yield) {
			return false
		}
	}
	return true
}

func (t *txn) sights(x *execution, yield func(sight) bool) (more bool) {
	if x.isRepeat(&t.claim) {
		return true
	}
	for i := range t.steps {
		if !t.steps[i].sights(yield) {
			return false
		}
	}
	return true
}

func (t *transfer) sights(x *execution, yield func(sight) bool) (more bool) {
	if !t.internal && x.isRepeat(&t.claim) {
		return true
	}
	more = true
	for i := 0; more && i < len(t.here.legs); i++ {
		switch l := &t.here.legs[i]; {
		case l.goods != nil && l.goods.inHash:
			more = yield(sight{l.key, [][]byte{l.goods.item}})
		case l.goods != nil:
			more = yield(sight{key: l.key})
		case l.isLine() || !t.settles():
			more = l.step.sights(yield)
		}
	}
	return more
}

func (c call) sights(yield func(sight) bool) (more bool) {
	// A read of a tag checks each key as it lists it. To look at the one that it names now would fix that at an earlier instant.
	if c.spec != nil && c.wholeTag && !c.write { // A TXN in an EXEC has no spec.
		return true
	}
	for _, key := range c.keys {
		s := sight{key: key}
		if c.byField {
			s.names = c.args[1:] // The other words among them do no harm to a write.
		}
		if c.byField && !c.write && c.spec.args == "kfff" { // FIELDS and a count
			s.names = c.args[3:]
		}
		if key[0] == kv.SpaceData && !yield(s) {
			return false
		}
	}
	return true
}
