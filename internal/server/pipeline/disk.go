package pipeline

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// diskReaders is about as many reads as a disk serves at once.
	diskReaders = 32
	// pieceMakers are few, since a piece may be mostly work for a core, which the rest of the node needs too.
	pieceMakers = 4
	// scriptMakers are as many of them as one user's scripts may have. A script may keep one busy for 0.2 s.
	scriptMakers = pieceMakers - 1
)

// diskPool runs the reads that memory cannot serve, fetches the keys of writes, and makes large replies, whole or in pieces.
// So the event loop never waits for the disk, and a pipeline's misses overlap.
type diskPool struct {
	// A read that its client is waiting for does not queue behind those of deep pipelines.
	// The budget bounds the queues long before they are full.
	awaited, ahead, pieces chan *call
	movedAt                atomic.Int64 // the uptime at which a read last ended
	scriptTurns            sync.Map     // a *wait.Semaphore of scriptMakers for each user's name

	running sync.WaitGroup
	close   func()
}

func newDiskPool(node *backend.Node) *diskPool {
	d := &diskPool{awaited: make(chan *call, 1<<15), ahead: make(chan *call, 1<<15), pieces: make(chan *call, 1<<15)}
	for range pieceMakers {
		d.running.Go(func() {
			for c := range d.pieces {
				c.readPiece()
				c.scriptTurn.Release()
				c.Done(nil)
			}
		})
	}
	for range diskReaders {
		d.running.Go(func() {
			for c := d.next(); c != nil; c = d.next() {
				if c.reading {
					c.readDisk()
				} else {
					backend.Fetch(c.replica, &c.request, c.reply)
				}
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

func (d *diskPool) next() (c *call) {
	select {
	case c = <-d.awaited:
	case c = <-d.ahead:
	}
	return c
}

// roomForPiece is makeRoom for a piece of a local read. One that is to run a script first takes a turn among
// its user's scripts, so that those wait in neither the queue for memory nor that for the piece makers.
// It keeps its turn only while it waits for memory, and never while it waits for its client or another node.
func (p *Pipeline) roomForPiece(c *call) bool {
	memory := p.shared.Budget.Replies
	if c.stream != nil || !c.request.HasScript() {
		return !p.pausing(c.lane) && p.makeRoom(c, memory)
	}
	turns, _ := p.shared.disk.scriptTurns.LoadOrStore(c.request.User().Name(), wait.NewSemaphore(scriptMakers))
	if p.pausing(c.lane) || !p.placeReply(c) {
		c.scriptTurn.Release()
	} else if p.claim(c, &c.scriptTurn, turns.(*wait.Semaphore), 1) {
		return p.claim(c, &c.claim, memory, c.room)
	}
	c.claim.Release()
	return false
}

func (p *Pipeline) sendToDisk(c *call) {
	c.atDisk = true
	p.resume(c)
	if c.reading && c.step == readDisk {
		p.conn.Counters.FromDisk.Add(1)
	}
	switch d := p.shared.disk; {
	case c.reading && c.step != readDisk:
		d.pieces <- c
	case c == p.front:
		d.awaited <- c
	default:
		d.ahead <- c
	}
}
