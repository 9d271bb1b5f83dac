package manager

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// state is what Raft replicates. It is never changed once built.
type state struct {
	Applied notes.LogPosition `json:"applied"`
	Plan    *plan.State       `json:"plan"`
	// Group names this set of managers, and Witnesses are the nodes that remember for them (M3).
	Group     string   `json:"group,omitempty"`
	Witnesses []string `json:"witnesses,omitempty"`
	// Moved has the addresses of the managers that were replaced, or "" for one that is to be found by --peers again.
	Moved map[string]string `json:"moved,omitempty"`
}

// decision is one Raft entry. It takes effect as a whole or not at all, and a
// field that is left out changes nothing.
type decision struct {
	Changes   []plan.Change     `json:"changes,omitempty"`
	Group     string            `json:"group,omitempty"`
	Witnesses []string          `json:"witnesses,omitempty"`
	Moved     map[string]string `json:"moved,omitempty"`
}

func (s state) after(d decision) (_ state, err error) {
	if len(d.Changes) > 0 {
		if s.Plan, err = s.Plan.Apply(d.Changes); err != nil {
			return s, err
		}
	}
	if d.Group != "" {
		s.Group = d.Group
	}
	if d.Witnesses != nil {
		s.Witnesses = d.Witnesses
	}
	if d.Moved != nil {
		s.Moved = d.Moved
	}
	return s, nil
}

// machine is Raft's state machine. It skips what it has already seen, because
// folder.replay takes it ahead of Raft at start-up.
type machine struct {
	current  atomic.Pointer[state]
	onChange func(*state)
}

func newMachine(onChange func(*state)) *machine {
	m := &machine{onChange: onChange}
	m.current.Store(&state{Plan: new(plan.State)})
	return m
}

func (m *machine) state() *state { return m.current.Load() }

func (m *machine) advance(next *state) {
	if next.Applied.Index > m.state().Applied.Index {
		m.current.Store(next)
		m.onChange(next)
	}
}

// Apply returns an error if the decision was void.
func (m *machine) Apply(entry *raft.Log) any {
	if entry.Index <= m.state().Applied.Index {
		return nil
	}
	d, err := decodeDecision(entry.Data)
	if err != nil {
		// To skip it would leave this manager with other views than the rest.
		panic(fmt.Sprintf("manager: Raft entry %d is damaged (%v); empty this manager's folder and start it again", entry.Index, err))
	}
	next, err := m.state().after(d)
	next.Applied = notes.LogPosition{Term: entry.Term, Index: entry.Index}
	m.advance(&next)
	return err
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) { return m.state(), nil }

func (m *machine) Restore(contents io.ReadCloser) error {
	defer contents.Close()
	data, err := io.ReadAll(contents)
	if err != nil {
		return err
	}
	restored, err := decodeState(data)
	if err != nil {
		return err
	}
	m.advance(restored)
	return nil
}

func (s *state) Persist(sink raft.SnapshotSink) error {
	data, err := encodeState(*s)
	if err == nil {
		_, err = sink.Write(data)
	}
	if err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (s *state) Release() {}
