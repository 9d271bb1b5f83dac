package kv

import (
	"encoding/binary"
	"iter"
	"math"
)

// Kind says what an Op does. The values are part of the disk and wire formats.
type Kind byte

const (
	Put    Kind = iota + 1 // sets Key's Field to Value
	Delete                 // removes Key's Field
	Clear                  // removes all of Key's fields
	Forget                 // removes every key of SpaceTimed that is below Key

	// signed is no change, so Ops leaves it out. Its Key says who made the others. It exists from format 9 on.
	signed
)

// Op is one change to the state.
type Op struct {
	Kind              Kind
	Key, Field, Value []byte
}

// Batch is a list of Ops that take effect in order, and all together.
// It stays encoded from the head's memory to the wire and the disk.
type Batch []byte

// Add appends a copy of op.
func (b *Batch) Add(op Op) { b.AddAndLocate(op.Kind, op.Key, op.Field, op.Value) }

// AddAndLocate is Add, and returns where in the batch the Op's parts start.
func (b *Batch) AddAndLocate(kind Kind, key, field, value []byte) (keyAt, fieldAt, valueAt int) {
	out := binary.AppendUvarint(append(*b, byte(kind)), uint64(len(key)))
	keyAt = len(out)
	out = binary.AppendUvarint(append(out, key...), uint64(len(field)))
	fieldAt = len(out)
	out = binary.AppendUvarint(append(out, field...), uint64(len(value)))
	*b = append(out, value...)
	return keyAt, fieldAt, len(out)
}

// Ops yields the batch's Ops, which point into the batch. It must be Valid.
func (b Batch) Ops() iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for rest := b; len(rest) > 0; {
			key, field, value := rest.parts()
			if Kind(rest[0]) != signed && !yield(Op{Kind(rest[0]), key.in(rest), field.in(rest), value.in(rest)}) {
				return
			}
			rest = rest[value.end:]
		}
	}
}

// Sign says who has made the Ops, and must follow the last of them. An empty signature adds nothing.
func (b *Batch) Sign(signature string) {
	if signature == "" {
		return
	}
	*b = append(append(binary.AppendUvarint(append(*b, byte(signed)), uint64(len(signature))), signature...), 0, 0)
}

// SignatureSize is no less than what Sign adds.
func SignatureSize(signature string) int {
	if signature == "" {
		return 0
	}
	return 1 + binary.MaxVarintLen32 + len(signature) + 2
}

// Signature returns what a Valid batch was signed with, or "".
func (b Batch) Signature() string {
	for len(b) > 0 {
		key, _, value := b.parts()
		if Kind(b[0]) == signed {
			return string(key.in(b))
		}
		b = b[value.end:]
	}
	return ""
}

// First returns the first Op of a Valid batch.
func (b Batch) First() Op {
	key, field, value := b.parts()
	return Op{Kind(b[0]), key.in(b), field.in(b), value.in(b)}
}

// Valid reports whether bytes from outside this process form a Batch.
func (b Batch) Valid() bool {
	for len(b) > 0 {
		_, _, value := b.parts()
		if value == malformed {
			return false
		}
		b = b[value.end:]
	}
	return true
}

// part is where an Op's key, field or value lies in a batch. Every replica goes through
// each Op several times, and unlike slices, three of these are returned in registers.
type part struct{ start, end int }

// malformed is a part that lies in no batch, so to use it panics.
var malformed = part{math.MaxInt, math.MaxInt}

func (p part) in(b Batch) []byte { return b[p.start:p.end:p.end] }

// parts returns those of the first Op. If anything is wrong with it, the value is malformed.
func (b Batch) parts() (key, field, value part) {
	key = b.shortPart(1)
	field = b.shortPart(key.end)
	if value = b.shortPart(field.end); value.end > len(b) {
		key = b.part(1)
		field = b.part(key.end)
		value = b.part(field.end)
	}
	if kind := Kind(b[0]); kind < Put || kind > signed || key.start == key.end {
		value = malformed
	}
	return key, field, value
}

// shortPart reads a length of one byte, as nearly all are. Any other part ends beyond the batch.
func (b Batch) shortPart(at int) part {
	if at >= len(b) || b[at] >= 0x80 {
		return malformed
	}
	return part{at + 1, at + 1 + int(b[at])}
}

func (b Batch) part(at int) part {
	if at >= len(b) {
		return malformed
	}
	size, n := binary.Uvarint(b[at:])
	if n <= 0 || size > uint64(len(b)-at-n) {
		return malformed
	}
	return part{at + n, at + n + int(size)}
}
