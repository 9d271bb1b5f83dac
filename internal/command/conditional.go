package command

import (
	"bytes"
	"errors"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// These commands are newer than Redis 7.2, and behave as in Valkey 9.
var conditionalSpecs = []spec{
	{name: "delifeq", args: "kv", write: true, growth: deletes, single: delifeq},
	{name: "hgetdel", args: "kfff", more: "f", write: true, growth: removes, byField: true, single: hgetdel},
	{name: "hgetex", args: "kfff", more: "f", write: true, byField: true, single: hgetex},
	{name: "hsetex", args: "kvvvv", more: "v", write: true, single: hsetex},
}

var errFieldsUncounted = errors.New("ERR numfields should be greater than 0 and match the provided number of fields")

// holdsText reports whether the key is a string with that value, and fails if it is of another type.
func (x *execution) holdsText(key, text []byte) bool {
	h := x.expect(key, typeString)
	return h.exists() && bytes.Equal(h.body, text)
}

func delifeq(x *execution, c call) result {
	equal := x.holdsText(c.key(), c.args[1])
	if equal {
		x.remove(c.key(), x.kind(c.key()))
	}
	return boolean(equal)
}

// countedFields parses FIELDS and a count, and returns the words after those, which must be so many for each field.
func (x *execution) countedFields(words [][]byte, wordsEach int) [][]byte {
	if len(words) < 2 || !Is(words[0], "fields") {
		x.fail(errSyntax)
		return nil
	}
	count, words := x.integer(words[1], errNotInteger), words[2:]
	if count < 1 || len(words)%wordsEach != 0 || count != int64(len(words)/wordsEach) {
		x.fail(errFieldsUncounted)
		return nil
	}
	return words
}

// getEach replies with the value of each field, and then passes on those that exist.
func (c collection) getEach(names [][]byte, then func(name []byte)) result {
	values := arrayOf()
	for _, name := range names {
		value, found := c.get(name)
		if values.add(bulkOrNull(value, found)); len(values.text) > MaxWriteReply {
			c.x.fail(errWritesTooMuch)
		} else if found {
			then(name)
		}
	}
	return values
}

func hgetdel(x *execution, c call) result {
	hash := x.hash(c)
	return hash.getEach(x.countedFields(c.args[1:], 1), func(name []byte) { hash.remove([][]byte{name}) })
}

// fieldDeadline returns the deadline that the options give, if they give one.
func (l lifetime) fieldDeadline(x *execution, c call) kv.Timestamp {
	if l.word == nil {
		return noDeadline
	}
	n := x.integer(l.word, errNotInteger)
	at := x.resolve(c, l.form, n)
	if n < 0 || at > maxFieldDeadline {
		x.failTime(c)
	}
	return at
}

// expireField gives a field that exists a deadline, or removes it if that has passed.
func (c collection) expireField(name []byte, at kv.Timestamp) {
	if at > c.x.now() {
		c.x.setDeadline(c.key, c.field(name), at)
	} else {
		c.remove([][]byte{name})
	}
}

func hgetex(x *execution, c call) result {
	var l lifetime
	hash, words := x.hash(c), c.args[1:]
	for len(words) > 0 && !Is(words[0], "fields") {
		words = l.parse(x, words, "persist")
	}
	names := x.countedFields(words, 1)
	x.expect(hash.key, typeHash)
	at := l.fieldDeadline(x, c)
	return hash.getEach(names, func(name []byte) {
		if l.word != nil {
			hash.expireField(name, at)
		} else if l.keyword {
			x.dropDeadline(hash.key, hash.field(name))
		}
	})
}

func hsetex(x *execution, c call) result {
	var l lifetime
	var ofKey, ofFields proviso
	hash, words := x.hash(c), c.args[1:]
	for len(words) > 0 && !Is(words[0], "fields") {
		switch option := words[0]; {
		case Is(option, "nx") && !ofKey.xx, Is(option, "xx") && !ofKey.nx:
			ofKey.parse(option)
			words = words[1:]
		case Is(option, "fnx") && !ofFields.xx, Is(option, "fxx") && !ofFields.nx:
			ofFields.parse(option[1:])
			words = words[1:]
		default:
			words = l.parse(x, words, "keepttl")
		}
	}
	pairs := x.countedFields(words, 2)
	allowed := ofKey.allowsWrite(hash.count() > 0)
	at := l.fieldDeadline(x, c)
	for i := 0; i < len(pairs); i += 2 {
		if len(pairs[i]) > MaxKey {
			x.fail(errFieldTooLong)
		}
		allowed = allowed && ofFields.allowsWrite(hash.contains(pairs[i]))
	}
	for i := 0; i < len(pairs) && allowed; i += 2 {
		name := pairs[i]
		if !hash.contains(name) {
			hash.resize(1)
		}
		if hash.put(name, pairs[i+1]); l.word != nil {
			hash.expireField(name, at)
		} else if !l.keyword {
			x.dropDeadline(hash.key, hash.field(name))
		}
	}
	return boolean(allowed)
}

// allowsWrite is for NX and XX that speak of a key or a field, and not of its deadline.
func (p proviso) allowsWrite(exists bool) bool { return exists && !p.nx || !exists && !p.xx }
