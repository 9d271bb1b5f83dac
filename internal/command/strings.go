package command

import (
	"math"
	"slices"
	"strconv"
)

// putString makes the key a string, whatever it was. If it was one, it keeps its deadline.
func (x *execution) putString(key []byte, old header, value []byte) {
	if old.exists() && old.keyType != typeString {
		x.remove(key, old)
		old = header{}
	}
	x.putHeader(key, old, header{keyType: typeString, body: value})
}

// replaceString is putString for a command that overwrites the key, deadline and all.
func (x *execution) replaceString(key []byte, old header, value []byte) {
	x.putString(key, old, value)
	if old.timed {
		x.dropDeadline(key, nil)
	}
}

func mget(x *execution, c call, p Protocol, out []byte) []byte {
	out = AppendArray(out, len(c.keys))
	for _, key := range c.keys {
		out = x.spill(x.header(key).ifString().encode(out, p))
	}
	return out
}

// ifString is what MGET shows of a key.
func (h header) ifString() result { return bulkOrNull(h.body, h.keyType == typeString) }

func set(x *execution, c call) result {
	var ifAbsent, ifPresent, returnOld bool
	var ifEqual []byte
	var l lifetime
	for words := c.args[2:]; len(words) > 0; {
		option, rest := words[0], words[1:]
		switch {
		case Is(option, "nx") && !ifPresent && ifEqual == nil:
			ifAbsent = true
		case Is(option, "xx") && !ifAbsent && ifEqual == nil:
			ifPresent = true
		case Is(option, "ifeq") && !ifAbsent && !ifPresent && ifEqual == nil && len(rest) > 0:
			ifEqual, rest = nonNil(rest[0]), rest[1:]
		case Is(option, "get"):
			returnOld = true
		default:
			rest = l.parse(x, words, "keepttl")
		}
		words = rest
	}
	deadline := noDeadline
	if l.word != nil {
		deadline = x.resolvePositive(c, l.form, l.word)
	} else if l.keyword {
		deadline = x.deadline(c.key(), nil)
	}
	read := x.kind
	if returnOld {
		read = x.header
	}
	old := read(c.key())
	if returnOld && old.exists() && old.keyType != typeString {
		x.fail(errWrongType)
	}
	skip := ifAbsent && old.exists() || ifPresent && !old.exists() || ifEqual != nil && !x.holdsText(c.key(), ifEqual)
	if !skip {
		x.replaceString(c.key(), old, c.args[1])
		if l.word != nil {
			x.expireKey(c.key(), deadline)
		} else if deadline != noDeadline {
			x.setDeadline(c.key(), nil, deadline)
		}
	}
	switch {
	case returnOld:
		return bulkOrNull(old.body, old.exists())
	case skip:
		return null
	default:
		return okay
	}
}

func setnx(x *execution, c call) result {
	old := x.kind(c.key())
	if !old.exists() {
		x.putString(c.key(), old, c.args[1])
	}
	return boolean(!old.exists())
}

func mset(x *execution, c call) result {
	for i, key := range c.keys {
		x.replaceString(key, x.kind(key), c.args[2*i+1])
	}
	return okay
}

func getdel(x *execution, c call) result {
	old := x.expect(c.key(), typeString)
	if old.exists() {
		x.remove(c.key(), old)
	}
	return bulkOrNull(old.body, old.exists())
}

func appendString(x *execution, c call) result {
	old := x.expect(c.key(), typeString)
	value := slices.Concat(old.body, c.args[1])
	if len(value) > MaxValue {
		x.fail(errValueTooLong)
	}
	x.putString(c.key(), old, value)
	return integer(len(value))
}

func incr(x *execution, c call) result { return x.addTo(c.key(), 1) }
func decr(x *execution, c call) result { return x.addTo(c.key(), -1) }

func incrby(x *execution, c call) result {
	return x.addTo(c.key(), x.integer(c.args[1], errNotInteger))
}

func decrby(x *execution, c call) result {
	amount := x.integer(c.args[1], errNotInteger)
	if amount == math.MinInt64 {
		x.fail(errDecrement)
	}
	return x.addTo(c.key(), -amount)
}

func (x *execution) addTo(key []byte, amount int64) result {
	old := x.expect(key, typeString)
	if old.exists() {
		amount = x.sum(x.integer(old.body, errNotInteger), amount)
	}
	var digits [20]byte
	x.putString(key, old, strconv.AppendInt(digits[:0], amount, 10))
	return integer(amount)
}

func getset(x *execution, c call) result {
	old := x.expect(c.key(), typeString)
	mset(x, c)
	return bulkOrNull(old.body, old.exists())
}

func msetnx(x *execution, c call) result {
	if exists(x, c).number > 0 {
		return integer(0)
	}
	mset(x, c)
	return integer(1)
}

func getrange(x *execution, c call) result {
	start, end := x.integer(c.args[1], errNotInteger), x.integer(c.args[2], errNotInteger)
	value := x.expect(c.key(), typeString).body
	if end < start && start < 0 {
		return bulk(nil)
	}
	size := int64(len(value))
	if start < 0 {
		start = max(0, size+start)
	}
	if end < 0 {
		end = max(0, size+end)
	}
	if end = min(end, size-1); start > end {
		return bulk(nil)
	}
	return bulk(value[start : end+1])
}

func setrange(x *execution, c call) result {
	offset, patch := x.integer(c.args[1], errNotInteger), c.args[2]
	if offset < 0 {
		x.fail(errOffset)
	}
	old := x.expect(c.key(), typeString)
	if len(patch) > 0 && offset > int64(MaxValue-len(patch)) {
		x.fail(errValueTooLong)
	}
	if len(patch) == 0 || x.err != nil {
		return integer(len(old.body))
	}
	value := make([]byte, max(len(old.body), int(offset)+len(patch)))
	copy(value, old.body)
	copy(value[offset:], patch)
	x.putString(c.key(), old, value)
	return integer(len(value))
}
