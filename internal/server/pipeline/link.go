package pipeline

import (
	"fmt"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// This file is for a pipeline that serves another node's link. forward/wire.go has the protocol.

// TakeNote takes the note, if any, off another node's request. It returns nil if there was nothing else.
func (p *Pipeline) TakeNote(words [][]byte) [][]byte {
	note, found := forward.ParseNote(words[0])
	if !found {
		p.note = forward.Note{Credit: resp.Small}
		return words
	}
	if note.Kind == forward.Request && len(words) > 1 {
		p.note = note
		return words[1:]
	}
	switch c := p.paused[note.ID]; {
	case note.Kind == forward.Request:
		if l := p.lanes[laneKey(note.ID, view.Slot(note.Credit))]; l != nil {
			p.drop(l)
		}
	case note.Kind == forward.Ping:
		p.send([]byte(forward.Pong))
	case note.Kind == forward.Resume && c != nil:
		delete(p.paused, c.number)
		c.sender.credit = c.room
		p.advanceLane(c.lane)
	case note.Kind == forward.Drop && c != nil:
		p.drop(c.lane)
	}
	return nil
}

// tellPatience lets the other node give a waiting write up on time, should this one fall silent.
// It cannot have a deadline of its own, since only the head can tell a stuck chain from a long queue (W7).
func (p *Pipeline) tellPatience(c *call) {
	if !c.Writes || c.State() != lane.Running || c.replica == nil {
		return
	}
	const every = forward.PingEvery / 2 // So the link never falls silent while this node runs.
	if p.now >= max(c.started, c.sender.toldAt)+every {
		c.sender.toldAt = p.now
		p.send(forward.AppendPatience(nil, c.number, max(c.started+p.node.Timing().Patience()-p.now, c.replica.Status().Patience)))
	}
	p.wakeBy(max(c.started, c.sender.toldAt) + every)
}

// askForCredit waits until the call is the first of its lane, so that all behind a paused call have had no effect.
func (p *Pipeline) askForCredit(c *call) {
	if c == c.lane.First() && p.paused[c.number] == nil {
		p.pause(c)
		p.send(command.AppendInt(nil, int64(c.room)))
	}
}

func (p *Pipeline) pause(c *call) {
	if p.paused == nil {
		p.paused = map[uint64]*call{}
	}
	p.paused[c.number], c.sender.credit, c.lane.troubledSince = c, 0, never
	p.send(command.AppendInt(nil, -int64(c.number)))
}

// drop ends all of a lane's calls, since none may take effect without those before it.
func (p *Pipeline) drop(l *slotLane) {
	l.Abandon()
	for !l.Empty() {
		p.refuse(l.First(), errDropped)
	}
	p.advanceLane(l)
}

// linkFull waits only for calls that end by themselves while one is paused, since the note that ends the pause has to be read.
func (p *Pipeline) linkFull() bool {
	if p.queued.Load() < minQueue || p.shared.Budget.Queued.Free() > 0 || len(p.paused) > 0 && !p.movesByItself(minQueue) {
		return false
	}
	p.send([]byte(forward.Pong)) // Its pings go unread too, and it must not take this node for dead.
	p.wakeBy(p.now + forward.PingEvery)
	return true
}

// movesByItself reports whether so many bytes are in lanes that wait for a replica or the disk.
// Any other may wait for a note, or for memory that a paused call holds.
func (p *Pipeline) movesByItself(bytes int) bool {
	for _, l := range p.lanes {
		if l.Empty() || l.First().State() != lane.Running {
			continue
		}
		for c := range l.All() {
			if bytes -= c.size; bytes <= 0 {
				return true
			}
		}
	}
	return false
}

// sendBulk sends a piece of a reply to another node.
func (p *Pipeline) sendBulk(piece []byte) {
	p.send(fmt.Appendf(nil, "$%d\r\n", len(piece)))
	p.send(piece)
	p.send([]byte("\r\n"))
}
