package manager

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// majorityGap is the least time between two rounds. While a chain is short, a busy head asks again as soon as it has
// its answer, and on a quick network the managers would spend cores on thousands of rounds a second.
const majorityGap = time.Millisecond

// majority answers W5's question: does this manager lead a majority, now?
//
// The library's VerifyLeader will not do, since it counts the answers to requests
// that left before it was called. So each request takes a ticket as it leaves,
// and only answers to tickets later than the question count.
type majority struct {
	logsHeld sync.Map // a heldLog for each follower

	needed  int // followers
	tickets atomic.Uint64
	asked   wait.Signal
	heard   wait.Signal

	mu        sync.Mutex
	term      uint64 // the term in which this manager leads, or 0
	followers map[raft.ServerID]acknowledgement
	next      *round // shared by all who ask before it starts (R3)
}

type acknowledgement struct{ term, ticket uint64 }

type round struct {
	done chan struct{}
	err  error
}

func newMajority(managers int) *majority {
	return &majority{needed: managers / 2, asked: wait.NewSignal(), heard: wait.NewSignal(), followers: map[raft.ServerID]acknowledgement{}}
}

func (m *majority) ticket() uint64 { return m.tickets.Add(1) }

// followed records that a manager accepted our lead, in answer to that ticket.
func (m *majority) followed(id raft.ServerID, term, ticket uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ticket > m.followers[id].ticket {
		m.followers[id] = acknowledgement{term, ticket}
		m.heard.Wake()
	}
}

func (m *majority) lead(term uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.term = term
	m.heard.Wake()
}

func (m *majority) leading() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.term != 0
}

// confirm returns nil if a majority accepted this manager's lead after the call began.
func (m *majority) confirm(ctx context.Context) error {
	m.mu.Lock()
	if m.term == 0 {
		m.mu.Unlock()
		return control.ErrNotLeader
	}
	if m.next == nil {
		m.next = &round{done: make(chan struct{})}
		m.asked.Wake()
	}
	r := m.next
	m.mu.Unlock()
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run holds one round at a time. prod must make Raft send heartbeats at once.
func (m *majority) run(ctx context.Context, prod func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.asked:
		}
		m.mu.Lock()
		r := m.next
		m.next = nil
		m.mu.Unlock()
		began, question := time.Now(), m.ticket()
		prod()
		r.err = m.collect(ctx, question)
		close(r.done)
		time.Sleep(majorityGap - time.Since(began))
	}
}

// collect ends soon without a majority too, because Raft then gives up the lead.
func (m *majority) collect(ctx context.Context, question uint64) error {
	for {
		m.mu.Lock()
		term, answers := m.term, 0
		for _, a := range m.followers {
			if a.term == term && a.ticket > question {
				answers++
			}
		}
		m.mu.Unlock()
		if term != 0 && answers >= m.needed {
			return nil
		}
		if term == 0 || !m.heard.Wait(ctx, time.Second) {
			return control.ErrNotLeader
		}
	}
}
