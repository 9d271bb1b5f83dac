package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/net/near"
)

// sharedClients is a workload.Conn for back ends that do not pipeline. Each
// node has a pool of connections for all lanes, and they take turns.
type sharedClients struct {
	store  *Store
	reader *near.Reader[*node]
	open   sync.WaitGroup
	closed atomic.Bool
}

// job is an operation for a client, or with none, the word to stop.
type job struct {
	op   *workload.Op
	from *sharedClients
}

func (c *sharedClients) Send(op *workload.Op) {
	const queuedJobs = 16 << 10
	n := c.store.route(op, c.reader)
	if n == nil {
		return
	}
	n.startClients.Do(func() {
		n.jobs = make(chan job, queuedJobs)
		for range c.store.clientsPerNode {
			c.store.background.Go(func() { c.store.runClient(n) })
			context.AfterFunc(c.store.ctx, func() { n.jobs <- job{} })
		}
	})
	c.open.Add(1)
	select {
	case n.jobs <- job{op, c}:
	default:
		op.Fail(workload.Backlog + " every connection to the node is busy")
		c.open.Done()
	}
}

func (c *sharedClients) Flush() {}

func (c *sharedClients) Close() {
	c.closed.Store(true)
	c.open.Wait()
}

func (s *Store) runClient(n *node) {
	var k *socket // closes with s.ctx
	ops := make([]*workload.Op, 1)
	// Thousands of clients selecting on the one context would all queue for its lock.
	for j := <-n.jobs; j.op != nil; j = <-n.jobs {
		if ops[0] = j.op; j.from.closed.Load() {
			j.op.Fail(errClosed)
		} else {
			k = s.exchange(n, k, ops)
		}
		j.from.open.Done()
	}
}

// exchange makes one round trip, and returns the socket to use next time, or nil.
func (s *Store) exchange(n *node, k *socket, ops []*workload.Op) *socket {
	if k != nil && k.outlived(n) {
		k.close()
		k = nil
	}
	if k == nil {
		var failure string
		if k, failure = s.reach(s.ctx, n); k == nil {
			failAll(ops, failure)
			return nil
		}
		k.onBreak = func() { s.fail(n) }
	}
	timed := !ops[0].Kind.IsWrite() && n.StartTiming()
	k.encode(ops)
	k.conn.SetWriteDeadline(time.Now().Add(s.options.Timeout)) // Nobody is reading yet, to notice a silence.
	if k.flush() != nil {
		k.close() // so receive fails too, and ends the operation
	}
	err := k.receive(ops)
	if timed {
		n.StopTiming(err == nil)
	}
	if err != nil {
		return nil
	}
	return k
}
