package store

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/record"
)

// loadStepBytes is how much is loaded while the chain's write-backs wait.
const loadStepBytes = 1 << 20

// Warm loads the small keys of all chains into the cache, several chains at
// a time, until it is full or ctx ends. In one pass a key costs a small part of what a miss does.
func (s *Store) Warm(ctx context.Context) {
	queue := loadQueue{chains: s.allChains()}
	var loaders sync.WaitGroup
	for range min(runtime.NumCPU()*3/4+1, 16) {
		loaders.Go(func() { queue.load(ctx, func(*Chain) bool { return true }) })
	}
	loaders.Wait()
	if ctx.Err() == nil {
		s.flush() // so that the next start need not replay it all again
	}
	s.changedSinceSweep.Store(true)
}

// LoadFirst has Warm take this chain before those for which it has not been called.
func (c *Chain) LoadFirst() { c.loadFirst.Store(true) }

// loadQueue has the chains that no loader has taken yet.
type loadQueue struct {
	mu     sync.Mutex
	chains []*Chain
}

// load loads chains for as long as any that wait are wanted. Those that come first cut in between
// another's steps, since the node learns which chains it heads only after loading has begun.
func (q *loadQueue) load(ctx context.Context, wanted func(*Chain) bool) {
	for c := q.take(wanted); c != nil; c = q.take(wanted) {
		c.load(ctx, func() {
			if runtime.Gosched(); !c.comesFirst() {
				q.load(ctx, (*Chain).comesFirst)
			}
		})
		c.maybeWriteBack()
	}
}

func (c *Chain) comesFirst() bool { return c.loadFirst.Load() }

func (q *loadQueue) take(wanted func(*Chain) bool) *Chain {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.chains, (*Chain).comesFirst)
	if i < 0 {
		i = slices.IndexFunc(q.chains, wanted)
	}
	if i < 0 {
		return nil
	}
	c := q.chains[i]
	q.chains = slices.Delete(q.chains, i, i+1)
	return c
}

// Warm reports whether the chain's small keys are in the cache, or as many of them as fit.
func (c *Chain) Warm() bool { return c.warm.Load() }

func (c *Chain) setLoaded(complete bool) {
	c.complete.Store(complete)
	c.warm.Store(true)
}

func (c *Chain) load(ctx context.Context, betweenSteps func()) {
	c.writing.Lock()
	defer c.writing.Unlock()
	generation := c.checkpoint.Generation
	// If the data is replaced meanwhile, Install loads it.
	for next := []byte{0}; !c.Warm() && ctx.Err() == nil && generation == c.checkpoint.Generation; {
		if c.store.small.Usage().Full() {
			c.setLoaded(false)
		} else if next = c.loadStep(next); next == nil {
			c.completeButForHoles = true
			c.setLoaded(len(c.store.engine.Holes(c.id)) == 0)
		}
		c.writing.Unlock()
		betweenSteps()
		c.writing.Lock()
	}
}

// loadStep loads some keys from this one on, and returns the first that it left out, if any.
// A key that is created meanwhile is not missed, since Apply notes every key in the cache.
func (c *Chain) loadStep(from []byte) (next []byte) {
	tables, size := c.store.engine.Read(c.id), 0
	defer tables.Close()
	tables.Records(from, func(key []byte, stored record.Record) bool {
		if size >= loadStepBytes {
			next = bytes.Clone(key)
			return false
		}
		size += len(key) + len(stored)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.fill(key, stored)
		return true
	})
	return c.goOnAfter(tables.Err(), kv.Op{Key: from}, kv.Op{Key: next}).Key
}
