package pipeline

import (
	"bytes"
	"io"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// stream makes a large read's reply, piece by piece. Most have only one.
// The read is a coroutine that keeps its state open, so all pieces are of one instant.
// A piece is made when the client has room for it, unless the spooler has made it earlier, to be rid of that state.
type stream struct {
	request  *command.Request
	replica  backend.Replica
	ticket   chain.Ticket
	protocol command.Protocol
	length   length
	far      bool

	// These are set once its first piece has been sent. From then on the spooler has it too.
	openedAt time.Time
	part     *wait.Semaphore // of the budget
	kept     atomic.Int64    // the memory that the read holds besides restingSize, until it ends
	spooled  atomic.Int64    // the bytes that have gone to the spool
	ended    atomic.Bool     // The state is closed.

	mu     sync.Mutex
	claim  *wait.Claim // on part
	resume func() (struct{}, bool)
	made   []byte // by the latest resume. A coroutine would keep what it has yielded alive.
	stop   func()
	spill  func(data []byte) bool
	spool  kv.Spool // has the pieces that were made ahead, if any were
	last   piece    // follows those, once the read has ended
}

// piece is a part of a reply, and what its call does next: sendPiece, unless it is the last.
type piece struct {
	data []byte
	step step
}

func newStream(c *call) *stream {
	p := c.pipeline
	s := &stream{request: &c.request, replica: c.replica, ticket: c.read.ticket, protocol: c.options.Protocol, length: c.pieces.length,
		far: p.conn.FromNode && p.node.Timing().Distant()}
	s.resume, s.stop = iter.Pull(s.pieces)
	return s
}

// These methods make a stream a command.Sink.

func (s *stream) Spill(data []byte) bool { return s.spill(data) }

// MayTakeLong is true, since a stream runs outside the event loop, with memory set aside for it.
func (s *stream) MayTakeLong() bool { return true }

// IsFar is true of a stream for another node, if that may be in another region. Its credit covers a piece of a MiB.
func (s *stream) IsFar() bool { return s.far }

// pieces yields after all pieces but the last, which it leaves in s.last.
func (s *stream) pieces(yield func(struct{}) bool) {
	state := s.replica.State(s.request.Keys()...)
	defer state.Close()
	first := firstPieces.Get().(*firstPiece)[:0]
	if s.length == toBeMeasured {
		s.length = s.measure(state, first)
	}
	// The state's instant is fixed by the time of the first piece, so the lease matters only until then (R1).
	confirmed, begun := false, false
	trusted := func() bool {
		confirmed = confirmed || s.replica.Confirm(s.ticket)
		return confirmed && state.Err() == nil
	}
	s.spill = func(data []byte) bool {
		ok := trusted()
		begun = begun || ok
		s.kept.Store(int64(s.request.Keeps()))
		s.made = data
		return ok && yield(struct{}{})
	}
	switch end := s.request.Read(state, s.replica, s.protocol, first); {
	case !begun && s.request.Overdue():
		s.last = piece{step: awaitExpiry}
	case trusted() && !s.request.Torn():
		s.last = piece{end, answered}
	case begun:
		s.last = piece{step: torn}
	case state.Err() != nil:
		s.last = piece{step: awaitRepair}
	default:
		s.last = piece{step: awaitLease}
	}
}

// measure makes the reply and throws it away, until it has turned out to be long.
func (s *stream) measure(state kv.Reader, scratch []byte) length {
	size, result := 0, brief
	s.spill = func(data []byte) bool {
		if size += len(data); size > maxBrief || len(data) < resp.Small { // A short piece has taken much reading.
			result = long
		}
		return result == brief
	}
	s.request.Read(state, s.replica, s.protocol, scratch)
	return result
}

// next makes a piece, unless only the last is left.
func (s *stream) next() (data []byte, more bool) {
	if _, more = s.resume(); !more {
		s.noteEnd()
	}
	data, s.made = s.made, nil
	return data, more
}

// take returns the next piece for the client.
func (s *stream) take() piece {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spool != nil {
		if data, err := s.spool.Pop(); err == nil {
			return piece{data, sendPiece}
		} else if err != io.EOF {
			return piece{step: torn}
		}
	}
	made, more := s.next()
	if !more {
		return s.last
	}
	if s.claim != nil { // The spooler may make the next piece in the same buffer, before this one has been sent.
		made = bytes.Clone(made)
	}
	return piece{made, sendPiece}
}

// makeAhead puts one more piece in the spool, and returns its size.
func (s *stream) makeAhead(store Store) (size int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended.Load() {
		return 0, nil
	}
	if s.spool == nil {
		if s.spool, err = store.NewSpool(); err != nil {
			return 0, err
		}
	}
	made, more := s.next()
	if !more {
		return 0, nil
	}
	s.spooled.Add(int64(len(made)))
	if err = s.spool.Push(made); err != nil {
		s.dropRest() // No later piece may be taken without this one.
	}
	return len(made), err
}

func (s *stream) noteEnd() {
	s.ended.Store(true)
	s.kept.Store(0)
	if s.claim != nil {
		s.claim.Keep(restingSize)
	}
}

// close frees all that the stream holds. If its call asks for more, the reply is torn.
func (s *stream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropRest()
}

func (s *stream) dropRest() {
	s.stop()
	s.noteEnd()
	if s.spool != nil {
		s.spool.Close()
	}
	s.claim.Release()
	s.spooled.Store(0)
	s.spool, s.last = nil, piece{step: torn}
}
