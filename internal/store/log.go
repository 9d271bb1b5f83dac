package store

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// logJob is an entry to log or, if that is zero, the end of an Append.
type logJob struct {
	chain  *Chain
	entry  kv.Entry
	ticket uint64
}

// trimsPerLog is how many steps the oldest entries take to leave the log.
const trimsPerLog = 4

// logWriter commits all the Appends that gathered during one sync with the next.
type logWriter struct {
	store *Store
	queue *queue[logJob]
	timer syncTimer

	tickets   map[*Chain]uint64
	sinceTrim int64

	mu sync.Mutex
	// marks holds each chain's applied Seq at the last few trims, oldest first.
	marks map[*Chain][]view.Seq
}

func newLogWriter(s *Store) *logWriter {
	return &logWriter{store: s, queue: newQueue[logJob](), tickets: map[*Chain]uint64{}, marks: map[*Chain][]view.Seq{}}
}

func (w *logWriter) write(jobs []logJob) {
	s := w.store
	batch := s.db.NewBatch()
	var size int64
	for _, job := range jobs {
		if job.entry.Seq == 0 {
			w.tickets[job.chain] = job.ticket
			continue
		}
		s.check(job.chain.logEntry(batch, job.entry))
		size += int64(job.entry.Size())
	}
	w.timer.start()
	s.check(batch.Commit(pebble.Sync))
	w.timer.stop()
	batch.Close()

	s.backlog.Add(-size)
	for c, ticket := range w.tickets {
		s.opts.Events.Synced(c.id, ticket)
	}
	clear(w.tickets)
	if w.sinceTrim += size; w.sinceTrim >= s.opts.LogBytes/trimsPerLog {
		w.sinceTrim = 0
		s.check(w.trim())
	}
}

func (c *Chain) logEntry(batch *pebble.Batch, e kv.Entry) error {
	var buf [prefixLen + 8]byte
	key := appendLogKey(buf[:0], c.id, e.Seq)
	if last := view.Seq(c.last.Swap(uint64(e.Seq))); last > e.Seq {
		if err := batch.DeleteRange(key, prefix(c.id, tagLog+1), nil); err != nil {
			return err
		}
	}
	op := batch.SetDeferred(len(key), 16+len(e.Effects))
	copy(op.Key, key)
	binary.BigEndian.PutUint64(op.Value, uint64(e.View))
	binary.BigEndian.PutUint64(op.Value[8:], uint64(e.PrevView))
	copy(op.Value[16:], e.Effects)
	return op.Finish()
}

// trim deletes the entries that were applied LogBytes ago.
func (w *logWriter) trim() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.store.db.NewBatch()
	defer batch.Close()
	for _, c := range w.store.allChains() {
		marks := append(w.marks[c], view.Seq(c.applied.Load()))
		var upTo view.Seq
		for len(marks) > trimsPerLog && (!c.holds.need(marks[0]) || len(marks) > heldLogFactor*trimsPerLog) {
			upTo, marks = marks[0], marks[1:]
		}
		w.marks[c] = marks
		if upTo > 0 {
			if err := batch.DeleteRange(prefix(c.id, tagLog), appendLogKey(nil, c.id, upTo+1), nil); err != nil {
				return err
			}
		}
	}
	return batch.Commit(pebble.NoSync)
}

// forget keeps the marks of a log that is being replaced from trimming the new one.
func (w *logWriter) forget(c *Chain) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.marks, c)
}

// readLog returns the entries in [from, to] that the log has, within maxBytes but at least one.
func (c *Chain) readLog(from, to view.Seq, maxBytes int) ([]kv.Entry, error) {
	if from > to {
		return nil, nil
	}
	it, err := c.store.db.NewIter(&pebble.IterOptions{
		LowerBound: appendLogKey(nil, c.id, from),
		UpperBound: appendLogKey(nil, c.id, to+1),
	})
	if err != nil {
		return nil, err
	}
	var entries []kv.Entry
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			break // Close returns it
		}
		e := kv.Entry{PrevView: view.Number(binary.BigEndian.Uint64(value[8:])), Effects: bytes.Clone(value[16:])}
		e.View, e.Seq = view.Number(binary.BigEndian.Uint64(value)), view.Seq(binary.BigEndian.Uint64(it.Key()[prefixLen:]))
		if maxBytes -= e.Size(); maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, it.Close()
}
