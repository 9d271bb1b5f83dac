package pipeline

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/traffic"
)

// flushAt is the size beyond which a batch's replies take more than one write.
const flushAt = 128 << 10

// output puts replies in order. Another node's connection needs no order, and has no reply
// queue: each of its replies is sent as soon as it is known, after the number of its request.
type output struct {
	first, last *call  // the reply queue; the first has not finished
	ready       buffer // replies that are in order and not yet written
	waiting     buffer // replies that needed no call but are behind one
}

// buffer is borrowed from a pool only while it is needed, so that an idle connection holds none.
type buffer struct{ borrowed *bytes.Buffer }

var bufferPool = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, 4<<10)) }}

func (b *buffer) get() *bytes.Buffer {
	if b.borrowed == nil {
		b.borrowed = bufferPool.Get().(*bytes.Buffer)
	}
	return b.borrowed
}

func (b *buffer) release() {
	if b.borrowed.Reset(); b.borrowed.Cap() <= 4*flushAt {
		bufferPool.Put(b.borrowed)
	}
	b.borrowed = nil
}

// Buffer returns what to append the present request's reply to, before passing it to Reply.
// It is the unused end of where the reply will go, so most replies are never copied.
func (p *Pipeline) Buffer() []byte {
	if p.first != nil {
		return p.waiting.get().AvailableBuffer()
	}
	return p.label(p.ready.get().AvailableBuffer(), p.number)
}

func (p *Pipeline) label(out []byte, number uint64) []byte {
	if p.conn.FromNode && number > 0 { // Request 0 is the greeting.
		return command.AppendInt(out, int64(number))
	}
	return out
}

// Reply answers the present request.
func (p *Pipeline) Reply(reply []byte) {
	p.number++
	if p.countError(reply); p.first == nil {
		p.send(reply)
		return
	}
	p.waiting.get().Write(reply)
	p.last.behind += len(reply)
	p.last.grow(len(reply))
}

// Fail answers the present request with an error.
func (p *Pipeline) Fail(err error) { p.Reply(command.AppendError(p.Buffer(), err.Error())) }

func (p *Pipeline) countError(reply []byte) {
	if reply[0] == '-' && !p.conn.FromNode {
		p.conn.Counters.AddError(reply)
	}
}

func (p *Pipeline) enqueue(c *call) {
	switch {
	case p.conn.FromNode:
		return
	case p.first == nil:
		p.first = c
	default:
		p.last.next = c
	}
	p.last = c
}

// sendFinished sends what it can, now that a call has finished.
func (p *Pipeline) sendFinished(c *call) {
	if p.conn.FromNode {
		p.send(p.label(p.ready.get().AvailableBuffer(), c.number))
		p.sendCall(c)
	}
	for p.first != nil && p.first.lane == nil {
		c, p.first = p.first, p.first.next
		p.sendCall(c)
	}
}

func (p *Pipeline) sendCall(c *call) {
	p.sample(c)
	p.addQueued(c.behind - c.size) // The output buffer counts what it has to keep.
	var reply []byte
	if c.failure != nil {
		reply = command.AppendError(p.ready.get().AvailableBuffer(), c.failure.Error())
	} else if reply = c.reply; cap(reply) > keptInCall {
		c.reply = nil // The wait below may be long, and the budget no longer knows of it.
	}
	if c.edit != nil {
		reply = c.edit(reply)
	}
	p.countError(reply)
	if p.send(reply); c.behind > 0 {
		p.addQueued(-c.behind)
		if p.send(p.waiting.get().Next(c.behind)); p.waiting.get().Len() == 0 {
			p.waiting.release()
		}
	}
	c.recycle()
}

// sample may record a data command that is being answered.
func (p *Pipeline) sample(c *call) {
	if traffic.Sampled() && !p.conn.FromNode {
		p.shared.Sampler.Add(c.words, c.write, c.arrived, p.node.Uptime())
	}
}

// send adds replies whose turn has come to the output.
func (p *Pipeline) send(replies []byte) {
	if len(replies) > flushAt {
		p.conn.Task.Detach()
		p.write(replies)
	} else if p.ready.get().Write(replies); p.ready.get().Len() >= flushAt {
		p.write(nil)
	}
}

// Flush writes the replies that are ready. It blocks only for a client that is far behind with its
// reading. If it fails, the output buffer has closed the socket, and the connection's next read fails too.
func (p *Pipeline) Flush() {
	if p.parsed != nil {
		p.parsed.recycle()
		p.parsed = nil
	}
	if p.waiting.borrowed != nil && p.first == nil {
		p.waiting.release()
	}
	if p.ready.borrowed != nil {
		p.write(nil)
	}
}

// write sends what is ready, and then more, which is too large to be worth copying.
func (p *Pipeline) write(more []byte) {
	ready := p.ready.get().Bytes()
	if len(ready) > 0 {
		p.conn.Stream.Write(ready)
	}
	for piece := range slices.Chunk(more, hugeReply) {
		p.conn.Stream.Write(piece)
	}
	wrote := len(ready)+len(more) > 0
	p.ready.release() // Only now, since more may lie in its unused end.
	if wrote && p.conn.OutputBuffer.Full() {
		p.conn.Task.Detach()
		p.conn.OutputBuffer.Wait()
		p.resume()
	}
}
