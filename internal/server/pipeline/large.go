package pipeline

import (
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// pieceRoom is what making a piece takes: one that ends in the largest value, and the store's copy of that value.
const pieceRoom = command.MaxValue * 5 / 2

const (
	errDropped chain.TryAgain = "the connection that the request came on has ended"
	errTorn    chain.TryAgain = "the read failed part of the way through its reply"
)

// restingSize is about what a stream keeps between its pieces, besides its request's Keeps.
const restingSize = 4 * resp.Small

// length is what is known of a stream's. It is measured only if the stream would have to wait for others to end,
// which for a long one and a slow client may take hours. A brief one then waits only for other brief ones.
type length uint8

const (
	unmeasured length = iota
	toBeMeasured
	brief // of up to maxBrief
	long
	madeWhole // It keeps a result in memory, as a script or a union does.

	maxBrief = 8 << 20
)

// pieces is the state of a call whose reply may come in several, from a stream here or from another node.
type pieces struct {
	// While the call is in flight, these belong to the piece maker or the link that has it.
	stream *stream
	far    *forward.Paused
	length length // of its stream
	keeps  int    // what that keeps besides restingSize

	open       *wait.Claim // for a stream, which takes it over once it has begun
	scriptTurn *wait.Claim // see roomForPiece
	begun      bool        // A piece has been sent.
	sent       int         // the bytes of all such pieces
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

// These methods make a call the command.Sink of a read that is not a stream. If it needs one, it has outgrown its room.

func (c *call) Spill([]byte) bool { return c.MayTakeLong() }
func (c *call) IsFar() bool       { return false }

func (c *call) MayTakeLong() bool {
	c.read.outgrown = true
	return false
}

// readPiece takes a streamed read one piece further.
// Each piece takes its own turn at the memory for replies, so a slow client holds up others for one piece at most.
func (c *call) readPiece() {
	if c.pieces.stream == nil {
		c.pieces.stream = newStream(c)
		c.request.SpillTo(c.pieces.stream)
	}
	next := c.pieces.stream.take()
	c.reply, c.read.step = next.data, next.step
	switch {
	case c.pieces.begun:
	case c.read.step != sendPiece:
		c.endLarge()
	case c.pieces.open == nil: // A claim that has waited its turn would lose that by asking for more.
		c.pieces.length, c.pieces.keeps = c.pieces.stream.length, int(c.pieces.stream.kept.Load())
		if c.request.KeepsResult() { // Measuring it would not shorten its wait.
			c.pieces.length = madeWhole
		}
	}
}

// partFor returns the part of the budget for a call's stream.
func (p *Pipeline) partFor(c *call) *wait.Semaphore {
	switch c.pieces.length {
	case madeWhole:
		return p.shared.Budget.Results
	case brief:
		return p.shared.Budget.BriefStreams
	}
	return p.shared.Budget.Streams
}

// keepOpen gets a read whose reply has turned out to need more pieces the memory that it keeps between them.
// It must not hold its piece while it waits for other streams to end, so then it starts again when they have.
func (p *Pipeline) keepOpen(c *call) bool {
	if c.pieces.begun || p.claim(c, &c.pieces.open, p.partFor(c), restingSize+c.pieces.keeps) {
		return true
	}
	if c.pieces.length == unmeasured {
		c.pieces.open.Release()
		c.pieces.open, c.pieces.length = nil, toBeMeasured
		p.conn.Task.Wake()
	}
	c.endLarge()
	c.claim.Release()
	c.reply, c.read.step = nil, readLarge // The read that was stopped has called itself torn.

	// Nor must it hold the room that another node has set aside, which the open streams need too.
	if c.sender.credit > resp.Small {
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
	} else if c.options.Edit != nil {
		p.send(c.options.Edit(c.reply))
	} else {
		p.send(c.reply)
	}
	p.endClaim(c.claim, len(c.reply))
	c.pieces.sent += len(c.reply)
	c.freeReply()
	if s := c.pieces.stream; s != nil && !c.pieces.begun {
		s.openedAt, s.part, s.claim = time.Now(), p.partFor(c), c.pieces.open
		c.pieces.open = nil
		p.shared.spooler.add(s)
	}
	c.claim, c.pieces.begun = nil, true
}

// endLarge frees what a call has held for a large reply, but for its claim.
func (c *call) endLarge() {
	if c.pieces.stream != nil && c.pieces.begun {
		c.pipeline.shared.spooler.remove(c.pieces.stream)
	} else if c.pieces.stream != nil {
		c.pieces.stream.close()
		c.request.SpillTo(c)
	}
	if c.pieces.far != nil {
		c.pieces.far.Drop()
	}
	c.pieces.stream, c.pieces.far = nil, nil
	c.pieces.scriptTurn.Release()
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
	far := c.pieces.far
	c.pieces.far = nil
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
