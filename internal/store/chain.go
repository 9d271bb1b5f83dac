package store

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// Chain is one chain's log and committed state. Its methods may be called at
// the same time, except that Append and Apply must pause for Install and Drop.
type Chain struct {
	store *Store
	id    view.ChainID

	last    atomic.Uint64 // the Seq at which the log on disk ends
	applied atomic.Uint64 // the Seq up to which Read shows the log

	replacing sync.Mutex // held through Install and Drop
	holds     holds

	// timedFloor is a row below which SpaceTimed is empty, so that Forget need
	// not walk over what it deleted before. It belongs to the applier.
	timedFloor []byte
}

// Append logs entries, and has Events.Synced called with the ticket once they
// are on disk. The first replaces any entry with its Seq, and all after that.
// Append keeps the entries' Effects, and never blocks.
func (c *Chain) Append(entries []kv.Entry, ticket uint64) {
	c.store.backlog.Add(sizeOf(entries))
	c.store.log.queue.push(func(jobs []logJob) []logJob {
		for _, e := range entries {
			jobs = append(jobs, logJob{chain: c, entry: e})
		}
		return append(jobs, logJob{chain: c, ticket: ticket})
	})
}

// Apply makes entries part of what Read shows, and has Events.Applied called.
// They must be committed, synced, and the next in order. Apply never blocks.
func (c *Chain) Apply(entries []kv.Entry) {
	c.store.backlog.Add(sizeOf(entries))
	c.store.applier.queue.push(func(jobs []applyJob) []applyJob {
		for _, e := range entries {
			jobs = append(jobs, applyJob{chain: c, entry: e})
		}
		return jobs
	})
}

func sizeOf(entries []kv.Entry) (size int64) {
	for _, e := range entries {
		size += int64(e.Size())
	}
	return size
}

// Recover returns what the disk holds: the position that Read shows, and the
// entries after it, which may or may not be committed. Call it while the chain is at rest.
func (c *Chain) Recover() (applied view.Position, unapplied []kv.Entry) {
	applied, unapplied, err := c.recover()
	c.store.check(err)
	return applied, unapplied
}

func (c *Chain) recover() (applied view.Position, unapplied []kv.Entry, err error) {
	if applied, err = c.appliedIn(c.store.db); err != nil {
		return applied, nil, err
	}
	if unapplied, err = c.readLog(applied.Seq+1, math.MaxUint64-1, math.MaxInt); err != nil {
		return applied, nil, err
	}
	at := applied
	for _, e := range unapplied {
		if e.Prev() != at {
			return applied, nil, damaged("chain %d: entry %v does not follow %v", c.id, e.Position, at)
		}
		at = e.Position
	}
	return applied, unapplied, nil
}

// Entries returns applied entries in a row, starting at from: as many as fit
// in maxBytes, but at least one. It returns nil if the log does not have from.
func (c *Chain) Entries(from view.Seq, maxBytes int) []kv.Entry {
	entries, err := c.readLog(from, view.Seq(c.applied.Load()), maxBytes)
	c.store.check(err)
	if len(entries) == 0 || entries[0].Seq != from {
		return nil
	}
	return entries
}

func (c *Chain) appliedIn(r pebble.Reader) (view.Position, error) {
	value, closer, err := r.Get(prefix(c.id, tagApplied))
	if errors.Is(err, pebble.ErrNotFound) {
		return view.Position{}, nil
	} else if err != nil {
		return view.Position{}, err
	}
	defer closer.Close()
	return parsePosition(value), nil
}

// loadChains finds and checks every chain on the disk. All that it finds is
// durable, since Pebble flushes what it replays from its own log before it opens.
func (s *Store) loadChains() error {
	it, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer it.Close()
	for found := it.First(); found; {
		c := s.Chain(view.ChainID(it.Key()[0])<<8 | view.ChainID(it.Key()[1]))
		applied, unapplied, err := c.recover()
		if err != nil {
			return err
		}
		c.applied.Store(uint64(applied.Seq))
		c.last.Store(uint64(applied.Seq) + uint64(len(unapplied)))
		found = it.SeekGE(prefix(c.id, tagEnd))
	}
	return it.Error()
}
