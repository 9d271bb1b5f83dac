package kv

import (
	"bytes"
	"maps"
	"slices"
)

// Memory is a chain's state held in memory, for tests and the simulator.
// It sorts on every scan, so it suits small states. It is not safe to read
// it during an Apply.
type Memory struct {
	keys map[string]map[string][]byte // no inner map is empty
}

// NewMemory returns an empty state.
func NewMemory() *Memory { return &Memory{keys: map[string]map[string][]byte{}} }

// Apply carries out the batch, and keeps no pointer into it.
func (m *Memory) Apply(b Batch) {
	for op := range b.Ops() {
		key := string(op.Key)
		switch op.Kind {
		case Put:
			if m.keys[key] == nil {
				m.keys[key] = map[string][]byte{}
			}
			m.keys[key][string(op.Field)] = bytes.Clone(op.Value)
		case Delete:
			delete(m.keys[key], string(op.Field))
			if len(m.keys[key]) == 0 {
				delete(m.keys, key)
			}
		case Clear:
			delete(m.keys, key)
		case Forget:
			maps.DeleteFunc(m.keys, func(k string, _ map[string][]byte) bool {
				return k[0] == SpaceTimed && k < key
			})
		}
	}
}

// Clone returns a state that changes independently of this one.
func (m *Memory) Clone() *Memory {
	clone := NewMemory()
	for key, fields := range m.keys {
		clone.keys[key] = maps.Clone(fields)
	}
	return clone
}

// Dump returns Puts of everything, in order, so equal states have equal dumps.
func (m *Memory) Dump() Batch {
	var b Batch
	for _, key := range slices.Sorted(maps.Keys(m.keys)) {
		m.Fields([]byte(key), nil, func(field, value []byte) bool {
			b.Add(Op{Kind: Put, Key: []byte(key), Field: field, Value: value})
			return true
		})
	}
	return b
}

// Get implements Reader.
func (m *Memory) Get(key, field []byte) ([]byte, bool) {
	value, ok := m.keys[string(key)][string(field)]
	return value, ok
}

// FirstByte implements Reader.
func (m *Memory) FirstByte(key, field []byte) (byte, bool) { return First(m.Get(key, field)) }

// Fields implements Reader.
func (m *Memory) Fields(key, from []byte, yield func(field, value []byte) bool) {
	fields := m.keys[string(key)]
	for _, field := range sortedFrom(fields, from) {
		if !yield([]byte(field), fields[field]) {
			return
		}
	}
}

// Keys implements Reader.
func (m *Memory) Keys(from []byte, yield func(key []byte) bool) {
	for _, key := range sortedFrom(m.keys, from) {
		if key[0] != from[0] || !yield([]byte(key)) {
			return
		}
	}
}

// sortedFrom returns the map's keys that are at least from, in order.
func sortedFrom[V any](m map[string]V, from []byte) []string {
	var keys []string
	for key := range m {
		if key >= string(from) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
