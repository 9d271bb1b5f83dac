package command

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// header is what a key's empty field holds.
type header struct {
	keyType keyType
	timed   bool   // it may have deadlines; most keys have none, and need not look
	body    []byte // a string, or a collection's count; last, so that a header fits in registers
}

func parseHeader(stored []byte, found bool) header {
	if !found {
		return header{}
	}
	h := parseKind(stored[0], true)
	h.body = stored[1:]
	return h
}

// parseKind makes a header without its body.
func parseKind(first byte, _ bool) header {
	return header{keyType: keyType(first &^ timedBit), timed: first&timedBit != 0}
}

func (h header) exists() bool { return h.keyType != typeNone }

func (h header) count() int {
	n, _ := binary.Uvarint(h.body)
	return int(n)
}

func (x *execution) header(key []byte) header { return parseHeader(x.get(key, nil)) }

// kind is header without the body, which may be a large string on the disk.
func (x *execution) kind(key []byte) header {
	if x.err != nil {
		return header{}
	}
	x.countRead(0)
	return parseKind(x.state.FirstByte(key, nil))
}

// expect returns the header of a key that is missing or of that type, or else fails.
func (x *execution) expect(key []byte, t keyType) header {
	h := x.header(key)
	if h.exists() && h.keyType != t {
		x.fail(errWrongType)
		return header{}
	}
	return h
}

// putHeader replaces the key's old header, and leaves its deadlines.
func (x *execution) putHeader(key []byte, old, h header) {
	if !old.exists() {
		x.keysAdded++
	}
	x.value = append(append(x.value[:0], byte(h.keyType)), h.body...)
	if old.timed || h.timed {
		x.value[0] |= timedBit
	}
	x.change(kv.Put, key, nil, x.value)
}

func (x *execution) deleteHeader(key []byte) {
	x.keysAdded--
	x.change(kv.Delete, key, nil, nil)
}

// remove removes a key that exists.
func (x *execution) remove(key []byte, h header) {
	if h.timed {
		x.unschedule(key, x.getTime(key, alarmField))
	}
	x.keysAdded--
	x.change(kv.Clear, key, nil, nil)
}

func del(x *execution, c call) result {
	removed := 0
	for _, key := range c.keys {
		if h := x.kind(key); h.exists() {
			x.remove(key, h)
			removed++
		}
	}
	return integer(removed)
}

func exists(x *execution, c call) result {
	found := 0
	for _, key := range c.keys {
		if x.kind(key).exists() {
			found++
		}
	}
	return integer(found)
}

func typeOf(x *execution, c call) result {
	return result{kind: resultStatus, text: []byte(x.kind(c.key()).keyType.String())}
}

// IsEmpty reports whether the chain has no user's key, no request ID and no inbox.
// An inbox is there for good, and its floor would pass a backup's pending transfers for settled ones (T6).
func IsEmpty(state kv.Reader) bool {
	empty := true
	state.Keys([]byte{kv.SpaceChain, partOutcomes}, func(key []byte) bool { empty = !isInbox(key); return false })
	for _, space := range []byte{kv.SpaceData, kv.SpaceTombstone, kv.SpaceReceipt, kv.SpaceTimed} {
		state.Keys([]byte{space}, func([]byte) bool { empty = false; return false })
	}
	return empty
}
