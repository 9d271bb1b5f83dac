package scratch

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// State is a kv.Reader over a Table. Unlike others, it may be read inside a yield. It is not safe for concurrent use.
type State struct {
	Table *Table
	// Err is the first failure of the disk. Whatever has been read since may be false.
	Err error
}

// A row is a key, with a 2 after each of its zeros; then a zero and a 0; and then a field. That keeps both orders.
var zero, escapedZero, keyEnd = []byte{0}, []byte{0, 2}, []byte{0, 0}

func rowOf(key, field []byte) []byte {
	return append(append(bytes.ReplaceAll(key, zero, escapedZero), keyEnd...), field...)
}

func rowAfter(key []byte) []byte { return append(bytes.ReplaceAll(key, zero, escapedZero), 0, 1) }

// Apply carries out a batch that has no Forget.
func (s *State) Apply(effects kv.Batch) {
	batch := s.Table.NewBatch()
	for op := range effects.Ops() {
		switch row := rowOf(op.Key, op.Field); op.Kind {
		case kv.Put:
			_ = batch.Set(row, op.Value, nil)
		case kv.Delete:
			_ = batch.Delete(row, nil)
		case kv.Clear:
			_ = batch.DeleteRange(rowOf(op.Key, nil), rowAfter(op.Key), nil)
		}
	}
	s.note(s.Table.Commit(batch, pebble.NoSync))
}

func (s *State) note(err error) { s.Err = cmp.Or(s.Err, err) }

// Get implements kv.Reader.
func (s *State) Get(key, field []byte) ([]byte, bool) {
	value, found, err := s.Table.Lookup(rowOf(key, field))
	s.note(err)
	return value, found
}

// FirstByte implements kv.Reader.
func (s *State) FirstByte(key, field []byte) (byte, bool) { return kv.First(s.Get(key, field)) }

// Fields implements kv.Reader.
func (s *State) Fields(key, from []byte, yield func(field, value []byte) bool) {
	first := rowOf(key, from)
	s.note(s.Table.Walk(first, rowAfter(key), func(row, value []byte) bool { return yield(row[len(first)-len(from):], value) }))
}

// Keys implements kv.Reader.
func (s *State) Keys(from []byte, yield func(key []byte) bool) {
	var last []byte
	s.note(s.Table.Walk(rowOf(from, nil), []byte{from[0] + 1}, func(row, _ []byte) bool {
		key, _, _ := bytes.Cut(row, keyEnd)
		if bytes.Equal(key, last) {
			return true
		}
		last = append(last[:0], key...)
		return yield(bytes.ReplaceAll(key, escapedZero, zero))
	}))
}
