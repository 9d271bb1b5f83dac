package command

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A read shows no key or field whose deadline may have passed (E3). To show it as gone would be wrong too: a write that
// put the deadline off may yet commit. So it counts as dirty, and the read waits for the entry that deletes it.

// ErrOverdue answers a read that could see a deadline which has passed, until the chain has deleted the key or field.
var ErrOverdue = errors.New("UNAVAILABLE a deadline has passed, and the chain has yet to delete the key or field")

// ErrUndecided answers a read that could see a deadline within a doubt of the time. A short wait does not help.
var ErrUndecided = errors.New("UNAVAILABLE a deadline may have passed, but the chain cannot trust its clock; see `picket status`")

// Overdue reports whether the last Read has met a deadline that has passed. It should be run again after a pause.
func (r *Request) Overdue() bool { return r.overdue }

// SentBy tells a read that it had been sent by that time. It then need not wait for what runs out later,
// which for a hash whose fields keep expiring would have no end.
func (r *Request) SentBy(at kv.Timestamp) { r.sentBy = at }

// overdue returns why a read must not show that, or nil. A key that has never had a deadline costs it no look at the clock.
func (x *execution) overdue(s sight) error {
	if !parseKind(x.state.FirstByte(s.key, nil)).timed {
		return nil
	}
	if rough, ok := x.clock.(kv.RoughClock); ok && x.sentBy == 0 {
		x.sentBy = rough.RoughTimeOfDay()
	}
	if x.sentBy != 0 && !x.seesDue(s, x.sentBy) {
		return nil
	}
	by := min(x.now(), cmp.Or(x.sentBy, x.now()))
	if !x.seesDue(s, by) {
		return nil
	} else if x.turn.Doubt.Span > 0 && !x.seesDue(s, min(by, x.turn.Earliest())) {
		return ErrUndecided
	}
	x.metOverdue = true
	return ErrOverdue
}

// anyOverdue is overdue for all that a request names.
func (x *execution) anyOverdue(r *Request) (err error) {
	if c, isPlain := r.body.(*plain); isPlain { // Here the function does not escape to the heap.
		c.call.sights(func(s sight) bool { err = x.overdue(s); return err == nil })
		return err
	}
	return x.anyOverdueIn(r.body)
}

func (x *execution) anyOverdueIn(b body) (err error) {
	b.sights(x, func(s sight) bool { err = x.overdue(s); return err == nil })
	return err
}

// refuseOverdue fails a read that has come upon such a key without naming it.
func (x *execution) refuseOverdue(key []byte) {
	if !x.reading {
		return
	}
	if err := x.overdue(sight{key: key}); err != nil {
		x.fail(err)
	}
}

// readAtHead runs a read that has followed a write there. Like a write, it first has what is due of its keys deleted (E4).
func (r *Request) readAtHead(state kv.Reader, turn kv.Turn, p Protocol, out []byte) (effects kv.Batch, reply []byte) {
	if reply = r.read(state, &turn, nil, p, out); !r.overdue {
		return nil, reply
	}
	x := beginWrite(state, turn)
	if x.expireOverdue(r, turn.Earliest()); x.err != nil {
		x.rollBack(savepoint{})
	}
	if effects = x.finishWrite(); len(effects) > 0 {
		r.putOff = ErrStillExpiring
	}
	return effects, reply
}

// AnyOverdue returns why a scan must not list these keys at that time, or nil.
func AnyOverdue(state kv.Reader, clock kv.Clock, names [][]byte) (err error) {
	x, key := &execution{state: state, clock: clock}, []byte(nil)
	for i := 0; i < len(names) && err == nil; i++ {
		key = appendKey(key[:0], view.SlotOf(names[i]), names[i])
		err = x.overdue(sight{key: key})
	}
	return err
}

// AnyOverdueIn returns why the keys of some slots must not be counted at that time, or nil.
func AnyOverdueIn(state kv.Reader, clock kv.Clock, slots view.Range) (err error) {
	x, isOffLimits := &execution{state: state, clock: clock}, offLimits(state)
	// The listing ends first, since a reader cannot look keys up in the middle of one.
	const batch = 64
	for from := FirstAlarm(); from != nil && err == nil; {
		var due []Alarm
		state.Fields(scheduleKey, from, func(field, _ []byte) bool {
			if Alarm(field).Time() > x.now() {
				return false
			}
			due = append(due, bytes.Clone(field))
			return len(due) < batch
		})
		if from = nil; len(due) == batch {
			from = append(bytes.Clone(due[batch-1]), 0)
		}
		for _, alarm := range due {
			if slot, _ := slotOfKey(alarm.key()); err == nil && slots.Has(slot) && !isOffLimits(alarm.key()) {
				err = x.overdueAtAlarm(alarm)
			}
		}
	}
	return err
}

// overdueAtAlarm allows for a key that is shown as of a later instant than the schedule. If it has lost
// this alarm since, it may have been overdue then, and the caller must look again.
func (x *execution) overdueAtAlarm(alarm Alarm) error {
	if stored, found := x.state.Get(alarm.key(), alarmField); !found || parseTime(stored) != alarm.Time() {
		return ErrOverdue
	}
	return x.overdue(sight{key: alarm.key()})
}

// seesDue changes nothing, and counts toward no limit.
func (x *execution) seesDue(s sight, by kv.Timestamp) bool {
	isDue := func(field []byte) bool {
		stored, found := x.state.Get(s.key, field)
		return found && parseTime(stored) <= by
	}
	if !isDue(alarmField) {
		return false
	}
	if isDue(deadlineField(nil)) {
		return true
	}
	for _, name := range s.names {
		if isDue(deadlineField(collection{x, s.key, typeHash}.field(name))) {
			return true
		}
	}
	return s.names == nil && x.hasDueField(s.key, by)
}

func (x *execution) hasDueField(key []byte, by kv.Timestamp) (due bool) {
	x.state.Fields(key, []byte{fieldQueue}, func(field, _ []byte) bool {
		due = field[0] == fieldQueue && parseTime(field[1:]) <= by
		return false
	})
	return due
}
