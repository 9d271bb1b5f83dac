package pipeline

import (
	"iter"
	"sync"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

// pieceRoom is what making a piece takes: one that ends in the largest value, and the store's copy of that value.
const pieceRoom = command.MaxValue * 5 / 2

const (
	errDropped chain.TryAgain = "the connection that the request came on has ended"
	errTorn    chain.TryAgain = "the read failed part of the way through its reply"
)

// stream is a large read. Its reply goes out piece by piece, each made when the client has room for it. Most have only one.
// The read is a coroutine that keeps its state open, so all pieces are of one instant.
// Each piece takes its own turn at the memory for replies, so a slow client holds up others for one piece at most.
type stream struct {
	next  func() (step, bool)
	stop  func()
	spill func(piece []byte) bool // set while the read runs
}

// length is what is known of a stream's. It is measured only if the stream would have to wait for others to end,
// which for a long one and a slow client may take hours. A brief one then waits only for other brief ones.
type length uint8

const (
	unmeasured length = iota
	toBeMeasured
	brief // of up to maxBrief
	long

	maxBrief = 8 << 20
)

// measure makes the reply and throws it away, until it has turned out to be long.
func (c *call) measure(state kv.Reader, scratch []byte) length {
	size, result := 0, brief
	c.stream.spill = func(piece []byte) bool {
		if size += len(piece); size > maxBrief || len(piece) < resp.Small { // A short piece has taken much reading.
			result = long
		}
		return result == brief
	}
	c.request.Read(state, c.replica, c.protocol, scratch)
	return result
}

// A firstPiece has room for most large replies. Growing a buffer for each, and collecting it, took a fifth of their time.
type firstPiece [command.MaxValue + resp.Small]byte

var firstPieces = sync.Pool{New: func() any { return new(firstPiece) }}

// freeReply must come after the reply has been sent.
func (c *call) freeReply() {
	if cap(c.reply) == len(firstPiece{}) {
		firstPieces.Put((*firstPiece)(c.reply[:cap(c.reply)]))
	}
	c.reply = nil
}

// streamSize is about what a stream keeps between its pieces: its buffers, and the store's copy of each key's record.
func (c *call) streamSize() int { return 4*resp.Small + min(len(c.Keys()), 1024)*4<<10 }

// Spill makes a call a command.Sink. Unless it runs as a large read, it has outgrown its room.
func (c *call) Spill(piece []byte) bool {
	return c.MayTakeLong() && c.stream.spill(piece)
}

// MayTakeLong is true of a large read, which runs outside the event loop, with memory set aside for it.
func (c *call) MayTakeLong() bool {
	c.outgrown = c.stream.spill == nil
	return !c.outgrown
}

// IsFar is true of a stream for another node, if that may be in another region. Its credit covers a piece of a MiB.
func (c *call) IsFar() bool { return c.pipeline.conn.FromNode && c.pipeline.node.Timing().Distant() }

// readPiece takes a streamed read one piece further.
func (c *call) readPiece() {
	if c.stream.next == nil {
		c.stream.next, c.stream.stop = iter.Pull(c.pieces)
	}
	if next, more := c.stream.next(); more {
		c.step = next
	} else {
		c.stream = stream{}
	}
}

// pieces leaves each piece as the call's reply, and yields after all but the last.
func (c *call) pieces(yield func(step) bool) {
	state := c.replica.State(c.Keys()...)
	defer state.Close()
	first := firstPieces.Get().(*firstPiece)[:0]
	if c.length == toBeMeasured {
		c.length = c.measure(state, first)
	}
	// The state's instant is fixed by the time of the first piece, so the lease matters only until then (R1).
	confirmed, begun := false, false
	trusted := func() bool {
		confirmed = confirmed || c.replica.Confirm(c.ticket)
		return confirmed && state.Err() == nil
	}
	c.stream.spill = func(piece []byte) bool {
		ok := trusted()
		begun, c.reply = begun || ok, piece
		return ok && yield(sendPiece)
	}
	c.reply = c.request.Read(state, c.replica, c.protocol, first)
	switch {
	case trusted() && !c.request.Torn():
		c.step = answered
	case begun:
		c.step = torn
	case state.Err() != nil:
		c.step = awaitRepair
	default:
		c.step = awaitLease
	}
}

// keepOpen gets a read whose reply has turned out to need more pieces the memory that it keeps between them.
// It must not hold its piece while it waits for other streams to end, so then it starts again when they have.
func (p *Pipeline) keepOpen(c *call) bool {
	memory, size := p.shared.Budget.Streams, c.streamSize()
	if len(c.request.Sources()) > 0 { // A script's reply is made whole. Measuring it would not shorten its wait.
		memory, size, c.length = p.shared.Budget.Scripts, size+command.MaxWriteReply, brief
	} else if c.length == brief {
		memory = p.shared.Budget.BriefStreams
	}
	if p.claim(c, &c.open, memory, size) {
		return true
	}
	if c.length == unmeasured {
		c.open.Release()
		c.open, c.length = nil, toBeMeasured
		p.conn.Task.Wake()
	}
	c.endLarge()
	c.claim.Release()
	c.reply, c.step = nil, readLarge // The read that was stopped has called itself torn.

	// Nor must it hold the room that another node has set aside, which the open streams need too.
	if c.credit > resp.Small {
		c.room = resp.Small
		p.askForCredit(c)
	}
	return false
}

// sendPiece sends a part of a reply. Only the call at the front has one, or a call whose own node has given it credit.
func (p *Pipeline) sendPiece(c *call) {
	if p.conn.FromNode {
		p.pause(c)
		p.sendBulk(c.reply)
	} else if c.edit != nil {
		p.send(c.edit(c.reply))
	} else {
		p.send(c.reply)
	}
	p.endClaim(c.claim, len(c.reply))
	c.sent += len(c.reply)
	c.freeReply()
	c.claim, c.begun = nil, true
}

// endLarge frees what a call has held for a large reply, but for its claim.
func (c *call) endLarge() {
	if c.stream.stop != nil {
		c.stream.stop()
	}
	if c.far != nil {
		c.far.Drop()
	}
	c.stream, c.far = stream{}, nil
}

// relay is the forwarding node's side of a paused call. It passes on the piece
// that has come, if any, and resumes the call once there is room for more.
func (p *Pipeline) relay(c *call) bool {
	c.lane.troubledSince = never
	if len(c.reply) > 0 {
		p.sendPiece(c)
	}
	if !c.large() { // It may be giving its room back: see keepOpen.
		c.claim.Release()
	}
	p.noteRoom(c)
	if !p.makeRoom(c, p.shared.Budget.Relays) {
		return false
	}
	p.resume(c)
	far := c.far
	c.far = nil
	far.Resume()
	return true
}

// dropPaused is for a lane that must start again once all its calls have reported. It reports whether one was paused.
// The other node would not answer those behind a paused call, and this one resumes only a lane's first.
func (l *slotLane) dropPaused() bool {
	for c := range l.All() {
		if c.State() == lane.Paused {
			c.endLarge()
			l.Report(&c.Call, lane.Outcome{State: lane.Again})
			return true
		}
	}
	return false
}

// noteRoom gives later writes the room that this one turned out to need, so that they need not run twice too.
func (p *Pipeline) noteRoom(c *call) {
	if c.Writes && !c.large() {
		p.writeRoom = max(p.writeRoom, min(2*c.room, resp.Small))
	}
}
