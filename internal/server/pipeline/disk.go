package pipeline

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// pieceMakers are few, since a piece may be mostly work for a core, which the rest of the node needs too.
	pieceMakers = 4
	// scriptMakers are as many of them as one user's scripts may have. A script may keep one busy for 0.2 s.
	scriptMakers = pieceMakers - 1
	// A fetch in the event loop counts as workPerFetch (see limits.work), and a batch ends after mostFetches.
	workPerFetch, mostFetches = 8, 4
)

// diskPool runs the reads that memory cannot serve, fetches the keys of writes, and makes large replies, whole or in pieces.
// So the event loop never waits for the disk, and a pipeline's misses overlap.
// The budget bounds its queues.
type diskPool struct {
	// Reads of keys that are not in memory have readers of their own. So a crowd of idle players who return
	// holds up neither writes, nor the large values of the players who are in memory, nor their rare misses.
	forMisses, forOthers *readers
	crowd                crowd

	pieces      chan *call
	movedAt     atomic.Int64 // the uptime at which a read last ended
	promptness  promptness
	mates       sync.Map // a *promptness for each node's name
	scriptTurns sync.Map // a *wait.Semaphore of scriptMakers for each user's name

	running sync.WaitGroup
	close   func()
}

func newDiskPool(node *backend.Node, store Store) *diskPool {
	d := &diskPool{pieces: make(chan *call, 1<<15)}
	for range pieceMakers {
		d.running.Go(func() {
			for c := range d.pieces {
				c.readPiece()
				c.pieces.scriptTurn.Release()
				c.Done(nil)
			}
		})
	}
	options := readerOptions{now: node.Uptime, work: func(c *call) { d.read(c, node) }, done: func(c *call) { c.Done(nil) }}
	var made atomic.Bool // The store is reading already.
	if store != nil {
		options.waiting = store.WatchDiskWaits(func() {
			if made.Load() {
				d.forOthers.noteWait()
				d.forMisses.noteWait()
			}
		})
	}
	d.forOthers = newReaders(options)
	options.givesWay = true
	d.forMisses = newReaders(options)
	made.Store(true)
	d.close = sync.OnceFunc(func() {
		d.forMisses.close()
		d.forOthers.close()
		close(d.pieces)
		d.running.Wait()
	})
	return d
}

// read is a disk reader's job.
func (d *diskPool) read(c *call, node *backend.Node) {
	began := node.Uptime()
	d.promptness.begin(began)
	if c.reading {
		c.readDisk()
	} else {
		backend.Fetch(c.replica, &c.request, c.reply)
	}
	now := node.Uptime()
	d.promptness.end(now, now-began)
	d.movedAt.Store(int64(now))
}

func (d *diskPool) mate(node string) *promptness {
	mate, known := d.mates.Load(node)
	if !known {
		mate, _ = d.mates.LoadOrStore(node, new(promptness))
	}
	return mate.(*promptness)
}

// roomForPiece is makeRoom for a piece of a local read. One that is to run a script first takes a turn among
// its user's scripts, so that those wait in neither the queue for memory nor that for the piece makers.
// It keeps its turn only while it waits for memory, and never while it waits for its client or another node.
func (p *Pipeline) roomForPiece(c *call) bool {
	memory := p.shared.Budget.Replies
	if c.pieces.stream != nil || !c.request.HasScript() {
		return !p.pausing(c.lane) && p.makeRoom(c, memory)
	}
	turns, _ := p.shared.disk.scriptTurns.LoadOrStore(c.request.User().Name(), wait.NewSemaphore(scriptMakers))
	if p.pausing(c.lane) || !p.placeReply(c) {
		c.pieces.scriptTurn.Release()
	} else if p.claim(c, &c.pieces.scriptTurn, turns.(*wait.Semaphore), 1) {
		return p.claim(c, &c.claim, memory, c.room)
	}
	c.claim.Release()
	return false
}

// fetchAtOnce brings the keys of a read that has missed into memory, if the page cache has their blocks.
// That spares a login the way to a disk reader and back, and a place in a lane for each of its reads.
func (p *Pipeline) fetchAtOnce(replica backend.Replica, id view.ChainID, keys [][]byte, number uint64) bool {
	d := p.shared.disk
	if p.misses.triedUpTo > number || p.mayPassNewcomer(id) {
		return false
	}
	p.misses.triedUpTo = number + 1
	if takes, _ := d.promptness.expected(p.now); takes > slowRead {
		return false
	}
	if !p.misses.seldom(number) && !d.crowd.takeTurn(p.now) {
		return false
	}
	p.work += workPerFetch
	began := p.node.Uptime()
	fetched := replica.FetchAtOnce(keys)
	now := p.node.Uptime()
	if now-began > slowRead { // An older Linux may wait after all. A quick try says nothing of the disk, which may have hung.
		d.promptness.begin(began)
		d.promptness.end(now, now-began)
	}
	if !fetched {
		return false
	}
	p.conn.Counters.FromDisk.Add(1)
	p.misses.note(number)
	return true
}

func (p *Pipeline) sendToDisk(c *call) {
	c.atDisk = true
	p.resume(c)
	if c.reading && c.read.step == readDisk {
		p.conn.Counters.FromDisk.Add(1)
	}
	switch d := p.shared.disk; {
	case c.reading && c.read.step != readDisk:
		d.pieces <- c
	case c.reading && !c.replica.Holds(c.Keys()):
		readers := d.forMisses
		if p.misses.seldom(p.number) {
			readers = d.forOthers
		}
		p.misses.note(p.number)
		readers.add(c, c == p.front, p.now)
	default:
		d.forOthers.add(c, c == p.front, p.now)
	}
}
