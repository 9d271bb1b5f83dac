package command

import (
	"errors"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// errStranded answers a read that would show what only an outage has kept from expiring (E3).
// To show it as gone would be wrong too: a write that put the deadline off may yet commit.
var errStranded = errors.New("UNAVAILABLE a deadline has passed, and an outage has kept the chain from deleting the key or field")

// seesStranded reports whether a read could see a deadline that has surely passed, and is no later than upTo.
func (x *execution) seesStranded(r *Request, upTo kv.Timestamp) bool {
	if upTo == noDeadline {
		return false
	}
	x.now()
	by := min(upTo, x.turn.Earliest())
	return !r.body.sights(x, func(s sight) bool { return !x.seesDue(s, by) })
}

// seesDue changes nothing, and counts toward no limit.
func (x *execution) seesDue(s sight, by kv.Timestamp) (due bool) {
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
	if s.names == nil {
		x.state.Fields(s.key, []byte{fieldQueue}, func(field, _ []byte) bool {
			due = field[0] == fieldQueue && parseTime(field[1:]) <= by
			return false
		})
	}
	return due
}
