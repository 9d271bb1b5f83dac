package pipeline

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/server/backend"
)

const (
	// diskReaders is about as many reads as a disk serves at once.
	diskReaders = 32
	// pieceMakers are few, since a piece may be mostly work for a core, which the rest of the node needs too.
	pieceMakers = 4
)

// DiskReaders run the reads that memory cannot serve, and make large replies, whole or in pieces.
// So the event loop never waits for the disk, and a pipeline's misses overlap.
type DiskReaders struct {
	// A read that its client is waiting for does not queue behind those of deep pipelines.
	// The budget bounds the queues long before they are full.
	awaited, ahead, pieces chan *call
	movedAt                atomic.Int64 // the uptime at which a read last ended

	running sync.WaitGroup
	close   func()
}

func newDiskReaders(node *backend.Node) *DiskReaders {
	d := &DiskReaders{awaited: make(chan *call, 1<<15), ahead: make(chan *call, 1<<15), pieces: make(chan *call, 1<<15)}
	for range pieceMakers {
		d.running.Go(func() {
			for c := range d.pieces {
				if c.step == readWhole {
					c.readWhole()
				} else {
					c.readPiece()
				}
				c.Done(nil)
			}
		})
	}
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
		close(d.pieces)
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
	if c.step == readDisk {
		p.conn.Counters.FromDisk.Add(1)
	}
	switch d := p.shared.Disk; {
	case c.step != readDisk:
		d.pieces <- c
	case c == p.first:
		d.awaited <- c
	default:
		d.ahead <- c
	}
}
