package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

const tableBytes = 64 << 20

// Replacement is a chain's new state, built in tables beside the data. Each table also deletes
// its stretch of the old state, so Pebble exchanges the one for the other in a single step.
type Replacement struct {
	engine *Engine
	chain  view.ChainID
	paths  []string
	lost   holes // of the new state

	checkpoints, ids, records, rows tables

	key, field []byte        // the last that were added
	pending    record.Record // that key's fields so far, or a stub if they go to rows
	scratch    []byte
}

// tables writes one section of the chain.
type tables struct {
	start, end []byte // of what no finished table covers
	open       *sstable.Writer
}

// NewReplacement starts with an empty state. It must be installed or discarded.
func (e *Engine) NewReplacement(chain view.ChainID) *Replacement {
	section := func(s byte) tables { return tables{start: prefix(s, chain), end: prefixEnd(s, chain)} }
	return &Replacement{engine: e, chain: chain, lost: holes{},
		checkpoints: section(sectionCheckpoints), ids: section(sectionIDs), records: section(sectionRecords), rows: section(sectionRows)}
}

// Add takes the next field of a snapshot.
func (r *Replacement) Add(op kv.Op) error {
	order := bytes.Compare(op.Key, r.key)
	if op.Kind != kv.Put || order < 0 || order == 0 && bytes.Compare(op.Field, r.field) <= 0 {
		return fmt.Errorf("%w: rows out of order", snapshot.ErrBad)
	}
	if order > 0 {
		if err := r.startKey(op.Key); err != nil {
			return err
		}
	}
	r.field = append(r.field[:0], op.Field...)
	switch {
	case !HasRecord(r.key):
		return r.setRow(&r.ids, op.Field, op.Value)
	case r.pending.IsStub():
		return r.setRow(&r.rows, op.Field, op.Value)
	}
	if r.pending = r.pending.Add(op.Field, op.Value); r.pending.IsSmall() {
		return nil
	}
	return r.makeStub()
}

// Lose is Add for a stretch that the snapshot lacks. The new state has the same hole.
func (r *Replacement) Lose(hole Hole) error {
	order := bytes.Compare(hole.From, r.key)
	if hole.IsEmpty() || order < 0 || order == 0 && hole.Gap == nil || hole.Gap != nil && !HasRecord(hole.From) {
		return fmt.Errorf("%w: a hole out of place", snapshot.ErrBad)
	}
	if hole.Gap == nil {
		r.lost[r.chain] = append(r.lost[r.chain], Span{bytes.Clone(hole.From), bytes.Clone(hole.To)})
		return nil
	}
	r.lost[gapsID(r.chain)] = append(r.lost[gapsID(r.chain)], hole.Gap.rows(r.chain))
	if order > 0 {
		if err := r.startKey(hole.From); err != nil {
			return err
		}
	}
	if r.pending.IsStub() {
		return nil
	}
	return r.makeStub() // Only rows can have a gap, however few are left.
}

func (r *Replacement) startKey(key []byte) error {
	err := r.finishKey()
	r.key, r.field, r.pending = append(r.key[:0], key...), r.field[:0], record.NewWhole(r.pending)
	return err
}

// makeStub moves the pending fields to rows.
func (r *Replacement) makeStub() error {
	for c := r.pending.Fields(); c.Next(); {
		if err := r.setRow(&r.rows, c.Name, c.Value); err != nil {
			return err
		}
	}
	r.pending = append(r.pending[:0], record.Stub...)
	return nil
}

func (r *Replacement) finishKey() error {
	if r.key == nil || !HasRecord(r.key) {
		return nil
	}
	r.scratch = appendRecordKey(r.scratch[:0], r.chain, r.key)
	return r.set(&r.records, r.scratch, r.pending)
}

func (r *Replacement) setRow(t *tables, field, value []byte) error {
	r.scratch = appendRow(r.scratch[:0], r.chain, r.key, field)
	return r.set(t, r.scratch, value)
}

func (r *Replacement) set(t *tables, key, value []byte) error {
	if t.open != nil && t.open.Raw().EstimatedSize() >= tableBytes {
		if err := r.finishTable(t, bytes.Clone(key)); err != nil {
			return err
		}
	}
	if err := r.openTable(t); err != nil {
		return err
	}
	return t.open.Set(key, value)
}

func (r *Replacement) openTable(t *tables) error {
	if t.open != nil {
		return nil
	}
	e := r.engine
	path := e.opts.FS.PathJoin(e.opts.IncomingDir, fmt.Sprintf("%06d.sst", e.incoming.Add(1)))
	file, err := e.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	r.paths = append(r.paths, path)
	options := e.pebble.MakeWriterOptions(len(e.pebble.Levels)-1, e.db.TableFormat())
	options.DisableValueBlocks = true // as in Pebble's own tables: see failedReads
	t.open = sstable.NewWriter(newSteadyFile(file), options)
	return nil
}

func (r *Replacement) finishTable(t *tables, end []byte) error {
	if err := r.openTable(t); err != nil {
		return err
	}
	err := errors.Join(t.open.DeleteRange(t.start, end), t.open.Close())
	t.open, t.start = nil, end
	return err
}

func (r *Replacement) sections() []*tables {
	return []*tables{&r.checkpoints, &r.ids, &r.records, &r.rows}
}

// Install replaces the chain's state and its checkpoint, durably. No Batch of the chain may be under way.
func (r *Replacement) Install(at disk.Checkpoint) error {
	if err := errors.Join(r.finishKey(), r.set(&r.checkpoints, prefix(sectionCheckpoints, r.chain), r.engine.encodeCheckpoint(at))); err != nil {
		return err
	}
	for _, t := range r.sections() {
		if err := r.finishTable(t, t.end); err != nil {
			return err
		}
	}
	e := r.engine
	e.noting.Lock()
	defer e.noting.Unlock()
	e.voidNote()
	if len(r.lost) > 0 { // First, or a crash could leave those keys looking absent.
		e.cutting.Lock()
		e.addHoles(r.lost)
		e.cutting.Unlock()
	}
	err := r.ingest(at)
	for ; pebble.IsCorruptionError(err) && e.isDamage(err); err = r.ingest(at) {
		e.CutOutDamage() // Pebble reads the tables that are there, to place the new ones.
	}
	if err != nil {
		return err
	}
	e.noteFlushed()
	if e.hasSavedHoles(r.chain) {
		e.SaveFills()
	}
	return nil
}

func (r *Replacement) ingest(at disk.Checkpoint) error {
	e := r.engine
	e.cutting.RLock()
	defer e.cutting.RUnlock()
	e.directories.replacedIn.Store(e.directories.round)
	e.untimed.byChain.Delete(r.chain)
	err := e.demand.hurry(func() error { return e.db.Ingest(context.Background(), r.paths) })
	if err == nil {
		r.paths = nil
		e.setLatest(r.chain, at)
		e.removeHoles(r.chain, Spans{AllKeys}, r.lost)
	}
	return err
}

// Discard deletes the tables. It does nothing after Install.
func (r *Replacement) Discard() (err error) {
	for _, t := range r.sections() {
		if t.open != nil {
			err, t.open = errors.Join(err, t.open.Close()), nil
		}
	}
	for _, path := range r.paths {
		err = errors.Join(err, r.engine.opts.FS.Remove(path))
	}
	r.paths = nil
	return err
}
