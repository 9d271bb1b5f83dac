package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/cpu"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// Chain is one chain's log and committed state. Its methods may be called at
// the same time, except that Append and Apply must pause for Install and Drop.
type Chain struct {
	store      *Store
	id         view.ChainID
	generation atomic.Uint64    // see record
	_          cpu.CacheLinePad // Every read looks at the above, and every write changes the rest.

	log     logIndex
	applied atomic.Uint64 // the Seq up to which Read shows the log

	replacing sync.Mutex // held through Install and Drop
	holds     holds

	edits   []edit // Apply's scratch
	pauses  pauses
	pending pending
	waiting atomic.Bool // whether it is in spiller.waiting

	// No key of SpaceTimed has a timedRank above timedCeiling, or a row below
	// timedFloor. The one spares most lookups a trip to Pebble, and the other
	// spares Forget a walk over what it deleted before.
	timedCeiling atomic.Uint64
	timedFloor   []byte // under pending.spilling
}

func (c *Chain) owner() owner { return owner(c.generation.Load()<<16 | uint64(c.id)) }

// startAt makes the chain continue from the rows that Pebble has, with an empty log.
func (c *Chain) startAt(at checkpoint) error {
	it, err := c.store.db.NewIter(&pebble.IterOptions{
		LowerBound: spaceStart(c.id, kv.SpaceTimed),
		UpperBound: spaceStart(c.id, kv.SpaceTimed+1),
	})
	if err != nil {
		return err
	}
	var ceiling uint64
	if it.Last() {
		key, _ := splitRow(nil, it.Key())
		ceiling = timedRank(key)
	}
	c.timedCeiling.Store(ceiling)
	c.timedFloor = nil
	c.log.reset(at)
	c.generation.Store(at.generation)
	c.applied.Store(uint64(at.Seq))
	return it.Close()
}

// Append logs entries, and has Events.Synced called with the ticket once they
// are on disk. The first replaces any entry with its Seq, and all after that.
// Append keeps the entries' Effects, and never blocks.
func (c *Chain) Append(entries []kv.Entry, ticket uint64) {
	c.store.backlog.Add(int64(kv.SizeOf(entries)))
	c.store.log.queue.push(func(jobs []logJob) []logJob {
		for _, e := range entries {
			jobs = append(jobs, logJob{chain: c, entry: e, generation: c.generation.Load()})
		}
		return append(jobs, logJob{chain: c, ticket: ticket})
	})
}

// Applied returns the last entry that Read shows.
func (c *Chain) Applied() view.Seq { return view.Seq(c.applied.Load()) }

// Entries returns applied entries in a row, starting at from: as many as fit
// in maxBytes, but at least one. It returns nil if the log does not have from.
func (c *Chain) Entries(from view.Seq, maxBytes int) []kv.Entry {
	entries, err := c.readLog(from, c.Applied(), maxBytes)
	c.store.check(err)
	return entries
}
