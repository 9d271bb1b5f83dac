package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// sealDelay is how soon an empty frame follows the last one of a burst. Until
// then, only the note in synced.go tells damage to that one from a write that a power cut tore.
// One follows an apply as soon, and until then nothing on disk shows that the entry has committed.
const sealDelay = time.Second

// job is an entry to log; or with none, an empty Append; or with no chain either, a call to seal or to rotate.
type job struct {
	chain      *Chain
	entry      kv.Entry
	ticket     uint64
	generation uint64
	endAt      *tip // if set, the job is only to cut the chain's log back
	rotate     bool
}

// writer commits all the Appends that gathered during one sync with the next.
// Its fields, but for the first few, belong to its goroutine.
type writer struct {
	log   *Log
	queue *queue[job]
	timer syncTimer
	// oldestFull is the number of the oldest full segment, or 0.
	oldestFull, currentNumber atomic.Uint32
	fullBytes                 atomic.Int64 // of the full segments
	logged                    atomic.Int64 // the bytes of the frames since the last spare was ready
	// The segments up to these are not to be recycled, and not to be kept for anyone: see purge.go.
	unrecycled, purged atomic.Uint32
	// cut says that a purge is under way, so that no file is taken from the store, or shared with it.
	cut  atomic.Bool
	free freeFiles
	// gone is the last segment whose file has been removed or recycled.
	gone atomic.Uint32
	// sealDue says that a call to seal is on its way.
	sealDue atomic.Bool

	full        []segment // oldest first
	current     *openSegment
	spare       chan *openSegment
	spareBegan  time.Time
	needSpare   func()
	removed     chan struct{} // closed once the retired segments' files are gone; whoever has or makes the spare owns it
	checkpoints checkpoints

	frame  frame
	chains []*Chain // of frame.records
	tipped []*Chain // whose tips the next frame has
	buffer []byte
	untold []*Chain // of their tickets
	synced syncedNote

	unsealed bool
}

func (w *writer) write(jobs []job) {
	l := w.log
	w.timer.start()
	if w.rotationDue() || slices.ContainsFunc(jobs, func(j job) bool { return j.rotate }) {
		if w.current.used == 0 { // A segment with no frame, before one that has any, would pass for damage.
			l.opts.Check(w.commit())
		}
		l.opts.Check(w.rotate())
		w.noteOldestFull()
		w.synced.current = false
	}
	var size int64
	seal := false
	for i := range jobs {
		if i+jobsAhead < len(jobs) {
			jobs[i+jobsAhead].prefetch()
		}
		switch job := &jobs[i]; {
		case job.rotate:
		case job.chain == nil:
			seal = true
		case job.endAt != nil:
			job.chain.index.endAt(*job.endAt, w.current.segmentID)
			w.synced.current = false
		case job.entry.Seq == 0:
			w.noteTicket(job)
		default:
			w.noteTicket(job)
			w.add(job.chain, job.generation, job.entry)
			size += int64(job.entry.Size())
		}
	}
	entries := len(w.frame.records)
	if seal {
		w.seal()
	}
	if entries > 0 || seal {
		l.opts.Check(w.commit())
	}
	if entries > 0 {
		w.timer.lap()
		l.opts.Check(w.noteSynced())
	}
	w.timer.stop() // after every write, since a disk that hangs may do so in any
	if entries > 0 {
		l.opts.Wrote(int(size), w.timer.lag())
	}
	if w.current.used >= w.current.size {
		w.needSpare()
	}

	l.backlog.Add(-size)
	for _, c := range w.untold {
		c.untold = false
		l.opts.Synced(c.id, c.ticket)
	}
	w.untold = w.untold[:0]
	if w.unsealed {
		w.sealSoon()
	}
	if l.opts.AfterSync != nil {
		l.opts.AfterSync(entries)
	}
}

// jobsAhead is how far ahead the writer asks for a job's memory, which another core has most likely written.
const jobsAhead = 8

func (j *job) prefetch() {
	prefetch.Value(j.chain)
	prefetch.Bytes(j.entry.Effects[:min(len(j.entry.Effects), 512)])
}

func (w *writer) noteTicket(j *job) {
	c := j.chain
	c.ticket = j.ticket
	if !c.untold {
		c.untold, w.untold = true, append(w.untold, c)
	}
}

// sealSoon may be called from any goroutine.
func (w *writer) sealSoon() {
	if !w.sealDue.Load() && !w.sealDue.Swap(true) {
		time.AfterFunc(sealDelay, func() { w.queue.push(func(jobs []job) []job { return append(jobs, job{}) }) })
	}
}

// seal has the next frame say where every chain's log ends, and how far it is applied.
func (w *writer) seal() {
	w.sealDue.Store(false) // first, so that an apply which the marks miss asks for another
	chains := w.log.allChains()
	w.addTips(chains)
	for _, c := range chains {
		if m := c.mark(); m.applied > 0 {
			w.frame.marks = append(w.frame.marks, m)
		}
	}
}

func (w *writer) add(c *Chain, generation uint64, e kv.Entry) {
	w.frame.records = append(w.frame.records, record{chain: c.id, generation: generation, applied: c.Applied(), entry: e})
	w.chains = append(w.chains, c)
}

// addTips has the next frame say where these chains' logs end before it.
func (w *writer) addTips(chains []*Chain) {
	for _, c := range chains {
		if c.tippedIn <= w.frame.number {
			c.tippedIn, w.tipped = w.frame.number+1, append(w.tipped, c)
		}
	}
}

// commit writes and syncs the frame. A segment grows if its last frame needs it to.
func (w *writer) commit() error {
	w.frame.tips = w.frame.tips[:0]
	for _, c := range w.tipped {
		w.frame.tips = append(w.frame.tips, c.tip())
	}
	w.tipped = w.tipped[:0]
	size := roundToPage(w.frame.size())
	if len(w.buffer) < size || len(w.buffer) > max(4*size, 4<<20) {
		w.buffer = alignedBuffer(2 * size)
	}
	w.frame.number++
	w.frame.encode(w.buffer[:size], w.current.segmentID, w.current.used)
	if err := writeAndSync(w.current.file, w.buffer[:size], w.current.used); err != nil {
		return err
	}
	w.current.used += size
	w.logged.Add(int64(size))
	w.frame.marks = w.frame.marks[:0]

	for _, c := range w.chains { // The goroutine may have woken on another core.
		prefetch.Value(c)
	}
	for _, c := range w.chains {
		c.index.prefetchEnd()
	}
	for i, c := range w.chains {
		r := &w.frame.records[i]
		if r.afterGap {
			c.index.endAt(r.before(), w.current.segmentID)
		}
		if !c.index.add(r, w.frame.places[i]) {
			panic(fmt.Sprintf("wal: chain %d appends entry %d after a gap", c.id, r.entry.Seq))
		}
	}
	w.addTips(w.chains)
	w.unsealed = len(w.chains) > 0
	w.frame.records, w.chains = reuse(w.frame.records), reuse(w.chains)
	return nil
}

func (w *writer) close() (err error) {
	w.queue.close()
	if w.unsealed || w.sealDue.Load() {
		w.seal()
		err = w.commit()
	}
	err = errors.Join(err, w.synced.close(), w.current.file.Close(), w.takeSpare().file.Close())
	w.checkpoints.finish()
	<-w.removed
	return err
}
