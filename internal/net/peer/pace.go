package peer

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Pace says which messages wait in their queues for more to join them. A packet costs both nodes several times what a
// message does. Whatever waits also leaves with any urgent message that goes the same way.
type Pace uint32

const (
	// AtOnce has nothing wait.
	AtOnce Pace = iota
	// ByTurn has a star's entries wait until the node has served the clients that are ready.
	// A line's entries do not wait, since they have several hops to make before the next sync.
	ByTurn
	// ByRound has all entries and marks wait for FlushAll.
	ByRound
)

// holds reports whether a message in the long form waits. Only entries and marks do, since reads, leases and changes
// of view depend on the other kinds. Reads depend on commits too, which make keys clean.
func (p Pace) holds(m *chain.Message) bool {
	return p == ByRound && (m.Kind == chain.Append || m.Kind == chain.Mark) && !m.Opening
}

func (p Pace) holdsSignal(kind chain.Kind) bool {
	return kind == chain.Append && p != AtOnce || kind == chain.Mark && p == ByRound
}

func (m *Mesh) pace() Pace { return Pace(m.paced.Load()) }

// SetPace sends all that is queued, and sets the pace from now on.
func (m *Mesh) SetPace(p Pace) {
	m.paced.Store(uint32(p))
	m.FlushAll()
}

// Flush starts the queued messages on their way, as the pace allows. Whoever has a batch of events calls it after the last.
func (m *Mesh) Flush() {
	m.urgent.flush()
	m.FlushLater()
}

// FlushLater sees to the messages that wait, and makes no packet itself. It reports whether others need a Flush.
func (m *Mesh) FlushLater() (urgent bool) {
	if m.patient.size.Load() > 0 && m.pace() != ByRound {
		m.AfterTurn()
	}
	return m.urgent.size.Load() > 0
}

// EndTurn sends what has waited for the end of the turn.
func (m *Mesh) EndTurn() {
	if m.pace() != ByRound {
		m.FlushAll()
	}
}

// FlushAll sends all that is queued, whatever the pace.
func (m *Mesh) FlushAll() {
	m.urgent.flush()
	m.patient.flush()
}

// linkSet is a list of links to flush.
type linkSet struct {
	size  atomic.Int32 // spares most calls of flush the lock
	mu    sync.Mutex
	links []*link
}

func (s *linkSet) add(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links = append(s.links, l)
	s.size.Add(1)
}

// flush leaves alone the links that are added meanwhile, or on a busy node it might never end.
func (s *linkSet) flush() {
	if s.size.Load() == 0 {
		return
	}
	s.mu.Lock()
	links := append(make([]*link, 0, 8), s.links...)
	s.links = s.links[:0]
	s.size.Store(0)
	s.mu.Unlock()
	for _, l := range links {
		l.flush()
	}
}
