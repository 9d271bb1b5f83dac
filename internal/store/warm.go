package store

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

const (
	// loadStepBytes is how much is put in the cache under the chain's lock, in about a millisecond.
	loadStepBytes = 1 << 20
	// maxLoaders are more than a disk can feed.
	maxLoaders = 16
)

// Warm loads the cache, several chains at a time, unless ctx ends. It loads the groups that were in use (see inUse), or with
// no list of those, all small keys until the cache is full. In one pass a key costs a small part of what a miss does.
//
// Until a chain is loaded, writing its changes back takes a miss for each key. So while
// Warm runs, the store puts off whatever would do that: write-backs, flushes and sweeps.
func (s *Store) Warm(ctx context.Context) {
	s.loading.Store(true)
	queue := loadQueue{chains: s.allChains()}
	var loaders sync.WaitGroup
	for range min(s.cores*3/4+1, maxLoaders) {
		loaders.Go(func() { queue.load(ctx, NobodyWaits) })
	}
	loaders.Wait()
	if ctx.Err() == nil {
		s.loading.Store(false)
		s.warmed.Store(true)
		s.flush() // so that the next start need not replay it all again
	}
	s.changedSinceSweep.Store(true)
}

// Urgency says who waits for a chain to be loaded. Warm takes the most urgent chains first.
type Urgency int32

const (
	// NobodyWaits has the chain loaded with the CPU that requests leave over.
	NobodyWaits Urgency = iota - 1
	ReadsWait           // which is assumed until SetUrgency is called
	WritesWait
)

// SetUrgency may be called at any time.
func (c *Chain) SetUrgency(u Urgency) { c.loadUrgency.Store(int32(u)) }

func (c *Chain) urgency() Urgency { return Urgency(c.loadUrgency.Load()) }

// loadQueue has the chains that no loader has taken yet.
type loadQueue struct {
	mu     sync.Mutex
	chains []*Chain
}

// load loads the chains that are at least so urgent. A more urgent one cuts in between
// another's steps, since the node learns its place in each chain only after loading has begun.
func (q *loadQueue) load(ctx context.Context, least Urgency) {
	for c := q.take(least); c != nil; c = q.take(least) {
		c.load(ctx, func() {
			runtime.Gosched()
			q.load(ctx, c.urgency()+1)
		})
		c.maybeWriteBack()
	}
}

func (q *loadQueue) take(least Urgency) *Chain {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.chains) == 0 {
		return nil
	}
	next := slices.MaxFunc(q.chains, func(a, b *Chain) int { return cmp.Compare(a.urgency(), b.urgency()) })
	if next.urgency() < least {
		return nil
	}
	q.chains = slices.DeleteFunc(q.chains, func(c *Chain) bool { return c == next })
	return next
}

// Warm reports whether the chain has been loaded.
func (c *Chain) Warm() bool { return c.warm.Load() }

func (c *Chain) setLoaded(complete bool) {
	c.complete.Store(complete)
	c.warm.Store(true)
}

func (c *Chain) load(ctx context.Context, betweenSteps func()) {
	c.writing.Lock()
	defer c.writing.Unlock()
	l := loader{Chain: c, batch: c.store.small.NewBatch(c.id)}
	defer l.closeTables()
	generation := c.checkpoint.Generation
	// If the data is replaced meanwhile, Install loads it.
	for next := []byte{0}; !c.Warm() && ctx.Err() == nil && generation == c.checkpoint.Generation; {
		if c.toLoad != nil && len(c.toLoad.groups) > 0 {
			l.stepInList()
		} else if c.toLoad != nil && c.toLoad.thenAll {
			c.toLoad = nil
		} else if c.toLoad != nil || c.store.small.Usage().Full() {
			c.toLoad = nil
			c.store.leftOut.Store(true)
			c.setLoaded(false)
		} else if next = l.step(next); next == nil {
			c.completeButForHoles = true
			c.setLoaded(len(c.store.engine.Holes(c.id)) == 0)
		}
		c.writing.Unlock()
		betweenSteps()
		c.writing.Lock()
	}
}

// loader is one pass over a chain's records.
type loader struct {
	*Chain
	batch  *cache.Batch
	groups [128]fetched // of one step
	// tables stay open from step to step, for as long as they are current. The disk reads ahead only for a reader that has gone on for a while.
	tables   *engine.Reader
	openedIn uint64 // an epoch
}

// step loads some keys from this one on, and returns the first that it left out, if any. The caller holds writing.
// A key that is created meanwhile is not missed, since Apply notes every key in the cache.
func (l *loader) step(from []byte) (next []byte) {
	l.read(func() { next = l.readBatch(from) })
	l.cacheBatch() // This takes locks that requests need, so it must never have to wait for a core.
	err := l.tables.Err()
	if err != nil {
		l.closeTables()
	}
	return l.goOnAfter(err, kv.Op{Key: from}, kv.Op{Key: next}).Key
}

// read calls use with l.tables open and current.
func (l *loader) read(use func()) {
	if l.tables == nil || l.openedIn != l.epoch {
		l.closeTables()
		l.tables, l.openedIn = l.store.engine.Read(l.id), l.epoch
	}
	if l.store.loading.Load() && l.urgency() == NobodyWaits {
		footprint.RunAtLowPriority(use)
	} else {
		use()
	}
}

// loadList is the groups that a chain has yet to load, in order.
type loadList struct {
	groups  []groupID
	thenAll bool // The chain's other small keys follow, until the cache is full.
}

// stepInList loads the next few of toLoad. The caller holds writing.
func (l *loader) stepInList() {
	ids := l.toLoad.groups[:min(len(l.toLoad.groups), len(l.groups))]
	l.toLoad.groups = l.toLoad.groups[len(ids):]
	l.read(func() {
		for i, id := range ids {
			l.groups[i].read(id.group(), l.tables.NextGroup)
		}
	})
	for i := range ids {
		l.mu.Lock()
		l.fillGroup(&l.groups[i])
		l.mu.Unlock()
	}
	if l.tables.Err() != nil { // They were opened amid a cut.
		l.closeTables()
	}
}

func (l *loader) readBatch(from []byte) (next []byte) {
	l.tables.Records(from, func(key []byte, stored record.Record) bool {
		if l.batch.Bytes() >= loadStepBytes {
			next = bytes.Clone(key)
			return false
		}
		if !stored.IsSmall() {
			stored = uncached
		}
		l.batch.Add(key, stored)
		return true
	})
	return next
}

func (l *loader) cacheBatch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batch.Put(func(key, stored []byte) bool {
		changed := len(stored) > 0 && l.active.has(key)
		if changed {
			l.fill(key, stored)
		}
		return changed
	})
}

func (l *loader) closeTables() {
	if l.tables != nil {
		l.tables.Close()
		l.tables = nil
	}
}
