package node

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// maxMail bounds the messages and ticks that wait for one replica. The protocol allows for their loss.
const maxMail = 4096

// mailbox holds the events for a replica whose lock was taken. The ticker, the links and the
// log's writer each serve every chain. If they waited for one replica, a slow request on its
// chain would delay the leases of all the others. So they leave the event here and go on.
type mailbox struct {
	waiting atomic.Int32 // events that have not finished
	mu      sync.Mutex
	events  []func(*chain.Replica)
	posted  chain.Time // of the first
}

func (m *mailbox) full() bool { return m.waiting.Load() >= maxMail }

// lockSoon takes the lock unless it is held for longer than an ordinary event, which is far less than mail or a sleep costs.
func (r *replica) lockSoon() bool { return r.mu.TryLock() || wait.Spin(r.mu.TryLock) }

// tryStep is step, unless that would mean waiting for the lock, or overtaking mail.
func (r *replica) tryStep(event func(*chain.Replica)) bool {
	if r.mailbox.waiting.Load() > 0 || !r.lockSoon() {
		return false
	}
	r.run(event)
	r.mu.Unlock()
	return true
}

// post has the event run soon, after those that were posted before it.
func (r *replica) post(event func(*chain.Replica)) {
	m := &r.mailbox
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.events = append(m.events, event); m.waiting.Add(1) == 1 {
		r.node.background(r.emptyMailbox)
	}
	if len(m.events) == 1 {
		m.posted = now()
	}
}

func (r *replica) emptyMailbox() {
	for m, more := &r.mailbox, true; more; {
		m.mu.Lock()
		events, posted := m.events, m.posted
		m.events = nil
		m.mu.Unlock()
		// All take one turn at the lock. With a turn each among busy clients, a lease's messages would fall ever further behind.
		r.mu.Lock()
		for _, event := range events {
			r.run(event)
		}
		r.mu.Unlock()
		r.node.noteDelay(posted) // The ticker is on time when it leaves its work here, however late that is done.
		more = m.waiting.Add(int32(-len(events))) > 0
		r.node.flush()
	}
}
