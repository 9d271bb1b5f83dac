package resp

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// OutputBuffer wraps a connection, so that Write does not wait for the other side to read.
// Many clients write a whole pipeline before they read its first reply, and
// would deadlock with a server that stopped reading while its own write blocked.
//
// What the socket does not take at once goes to a goroutine that lives until it
// has caught up. An OutputBuffer belongs under TLS, which cannot resume a partial write.
type OutputBuffer struct {
	net.Conn
	pool  *Pool
	stall *stallTimer
	wake  func()

	mu      sync.Mutex
	drained sync.Cond
	chunks  [][]byte
	held    int64 // in chunks or being written; the goroutine runs while it is above 0
	limit   int64 // see Limit
	awaited bool  // Full has said yes
	err     error
}

// NewOutputBuffer wraps conn. If that is no TryWriter, every write goes through the goroutine.
func NewOutputBuffer(conn net.Conn, budget *Budget, wake func()) *OutputBuffer {
	b := &OutputBuffer{Conn: conn, pool: &budget.Unread, stall: budget.newStallTimer(conn, "reading its replies"), wake: wake}
	b.drained.L = &b.mu
	return b
}

var errUnread = errors.New("the client has left too many replies unread")

// Limit closes the connection rather than hold more than so many bytes for it. 0 lifts the limit.
func (b *OutputBuffer) Limit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit = bytes
}

func (b *OutputBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err != nil {
		return 0, b.err
	}
	rest := p
	if socket, ok := b.Conn.(transport.TryWriter); ok && b.held == 0 {
		n, _ := socket.TryWrite(p) // The goroutine meets any error again, and deals with it.
		rest = p[n:]
	}
	if b.limit > 0 && b.held+int64(len(rest)) > b.limit {
		b.err = errUnread
		b.Conn.Close()
		return 0, b.err
	}
	if len(rest) > 0 && b.held == 0 {
		go b.catchUp()
	}
	for chunk := range slices.Chunk(rest, Small) {
		b.chunks = append(b.chunks, bytes.Clone(chunk))
		b.hold(int64(len(chunk)))
	}
	return len(p), nil
}

// Full reports whether the client should read before more is written. If so, wake is called when that changes.
func (b *OutputBuffer) Full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wakeIfRoom() // Other clients may have made room, and whoever had the last answer is still waiting.
	b.awaited = b.awaited || b.full()
	return b.awaited
}

func (b *OutputBuffer) wakeIfRoom() {
	if b.awaited && !b.full() {
		b.awaited = false
		b.wake()
	}
}

// An empty output buffer is never full, so that slow clients cannot starve the others.
func (b *OutputBuffer) full() bool { return b.held > 0 && b.held >= b.pool.Free() }

func (b *OutputBuffer) hold(n int64) {
	b.held += n
	b.pool.Used.Add(n)
}

func (b *OutputBuffer) catchUp() {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.drained.Broadcast()
	defer b.stall.Stop()
	for b.held > 0 {
		chunk := b.chunks[0]
		b.chunks[0], b.chunks = nil, b.chunks[1:]
		b.mu.Unlock()
		b.stall.Start(time.Now())
		_, err := b.Conn.Write(chunk)
		b.mu.Lock()
		b.hold(-int64(len(chunk)))
		if err != nil {
			b.err, b.chunks = err, nil
			b.hold(-b.held)
			b.Conn.Close()
		}
		b.wakeIfRoom()
	}
}

// Drain waits until the socket has taken everything, or has failed. Close does not.
func (b *OutputBuffer) Drain() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.held > 0 {
		b.drained.Wait()
	}
	return b.err
}

// SetWriteDeadline does nothing: the output buffer times its writes itself.
func (b *OutputBuffer) SetWriteDeadline(time.Time) error { return nil }
