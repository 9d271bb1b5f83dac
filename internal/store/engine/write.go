package engine

import (
	"bytes"
	"hash/maphash"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

const (
	batchBytes = 1 << 20
	// maxPointDeleteBytes is the most that is spent on naming a span's rows to delete them one by
	// one. A range tombstone costs the same for any number, but slows every read of its memtable.
	maxPointDeleteBytes = 4 << 10
)

// Batch is changes to one chain that take effect together. It reads the tables to work them
// out, so a chain has one Batch at a time, which changes a key once. Sorted keys are cheapest,
// and those of kv.SpaceTimed must come in order, after any Forget or Fill.
type Batch struct {
	engine *Engine
	chain  view.ChainID
	pebble *pebble.Batch
	reader *Reader // nil until it is needed
	key    []byte  // scratch

	places     []place // of the records that it changes
	newBundle  newBundle
	oldBundle  oldBundle
	loose      []loose // the new bundles that are finished
	looseBytes int
	untimed    []uint64 // the hashes of its keys of kv.SpaceReceipt

	// What it fills: keys, and the rows of a Gap.
	fills, filledRows Spans
	leaves            holes // within fills
	metDamage         bool  // in deleteRows, which then reads no more: each read that fails takes milliseconds
}

// NewBatch starts a Batch, which must be committed.
func (e *Engine) NewBatch(chain view.ChainID) *Batch {
	return &Batch{engine: e, chain: chain, pebble: e.db.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * batchBytes))}
}

// Full reports whether it is time to commit, and to go on in another Batch.
func (b *Batch) Full() bool { return b.pebble.Len()+b.looseBytes >= batchBytes }

// Commit shows the changes and the checkpoint to new Readers. They outlast a crash only once they are flushed.
func (b *Batch) Commit(at disk.Checkpoint) {
	b.finishOldBundle()
	b.finishNewBundle()
	e, now := b.engine, time.Now()
	if b.reader != nil {
		b.reader.Close()
	}
	e.watchDepth(now)
	// A file keeps what it was given before a crash, so on a full disk each start that failed would leave less room for the next.
	inFiles := len(b.loose) > 0 && e.opts.IDsInFiles() && e.opts.Spare() > int64(b.looseBytes)
	checkpoint := e.encodeCheckpoint(at)
	defer func() { e.check(e.ids.syncIfDue()) }()
	e.cutting.RLock()
	defer e.cutting.RUnlock()
	e.setBundles(b.pebble, b.loose, inFiles)
	e.demand.noteRows(now, b.pebble.Len())
	e.usage.unflushed.Add(int64(b.pebble.Len()))
	e.check(b.pebble.Set(prefix(sectionCheckpoints, b.chain), checkpoint, nil))
	e.untimed.add(b.chain, b.untimed)
	e.setLatest(b.chain, at)
	e.directories.stamp(b.places)
	e.commit(b.pebble, b.chain, at)
	if b.fills != nil {
		e.removeHoles(b.chain, b.fills, b.leaves)
	}
	if b.filledRows != nil {
		e.changeHoles(func(h holes) holes { return h.without(gapsID(b.chain), b.filledRows) })
	}
}

// commit ends one of Pebble's batches, which has the checkpoint. The caller holds cutting, to read.
func (e *Engine) commit(batch *pebble.Batch, chain view.ChainID, at disk.Checkpoint) {
	e.check(batch.Commit(pebble.NoSync))
	seqNum := batch.SeqNum()
	e.check(batch.Close())
	if seqNum == 0 { // Pebble forgets the number of a huge batch, so a small one stands in for it.
		batch = e.db.NewBatch()
		e.check(batch.Set(prefix(sectionCheckpoints, chain), e.encodeCheckpoint(at), nil))
		e.commit(batch, chain, at)
	}
	raise(&e.directories.written, uint64(seqNum))
}

func (b *Batch) read() *Reader {
	if b.reader == nil {
		b.reader = b.engine.Read(b.chain)
	}
	return b.reader
}

// ChangeRecord changes a key without reading it. The caller must know that the key
// has no rows, and that it stays small and keeps a field, unless the delta is whole.
func (b *Batch) ChangeRecord(key []byte, delta record.Record) {
	b.key = appendRecordKey(b.key[:0], b.chain, key)
	if at := placeOfRow(b.key); len(b.places) == 0 || b.places[len(b.places)-1] != at {
		b.places = append(b.places, at)
	}
	switch {
	case !delta.IsWhole():
		b.engine.check(b.pebble.Merge(b.key, delta, nil))
	case delta.IsEmpty():
		b.engine.check(b.pebble.Delete(b.key, nil))
	case delta.IsSmall():
		b.engine.check(b.pebble.Set(b.key, delta, nil))
	default:
		b.engine.check(b.pebble.Set(b.key, record.Stub, nil))
		b.putRows(key, delta)
	}
}

// ChangeUnread changes a key of which the caller knows nothing, without reading its record, and reports whether it could.
// It cannot if the key has rows or is in a Hole, or if the delta may take its last field. The filters of the tables of rows
// tell the first, and they are tiny. The record may grow beyond record.MaxSmallBytes, until the next Change.
func (b *Batch) ChangeUnread(key []byte, delta record.Record) bool {
	if !delta.IsWhole() && !putsAny(delta) {
		return false
	}
	r, hasRows := b.read(), false
	sound := r.Try(func() { hasRows = r.hasRows(key) })
	if !sound || hasRows {
		return false
	}
	b.ChangeRecord(key, delta)
	return true
}

func putsAny(delta record.Record) bool {
	for c := delta.Fields(); c.Next(); {
		if !c.Deleted {
			return true
		}
	}
	return false
}

// Change changes any key that HasRecord, and returns what Reader.Record will then.
// It reads the key's record first, unless the caller knows that to be a stub.
// For a key in a Hole it does nothing and returns nil, since the fill will have the change.
func (b *Batch) Change(key []byte, delta record.Record, stub bool) record.Record {
	stored, keepsRows := b.lookUp(key, delta, stub)
	switch {
	case stored == nil:
		return nil
	case !stored.IsStub():
	case !keepsRows:
		b.ChangeRows(key, record.Empty)
		stored = record.Empty
	default:
		b.putRows(key, delta)
		return record.Stub
	}
	whole := record.Merge(nil, stored, delta)
	if !whole.IsSmall() {
		b.ChangeRecord(key, whole)
		return record.Stub
	}
	b.ChangeRecord(key, record.Shorter(whole, delta))
	return whole
}

// lookUp does the reading for Change.
func (b *Batch) lookUp(key []byte, delta record.Record, stub bool) (stored record.Record, keepsRows bool) {
	for {
		if stored = record.Stub; !stub {
			stored = b.read().Record(key)
		}
		if keepsRows = false; stored.IsStub() { // What the reader returned does not outlast its next call.
			stored, keepsRows = record.Stub, !delta.IsWhole() && b.keepsRows(key, delta)
		}
		if b.reader == nil || b.reader.Err() == nil {
			return stored, keepsRows
		}
		hole, inHole := b.reader.Err().(Hole)
		b.reader.Close()
		if hole.Gap != nil { // It hides whether the key has any field left.
			b.engine.Lose(b.chain, SpanOf(bytes.Clone(key)))
		}
		if b.reader = nil; inHole {
			return nil, false
		}
		b.engine.CutOutDamage()
	}
}

// ChangeRows changes a key that is stored as rows.
func (b *Batch) ChangeRows(key []byte, delta record.Record) {
	if first := delta.Fields(); isID(key) && b.fills == nil && (delta.IsWhole() || first.Next() && len(first.Name) == 0) {
		b.strike(SpanOf(bytes.Clone(key)))
	}
	if key[0] == kv.SpaceReceipt && putsAny(delta) {
		b.untimed = append(b.untimed, maphash.Bytes(untimedSeed, key))
		if b.fills == nil {
			b.engine.untimed.stored.Add(1)
		}
	}
	if delta.IsWhole() {
		b.deleteRows(appendRow(nil, b.chain, key, nil), appendRowsEnd(nil, b.chain, key))
	}
	b.putRows(key, delta)
}

func (b *Batch) putRows(key []byte, delta record.Record) {
	for c := delta.Fields(); c.Next(); {
		if b.key = appendRow(b.key[:0], b.chain, key, c.Name); c.Deleted {
			b.engine.check(b.pebble.Delete(b.key, nil))
		} else {
			b.engine.check(b.pebble.Set(b.key, c.Value, nil))
		}
	}
}

// keepsRows reports whether a key that has rows will have any after the delta.
func (b *Batch) keepsRows(key []byte, delta record.Record) (keeps bool) {
	if putsAny(delta) {
		return true
	}
	deleted, r := delta.Fields(), b.read()
	var hidden error
	for from := []byte(nil); ; {
		r.Rows(key, from, func(field, _ []byte) bool {
			for keeps = true; keeps && deleted.Next(); {
				keeps = !bytes.Equal(deleted.Name, field)
			}
			return !keeps
		})
		// A row behind a gap will do. To give up the key for the gap would lose that row, which the other nodes may lack.
		hole, _ := r.err.(Hole)
		if hole.Gap == nil || len(hole.Gap.To) == 0 {
			break
		}
		hidden, r.err, from = r.err, nil, hole.Gap.To
	}
	if !keeps && r.err == nil {
		r.err = hidden
	}
	return keeps
}

// Forget removes the keys of kv.SpaceTimed from one key up to another. Changes that follow it in the Batch stand.
func (b *Batch) Forget(from, below []byte) {
	b.deleteRows(appendRow(nil, b.chain, from, nil), appendRow(nil, b.chain, below, nil))
	b.forgetBundled(from, below)
}

func (b *Batch) deleteRange(start, end []byte) { b.engine.check(b.pebble.DeleteRange(start, end, nil)) }

func (b *Batch) deleteRows(start, end []byte) {
	if b.metDamage {
		b.deleteRange(start, end)
		return
	}
	it, size := b.read().it, 0
	var rows [][]byte
	it.SetBounds(start, end)
	for it.First(); it.Valid() && size <= maxPointDeleteBytes; it.Next() {
		rows, size = append(rows, bytes.Clone(it.Key())), size+len(it.Key())
	}
	if b.metDamage = b.engine.isDamage(it.Error()); b.metDamage || b.reader.err != nil || size > maxPointDeleteBytes {
		b.deleteRange(start, end)
		return
	}
	for _, row := range rows {
		b.engine.check(b.pebble.Delete(row, nil))
	}
}
