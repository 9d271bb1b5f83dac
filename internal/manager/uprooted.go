package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// checkSite finds the folder uprooted if most of the managers' addresses are new to it (I8).
func (m *manager) checkSite() {
	s, given, before := m.machine.state(), m.roster.given, m.folder.label.Peers
	fresh := 0
	for name, addr := range given {
		if addr != before[name] && addr != s.Moved[name] {
			fresh++
		}
	}
	switch {
	case before == nil && s.Plan.Initialized(): // An earlier release kept no addresses, so it may be.
		m.folder.uprooted.Store(&control.Uprooting{Applied: s.Applied.Index})
	case before != nil && fresh > len(given)/2:
		m.Logger.Warn("this folder was last used among managers at other addresses; nodes are listed as they report", "before", before)
		moved := maps.Clone(s.Moved)
		maps.DeleteFunc(moved, func(name, addr string) bool { return addr == "" || addr == given[name] })
		m.folder.uprooted.Store(&control.Uprooting{Moved: moved, Applied: s.Applied.Index})
	}
}

// keepSite stores that, once a quorum has answered: a start with wrong flags leaves no trace.
// An empty folder is about to be filled from the others, and is uprooted if they are.
func (m *manager) keepSite() error {
	uprooted := m.folder.uprooted.Load()
	if !m.machine.state().Plan.Initialized() {
		uprooted = cmp.Or(uprooted, m.noteReplicator.uprooting())
	}
	return m.folder.relabel(func(l *label) { l.Peers, l.Uprooted = m.roster.given, uprooted })
}

func (n *noteReplicator) uprooting() *control.Uprooting {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.managers {
		if a.uprooted != nil {
			return a.uprooted
		}
	}
	return nil
}

// moves returns the state's, with those from before an uprooting made void. The leader commits that.
func (m *manager) moves(s *state) map[string]string {
	uprooted := m.folder.uprooted.Load()
	if uprooted == nil {
		return s.Moved
	}
	moves := maps.Clone(s.Moved)
	for name, addr := range uprooted.Moved {
		if moves[name] == addr {
			moves[name] = ""
		}
	}
	return moves
}

// followMoves tells the roster and the nodes where the replaced managers are.
func (m *manager) followMoves(s *state) {
	m.roster.move(m.moves(s), s.Applied.Index)
	m.introduceMoves()
}

// introduceMoves reports whether it has left none out. An uprooted manager names only those
// that take its note: it may not know that a move is void, and the original's manager would refuse.
func (m *manager) introduceMoves() (all bool) {
	m.introducing.Lock()
	defer m.introducing.Unlock()
	var addrs []string
	all = true
	for name, addr := range m.moves(m.machine.state()) {
		switch {
		case addr == "":
		case m.folder.uprooted.Load() == nil || addr == m.roster.given[name] || name != m.Name && m.noteReplicator.answering(name):
			addrs = append(addrs, addr)
		default:
			all = false
		}
	}
	slices.Sort(addrs)
	m.hub.Introduce(addrs)
	return all
}

// settle ends an uprooting once the state has no address from before it that is still in use.
func (m *manager) settle(ctx context.Context) {
	for m.folder.uprooted.Load() != nil {
		introduced := m.introduceMoves()
		if s := m.machine.state(); introduced && m.hub.Settled() && maps.Equal(m.moves(s), s.Moved) {
			m.folder.relabel(func(l *label) { l.Uprooted = nil }) // If it fails, it is tried again.
		}
		if !wait.Sleep(ctx, managerRefresh) {
			return
		}
	}
	m.introduceMoves()
}
