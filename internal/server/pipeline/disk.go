package pipeline

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/server/backend"
)

// diskReaders is about as many reads as a disk serves at once.
const diskReaders = 32

// DiskReaders run the reads that memory cannot serve, and make the pieces of large replies.
// So the event loop never waits for the disk, and a pipeline's misses overlap.
type DiskReaders struct {
	// A read that its client is waiting for does not queue behind those of deep pipelines.
	// The budget bounds both queues long before they are full.
	awaited, ahead chan *call
	movedAt        atomic.Int64 // the uptime at which a read last ended

	running sync.WaitGroup
	close   func()
}

func newDiskReaders(node *backend.Node) *DiskReaders {
	d := &DiskReaders{awaited: make(chan *call, 1<<15), ahead: make(chan *call, 1<<15)}
	for range diskReaders {
		d.running.Go(func() {
			for c := d.next(); c != nil; c = d.next() {
				c.readDisk()
				d.movedAt.Store(int64(node.Uptime()))
				c.Done(nil)
			}
		})
	}
	d.close = sync.OnceFunc(func() {
		close(d.awaited)
		d.running.Wait()
	})
	return d
}

func (d *DiskReaders) next() (c *call) {
	select {
	case c = <-d.awaited:
	case c = <-d.ahead:
	}
	return c
}

func (p *Pipeline) readAtDisk(c *call) {
	c.atDisk = true
	p.start(c)
	if c == p.first {
		p.shared.Disk.awaited <- c
	} else {
		p.shared.Disk.ahead <- c
	}
}
