package command

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// collection is a hash, a set, or the members of a sortedSet. A set is a hash whose values are empty.
//
// Finding a member proves the key's type, so the header is read only on a miss,
// and written only when the count changes.
type collection struct {
	x       *execution
	key     []byte
	keyType keyType
}

func (x *execution) hash(c call) collection { return collection{x, c.key(), typeHash} }
func (x *execution) set(c call) collection  { return collection{x, c.key(), typeSet} }

func (c collection) count() int { return c.x.expect(c.key, c.keyType).count() }

// field returns the member's kv field, which is valid until the next call.
func (c collection) field(name []byte) []byte {
	c.x.field = appendMember(c.x.field[:0], c.keyType, name)
	return c.x.field
}

// probe looks for a member. After a miss, the caller must still check the key's type.
func (c collection) probe(name []byte) ([]byte, bool) { return c.x.get(c.key, c.field(name)) }

// contains is probe for a caller that needs no value, which may be large, or damaged.
func (c collection) contains(name []byte) bool {
	if c.x.err != nil {
		return false
	}
	c.x.countRead(0)
	_, found := c.x.state.FirstByte(c.key, c.field(name))
	return found
}

func (c collection) get(name []byte) ([]byte, bool) {
	value, found := c.probe(name)
	if !found {
		c.x.expect(c.key, c.keyType)
	}
	return value, found
}

func (c collection) has(name []byte) bool {
	found := c.contains(name)
	if !found {
		c.x.expect(c.key, c.keyType)
	}
	return found
}

// appendEach appends an array with a reply for each name, whether or not it is a member.
func (c collection) appendEach(out []byte, p Protocol, names [][]byte, reply func(value []byte, found bool) result) []byte {
	c.x.expect(c.key, c.keyType)
	out = AppendArray(out, len(names))
	for _, name := range names {
		out = c.x.spill(reply(c.probe(name)).encode(out, p))
	}
	return out
}

// put sets a member. If it is new, the caller must resize.
func (c collection) put(name, value []byte) { c.x.change(kv.Put, c.key, c.field(name), value) }

func (c collection) remove(names [][]byte) result {
	old, removed := c.x.expect(c.key, c.keyType), 0
	for _, name := range names {
		if c.contains(name) {
			c.x.change(kv.Delete, c.key, c.field(name), nil)
			c.dropDeadline(old, name)
			removed++
		}
	}
	c.resizeFrom(old, -removed)
	return integer(removed)
}

func (c collection) dropDeadline(h header, name []byte) {
	if h.timed && c.keyType == typeHash {
		c.x.dropDeadline(c.key, c.field(name))
	}
}

// resize changes the count, and with that checks the key's type.
func (c collection) resize(by int) {
	if by != 0 {
		c.resizeFrom(c.x.expect(c.key, c.keyType), by)
	}
}

func (c collection) resizeFrom(old header, by int) {
	switch count := old.count() + by; {
	case by == 0:
	case count > 0:
		var body [binary.MaxVarintLen64]byte
		c.x.putHeader(c.key, old, header{keyType: c.keyType, body: binary.AppendUvarint(body[:0], uint64(count))})
	case old.timed:
		c.x.remove(c.key, header{timed: true})
	default:
		c.x.deleteHeader(c.key)
	}
}

// parts says what a reply shows of each member.
type parts struct{ names, values, scores bool }

var (
	onlyNames      = parts{names: true}
	onlyValues     = parts{values: true}
	namesAndValues = parts{names: true, values: true}
	namesAndScores = parts{names: true, scores: true}
)

func (p parts) append(out, field, value []byte) []byte {
	if p.names {
		out = AppendBulk(out, field[memberPrefixLen:])
	}
	if p.values {
		out = AppendBulk(out, value)
	}
	if p.scores {
		out = AppendBulk(out, appendScore(nil, scoreIn(value)))
	}
	return out
}

// listing is the state of an appendAll. A closure in its place would be allocated on every read.
type listing struct {
	of    keyType
	parts parts
	out   []byte
	visit func(field, value []byte) bool // the execution's visitMember
}

func (c collection) appendAll(out []byte, show parts) []byte {
	x := c.x
	x.field = append(x.field[:0], byte(c.keyType))
	if state, ok := x.state.(packedReader); ok && x.err == nil {
		if fields, ok := state.Packed(c.key, x.field); ok {
			x.countRead(len(fields))
			return x.spill(show.appendPacked(out, fields, c.keyType))
		}
	}
	x.listing.of, x.listing.parts, x.listing.out = c.keyType, show, out
	x.state.Fields(c.key, x.field, x.listing.visit)
	out, x.listing.out = x.listing.out, nil
	return out
}

func (x *execution) visitMember(field, value []byte) bool {
	if keyType(field[0]) != x.listing.of { // The key is of another type.
		return false
	}
	x.countRead(len(field) + len(value))
	x.listing.out = x.spill(x.listing.parts.append(x.listing.out, field, value))
	return x.err == nil
}
