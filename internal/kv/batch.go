package kv

import (
	"encoding/binary"
	"iter"
)

// Kind says what an Op does. The values are part of the disk and wire formats.
type Kind byte

const (
	Put    Kind = iota + 1 // sets Key's Field to Value
	Delete                 // removes Key's Field
	Clear                  // removes all of Key's fields
	Forget                 // removes every key of SpaceTimed that is below Key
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
func (b *Batch) Add(op Op) {
	out := append(*b, byte(op.Kind))
	for _, part := range [...][]byte{op.Key, op.Field, op.Value} {
		out = append(binary.AppendUvarint(out, uint64(len(part))), part...)
	}
	*b = out
}

// Ops yields the batch's Ops, which point into the batch. It must be Valid.
func (b Batch) Ops() iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for rest := b; len(rest) > 0; {
			var op Op
			if !rest.next(&op) {
				panic("kv: malformed batch")
			}
			if !yield(op) {
				return
			}
		}
	}
}

// Valid reports whether bytes from outside this process form a Batch.
func (b Batch) Valid() bool {
	var op Op
	for len(b) > 0 {
		if !b.next(&op) {
			return false
		}
	}
	return true
}

// next moves the first Op out of the batch.
func (b *Batch) next(op *Op) bool {
	op.Kind, *b = Kind((*b)[0]), (*b)[1:]
	return op.Kind >= Put && op.Kind <= Forget &&
		b.part(&op.Key) && len(op.Key) > 0 && b.part(&op.Field) && b.part(&op.Value)
}

func (b *Batch) part(part *[]byte) bool {
	size, n := binary.Uvarint(*b)
	if n <= 0 || size > uint64(len(*b)-n) {
		return false
	}
	end := n + int(size)
	*part, *b = (*b)[n:end:end], (*b)[end:]
	return true
}
