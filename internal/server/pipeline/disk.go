package pipeline

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/server/backend"
)

const (
	// diskReaders is about as many reads as a disk serves at once.
	diskReaders = 32
	// diskBacklog has room for as many reads as all connections may have here together, nearly always.
	diskBacklog = 1 << 16
)

// DiskReaders run the reads that memory cannot serve, so that the event loop never waits for
// the disk, and a pipeline's misses overlap.
type DiskReaders struct {
	node    *backend.Node
	calls   chan *call
	running sync.WaitGroup
	close   func()
}

func newDiskReaders(node *backend.Node) *DiskReaders {
	d := &DiskReaders{node: node, calls: make(chan *call, diskBacklog)}
	for range diskReaders {
		d.running.Go(d.run)
	}
	d.close = sync.OnceFunc(func() {
		close(d.calls)
		d.running.Wait()
	})
	return d
}

func (p *Pipeline) readAtDisk(c *call) {
	d := p.shared.Disk
	c.lane.setStage(c, inFlight)
	c.atDisk = true
	p.atDisk++
	d.calls <- c
}

// run gives a call back without a reply if that is large or cannot be kept, or if the lease
// has gone. The pipeline then runs it as a large read, which deals with all three.
func (d *DiskReaders) run() {
	for c := range d.calls {
		if d.node.Uptime() >= c.arrived+backend.AnswerWithin {
			c.Done(backend.ErrReadLate)
			continue
		}
		if reply, ok := c.readDisk(smallReply); ok && c.mayKeep(reply) {
			c.keep(reply)
		} else if c.mendedBy == 0 {
			c.source = large
		}
		c.Done(nil)
	}
}
