package view

import (
	"cmp"
	"slices"
)

// Two chains hand slots over with no manager, so the map may be behind for as long as an outage lasts.
// A node adds the releases that it hears of to its own copy. They change ChainOf, and nothing else.

// WithReleased returns the map with these moves' slots routed to their targets, or m itself if that tells it nothing new.
func (m *Map) WithReleased(moves ...Move) *Map {
	all := m.released
	for _, move := range moves {
		if !m.hasEnded(move) && !slices.Contains(all, move) {
			all = append(slices.Clip(all), move)
		}
	}
	if len(all) == len(m.released) {
		return m
	}
	slices.SortFunc(all, func(a, b Move) int { return cmp.Compare(a.Epoch, b.Epoch) })
	next := *m
	next.released = all
	next.Index(nil)
	return &next
}

func (m *Map) hasEnded(move Move) bool {
	return int(move.From) < len(m.Chains) && m.Chains[move.From].outline.Epoch > move.Epoch
}

// Released returns the moves that have been added, oldest first. The caller must not change them.
func (m *Map) Released() []Move { return m.released }

// ReleaseOf returns the last of the added moves that took the slot along, or nil.
func (m *Map) ReleaseOf(slot Slot) *Move {
	for i := range slices.Backward(m.released) {
		if move := &m.released[i]; move.Slots.Has(slot) {
			return move
		}
	}
	return nil
}

// MoveOf returns the move of a slot that the managers have yet to end, or nil.
func (m *Map) MoveOf(slot Slot) *Move {
	if move := m.Chains[m.ChainOf(slot)].outline.Move; move != nil && move.Slots.Has(slot) {
		return move
	}
	return m.ReleaseOf(slot)
}
