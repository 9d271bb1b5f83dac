package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

const tableBytes = 64 << 20

// Snapshot is a chain's state in tables beside the data, ready for Install or Discard.
type Snapshot struct {
	Position view.Position

	chain   *Chain
	paths   []string
	table   *sstable.Writer // the last of paths, while it is being written
	lastRow []byte
}

// ReceiveSnapshot reads what WriteSnapshot wrote for this chain, and no further.
// It changes nothing in the store. progress may be nil.
func (c *Chain) ReceiveSnapshot(r io.Reader, progress func(view.Progress)) (*Snapshot, error) {
	s := &Snapshot{chain: c}
	if err := s.receive(&streamReader{r: r}, progress); err != nil {
		s.Discard()
		return nil, fmt.Errorf("receiving chain %d: %w", c.id, err)
	}
	return s, nil
}

func (s *Snapshot) receive(in *streamReader, progress func(view.Progress)) error {
	header, err := in.header(s.chain.id)
	if err != nil {
		return err
	}
	s.Position = header.position
	done := int64(0)
	err = in.eachChunk(func(rows kv.Batch) error {
		if done += int64(len(rows)); progress != nil {
			progress(view.Progress{Done: done, Total: max(done, header.estimate)})
		}
		return s.addRows(rows)
	})
	if err != nil {
		return err
	}
	return s.finishTable()
}

func (s *Snapshot) addRows(chunk kv.Batch) error {
	var row []byte
	for op := range chunk.Ops() {
		row = appendRow(row[:0], s.chain.id, op.Key, op.Field)
		if op.Kind != kv.Put || bytes.Compare(row, s.lastRow) <= 0 {
			return fmt.Errorf("%w: rows out of order", ErrBadSnapshot)
		}
		if err := s.set(row, op.Value); err != nil {
			return err
		}
		row, s.lastRow = s.lastRow, row
	}
	if s.table.Raw().EstimatedSize() >= tableBytes {
		return s.finishTable()
	}
	return nil
}

func (s *Snapshot) set(key, value []byte) error {
	if s.table == nil {
		store := s.chain.store
		path := store.opts.path(dataDir, incomingDir, fmt.Sprintf("%06d.sst", store.incoming.Add(1)))
		file, err := store.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.paths = append(s.paths, path)
		s.table = sstable.NewWriter(newSteadyFile(file),
			store.engine.MakeWriterOptions(len(store.engine.Levels)-1, store.db.TableFormat()))
	}
	return s.table.Set(key, value)
}

func (s *Snapshot) finishTable() error {
	table := s.table
	if s.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

// Discard deletes the snapshot's files. It does nothing after Install.
func (s *Snapshot) Discard() {
	opts := s.chain.store.opts
	err := s.finishTable()
	for _, path := range s.paths {
		err = errors.Join(err, opts.FS.Remove(path))
	}
	if s.paths = nil; err != nil {
		opts.Logger.Warn("could not discard a snapshot cleanly; the next start will", "chain", s.chain.id, "error", err)
	}
}
