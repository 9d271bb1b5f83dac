package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// maxBatchBytes ends a batch at the next entry, so that a backlog shows progress.
	maxBatchBytes = 1 << 20
	// maxPointDeletes is the most rows that are deleted one by one. A range
	// tombstone costs the same for any number, but slows every read of its memtable.
	maxPointDeletes = 256
)

// applyJob is an entry to apply, or a request to pause at one.
type applyJob struct {
	chain *Chain
	entry kv.Entry
	pause *pause
}

// applier turns committed entries into rows.
type applier struct {
	store *Store
	queue *queue[applyJob]

	batch   *pebble.Batch
	size    int64                    // of the entries in batch
	reached map[*Chain]view.Position // by the entries in batch
	pauses  []*pause
	row     []byte
}

func newApplier(s *Store) *applier {
	return &applier{store: s, queue: newQueue[applyJob](), batch: s.db.NewIndexedBatch(), reached: map[*Chain]view.Position{}}
}

func (a *applier) apply(jobs []applyJob) {
	for _, job := range jobs {
		if job.pause != nil {
			a.pauses = append(a.pauses, job.pause)
		} else {
			a.add(job.chain, job.entry)
			a.size += int64(job.entry.Size())
		}
		if a.batch.Len() >= maxBatchBytes || slices.ContainsFunc(a.pauses, a.due) {
			a.commit(a.store.opts.Events.Applied)
			a.pauses = slices.DeleteFunc(a.pauses, (*pause).tryTake)
		}
	}
	a.commit(a.store.opts.Events.Applied)
}

// seq is where the chain will stand after the batch.
func (a *applier) seq(c *Chain) view.Seq {
	if p, ok := a.reached[c]; ok {
		return p.Seq
	}
	return view.Seq(c.applied.Load())
}

func (a *applier) add(c *Chain, e kv.Entry) {
	if at := a.seq(c); e.Seq != at+1 {
		panic(fmt.Sprintf("store: chain %d applies entry %d after %d", c.id, e.Seq, at))
	}
	for op := range e.Effects.Ops() {
		a.store.check(a.addOp(c, op))
	}
	a.reached[c] = e.Position
}

func (a *applier) addOp(c *Chain, op kv.Op) error {
	switch op.Kind {
	case kv.Put:
		a.row = appendRow(a.row[:0], c.id, op.Key, op.Field)
		if op.Key[0] == kv.SpaceTimed && bytes.Compare(a.row, c.timedFloor) < 0 {
			c.timedFloor = bytes.Clone(a.row)
		}
		return a.batch.Set(a.row, op.Value, nil)
	case kv.Delete:
		a.row = appendRow(a.row[:0], c.id, op.Key, op.Field)
		return a.batch.Delete(a.row, nil)
	case kv.Clear:
		return a.deleteRows(appendRow(nil, c.id, op.Key, nil), appendKeyEnd(nil, c.id, op.Key))
	default:
		return a.forget(c, op.Key)
	}
}

func (a *applier) forget(c *Chain, below []byte) error {
	start, end := c.timedFloor, appendRow(nil, c.id, below, nil)
	if start == nil {
		start = append(prefix(c.id, tagRow), kv.SpaceTimed)
	}
	if below[0] > kv.SpaceTimed {
		end = append(prefix(c.id, tagRow), kv.SpaceTimed+1)
	}
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	c.timedFloor = end
	return a.deleteRows(start, end)
}

func (a *applier) deleteRows(start, end []byte) error {
	it, err := a.batch.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	var rows [][]byte
	for it.First(); it.Valid() && len(rows) <= maxPointDeletes; it.Next() {
		rows = append(rows, bytes.Clone(it.Key()))
	}
	if err := it.Close(); err != nil {
		return err
	}
	if len(rows) > maxPointDeletes {
		return a.batch.DeleteRange(start, end, nil)
	}
	for _, row := range rows {
		if err := a.batch.Delete(row, nil); err != nil {
			return err
		}
	}
	return nil
}

// commit shows the batch to readers, with the positions that it brings the chains to.
func (a *applier) commit(applied func(view.ChainID, view.Seq)) {
	if len(a.reached) == 0 {
		return
	}
	s := a.store
	for c, position := range a.reached {
		a.row = checkpoint{position, c.generation.Load()}.appendTo(appendPrefix(a.row[:0], c.id, tagCheckpoint))
		s.check(a.batch.Set(a.row[:prefixLen], a.row[prefixLen:], nil))
	}
	s.check(a.batch.Commit(pebble.NoSync))
	a.batch.Close()
	a.batch = s.db.NewIndexedBatch()

	s.backlog.Add(-a.size)
	for c, position := range a.reached {
		c.applied.Store(uint64(position.Seq))
		applied(c.id, position.Seq)
	}
	a.size = 0
	clear(a.reached)
}
