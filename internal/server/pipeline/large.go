package pipeline

import (
	"errors"
	"iter"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// wholeRoom fits a reply of the largest value.
	wholeRoom = command.MaxValue + resp.Small
	// pieceRoom is what making a piece takes: one that ends in the largest value, and the store's copy of that value.
	pieceRoom = command.MaxValue * 5 / 2
)

const (
	errDropped chain.TryAgain = "the connection that the request came on has ended"
	errTorn    chain.TryAgain = "the read failed part of the way through its reply"
)

var (
	// errOutgrown says that a call had no effect, since its reply, or that of one before it in its lane, outgrew its room.
	errOutgrown = errors.New("the reply outgrew its room")
	// errPaused says that another node waits for credit before it goes on with the call.
	errPaused = errors.New("the call is paused")
)

// stream is a read whose reply goes out piece by piece, each made when the client has room for it.
// The read is a coroutine that keeps its state open, so all pieces are of one instant.
// Each piece takes its own turn at the memory for replies, so a slow client holds up others for one piece at most.
type stream struct {
	next  func() (step, bool)
	stop  func()
	spill func(piece []byte) bool // set while the read runs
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

// readWhole makes a large reply in one go, so that it never waits for a stream to end.
// If the reply outgrows wholeRoom, it is thrown away, and the read runs again as a stream.
func (c *call) readWhole() {
	state := c.replica.State(c.Keys()...)
	defer state.Close()
	var whole []byte
	fits := true
	gather := func(piece []byte) bool {
		if fits = fits && len(whole)+len(piece) <= wholeRoom; fits {
			whole = append(whole, piece...)
		}
		return fits
	}
	c.stream.spill = gather
	if rest := c.request.Read(state, c.replica, c.protocol, nil); whole == nil && len(rest) <= wholeRoom {
		whole = rest
	} else {
		gather(rest)
	}
	c.stream.spill, c.reply = nil, nil
	switch {
	case state.Err() != nil:
		c.step = awaitRepair
	case !fits || c.request.Torn():
		c.step = readInPieces
	case !c.replica.Confirm(c.ticket):
		c.step = awaitLease
	default:
		c.step, c.reply = answered, whole
	}
}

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
	c.reply = c.request.Read(state, c.replica, c.protocol, nil)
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

// sendPiece sends a part of a reply. Only the call at the front has one, or a call whose own node has given it credit.
func (p *Pipeline) sendPiece(c *call) {
	piece := c.reply
	c.reply, c.begun = nil, true
	if p.conn.FromNode {
		p.pause(c)
		p.sendBulk(piece)
	} else {
		p.send(piece)
	}
	c.claim.Keep(len(piece))
	p.endClaim(c.claim)
	c.claim = nil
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
	p.noteRoom(c)
	if !p.makeRoom(c, p.shared.Budget.Relays) {
		return false
	}
	p.start(c)
	far := c.far
	c.far, c.err = nil, nil
	far.Resume()
	return true
}

// noteRoom gives later writes the room that this one turned out to need, so that they need not run twice too.
func (p *Pipeline) noteRoom(c *call) {
	if c.write && !c.large() {
		p.writeRoom = max(p.writeRoom, min(2*c.room, resp.Small))
	}
}

// The rest is the serving node's side: see forward.Note.

// TakeNote takes the note, if any, off another node's request. It returns nil if there was nothing else.
func (p *Pipeline) TakeNote(words [][]byte) [][]byte {
	note, found := forward.ParseNote(words[0])
	if !found {
		p.note = forward.Note{Credit: resp.Small}
		return words
	}
	switch c := p.paused[note.ID]; {
	case note.Kind == forward.Request && len(words) > 1:
		p.note = note
		return words[1:]
	case note.Kind == forward.Request:
		if l := p.lanes[laneKey(note.ID, view.Slot(note.Credit))]; l != nil {
			p.drop(l)
		}
	case note.Kind == forward.Ping:
		p.send([]byte(forward.Pong))
	case note.Kind == forward.Resume && c != nil:
		delete(p.paused, c.number)
		c.credit = c.room
		p.advanceLane(c.lane)
	case note.Kind == forward.Drop && c != nil:
		p.drop(c.lane)
	}
	return nil
}

// tellPatience lets the other node give a waiting write up on time, should this one fall silent.
// It cannot have a deadline of its own, since only the head can tell a stuck chain from a long queue (W7).
func (p *Pipeline) tellPatience(c *call) {
	if !c.write || c.stage != inFlight || c.replica == nil {
		return
	}
	const every = forward.PingEvery / 2 // So the link never falls silent while this node runs.
	if p.now >= max(c.started, c.toldAt)+every {
		c.toldAt = p.now
		p.send(forward.AppendPatience(nil, c.number, max(c.started+backend.StartWithin-p.now, c.replica.Status().Patience)))
	}
	p.wakeBy(max(c.started, c.toldAt) + every)
}

// askForCredit waits until the call is the first of its lane, so that all behind a paused call have had no effect.
func (p *Pipeline) askForCredit(c *call) {
	if c == c.lane.first && p.paused[c.number] == nil {
		p.pause(c)
		p.send(command.AppendInt(nil, int64(c.room)))
	}
}

func (p *Pipeline) pause(c *call) {
	if p.paused == nil {
		p.paused = map[uint64]*call{}
	}
	p.paused[c.number], c.credit, c.lane.troubledSince = c, 0, never
	p.send(command.AppendInt(nil, -int64(c.number)))
}

// drop ends all of a lane's calls, since none may take effect without those before it.
func (p *Pipeline) drop(l *lane) {
	l.fence.Store(true)
	for l.first != nil {
		p.finish(l.first, errDropped)
	}
	p.advanceLane(l)
}
