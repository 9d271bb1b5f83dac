package lane

import "github.com/tallow-arcade/picket/internal/model/view"

// Moved has the slots for which one connection has been given MOVED. The zero value has none, and takes no room.
//
// A client sends such a command again by itself, elsewhere, after the rest of its pipeline. The node cannot know where a
// pipeline ends. So, as in Redis, the slot's later commands get MOVED too, until this node is where they belong (P4).
type Moved struct{ commands, writes *slots }

type slots [view.SlotCount / 64]uint64

func (s *slots) has(slot view.Slot) bool { return s[slot/64]&(1<<(slot%64)) != 0 }
func (s *slots) add(slot view.Slot)      { s[slot/64] |= 1 << (slot % 64) }
func (s *slots) remove(slot view.Slot)   { s[slot/64] &^= 1 << (slot % 64) }

// Add must follow a slot's first MOVED.
func (m *Moved) Add(slot view.Slot, write bool) {
	if m.commands == nil {
		m.commands, m.writes = new(slots), new(slots)
	}
	m.commands.add(slot)
	if write {
		m.writes.add(slot)
	}
}

// Has reports whether the slot has been given MOVED.
func (m *Moved) Has(slot view.Slot) bool { return m.commands != nil && m.commands.has(slot) }

// Stays reports whether a command must get MOVED for the sake of an earlier one, given this node's place in the slot's chain.
// A member that is not the head may serve reads again, unless they could miss a write that it has sent elsewhere.
func (m *Moved) Stays(slot view.Slot, write, head, member bool) bool {
	if !m.Has(slot) {
		return false
	}
	if head {
		m.commands.remove(slot)
		m.writes.remove(slot)
		return false
	}
	m.Add(slot, write)
	return !member || m.writes.has(slot)
}
