package command

import (
	"bytes"
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A deadline does nothing by itself: a key is there until an entry deletes it (E3). So the replicas
// cannot disagree about what has expired. A read that meets a deadline which has passed waits for that entry.
//
// A key's deadlines lie among its own fields, and go wherever it does. To find them in time, the key has
// one alarm, which is no later than any of them and is listed in the chain's schedule. Putting a deadline
// off, or dropping it, leaves the alarm alone: it then rings early, and is set again. layout.go has the bytes.

// noDeadline is never stored, since a deadline that has passed deletes at once.
const noDeadline kv.Timestamp = 0

func appendTime(out []byte, t kv.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(out, uint64(t))
}

func parseTime(b []byte) kv.Timestamp { return kv.Timestamp(binary.BigEndian.Uint64(b)) }

func (x *execution) getTime(key, field []byte) kv.Timestamp {
	if stored, found := x.get(key, field); found {
		return parseTime(stored)
	}
	return noDeadline
}

// In what follows, member is the kv field of a hash's member, or nil for the key itself.

func deadlineField(member []byte) []byte { return append([]byte{fieldDeadline}, member...) }

func queueField(at kv.Timestamp, member []byte) []byte {
	return append(appendTime([]byte{fieldQueue}, at), member...)
}

func (x *execution) deadline(key, member []byte) kv.Timestamp {
	return x.getTime(key, deadlineField(member))
}

// setDeadline gives a key that exists, or a member of it, a deadline.
func (x *execution) setDeadline(key, member []byte, at kv.Timestamp) {
	if !x.kind(key).timed {
		h := x.header(key)
		x.putHeader(key, h, header{keyType: h.keyType, body: h.body, timed: true})
	}
	if member != nil {
		x.dropDeadline(key, member)
		x.change(kv.Put, key, queueField(at, member), nil)
	}
	x.change(kv.Put, key, deadlineField(member), appendTime(nil, at))
	if alarm := x.getTime(key, alarmField); alarm == noDeadline || at < alarm {
		x.moveAlarm(key, alarm, at)
	}
}

// dropDeadline reports whether there was one.
func (x *execution) dropDeadline(key, member []byte) bool {
	at := x.deadline(key, member)
	if at == noDeadline {
		return false
	}
	x.change(kv.Delete, key, deadlineField(member), nil)
	if member != nil {
		x.change(kv.Delete, key, queueField(at, member), nil)
	}
	return true
}

// moveAlarm may move it from, or to, noDeadline.
func (x *execution) moveAlarm(key []byte, from, to kv.Timestamp) {
	x.unschedule(key, from)
	if to == noDeadline {
		x.change(kv.Delete, key, alarmField, nil)
		return
	}
	x.change(kv.Put, key, alarmField, appendTime(nil, to))
	x.change(kv.Put, scheduleKey, newAlarm(to, key), nil)
}

func (x *execution) unschedule(key []byte, alarm kv.Timestamp) {
	if alarm != noDeadline {
		x.change(kv.Delete, scheduleKey, newAlarm(alarm, key), nil)
	}
}

// ring deletes the key if its time is up, and otherwise the members whose time is, until so many have gone or their
// effects take about so many bytes. It sets the alarm for whatever comes next, and returns how many members went.
func (x *execution) ring(key []byte, alarm kv.Timestamp, most, room int) (members int) {
	next := x.deadline(key, nil)
	if next != noDeadline && next <= x.now() {
		x.remove(key, header{timed: true})
		return 0
	}
	var names [][]byte
	x.state.Fields(key, queueField(alarm, nil), func(field, _ []byte) bool {
		if field[0] != fieldQueue {
			return false
		}
		at, member := parseTime(field[1:]), field[1+timeLen:]
		if at <= x.now() && len(names) < most && room > 0 {
			room -= 3 * (len(key) + len(field)) // the member, its deadline, and its place in the queue
			names = append(names, bytes.Clone(member[memberPrefixLen:]))
			return true
		}
		if next == noDeadline || at < next {
			next = at
		}
		return false
	})
	x.moveAlarm(key, alarm, next)
	if len(names) > 0 {
		collection{x, key, typeHash}.remove(names)
	}
	return len(names)
}

// Alarm is a place in a chain's schedule: a time, and then a kv key. Places are in bytewise order.
type Alarm []byte

func newAlarm(at kv.Timestamp, key []byte) Alarm { return append(appendTime(nil, at), key...) }

// FirstAlarm returns a place that is before every alarm.
func FirstAlarm() Alarm { return newAlarm(0, nil) }

// Time is when it rings.
func (a Alarm) Time() kv.Timestamp { return parseTime(a) }

func (a Alarm) key() []byte { return a[timeLen:] }

// PlaceAfter returns the place just after the schedule's first alarm that is at least from, or nil if there is none.
func PlaceAfter(state kv.Reader, from Alarm) (place Alarm) {
	state.Fields(scheduleKey, from, func(field, _ []byte) bool {
		place = append(bytes.Clone(field), 0)
		return false
	})
	return place
}

// AlarmSetBy returns the alarm that the Op sets, or nil. Opening a range or a tag may set any, since Expire has passed over its alarms.
func AlarmSetBy(op kv.Op) Alarm {
	if op.Kind == kv.Put && op.Key[0] == kv.SpaceExpiry {
		return op.Field
	} else if op.Kind == kv.Delete && bytes.Equal(op.Key, closedKey) || kv.EndsRestore(op) {
		return FirstAlarm()
	}
	return nil
}

// Expire returns the effects that delete at most so many keys and members whose time is up.
// The schedule must have no alarm before from. It then has none before next, or none at all if that is nil. Alarms in closed ranges do not count.
func Expire(state kv.Reader, now kv.Timestamp, from Alarm, most int) (effects kv.Batch, next Alarm) {
	var due []Alarm
	state.Fields(scheduleKey, from, func(field, _ []byte) bool {
		alarm := Alarm(bytes.Clone(field))
		if alarm.Time() > now || len(due) == most {
			next = alarm
			return false
		}
		due = append(due, alarm)
		return true
	})
	x, done := beginWrite(state, kv.Turn{Time: now}), 0
	var isOffLimits func(key []byte) bool
	if len(due) > 0 {
		isOffLimits = offLimits(state)
	}
	for _, alarm := range due {
		if isOffLimits(alarm.key()) {
			continue
		}
		if done >= most {
			next = alarm
			break
		}
		before := x.savepoint()
		done += max(1, x.ring(alarm.key(), alarm.Time(), most-done, maxOverdueEffects))
		if x.err != nil { // Half a change would leave a hash's count wrong for good.
			x.rollBack(before)
			next = alarm
			break
		}
	}
	effects = x.finishWrite()
	for op := range effects.Ops() {
		if set := AlarmSetBy(op); set != nil && (next == nil || bytes.Compare(set, next) < 0) {
			next = set
		}
	}
	return effects, next
}
