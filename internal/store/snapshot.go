package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/kv"
)

// ErrReplaced says that Install or Drop took the state away while it was being read out.
var ErrReplaced = errors.New("the chain's data was replaced meanwhile")

// WriteSnapshot streams the applied state at one position. The entries after
// that position stay in the log until a while after it returns.
func (c *Chain) WriteSnapshot(w io.Writer) error {
	defer c.holds.add(c.Applied())()
	f := c.freeze()
	defer f.close()
	estimate, err := c.store.db.EstimateDiskUsage(prefix(c.id, tagRow), prefix(c.id, tagRow+1))
	c.store.check(err)

	out := streamWriter{w: w}
	if err := out.header(streamHeader{c.id, f.at.Position, int64(estimate)}); err != nil {
		return err
	}
	if err := f.eachChunk(out.chunk); err != nil {
		return err
	}
	return out.chunk(nil)
}

// frozen is a chain's state at one position.
type frozen struct {
	chain    *Chain
	snapshot *pebble.Snapshot
	at       checkpoint
}

func (c *Chain) freeze() *frozen {
	c.spill()
	snapshot := c.store.db.NewSnapshot()
	at, err := c.checkpointIn(snapshot)
	c.store.check(err)
	return &frozen{c, snapshot, at}
}

func (f *frozen) close() { f.chain.store.check(f.snapshot.Close()) }

// eachChunk passes all the rows to use, as batches of Puts. Equal states give equal chunks.
func (f *frozen) eachChunk(use func([]byte) error) error {
	var chunk kv.Batch
	for next := prefix(f.chain.id, tagRow); next != nil; {
		chunk = chunk[:0]
		next = f.fill(&chunk, next)
		// An excise cuts through Pebble's snapshots, and takes the checkpoint with it.
		at, err := f.chain.checkpointIn(f.snapshot)
		f.chain.store.check(err)
		if at != f.at {
			return ErrReplaced
		}
		if len(chunk) > 0 {
			if err := use(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// fill adds rows to chunk, and returns the first that it left out. Each chunk has
// its own iterator, since one that waited for a slow receiver would pin memtables.
func (f *frozen) fill(chunk *kv.Batch, from []byte) (next []byte) {
	s := f.chain.store
	it, err := f.snapshot.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: prefix(f.chain.id, tagRow+1)})
	s.check(err)
	op := kv.Op{Kind: kv.Put}
	for it.First(); it.Valid(); it.Next() {
		if len(*chunk) >= chunkBytes {
			next = append(next, it.Key()...)
			break
		}
		op.Key, op.Field = splitRow(op.Key[:0], it.Key())
		op.Value = s.value(it)
		chunk.Add(op)
	}
	s.check(it.Close())
	return next
}
