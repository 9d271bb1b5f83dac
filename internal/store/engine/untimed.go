package engine

import (
	"bytes"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A request ID that is no UUIDv7 is never forgotten, and may lie anywhere among the others. To learn from Pebble that one
// is new takes a disk reader, and a look at every level. So a chain that gets many has a filter of them all in memory.
//
// A filter has every such key that the tables have outside of holes. It is put in place before the tables are read for it,
// and each Batch adds its keys to it before they show. A chain that is replaced loses its filter first.
const (
	// lookupsForFilter spare the chains that get hardly any such IDs.
	lookupsForFilter = 256
	// maxUntimedBytes of filters hold 60 million IDs at their best, and twice that with one mistake in twelve.
	maxUntimedBytes = 96 << 20
	// minReceiptBytes is about the least that an ID and its receipt take in a table.
	minReceiptBytes = 64
	minUntimedIDs   = 4096
	untimedScanRate = 64 << 20
)

var untimedSeed = maphash.MakeSeed()

// untimedIDs are the filters of all chains.
type untimedIDs struct {
	byChain sync.Map // an *untimedChain for each view.ChainID
	due     wait.Signal
	stored  atomic.Uint64
	making  sync.Mutex
}

type untimedChain struct {
	lookups       atomic.Int64
	ready, coming atomic.Pointer[untimedFilter]
}

type untimedFilter struct {
	bitFilter
	room atomic.Int64 // how many more IDs it takes before a larger one is worth making
}

func (u *untimedIDs) of(chain view.ChainID) *untimedChain {
	c, known := u.byChain.Load(chain)
	if !known {
		c, _ = u.byChain.LoadOrStore(chain, new(untimedChain))
	}
	return c.(*untimedChain)
}

func (c *untimedChain) needsFilter() bool {
	if filter := c.ready.Load(); filter != nil {
		return filter.room.Load() < 0
	}
	return c.lookups.Load() >= lookupsForFilter
}

// add comes before a Batch's keys show. The caller holds cutting, to read.
func (u *untimedIDs) add(chain view.ChainID, hashes []uint64) {
	if len(hashes) == 0 {
		return
	}
	c := u.of(chain)
	// A filter passes from coming to ready, so in this order it cannot be missed.
	for _, filter := range []*untimedFilter{c.coming.Load(), c.ready.Load()} {
		if filter != nil {
			filter.addAll(hashes)
		}
	}
	if c.needsFilter() {
		u.due.Wake()
	}
}

func (f *untimedFilter) addAll(hashes []uint64) {
	for _, hash := range hashes {
		f.add(hash)
	}
	f.room.Add(-int64(len(hashes)))
}

// MayHaveUntimed reports false only if the tables are sure to lack a key of kv.SpaceReceipt. It does no I/O.
func (e *Engine) MayHaveUntimed(chain view.ChainID, key []byte) bool {
	if len(e.Holes(chain)) > 0 { // First, since a fill adds its keys before the hole goes.
		return true
	}
	c := e.untimed.of(chain)
	if filter := c.ready.Load(); filter != nil {
		return filter.mayHave(maphash.Bytes(untimedSeed, key))
	}
	if c.lookups.Add(1)%lookupsForFilter == 0 {
		e.untimed.due.Wake()
	}
	return true
}

// UntimedStored counts the keys of kv.SpaceReceipt that have been written back.
func (e *Engine) UntimedStored() uint64 { return e.untimed.stored.Load() }

func (e *Engine) filterUntimedWhenDue(ctx context.Context) {
	for {
		select {
		case <-e.untimed.due:
			e.FilterUntimed(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// FilterUntimed makes the filters that are due. The Engine does that by itself.
func (e *Engine) FilterUntimed(ctx context.Context) {
	e.untimed.making.Lock()
	defer e.untimed.making.Unlock()
	pace := e.opts.Pacer.Stream(pacer.Fixed(untimedScanRate))
	for chain, c := range e.untimed.byChain.Range {
		if c.(*untimedChain).needsFilter() {
			e.filterChain(ctx, chain.(view.ChainID), pace)
		}
	}
}

func (e *Engine) filterChain(ctx context.Context, chain view.ChainID, pace *pacer.Stream) {
	rows := Span{appendRow(nil, chain, []byte{kv.SpaceReceipt}, nil), appendRow(nil, chain, []byte{kv.SpaceReceipt + 1}, nil)}
	size, err := e.db.EstimateDiskUsage(rows.From, rows.To)
	if e.isDamage(err) || !e.lockCutting(ctx) {
		return
	}
	c, filter := e.untimed.of(chain), new(untimedFilter)
	ids := max(int64(size)/minReceiptBytes, minUntimedIDs)
	if old := c.ready.Load(); old != nil {
		ids = 2 * (int64(len(old.bitFilter))*hashesPerWord - old.room.Load())
	}
	most := int64(maxUntimedBytes / 8 * hashesPerWord / max(len(e.latestCheckpoints()), 1))
	filter.bitFilter = newBitFilter(int(min(ids, most)))
	if filter.room.Store(ids); ids >= most {
		filter.room.Store(1 << 62)
	}
	c.coming.Store(filter)
	defer c.coming.Store(nil)
	e.cutting.Unlock()

	for !rows.IsEmpty() {
		hashes, size, err := e.hashUntimed(chain, &rows)
		if err != nil || pace.Wait(ctx, size) != nil {
			return
		}
		filter.addAll(hashes)
	}
	c.ready.Store(filter)
}

// hashUntimed takes about a megabyte off the front of the rows.
func (e *Engine) hashUntimed(chain view.ChainID, rows *Span) (hashes []uint64, size int, err error) {
	r := e.Read(chain)
	defer r.Close()
	r.it.SetBounds(rows.From, rows.To)
	r.it.First()
	rows.From = rows.To
	var key []byte
	r.each(func(value []byte) bool {
		if size >= 1<<20 {
			rows.From = bytes.Clone(r.it.Key())
			return false
		}
		key, _ = splitRow(key[:0], r.it.Key())
		hashes, size = append(hashes, maphash.Bytes(untimedSeed, key)), size+len(r.it.Key())+len(value)
		return true
	})
	return hashes, size, r.err
}
