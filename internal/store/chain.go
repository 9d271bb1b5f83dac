package store

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/feed"
	"github.com/tallow-arcade/picket/internal/store/wal"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Chain is one chain's log and committed state. Its methods may be called at
// the same time, except that Append and Apply must pause for Install and Drop.
// A Reading that overlaps those may show anything, and its caller must discard it (R1).
//
// The state is the tables, with the frozen changes over them, and the active changes over those.
// The cache has that same state of some keys, already put together.
type Chain struct {
	// The fields that a read needs come first, so that it waits for one line of memory.
	store    *Store
	id       view.ChainID
	midEntry atomic.Bool // set while some of an entry shows, and perhaps not all

	// complete says that every key with a record has been put in the cache. So one
	// that the cache calls absent does not exist, and no one need ask the disk.
	complete atomic.Bool
	warm     atomic.Bool
	// loadUrgency is set by SetUrgency.
	loadUrgency atomic.Int32

	// Those that applying an entry needs come next: see Ahead.
	log  *wal.Chain
	feed *feed.Chain

	// applying is held while an entry is applied, and by whoever must not see a part of one. It comes between
	// writing and mu. Changing applied takes both this and mu.
	applying sync.Mutex
	// fetchedUpTo is the last entry that an Ahead has taken.
	fetchedUpTo atomic.Uint64

	// mu guards the fields from here to active, those from frozen on, and every change to the chain's keys in the caches.
	// It is held only briefly, and never during I/O, since its callers may hold their replica's lock.
	mu      sync.Mutex
	applied view.Position
	digests []*digestRequest
	early   float64 // how far before its share of changes the next write-back starts
	active  changes // since the last write-back began

	valueBytes atomic.Int64 // in blob files: what the last sweep found, and all that has been put since

	beingMended atomic.Bool
	// strandedAside says that this run has written out a damaged copy of another history (C9).
	strandedAside atomic.Bool
	// sought has the holes and gaps that every holder has been asked for. What is left of them, none could fill.
	sought atomic.Pointer[engine.Loss]

	// keeping is held throughout KeepDisputed.
	keeping sync.Mutex

	sure view.Position // see Sure
	scar atomic.Pointer[lineage.Scar]

	// writing is held by whoever changes the chain's tables, or needs them to stand still. It comes before mu.
	writing    sync.Mutex
	checkpoint disk.Checkpoint
	// completeButForHoles says that the cache will be complete once the tables' holes are filled.
	completeButForHoles bool
	toLoad              *loadList // nil for all small keys

	// mu guards these too.
	frozen changes // those that the present write-back has not finished with
	// epoch counts the times that changes were frozen or left for the tables. What was
	// read from the tables fits together with the changes only within one epoch.
	epoch uint64
	// The tables have no key of kv.SpaceTimed above lastTimed, which spares most new request
	// IDs a lookup. Nor have they any below firstTimed, which spares Forget a walk over tombstones.
	firstTimed, lastTimed []byte
	idRefs                idRefs
	spare                 []byte // for a look at a roster
}

// Append logs entries, and has Events.Synced called with the ticket once they
// are on disk. The first replaces any entry with its Seq, and all after that.
// Append keeps the entries' Effects, and never blocks.
func (c *Chain) Append(entries []kv.Entry, ticket uint64) { c.log.Append(entries, ticket) }

// Appender is the part of a Chain that logs entries.
type Appender struct{ log *wal.Chain }

// Appender is for a caller that logs at a high rate, and would otherwise wait for the Chain's memory each time.
func (c *Chain) Appender() Appender { return Appender{c.log} }

// Append is Chain.Append.
func (a Appender) Append(entries []kv.Entry, ticket uint64) { a.log.Append(entries, ticket) }

// Prefetch asks for the memory that Append will need.
func (a Appender) Prefetch() { prefetch.Line(a.log) }

// Applied returns the last entry that Read shows.
func (c *Chain) Applied() view.Seq { return c.log.Applied() }

// Entries returns applied entries in a row, starting at from: as many as fit
// in maxBytes, but at least one. It stops before one that is damaged, and returns nil if the log does not have from.
func (c *Chain) Entries(from view.Seq, maxBytes int) []kv.Entry {
	entries, err := c.log.Read(from, c.Applied(), maxBytes)
	c.store.check(err)
	return entries
}

// Recover returns what the disk holds: the position that Read shows, and the
// entries after it, which may or may not be committed. Call it while the chain is at rest.
func (c *Chain) Recover() (applied view.Position, unapplied []kv.Entry) {
	c.mu.Lock()
	applied = c.applied
	c.mu.Unlock()
	unapplied, err := c.log.After(applied, math.MaxUint64, math.MaxInt)
	c.store.check(err)
	if last := applied.Seq + view.Seq(len(unapplied)); last < c.log.Tip().Seq {
		c.store.check(fmt.Errorf("entry %d of chain %d has gone bad since the log was opened; the next start mends it", last+1, c.id))
	}
	return applied, unapplied
}

// startAt makes the chain continue from what the tables have, with nothing in memory. The caller holds writing.
func (c *Chain) startAt(at disk.Checkpoint) {
	tables := c.store.engine.Read(c.id)
	lastTimed := tables.LastTimed()
	tables.Close()

	c.applying.Lock()
	defer c.applying.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.checkpoint, c.applied = at, at.Position
	c.firstTimed, c.lastTimed = nil, lastTimed
	c.idRefs = idRefs{}
	c.fetchedUpTo.Store(0)
	c.epoch++
}

// replayStepBytes of a chain's log are read at a time.
const replayStepBytes = 1 << 20

// replay applies again the entries that are known to have been applied. Their changes stay in
// memory if they fit: once Warm has loaded their keys, they can be written back without a read.
func (c *Chain) replay(flushed disk.Checkpoint) error {
	c.writing.Lock()
	c.startAt(flushed)
	c.writing.Unlock()
	if c.loadScar(); c.Lacking() {
		c.sure = c.damagedCopy(flushed).Sure()
		return nil
	}
	for c.applied.Seq < c.log.Applied() {
		entries, err := c.log.After(c.applied, c.log.Applied(), replayStepBytes)
		if err != nil {
			return err
		} else if len(entries) == 0 {
			return fmt.Errorf("the log of chain %d went bad while it was being opened; the next start mends it", c.id)
		}
		c.applyLogged(entries, flushed)
		// The log can be read faster than these are written, and a gigabyte of it would wait in memory.
		c.store.blobs.Flush()
		c.store.feed.Flush()
	}
	return nil
}

// applyLogged applies those of the entries after a checkpoint that the log knows to have been applied.
func (c *Chain) applyLogged(entries []kv.Entry, flushed disk.Checkpoint) {
	c.writing.Lock()
	defer c.writing.Unlock()
	s := new(scratch)
	for _, e := range entries {
		if e.Seq > c.log.Applied() {
			break
		}
		// The tables have some effects up to flushed.Committed, so no earlier checkpoint would be true.
		if c.apply(e, s); c.mustWriteBackCold() && e.Seq >= flushed.Committed {
			c.writeBackLocked()
		}
	}
}
