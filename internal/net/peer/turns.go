package peer

import (
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// fullBytes may wait in a link before heads hold their writes. It is several rounds' worth at the peak.
	fullBytes = 512 << 10
	// socketBytes may wait in its socket besides. The kernel would otherwise hide megabytes, however slow the network.
	socketBytes = 256 << 10
	// mostPassedOver is for how many batches a link serves no chain while other traffic, such as a learner's, keeps it full.
	mostPassedOver = 3
)

// turns has the chains that wait for room on a link, first come first served. The link's lock guards sending and waiting.
type turns struct {
	excess  atomic.Int64
	sending int // the size of the batch that is being written
	waiting []view.ChainID

	passedOver int // belongs to the link's goroutine
}

// Excess and Await make it a chain.Link.
func (l *link) Excess() int { return int(l.turns.excess.Load()) }

func (l *link) Await(id view.ChainID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.turns.waiting, id) {
		l.turns.waiting = append(l.turns.waiting, id)
	}
	l.start()
	l.wake.Wake()
}

// weigh follows each change of the queue or the batch. It needs the lock.
func (l *link) weigh() {
	if excess := max(len(l.queue.bytes)+l.turns.sending-fullBytes, 0); excess != l.Excess() {
		l.turns.excess.Store(int64(excess))
		l.mesh.traffic.filled.Store(true)
	}
}

// endBatch follows a batch that has been written, or dropped.
func (l *link) endBatch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turns.sending = 0
	l.weigh()
}

// giveTurns serves the chains that wait, while the link has room. The others hear that it moves.
// Only the link's goroutine calls it.
func (l *link) giveTurns() {
	l.mu.Lock()
	waiting := slices.Clone(l.turns.waiting)
	l.mu.Unlock()
	if len(waiting) == 0 {
		return
	}
	l.turns.passedOver++
	turn := l.Excess() == 0 || l.turns.passedOver > mostPassedOver
	for _, id := range waiting {
		if turn {
			l.turns.passedOver = 0
			l.mu.Lock()
			l.turns.waiting = l.turns.waiting[1:]
			l.mu.Unlock()
		}
		l.mesh.tellMoved(id, turn)
		turn = turn && l.Excess() == 0
	}
	l.wake.Wake() // Whatever the pace, the next turn comes as soon as the link has sent this one's entries.
	l.mesh.Flush()
}

func (m *Mesh) tellMoved(id view.ChainID, turn bool) {
	m.telling.RLock()
	defer m.telling.RUnlock()
	if m.ctx.Err() == nil {
		m.LinkMoved(id, turn)
	}
}

// Wait returns once the Mesh has ended, and so has the last call of LinkMoved.
func (m *Mesh) Wait() {
	<-m.ctx.Done()
	m.telling.Lock()
	defer m.telling.Unlock()
}
