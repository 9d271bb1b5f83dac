package command

import (
	"errors"
	"fmt"
	"math"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// timeForm is one of the four ways in which a command gives or shows a deadline.
type timeForm struct {
	unit     int64 // in milliseconds
	relative bool
}

var (
	inSeconds      = timeForm{1000, true}
	inMilliseconds = timeForm{1, true}
	atSecond       = timeForm{1000, false}
	atMillisecond  = timeForm{1, false}
)

// optionForm returns the form that an option of SET or GETEX names.
func optionForm(option []byte) (form timeForm, ok bool) {
	switch {
	case Is(option, "ex"):
		return inSeconds, true
	case Is(option, "px"):
		return inMilliseconds, true
	case Is(option, "exat"):
		return atSecond, true
	case Is(option, "pxat"):
		return atMillisecond, true
	}
	return timeForm{}, false
}

// Redis's errors, and its limit on a field's deadline, which falls in the year 4199.
var (
	errNXAndOthers    = errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
	errGTAndLT        = errors.New("ERR GT and LT options at the same time are not compatible")
	errNegativeTime   = errors.New("ERR invalid expire time, must be >= 0")
	errNoFieldsWord   = errors.New("ERR Mandatory argument FIELDS is missing or not at the right position")
	errFieldCount     = errors.New("ERR The `numfields` parameter must match the number of arguments")
	errNoFieldsToSet  = errors.New("ERR Parameter `numFields` should be greater than 0")
	errNoFieldsToName = errors.New("ERR Number of fields must be a positive integer")
)

const maxFieldDeadline = 1<<46 - 1

func (x *execution) failTime(c call) {
	x.fail(fmt.Errorf("ERR invalid expire time in '%s' command", c.name))
}

// resolve turns a command's number into a deadline.
func (x *execution) resolve(c call, form timeForm, n int64) kv.Timestamp {
	var base int64
	if form.relative {
		base = int64(x.now())
	}
	if n > (math.MaxInt64-base)/form.unit || n < math.MinInt64/form.unit {
		x.failTime(c)
	}
	at := kv.Timestamp(base + n*form.unit)
	if form.relative && n > 0 && !x.turn.Doubt.Bound.ServesLifetimes() || !form.relative && at <= x.now() && x.turn.Undecided(at) {
		x.needsClock = true
	}
	return at
}

// resolvePositive is for SET and its kin, which take no time of 0 or less.
func (x *execution) resolvePositive(c call, form timeForm, word []byte) kv.Timestamp {
	n := x.integer(word, errNotInteger)
	if n <= 0 {
		x.failTime(c)
	}
	return x.resolve(c, form, n)
}

// show is the reverse, and adds roundUp milliseconds first. A deadline that has passed is 0 away.
func (x *execution) show(form timeForm, at kv.Timestamp, roundUp int64) result {
	if at == noDeadline {
		return integer(-1)
	}
	if form.relative {
		left := max(0, at-x.now())
		if x.turn.Undecided(at) { // Callers take 0 as gone, and more as not yet.
			x.needsClock = true
			x.fail(ErrMayBeDue)
		}
		at = left
	}
	return integer(int64((uint64(at) + uint64(roundUp)) / uint64(form.unit)))
}

// expireKey gives a key that exists a deadline, or removes it if that has passed.
func (x *execution) expireKey(key []byte, at kv.Timestamp) {
	if at > x.now() {
		x.setDeadline(key, nil, at)
	} else if h := x.kind(key); h.exists() {
		x.remove(key, h)
	}
}

// proviso is what NX, XX, GT and LT ask of the old deadline.
type proviso struct{ nx, xx, gt, lt bool }

func (p *proviso) parse(option []byte) bool {
	switch {
	case Is(option, "nx"):
		p.nx = true
	case Is(option, "xx"):
		p.xx = true
	case Is(option, "gt"):
		p.gt = true
	case Is(option, "lt"):
		p.lt = true
	default:
		return false
	}
	return true
}

// allows takes the lack of a deadline as later than any.
func (p proviso) allows(old, at kv.Timestamp) bool {
	if old == noDeadline {
		return !p.xx && !p.gt
	}
	return !p.nx && (!p.gt || at > old) && (!p.lt || at < old)
}

// expire is EXPIRE, PEXPIRE, EXPIREAT or PEXPIREAT.
func (form timeForm) expire(x *execution, c call) result {
	var p proviso
	for _, option := range c.args[2:] {
		if !p.parse(option) {
			x.fail(fmt.Errorf("ERR Unsupported option %s", clip(option, 128)))
		}
	}
	if p.nx && (p.xx || p.gt || p.lt) {
		x.fail(errNXAndOthers)
	} else if p.gt && p.lt {
		x.fail(errGTAndLT)
	}
	at := x.resolve(c, form, x.integer(c.args[1], errNotInteger))
	if !x.kind(c.key()).exists() || !p.allows(x.deadline(c.key(), nil), at) {
		return integer(0)
	}
	x.expireKey(c.key(), at)
	return integer(1)
}

// ttl is TTL, PTTL, EXPIRETIME or PEXPIRETIME.
func (form timeForm) ttl(x *execution, c call) result {
	at := x.deadline(c.key(), nil)
	if at == noDeadline && !x.kind(c.key()).exists() {
		return integer(-2)
	}
	return x.show(form, at, form.unit/2)
}

func persist(x *execution, c call) result { return boolean(x.dropDeadline(c.key(), nil)) }

// setex is SETEX or PSETEX.
func (form timeForm) setex(x *execution, c call) result {
	at := x.resolvePositive(c, form, c.args[1])
	x.replaceString(c.key(), x.kind(c.key()), c.args[2])
	x.expireKey(c.key(), at)
	return okay
}

// lifetime is the options of SET or GETEX that concern the deadline.
type lifetime struct {
	form    timeForm
	word    []byte // nil unless a deadline is given
	keyword bool   // KEEPTTL for SET, and PERSIST for GETEX
}

// parse takes one such option from the start of the words, and returns the rest.
func (l *lifetime) parse(x *execution, words [][]byte, keyword string) [][]byte {
	switch form, ok := optionForm(words[0]); {
	case ok && len(words) > 1 && !l.keyword && (l.word == nil || form == l.form):
		l.form, l.word = form, nonNil(words[1])
		return words[2:]
	case Is(words[0], keyword) && l.word == nil:
		l.keyword = true
	default:
		x.fail(errSyntax)
	}
	return words[1:]
}

func getex(x *execution, c call) result {
	var l lifetime
	for words := c.args[1:]; len(words) > 0; {
		words = l.parse(x, words, "persist")
	}
	h := x.expect(c.key(), typeString)
	switch {
	case !h.exists():
	case l.word != nil:
		x.expireKey(c.key(), x.resolvePositive(c, l.form, l.word))
	case l.keyword:
		x.dropDeadline(c.key(), nil)
	}
	return bulkOrNull(h.body, h.exists())
}

// namedFields parses: FIELDS count field...
func (x *execution) namedFields(words [][]byte, errTooFew error) [][]byte {
	if !Is(words[0], "fields") {
		x.fail(errNoFieldsWord)
	}
	if count := x.integer(words[1], errTooFew); count < 1 {
		x.fail(errTooFew)
	} else if count != int64(len(words)-2) {
		x.fail(errFieldCount)
	}
	return words[2:]
}

// eachField returns an array with a reply for each name, which is -2 if the hash has no such field.
func (c collection) eachField(names [][]byte, reply func(name, member []byte) result) result {
	replies := result{kind: resultArray}
	for _, name := range names {
		if c.contains(name) {
			replies.add(reply(name, c.field(name)))
		} else {
			replies.add(integer(-2))
		}
	}
	return replies
}

// hexpire is HEXPIRE, HPEXPIRE, HEXPIREAT or HPEXPIREAT.
func (form timeForm) hexpire(x *execution, c call) result {
	x.expect(c.key(), typeHash)
	n := x.integer(c.args[1], errNotInteger)
	if n < 0 {
		x.fail(errNegativeTime)
	}
	at := x.resolve(c, form, n)
	if at > maxFieldDeadline {
		x.failTime(c)
	}
	var p proviso
	words, hash := c.args[2:], x.hash(c)
	if p.parse(words[0]) {
		words = words[1:]
	}
	return hash.eachField(x.namedFields(words, errNoFieldsToSet), func(name, member []byte) result {
		switch {
		case !p.allows(x.deadline(hash.key, member), at):
			return integer(0)
		case at <= x.now():
			hash.remove([][]byte{name})
			return integer(2)
		}
		x.setDeadline(hash.key, member, at)
		return integer(1)
	})
}

// httl is HTTL, HPTTL, HEXPIRETIME or HPEXPIRETIME.
func (form timeForm) httl(x *execution, c call, p Protocol, out []byte) []byte {
	x.expect(c.key(), typeHash)
	return x.hash(c).eachField(x.namedFields(c.args[1:], errNoFieldsToName), func(_, member []byte) result {
		return x.show(form, x.deadline(c.key(), member), form.unit-1)
	}).encode(out, p)
}

func hpersist(x *execution, c call) result {
	x.expect(c.key(), typeHash)
	return x.hash(c).eachField(x.namedFields(c.args[1:], errNoFieldsToName), func(_, member []byte) result {
		if x.dropDeadline(c.key(), member) {
			return integer(1)
		}
		return integer(-1)
	})
}
