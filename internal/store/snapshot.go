package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/feed"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// pinned is a chain's state at one position, which stays so until it is closed.
type pinned struct {
	chain  *Chain
	tables *engine.Snapshot
	closed func()
	unpin  func() // the blob files
	at     view.Position
	// uneven says that the tables have some effects of later entries, which the log is Lacking.
	uneven bool
	// past is the damage that chunks go on past. They give such a value as a Delete, with its Ref.Lost for a Value, and a hole as holeOp does.
	past leeway
}

// pin returns the applied state.
func (c *Chain) pin() *pinned {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeBackLocked()
	s := c.store
	return &pinned{chain: c, closed: s.notePin(), unpin: s.blobs.PinPresent(), tables: s.engine.Snapshot(c.id),
		at: c.checkpoint.Position, uneven: c.checkpoint.Committed > c.checkpoint.Seq}
}

func (p *pinned) close() {
	p.tables.Close()
	p.unpin()
	p.closed()
}

// chunks passes every field to use, in order, as batches of Puts. Equal states give equal chunks.
// It ends at damage, which is then mended, and which starts a scrub for any more.
func (p *pinned) chunks(use func(kv.Batch) error) error {
	var chunk kv.Batch
	var value []byte
	for next := (kv.Op{Key: []byte{0}}); next.Key != nil; {
		// The values that the kernel does not have at hand are read last, by when it has been fetching them all at once.
		late := map[int]kv.Op{}
		chunk = chunk[:0]
		stop, err := p.tables.Fields(next, func(op kv.Op) bool {
			if len(chunk) >= snapshot.ChunkBytes {
				return false
			}
			ref := blob.Ref(op.Value)
			if !blob.IsRef(ref) {
				chunk.Add(op)
				return true
			}
			if p.chain.passesValue(p.past, ref) {
				chunk.Add(kv.Op{Kind: kv.Delete, Key: op.Key, Field: op.Field, Value: ref.Lost()})
				return true
			}
			value = slices.Grow(value[:0], ref.Size())[:ref.Size()]
			atHand := p.chain.store.blobs.ReadOrFetch(value, ref)
			if chunk.Add(kv.Op{Kind: kv.Put, Key: op.Key, Field: op.Field, Value: value}); !atHand {
				late[len(chunk)-len(value)] = kv.Op{Key: bytes.Clone(op.Key), Field: bytes.Clone(op.Field), Value: bytes.Clone(ref)}
			}
			return true
		})
		if hole, isHole := errors.AsType[engine.Hole](err); isHole && p.chain.passesHole(p.past, hole) {
			chunk.Add(holeOp(hole))
			stop, err = p.chain.goOnAfter(hole, next, stop), nil
		}
		next = stop
		for at, op := range late {
			ref := blob.Ref(op.Value)
			err = cmp.Or(p.chain.readValue(chunk[at:][:ref.Size()], op.Key, op.Field, ref), err)
		}
		if err != nil {
			return fmt.Errorf("this replica's copy is being mended: %w", err)
		}
		if len(chunk) > 0 {
			if err := use(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// holeOp is a Forget of the keys from Key up to Value or, for a gap, a Clear of Key's fields from Field up to Value.
func holeOp(hole engine.Hole) kv.Op {
	if gap := hole.Gap; gap != nil {
		return kv.Op{Kind: kv.Clear, Key: gap.Key, Field: gap.From, Value: gap.To}
	}
	return kv.Op{Kind: kv.Forget, Key: hole.From, Value: hole.To}
}

// holeOf undoes holeOp.
func holeOf(op kv.Op) (hole engine.Hole, isHole bool) {
	if op.Kind == kv.Clear {
		return engine.Hole{Span: engine.SpanOf(op.Key), Gap: &engine.Gap{Key: op.Key, From: op.Field, To: op.Value}}, true
	}
	return engine.Hole{Span: engine.Span{From: op.Key, To: op.Value}}, op.Kind == kv.Forget
}

// WriteSnapshot streams the applied state at one position. The entries after
// that position stay in the log until a while after it returns.
func (c *Chain) WriteSnapshot(w io.Writer) error { return c.writeSnapshot(w, noDamage) }

func (c *Chain) writeSnapshot(w io.Writer, past leeway) error {
	defer c.log.Hold(c.Applied())()
	state := c.pin()
	defer state.close()
	state.past = past
	out, err := snapshot.NewWriter(w, snapshot.Header{Chain: c.id, Position: state.at, Estimate: c.estimateSize()})
	if err != nil {
		return err
	}
	if err := state.chunks(out.Chunk); err != nil {
		return err
	}
	return out.Finish()
}

// estimateSize takes the chain to have its share of the large values.
func (c *Chain) estimateSize() int64 {
	return c.store.engine.Size(c.id) + c.store.blobs.Size()/int64(max(len(c.store.Chains()), 1))
}

// ChainBytes is about the size of an average chain's snapshot. It does no I/O.
func (s *Store) ChainBytes() int64 {
	tables, unflushed := s.engine.Usage()
	// A snapshot is not compressed, and neither is the cache, which has all small keys if they fit.
	return (max(tables+unflushed, s.small.Usage().Bytes) + s.blobs.Size()) / int64(max(len(s.Chains()), 1))
}

// Snapshot is a chain's state in tables beside the data, ready for Install or Discard.
type Snapshot struct {
	Position view.Position

	chain        *Chain
	tables       *engine.Replacement
	releaseBlobs func()
	closed       func()
	feed         feed.Copy
	lost         []badValue
	toLoad       *loadList
	valueBytes   int64
}

func (c *Chain) emptySnapshot() *Snapshot {
	return &Snapshot{chain: c, tables: c.store.engine.NewReplacement(c.id), releaseBlobs: c.store.blobs.Hold(), closed: c.store.notePin()}
}

// ReceiveSnapshot reads what WriteSnapshot wrote for this chain, and no further.
// It changes nothing in the store. progress may be nil.
func (c *Chain) ReceiveSnapshot(r io.Reader, progress func(view.Progress)) (*Snapshot, error) {
	s := c.emptySnapshot()
	if err := s.receive(r, progress); err != nil {
		s.Discard()
		return nil, fmt.Errorf("receiving chain %d: %w", c.id, err)
	}
	return s, nil
}

func (s *Snapshot) receive(r io.Reader, progress func(view.Progress)) error {
	in, err := snapshot.NewReader(r, s.chain.id)
	if err != nil {
		return err
	}
	s.Position = in.Position
	done, held := int64(0), s.chain.heldValues()
	return in.Chunks(func(puts kv.Batch) error {
		if done += int64(len(puts)); progress != nil {
			progress(view.Progress{Done: done, Total: max(done, in.Estimate)})
		}
		if err := s.chain.store.roomForCopy(max(in.Estimate-done, 0)); err != nil {
			return err
		}
		blobs := s.chain.store.blobs
		defer blobs.Flush() // before the next chunk takes this one's place
		for op := range puts.Ops() {
			if hole, isHole := holeOf(op); isHole {
				if err := s.lose(hole); err != nil {
					return err
				}
				continue
			}
			if op.Kind == kv.Delete && blob.IsRef(op.Value) {
				if op.Kind = kv.Put; held(op.Key, op.Field, op.Value) != nil {
					return fmt.Errorf("this node may have the last good copy of a value of the key %q", op.Key)
				}
				s.lost = append(s.lost, newBadValue(op.Key, op.Field, op.Value))
			} else if blob.Wanted(op) {
				s.valueBytes += int64(len(op.Value))
				op.Value = blobs.Put(op.Value)
			}
			if err := s.tables.Add(op); err != nil {
				return err
			}
		}
		return nil
	})
}

// lose takes a hole of the source's, unless this node may have anything there (D6).
func (s *Snapshot) lose(hole engine.Hole) error {
	c := s.chain
	if (c.Applied() > 0 || c.Tip().Seq > 0) && !c.store.engine.HolesAndGaps(c.id).Covers(hole) {
		return fmt.Errorf("this node may have the last good copy of the keys from %q to %q", hole.From, hole.To)
	}
	return s.tables.Lose(hole)
}

// Discard deletes the snapshot's files. It does nothing after Install.
func (s *Snapshot) Discard() {
	defer s.closed()
	s.releaseBlobs()
	s.feed.Release()
	s.chain.store.changedSinceSweep.Store(true)
	if err := s.tables.Discard(); err != nil {
		s.chain.store.opts.Logger.Warn("could not discard a snapshot cleanly; the next start will", "chain", s.chain.id, "error", err)
	}
}

// Install replaces the chain's state with the snapshot and empties its log, in one durable
// step (C1). It first waits for the queued Appends, and for their Events. It returns once
// the chain is Warm. It uses the snapshot up, even if it fails.
func (c *Chain) Install(s *Snapshot) error {
	defer s.Discard()
	if s.chain != c {
		panic("store: a snapshot is installed in another chain than received it")
	}
	c.store.log.Drain()
	if err := c.replaceAndMark(s); err != nil {
		return c.store.explain(fmt.Errorf("replacing chain %d: %w", c.id, err))
	}
	c.load(context.Background(), runtime.Gosched)
	return nil
}

// replaceAndMark has the snapshot's lost values count as wanted from before they are on disk (D6).
func (c *Chain) replaceAndMark(s *Snapshot) error {
	d := &c.store.damage
	defer d.mender.Wake()
	if len(s.lost) > 0 {
		d.marking.RLock()
		defer d.marking.RUnlock()
		c.store.blobs.NoteLost(true)
	}
	if err := c.replace(s); err != nil {
		return err
	}
	for _, v := range s.lost {
		c.addBadValue(v)
	}
	return nil
}

// FlushAtPace spares a Drop that follows a flush at full speed, unless ctx ends first. Chains take turns, so those that leave
// a node together share a flush. One for each would use up Pebble's memtables, and stop the other chains' write-backs.
func (c *Chain) FlushAtPace(ctx context.Context) {
	c.writing.Lock()
	c.writeBackLocked()
	written := c.checkpoint
	c.writing.Unlock()
	c.store.flushingAtPace.Lock()
	defer c.store.flushingAtPace.Unlock()
	if c.store.engine.Flushed()[c.id] != written {
		c.store.engine.FlushAtPace(ctx)
	}
}

// Drop empties the chain, in the way of Install.
func (c *Chain) Drop() error { return c.Install(c.emptySnapshot()) }

func (c *Chain) replace(s *Snapshot) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeBackLocked()
	// An ingest would flush the chain's rows too, but it holds up every other chain's write-backs meanwhile.
	if c.store.engine.Flushed()[c.id] != c.checkpoint {
		c.store.engine.Flush()
	}
	at := disk.Checkpoint{Position: s.Position, Generation: c.checkpoint.Generation + 1}
	c.store.syncFiles()
	c.store.replacedBytes.Add(c.store.engine.Size(c.id))
	if err := s.tables.Install(at); err != nil {
		return err
	}
	c.sought.Store(nil)
	c.store.replacedValues.Add(c.valueBytes.Swap(s.valueBytes))
	c.completeButForHoles, c.toLoad = false, s.toLoad
	c.complete.Store(false)
	c.warm.Store(false)
	c.startAt(at)
	c.log.Reset(at)
	c.feed.Replace(s.feed, at.Generation)
	c.emptyCaches()
	return nil
}

// emptyCaches follows the start of an epoch with other tables. The caller holds writing.
func (c *Chain) emptyCaches() {
	c.store.small.DeleteChain(c.id)
	c.mu.Lock()
	c.epoch++ // A reading may have met an old stub meanwhile. It must leave no page of a key that has no rows.
	c.mu.Unlock()
	c.store.large.deleteChain(c.id)
}
