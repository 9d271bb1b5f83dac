package peer

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/pace"
	"github.com/tallow-arcade/picket/internal/transport"
)

const (
	maxQueuedBytes = 16 << 20
	// maxSpareBytes is the largest buffer that a link keeps after a burst.
	maxSpareBytes = 1 << 20
	writeTimeout  = 3 * time.Second
	redialAfter   = 50 * time.Millisecond

	idleTimeout = 30 * time.Second
)

// From busyRate steps of replication a second, a link rests between writes.
const (
	busyRate = 1000
	linkRest = time.Millisecond
)

// link queues the messages for one node. It has a goroutine and a connection
// only while it is in use.
type link struct {
	mesh *Mesh
	node string
	wake chan struct{}
	// hurry ends a rest. Reads wait for questions and answers, and have no time to spare.
	hurry chan struct{}

	mu      sync.Mutex
	queue   []byte
	steps   int // entries, marks and commit points in queue
	urgent  bool
	running bool
}

// enqueue reports whether the link needs a flush that it did not need before.
func (l *link) enqueue(m *chain.Message) (needsFlush bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	urgent := m.Kind == chain.Question || m.Kind == chain.Answer
	needsFlush = len(l.queue) == 0 || urgent && !l.urgent
	l.urgent = l.urgent || urgent
	if m.Kind == chain.Append || m.Kind == chain.Commit {
		l.steps++
	}
	if len(l.queue) < maxQueuedBytes {
		l.queue = appendFrame(l.queue, m)
	}
	if !l.running {
		l.running = true
		go l.run()
	}
	return needsFlush
}

func (l *link) flush() {
	l.mu.Lock()
	urgent := l.urgent
	l.mu.Unlock()
	if signal(l.wake); urgent {
		signal(l.hurry)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// run serves one connection. When that ends, what is queued is dropped, and the
// next message dials again.
func (l *link) run() {
	conn, err := l.mesh.Dial(l.mesh.ctx, l.node, transport.Messages)
	if err == nil {
		if err = l.pump(conn); err != nil {
			l.mesh.Logger.Info("lost the link to a node", "peer", l.node, "error", err)
		}
		conn.Close()
	} else {
		if errors.Is(err, syscall.ECONNREFUSED) {
			l.mesh.Refused(l.node)
		}
		time.Sleep(redialAfter)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue, l.running = nil, false
}

// pump writes whatever has been queued since its last write, so the busier the
// link is, the more messages share a system call.
func (l *link) pump(conn net.Conn) error {
	idle := time.NewTicker(idleTimeout)
	defer idle.Stop()
	var batch []byte
	var load pace.Meter
	rest := time.NewTimer(0)
	var deadline time.Time
	for used := false; ; {
		if cap(batch) > maxSpareBytes {
			batch = nil
		}
		l.mu.Lock()
		batch, l.queue = l.queue, batch[:0]
		steps := l.steps
		l.steps, l.urgent = 0, false
		l.mu.Unlock()

		if len(batch) > 0 {
			used = true
			if time.Until(deadline) < writeTimeout/2 { // Setting it for each write would cost a timer each.
				deadline = time.Now().Add(writeTimeout)
				conn.SetWriteDeadline(deadline)
			}
			if _, err := conn.Write(batch); err != nil {
				return err
			}
			if load.Add(time.Now(), steps) >= busyRate {
				rest.Reset(linkRest)
				select {
				case <-rest.C:
				case <-l.hurry:
				}
			}
		}
		select {
		case <-l.wake:
		case <-idle.C:
			if !used {
				return nil
			}
			used = false
		case <-l.mesh.ctx.Done():
			return nil
		}
	}
}
