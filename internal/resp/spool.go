package resp

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/transport"
)

// SpoolLimits bounds a node's spools, each and together.
type SpoolLimits struct {
	Each, Total int64
	// Stall is how long a client may read nothing while output waits for it.
	Stall time.Duration

	held atomic.Int64
}

// Held returns the bytes that wait in all the spools.
func (l *SpoolLimits) Held() int64 { return l.held.Load() }

// Spool is a connection whose Write does not wait for the other side to read.
// Many clients write a whole pipeline before they read its first reply, and
// would deadlock with a server that stopped reading while its own write blocked.
//
// What the socket does not take at once goes to a goroutine that lives until it
// has caught up. Beyond its limits Write waits after all, which slows the client
// down. A Spool belongs under TLS, which cannot resume a partial write.
type Spool struct {
	net.Conn
	limits *SpoolLimits

	mu      sync.Mutex
	changed sync.Cond
	chunks  [][]byte
	held    int64 // in chunks or being written; the goroutine runs while it is above 0
	err     error
}

// NewSpool wraps conn. If that is no TryWriter, every write goes through the goroutine.
func NewSpool(conn net.Conn, limits *SpoolLimits) *Spool {
	s := &Spool{Conn: conn, limits: limits}
	s.changed.L = &s.mu
	return s
}

func (s *Spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// An empty spool always takes a write, so that slow clients cannot starve the others.
	for s.held > 0 && (s.held >= s.limits.Each || s.limits.Held() >= s.limits.Total) {
		s.changed.Wait()
	}
	if s.err != nil {
		return 0, s.err
	}
	rest := p
	if socket, ok := s.Conn.(transport.TryWriter); ok && s.held == 0 {
		n, _ := socket.TryWrite(p) // The goroutine meets any error again, and deals with it.
		rest = p[n:]
	}
	if len(rest) > 0 {
		if s.held == 0 {
			go s.catchUp()
		}
		s.chunks = append(s.chunks, bytes.Clone(rest))
		s.hold(int64(len(rest)))
	}
	return len(p), nil
}

func (s *Spool) hold(n int64) {
	s.held += n
	s.limits.held.Add(n)
}

func (s *Spool) catchUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.held > 0 {
		chunk := s.chunks[0]
		s.chunks[0], s.chunks = nil, s.chunks[1:]
		s.mu.Unlock()
		err := s.send(chunk)
		s.mu.Lock()
		s.hold(-int64(len(chunk)))
		if err != nil {
			s.err, s.chunks = err, nil
			s.hold(-s.held)
			s.Conn.Close()
		}
		s.changed.Broadcast()
	}
}

// send writes for as long as the other side takes something in each Stall.
func (s *Spool) send(chunk []byte) error {
	defer s.Conn.SetWriteDeadline(time.Time{})
	for {
		s.Conn.SetWriteDeadline(time.Now().Add(s.limits.Stall))
		n, err := s.Conn.Write(chunk)
		if n == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		chunk = chunk[n:]
	}
}

// Drain waits until the socket has taken everything, or has failed. Close does not.
func (s *Spool) Drain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.held > 0 {
		s.changed.Wait()
	}
	return s.err
}

// SetWriteDeadline does nothing: the spool times its writes itself.
func (s *Spool) SetWriteDeadline(time.Time) error { return nil }

// SetDeadline sets only the read deadline.
func (s *Spool) SetDeadline(t time.Time) error { return s.SetReadDeadline(t) }
