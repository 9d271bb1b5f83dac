package peer

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	maxQueuedBytes = 16 << 20
	// maxSpareBytes is the largest buffer that a link keeps after a burst.
	maxSpareBytes = 1 << 20
	writeTimeout  = 3 * time.Second
	redialAfter   = 50 * time.Millisecond
	idleTimeout   = 30 * time.Second
	// exitTakes is how long a dying process may go on listening after it has dropped a connection.
	exitTakes = 5 * time.Millisecond
)

// link queues the messages for one node. It has goroutines and a connection
// only while it is in use.
//
// Whoever flushes a link also writes to it, if the socket takes the whole queue at once.
// Otherwise the link's goroutine does. So a peer that has stopped reading holds up nobody.
type link struct {
	mesh *Mesh
	node string
	wake wait.Signal
	used atomic.Bool
	// carriesData is unset for the links of leases and probes, which no request waits for.
	carriesData bool
	// bypass takes marks and commit points while this link is full, since other heads' chains wait for those.
	bypass *link

	mu      sync.Mutex
	urgent  bool
	running bool
	conn    net.Conn // nil while it has none
	queue   frames
	turns   turns

	writing sync.Mutex          // guards the rest
	seal    func([]byte) []byte // encrypts
	direct  transport.TryWriter // the socket, if it is one
	batch   []byte              // taken from the queue, and sealed
	written int
	nudger  nudger
}

func newLink(mesh *Mesh, node string) *link {
	return &link{mesh: mesh, node: node, wake: wait.NewSignal()}
}

func (l *link) enqueue(m *chain.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.admit(l.mesh.pace().holds(m)) {
		l.queue.add(m)
		l.weigh()
	}
}

// Signal makes it a chain.Link.
func (l *link) Signal(s chain.Signal) {
	if s.Kind != chain.Append && l.Excess() > 0 && l.bypass != nil {
		l.bypass.Signal(s)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.admit(l.mesh.pace().holdsSignal(s.Kind)) {
		l.queue.addSignal(&s)
		l.weigh()
	}
}

// admit sees that the queue will be sent, and reports whether it has room. It needs the lock.
func (l *link) admit(patient bool) bool {
	if !patient && !l.urgent {
		l.urgent = true
		l.mesh.urgent.add(l)
	} else if len(l.queue.bytes) == 0 {
		l.mesh.patient.add(l)
	}
	l.start()
	return len(l.queue.bytes) < maxQueuedBytes
}

// start needs the lock.
func (l *link) start() {
	if !l.running {
		l.running = true
		go l.run()
	}
}

func (l *link) flush() {
	if !l.tryWrite() {
		l.wake.Wake()
	}
}

// tryWrite reports whether it sent the whole queue without waiting.
func (l *link) tryWrite() bool {
	if !l.writing.TryLock() {
		return false
	}
	defer l.writing.Unlock()
	if l.direct == nil || l.written < len(l.batch) {
		return false
	}
	l.takeQueue()
	l.written, _ = l.direct.TryWrite(l.batch) // The goroutine meets any error again.
	if l.written < len(l.batch) {
		return false
	}
	l.endBatch()
	return true
}

func (l *link) takeQueue() {
	if cap(l.batch) > maxSpareBytes {
		l.batch = nil
	}
	l.mu.Lock()
	l.batch, l.written = l.queue.take(l.batch), 0
	l.urgent, l.turns.sending = false, len(l.batch)
	l.weigh()
	l.mu.Unlock()
	l.mesh.traffic.sent.Add(int64(len(l.batch)))
	l.nudger.wrote(len(l.batch))
	l.batch = l.seal(l.batch)
	l.used.Store(true)
}

// run lasts as long as the link has a connection. What is queued then is
// dropped, and the next message dials again.
func (l *link) run() {
	if broke := l.serve(); broke {
		// If the node has died, a refusal tells its chain-mates beats before silence would.
		time.Sleep(exitTakes)
		l.serve()
	}
	l.mu.Lock()
	waiting := l.turns.waiting
	l.queue, l.urgent, l.running = frames{}, false, false
	l.turns.sending, l.turns.waiting = 0, nil
	l.weigh()
	l.mu.Unlock()
	for _, id := range waiting {
		l.mesh.tellMoved(id, true)
		l.mesh.Flush()
	}
}

// serve makes one connection, and uses it until it is idle or breaks.
func (l *link) serve() (broke bool) {
	conn, err := l.mesh.Dial(l.mesh.ctx, l.node, transport.Messages)
	if err != nil {
		if errors.Is(err, syscall.ECONNREFUSED) {
			l.mesh.Refused(l.node)
		}
		time.Sleep(redialAfter)
		return false
	}
	socket, seal := transport.SplitWrites(conn)
	if l.carriesData {
		transport.LimitUnsent(socket, socketBytes)
	}
	l.attach(socket, seal)
	if err = l.pump(conn, socket); err != nil {
		l.mesh.Logger.Info("lost the link to a node", "peer", l.node, "error", err)
	}
	conn.Close()
	l.attach(nil, nil)
	return err != nil
}

func (l *link) connection() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

func (l *link) attach(socket net.Conn, seal func([]byte) []byte) {
	l.mu.Lock()
	l.conn = socket
	l.mu.Unlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	l.direct, _ = socket.(transport.TryWriter)
	l.nudger.attach(l, socket)
	l.seal, l.batch, l.written = seal, nil, 0
}

func (l *link) pump(conn, socket net.Conn) error {
	idle := time.NewTicker(idleTimeout)
	defer idle.Stop()
	ended := make(chan error, 1)
	go func() { // The other side never writes, so this waits for the connection's end.
		_, err := conn.Read(make([]byte, 1))
		ended <- err
	}()
	for {
		if err := l.write(socket); err != nil {
			return err
		}
		l.giveTurns()
		for woken := false; !woken; {
			select {
			case <-l.wake:
				woken = true
			case err := <-ended:
				return err
			case <-idle.C:
				if !l.used.Swap(false) {
					return nil
				}
			case <-l.mesh.ctx.Done():
				return nil
			}
		}
	}
}

// write sends what tryWrite left over, and then the queue.
func (l *link) write(socket net.Conn) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	defer l.endBatch()
	if err := l.finishBatch(socket); err != nil {
		return err
	}
	l.takeQueue()
	if l.direct != nil {
		l.written, _ = l.direct.TryWrite(l.batch) // This spares most writes a deadline's timer.
	}
	return l.finishBatch(socket)
}

// finishBatch goes on for as long as the socket takes anything. An entry that is cut off would only be sent again from its start.
func (l *link) finishBatch(socket net.Conn) error {
	if l.written == len(l.batch) {
		return nil
	}
	defer socket.SetWriteDeadline(time.Time{})
	for {
		socket.SetWriteDeadline(time.Now().Add(writeTimeout))
		n, err := socket.Write(l.batch[l.written:])
		if l.written += n; n == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}
