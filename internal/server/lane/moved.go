package lane

import "github.com/tallow-arcade/picket/internal/model/view"

// Moved decides which of one connection's commands get MOVED (P4). The zero value is a new connection's.
//
// A client sends such a command again by itself, after the rest of its pipeline, and no node can know where a pipeline
// ends. So a slot's first MOVED binds the connection for good. Only a node that is stopping can afford that.
type Moved struct {
	given map[view.Slot]error
	// mapless says that the client has sent a command which no map would have led here. It may not know MOVED, so it gets no new one.
	mapless bool
}

// Misrouted describes a command that another node should serve. The zero value is for one that belongs where it is.
type Misrouted struct {
	Redirect error // the MOVED that names that node
	ByMap    bool  // Some map may have led its client here.
}

// Check returns the MOVED that a command gets in place of running, or nil. It calls look only if the node is stopping.
func (m *Moved) Check(slot view.Slot, stopping bool, look func() Misrouted) error {
	if !stopping {
		return nil
	}
	command := look()
	if earlier := m.given[slot]; earlier != nil { // It names the same node, or a client would send to two at once.
		return earlier
	}
	if command.Redirect == nil {
		return nil
	}
	m.mapless = m.mapless || !command.ByMap
	if m.mapless {
		return nil
	}
	if m.given == nil {
		m.given = map[view.Slot]error{}
	}
	m.given[slot] = command.Redirect
	return command.Redirect
}

// Slots returns how many slots have been given MOVED.
func (m *Moved) Slots() int { return len(m.given) }
