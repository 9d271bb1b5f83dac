package wire

import (
	"context"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/net/near"
)

// pipelines is a workload.Conn with two connections to each node that it uses.
// Replies keep their order, so a read must not share one with writes.
type pipelines struct {
	store   *Store
	reader  *near.Reader[*node]
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	pipes   []*pipe // for each node: its reads', and its writes'
	filling []*pipe // those with a batch to flush
}

// A pipe is a connection that is dialled again whenever it is needed and broken.
type pipe struct {
	node   *node
	batch  *batch
	outbox chan *batch
	noWait bool // it has the node turn away reads that would wait, and sends those on another pipe
}

type batch struct {
	ops   []*workload.Op
	timed bool // for the node's health
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) release() {
	*b = batch{ops: b.ops[:0]}
	batches.Put(b)
}

// queuedBatches bounds each of a pipe's two queues. Beyond it batches grow, within the workload's own backlog.
const queuedBatches = 256

func newPipelines(s *Store) *pipelines {
	c := &pipelines{store: s, reader: s.router.NewReader()}
	c.ctx, c.cancel = context.WithCancel(s.ctx)
	return c
}

func (c *pipelines) Send(op *workload.Op) {
	n := c.store.route(op, c.reader)
	if n == nil {
		return
	}
	i := 2 * n.index
	if op.Kind.IsWrite() {
		i++
	}
	for len(c.pipes) <= i {
		c.pipes = append(c.pipes, nil)
	}
	p := c.pipes[i]
	if p == nil {
		p = c.newPipe(n, c.store.options.ReadFrom == Near && !op.Kind.IsWrite())
		c.pipes[i] = p
	}
	if p.batch == nil {
		p.batch = batches.Get().(*batch)
		c.filling = append(c.filling, p)
	}
	p.batch.ops = append(p.batch.ops, op)
}

func (c *pipelines) newPipe(n *node, noWait bool) *pipe {
	p := &pipe{node: n, outbox: make(chan *batch, queuedBatches), noWait: noWait}
	c.running.Go(func() { c.send(p) })
	return p
}

// Flush leaves the writing to each pipe's goroutine, so a node that has stopped reading holds up no other.
func (c *pipelines) Flush() {
	c.filling = slices.DeleteFunc(c.filling, func(p *pipe) bool {
		select {
		case p.outbox <- p.batch:
			p.batch = nil
			return true
		default:
			return false
		}
	})
}

func (c *pipelines) Close() {
	c.cancel()
	for _, p := range c.filling {
		failAll(p.batch.ops, errClosed)
	}
	for _, p := range c.pipes {
		if p != nil {
			close(p.outbox)
		}
	}
	c.running.Wait()
}

// send writes a pipe's batches, and passes each on to the goroutine that reads its replies.
func (c *pipelines) send(p *pipe) {
	var s *session
	defer func() { s.end() }()
	for b := range p.outbox {
		if s != nil && s.waits(b.ops) {
			s.owed.Wait() // Redis reads nothing behind a WAIT, so let what gathers meanwhile share the next one
		}
		for len(p.outbox) > 0 {
			more := <-p.outbox
			b.ops = append(b.ops, more.ops...)
			more.release()
		}
		if s == nil || s.ctx.Err() != nil || s.outlived(p.node) {
			s.end()
			var failure string
			if s, failure = c.open(p); s == nil {
				failAll(b.ops, failure)
				b.release()
				continue
			}
		}
		s.encode(b.ops)
		b.timed = p.noWait && p.node.StartTiming()
		s.owed.Add(1)
		s.sent <- b
		if s.flush() != nil {
			s.close() // so the reader fails too, and ends the operations
		}
	}
}

// A session is the life of one of a pipe's sockets.
type session struct {
	*socket
	ctx  context.Context // ends when the socket breaks
	sent chan *batch
	owed sync.WaitGroup // the batches that were sent and have not ended
}

func (c *pipelines) open(p *pipe) (_ *session, failure string) {
	n := p.node
	k, failure := c.store.reach(c.ctx, n)
	if k == nil {
		return nil, failure
	}
	ctx, broken := context.WithCancel(c.ctx)
	s := &session{socket: k, ctx: ctx, sent: make(chan *batch, queuedBatches)}
	k.onBreak = func() {
		if ctx.Err() == nil {
			c.store.fail(n)
			broken()
		}
	}
	if p.noWait {
		k.ask("PICKET", "NOWAIT") // If this fails, reads wait, or meet the same error.
	}
	c.running.Go(func() {
		defer broken()
		defer s.close()
		var waiting *pipe
		if p.noWait {
			waiting = c.newPipe(n, false)
			defer close(waiting.outbox)
		}
		for b := range s.sent {
			err := s.receive(b.ops)
			if b.timed {
				n.StopTiming(err == nil)
			}
			if len(s.wouldWait) > 0 {
				b.ops, s.wouldWait = s.wouldWait, b.ops[:0]
				waiting.outbox <- b
			} else {
				b.release()
			}
			s.owed.Done()
		}
	})
	return s, ""
}

func (s *session) end() {
	if s != nil {
		close(s.sent)
	}
}
