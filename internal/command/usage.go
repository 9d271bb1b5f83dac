package command

import (
	"errors"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This is what operators are told of requests and keys.

// Name returns the request's command, in lower case.
func (r *Request) Name() string {
	if r.plain.spec != nil {
		if r.plain.names == byBoundFunction {
			return r.plain.name[len("picket."):]
		}
		return r.plain.name
	}
	switch r.body.(type) {
	case *txn:
		return "txn"
	case *transfer:
		return "transfer"
	}
	return "exec"
}

// ID returns the request ID of a TXN or a TRANSFER, or nil.
func (r *Request) ID() []byte {
	switch body := r.body.(type) {
	case *txn:
		return body.id
	case *transfer:
		return body.args[1]
	}
	return nil
}

// FirstKey returns the first key that the request names, as its user has it. A script may name none.
func (r *Request) FirstKey() []byte {
	if r.plain.spec == &outcomeSpec {
		return r.plain.args[0]
	}
	for _, key := range r.keys {
		if key[0] == kv.SpaceData {
			return key[keyPrefixLen:]
		}
	}
	return nil
}

// memorySpec is apart from specs, whose replies are those of Redis.
var memorySpec = spec{name: "memory", args: "vk", more: "vv", single: memoryUsage}

func init() { specByName.add(&memorySpec) }

var errOnlyUsage = errors.New("ERR the only subcommand of MEMORY is USAGE")

// memoryUsage replies with the bytes of a key's name and data, whether they are in memory or on disk: MEMORY USAGE key [SAMPLES n]
func memoryUsage(x *execution, c call) result {
	const usualSamples, mostSamples, mostBytes = 64, 4096, 1 << 20
	samples := int64(usualSamples)
	if !Is(c.args[0], "usage") {
		x.fail(errOnlyUsage)
	}
	for options := c.args[2:]; len(options) > 0; options = options[2:] {
		samples = x.integer(options[1], errNotInteger)
		if !Is(options[0], "samples") || samples < 0 {
			x.fail(errSyntax)
		}
	}
	h := x.header(c.key())
	if !h.exists() {
		return null
	}
	size, seen, bytes := len(c.key())+1+len(h.body), 0, 0
	if h.keyType == typeString {
		return integer(size)
	}
	x.state.Fields(c.key(), []byte{byte(h.keyType)}, func(field, value []byte) bool {
		x.countRead(len(value))
		seen, bytes = seen+1, bytes+len(field)+len(value)
		return x.err == nil && int64(seen) != samples && seen < mostSamples && bytes < mostBytes
	})
	if h.keyType == typeSorted { // Its index has each member again.
		bytes *= 2
	}
	return integer(size + h.count()*bytes/max(seen, 1))
}

// CountKeys adds up the users' keys by slot. It walks through them all, and stops if goOn says so.
func CountKeys(state kv.Reader, slots view.Range, goOn func() bool) (counts map[view.Slot]int, finished bool) {
	counts, finished = map[view.Slot]int{}, true
	state.Keys(appendKeyPlace(nil, CursorAt(slots.First)), func(key []byte) bool {
		slot, _ := slotOfKey(key)
		if key[0] != kv.SpaceData || slot > slots.Last {
			return false
		}
		counts[slot]++
		finished = goOn()
		return finished
	})
	return counts, finished
}

// Alarms yields, for each key that has a deadline or a field with one, about when the first of them is due.
func Alarms(state kv.Reader, yield func(kv.Timestamp) bool) {
	state.Fields(scheduleKey, []byte{0}, func(field, _ []byte) bool { return yield(parseTime(field[:timeLen])) })
}
