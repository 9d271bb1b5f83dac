package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/pace"
)

// sealDelay is how soon an empty frame follows the last one of a burst. Until
// then, damage to that one would pass for a write that a crash cut short.
const sealDelay = time.Second

// At busyRate entries a second, the log rests for syncRest between syncs.
const (
	busyRate = 24000
	syncRest = 2500 * time.Microsecond
)

// logJob is an entry to log; or with none, the end of an Append; or with no chain either, a call to seal.
type logJob struct {
	chain      *Chain
	entry      kv.Entry
	ticket     uint64
	generation uint64
}

// logWriter commits all the Appends that gathered during one sync with the next.
// Its fields, but for queue and timer, belong to its goroutine.
type logWriter struct {
	store *Store
	queue *queue[logJob]
	timer syncTimer
	load  pace.Meter

	full     []segment // oldest first
	current  *openSegment
	spare    chan *openSegment     // the next, which is prepared in the background
	retiring chan retirement       // nil unless segments are about to be retired
	flushed  map[*Chain]checkpoint // as of the last retirement

	frame   frame
	chains  []*Chain // of frame.records
	buffer  []byte
	tickets map[*Chain]uint64

	unsealed, sealDue bool
}

func newLogWriter(s *Store) *logWriter {
	return &logWriter{store: s, queue: newQueue[logJob](), spare: make(chan *openSegment, 1), tickets: map[*Chain]uint64{}}
}

func (w *logWriter) write(jobs []logJob) {
	s := w.store
	w.timer.start()
	if w.current.used >= w.current.size {
		s.check(w.rotate())
	} else if len(w.retiring) > 0 {
		s.check(w.finishRetiring())
	}
	var size int64
	seal := false
	for _, job := range jobs {
		switch {
		case job.chain == nil:
			seal, w.sealDue = true, false
		case job.entry.Seq == 0:
			w.tickets[job.chain] = job.ticket
		default:
			w.add(job.chain, job.generation, job.entry)
			size += int64(job.entry.Size())
		}
	}
	entries := len(w.frame.records)
	if entries > 0 || seal {
		s.check(w.commit())
	}
	w.timer.stop()

	s.backlog.Add(-size)
	for c, ticket := range w.tickets {
		s.opts.Events.Synced(c.id, ticket)
	}
	clear(w.tickets)
	if w.unsealed && !w.sealDue {
		w.sealDue = true
		time.AfterFunc(sealDelay, func() { w.queue.push(func(jobs []logJob) []logJob { return append(jobs, logJob{}) }) })
	}
	time.Sleep(pace.Rest(w.load.Add(time.Now(), entries), busyRate, syncRest))
}

func (w *logWriter) add(c *Chain, generation uint64, e kv.Entry) {
	w.frame.records = append(w.frame.records, record{c.id, generation, c.Applied(), e})
	w.chains = append(w.chains, c)
}

// commit writes and syncs the frame. A segment grows if its last frame needs it to.
func (w *logWriter) commit() error {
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

	for i, c := range w.chains {
		if r := &w.frame.records[i]; !c.log.add(r, w.frame.places[i]) {
			panic(fmt.Sprintf("store: chain %d appends entry %d after a gap", c.id, r.entry.Seq))
		}
	}
	w.unsealed = len(w.chains) > 0
	clear(w.frame.records)
	w.frame.records, w.chains = w.frame.records[:0], w.chains[:0]
	return nil
}

func (w *logWriter) close() (err error) {
	w.queue.close()
	if err := w.finishRetiring(); err != nil {
		return err
	}
	if w.unsealed {
		err = w.commit()
	}
	return errors.Join(err, w.current.file.Close(), (<-w.spare).file.Close())
}
