package store

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// Changes gather in memory for some seconds before they are written back. Keys cost Pebble several
// times less in a sorted run than one by one, and a hot key is then written once for many changes.
const (
	maxChangeBytes      = 64 << 20 // of all chains, which share it equally
	maxChainChangeBytes = 1 << 20
	// maxColdChangeBytes may gather from the replay on, while chains wait to be loaded. It is more than a crash usually leaves to replay.
	maxColdChangeBytes = 3 * maxChangeBytes
	// maxCopyingBytes is how much such a chain may spend on copying the deltas of a few keys.
	maxCopyingBytes = 16 * maxChainChangeBytes
	// maxWriteBacks can overlap their reads of the disk, when small keys do not fit in the cache.
	maxWriteBacks = 4
	// maxBatchReads bounds the records that a write-back has read, and holds until they are cached.
	maxBatchReads = 256
	// A key that is written and never read could grow for ever as one record. So it is read about once in bytesPerSizeCheck
	// of its deltas. Chance decides, since a count would take memory for each idle key. It must not exceed record.MaxSmallBytes.
	bytesPerSizeCheck = record.MaxSmallBytes / 2
)

// writeBacks are those of all chains that run in the background.
type writeBacks struct {
	bytes     atomic.Int64 // of all chains' changes
	semaphore chan struct{}
	running   sync.WaitGroup
}

// changeShare is how many bytes of changes each chain may have.
func (s *Store) changeShare() int64 {
	return min(maxChangeBytes/s.chainCount.Load(), maxChainChangeBytes)
}

// overdueChanges is the size of the changes that should have been written back by now.
func (s *Store) overdueChanges() int64 {
	if s.loading.Load() {
		return max(s.writeBacks.bytes.Load()-maxColdChangeBytes, 0)
	}
	return max(s.writeBacks.bytes.Load()-maxChangeBytes, 0)
}

// hasItsShare reports whether the chain has about its share of changes, and no write-back on its way. It needs mu.
func (c *Chain) hasItsShare() bool {
	share := c.store.changeShare()
	return !c.active.due && c.active.bytes >= share-int64(c.early*float64(share/2))
}

// maybeWriteBack starts a write-back once the chain has its share of changes.
func (c *Chain) maybeWriteBack() {
	w := &c.store.writeBacks
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasItsShare() || c.store.loading.Load() && !c.Warm() && !c.mustWriteBackCold() {
		return
	}
	// Chains that started together must not go on writing back together.
	c.active.due, c.early = true, rand.Float64()
	w.running.Go(func() {
		w.semaphore <- struct{}{}
		defer func() { <-w.semaphore }()
		c.writeBack()
	})
}

// mustWriteBackCold reports whether the changes cannot wait until the chain is loaded, although each key then costs a miss.
// Either memory is short, or a delta keeps growing: each read that follows a change to a key copies that, which would take quadratic time.
func (c *Chain) mustWriteBackCold() bool {
	if c.store.writeBacks.bytes.Load() > maxColdChangeBytes {
		return c.active.bytes >= c.store.changeShare()
	}
	const missBytes = 4 << 10 // the least that a miss copies
	return c.active.bytes > max(maxCopyingBytes, int64(len(c.active.folded)+c.active.recent.count-c.active.foldedNotes)*missBytes)
}

// writeBack gives the tables all that has been applied.
func (c *Chain) writeBack() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeBackLocked()
}

// freezeChanges sets the active changes aside for a write-back, if there is any need for one.
// It returns the position that they lead to.
func (c *Chain) freezeChanges() (upTo view.Position, needed bool) {
	c.applying.Lock()
	defer c.applying.Unlock()
	c.feed.Seal()
	c.mu.Lock()
	defer c.mu.Unlock()
	if needed = c.applied != c.checkpoint.Position || c.active.bytes > 0; needed {
		c.frozen, c.active = c.active, changes{}
		if c.frozen.due { // The next changes will be much like these.
			c.active.recent.notes = make([]byte, 0, min(2*len(c.frozen.recent.notes), int(c.store.changeShare()*2/3)))
		}
		c.epoch++
	}
	return c.applied, needed
}

func (c *Chain) writeBackLocked() {
	upTo, needed := c.freezeChanges()
	if !needed {
		return
	}
	// A sweep may write back a chain that has yet to apply again some entries whose effects the tables have.
	committed := c.checkpoint.Committed
	if committed <= upTo.Seq {
		committed = 0
	}
	// Only this goroutine changes c.frozen, so it may look without the lock.
	w := writeBack{Chain: c, batch: c.store.engine.NewBatch(c.id)}
	w.forget(c.frozen.forgotten)
	for key, ch := range c.frozen.inOrder() {
		if w.write(key, ch); w.batch.Full() || w.reads >= maxBatchReads {
			// One entry can rewrite gigabytes, which no single batch could hold.
			w.commit(disk.Checkpoint{Position: c.checkpoint.Position, Committed: max(upTo.Seq, committed), Generation: c.checkpoint.Generation})
			w.batch = c.store.engine.NewBatch(c.id)
		}
	}
	c.checkpoint = disk.Checkpoint{Position: upTo, Committed: committed, Generation: c.checkpoint.Generation}
	w.finished = true
	w.commit(c.checkpoint)
}

// writeBack is one write-back of a chain.
type writeBack struct {
	*Chain
	batch   *engine.Batch
	written []written // by the batch
	reads   int

	last, firstID, lastID []byte // of the batch's keys, and of those in kv.SpaceTimed
	finished              bool   // The batch is the last.
}

// written is a key with its new record in the tables, which the cache may not know.
type written struct {
	key    []byte
	stored record.Record
}

func (w *writeBack) forget(below []byte) {
	from := w.firstTimed
	if from == nil {
		from = []byte{kv.SpaceTimed}
	}
	if end := []byte{kv.SpaceTimed + 1}; bytes.Compare(below, end) > 0 {
		below = end
	}
	if bytes.Compare(from, below) < 0 {
		w.batch.Forget(from, below)
		w.firstTimed = below
	}
}

func (w *writeBack) write(key []byte, ch change) {
	var stored record.Record
	switch {
	case key[0] == kv.SpaceTimed && bytes.Compare(key, w.lastTimed) > 0 && w.batch.Bundle(key, ch.delta):
	case !engine.HasRecord(key):
		w.batch.ChangeRows(key, ch.delta)
	case ch.blind:
		if w.batch.ChangeRecord(key, ch.delta); ch.delta.IsWhole() && !ch.delta.IsSmall() {
			stored = record.Stub
		}
	default:
		ch.delta = bytes.Clone(ch.delta) // It may be kept until the commit.
		stored = w.writeUnknown(key, ch)
	}
	w.wrote(key, stored)
}

// writeUnknown writes a key that Apply did not see as a small record. It returns the key's record in the tables, if it learns that.
func (w *writeBack) writeUnknown(key []byte, ch change) (stored record.Record) {
	// Only a write-back moves a key between a record and rows, so a stub in the cache is still true.
	cached, _ := w.cached(new([]byte), key)
	checksSize := ch.outgrown || rand.N(bytesPerSizeCheck) < len(ch.delta)
	if !cached.IsStub() && !checksSize && w.batch.ChangeUnread(key, ch.delta) {
		if !ch.delta.IsWhole() {
			return nil
		}
		w.reads++ // The cache is to learn of it, as of a record that was read.
		return ch.delta
	}
	stored = w.batch.Change(key, ch.delta, cached.IsStub())
	if stored == nil { // It is in a hole, so what the cache has may be a stub that is no longer true.
		w.mu.Lock()
		w.store.small.Put(w.id, key, uncached)
		w.mu.Unlock()
	}
	w.store.large.change(w.id, key, ch.delta, stored.IsStub())
	w.reads++
	return stored
}

// wrote must follow each key of the batch, in order.
func (w *writeBack) wrote(key []byte, stored record.Record) {
	w.last = key
	switch {
	case stored != nil:
		w.written = append(w.written, written{key, stored})
	case key[0] != kv.SpaceTimed:
	case w.firstID == nil:
		w.firstID, w.lastID = key, key
	default:
		w.lastID = key
	}
}

// commit moves the batch's changes from memory to the tables. For a moment they are
// in both, which does no harm, since a change says what its fields end up as.
func (w *writeBack) commit(at disk.Checkpoint) {
	w.batch.Commit(at)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.epoch++
	w.frozen.forgotten, w.frozen.writtenUpTo = nil, w.last
	for _, done := range w.written {
		if done.stored.IsEmpty() && !w.active.has(done.key) {
			w.store.small.Delete(w.id, done.key)
		} else {
			w.refresh(done.key, done.stored)
		}
	}
	if w.firstID != nil {
		w.noteTimed(w.firstID, w.lastID)
	}
	w.written, w.reads, w.firstID = w.written[:0], 0, nil
	if w.finished {
		w.store.writeBacks.bytes.Add(-w.frozen.counted)
		w.frozen = changes{}
	}
}

// refresh brings a key up to date in the cache, but does not bring it back into a full one. Every member
// writes it back, and most never read it, so they would evict a key that is in use for one that is not.
func (w *writeBack) refresh(key []byte, stored record.Record) {
	if _, result := w.cached(new([]byte), key); result != cache.MaybeEvicted {
		w.fill(key, stored)
	}
}

func (c *Chain) noteTimed(first, last []byte) {
	if bytes.Compare(last, c.lastTimed) > 0 {
		c.lastTimed = bytes.Clone(last)
	}
	if bytes.Compare(first, c.firstTimed) < 0 {
		c.firstTimed = bytes.Clone(first)
	}
}
