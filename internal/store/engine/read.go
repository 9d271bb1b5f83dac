package engine

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Reader shows a chain's tables as they were when it was opened. What a method returns,
// or passes to yield, is valid until the next call. It keeps memory from being freed, so close it soon.
//
// A method that meets damage returns as if it had found nothing more, and sets Err.
type Reader struct {
	engine       *Engine
	chain        view.ChainID
	it           *pebble.Iterator
	lower, upper []byte
	holes, gaps  Spans
	emptied      *Emptied // once it has passed over ManyDeleted rows
	err          error

	directory *directory // as it was before the Reader was opened, if there was one
	group     *groupRows
	bundles   bundleReader
	pin       *atomic.Int64 // of the files of IDs
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Read opens a Reader. It does no I/O.
func (e *Engine) Read(chain view.ChainID) (r *Reader) {
	cuts, directory := e.cuts.Load(), e.directories.present.Load()
	holes := e.withHoles(func() { r = e.readFrom(e.db, chain, nil) }, func() { r.Close() })
	r.holes, r.gaps, r.err = holes[chain], holes[gapsID(chain)], e.cutSince(cuts)
	r.directory = directory
	return r
}

// errCut says that the tables were opened while one was being cut out, or from a Snapshot that is older than that.
var errCut = disk.Damaged("a damaged table was cut out meanwhile")

func (e *Engine) cutSince(cuts uint64) error {
	if cuts%2 != 0 || cuts != e.cuts.Load() {
		return errCut
	}
	return nil
}

func (e *Engine) readFrom(source pebble.Reader, chain view.ChainID, holes holes) *Reader {
	pin := e.ids.pin()
	it, err := source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	e.check(err)
	r := readers.Get().(*Reader)
	r.pin = pin
	r.engine, r.chain, r.it, r.holes, r.gaps, r.err = e, chain, it, holes[chain], holes[gapsID(chain)], nil
	return r
}

// Close ends the Reader.
func (r *Reader) Close() {
	r.engine.isDamage(r.it.Close())
	r.bundles.close()
	r.pin.Add(-1)
	r.it, r.emptied, r.directory = nil, nil, nil
	readers.Put(r)
}

// Err returns the first damage that the Reader has met: a Hole, or another error that CutOutDamage puts an end to.
func (r *Reader) Err() error { return r.err }

// ok takes the outcome of a step of Pebble's.
func (r *Reader) ok(err error) bool {
	if r.engine.isDamage(err) && r.err == nil {
		r.err = err
	}
	return err == nil
}

func (r *Reader) meet(hole Hole) {
	if r.err == nil {
		r.err = hole
	}
}

// inHole meets the key's hole, if it is in one.
func (r *Reader) inHole(key []byte) bool {
	holes := r.holes.From(key)
	found := len(holes) > 0 && holes[0].Has(key)
	if found {
		r.meet(Hole{Span: holes[0]})
	}
	return found
}

// untilHole has walk go through the span as far as its first hole, and meets that unless walk stops short.
func (r *Reader) untilHole(span Span, walk func(Span) (stopped bool)) {
	hole, found := firstIn(r.holes, span)
	if found {
		span.To = hole.From
	}
	if stopped := !span.IsEmpty() && walk(span); found && !stopped {
		r.meet(hole)
	}
}

// each yields the values from where the iterator stands, and reports whether yield or damage stopped it.
func (r *Reader) each(yield func(value []byte) bool) (stopped bool) {
	for ; r.it.Valid(); r.it.Next() {
		if value, err := r.it.ValueAndErr(); !r.ok(err) || !yield(value) {
			return true
		}
	}
	return !r.ok(r.it.Error())
}

// get returns the value of the Pebble key in r.lower, which belongs to this key.
func (r *Reader) get(key []byte) ([]byte, bool) {
	if r.inHole(key) {
		return nil, false
	}
	r.upper = append(append(r.upper[:0], r.lower...), 0)
	if gap, found := firstIn(r.gaps, Span{r.lower, r.upper}); found {
		r.meet(gapHole(gap.Span))
		return nil, false
	}
	if r.it.SetBounds(r.lower, r.upper); !r.it.SeekPrefixGE(r.lower) {
		r.ok(r.it.Error())
		return nil, false
	}
	value, err := r.it.ValueAndErr()
	return value, r.ok(err)
}

// Record returns the whole record of a key that HasRecord, or a stub. The record need not be small: see Batch.ChangeUnread.
func (r *Reader) Record(key []byte) record.Record {
	r.lower = appendRecordKey(r.lower[:0], r.chain, key)
	if stored, found := r.get(key); found {
		return stored
	}
	return record.Empty
}

// Row returns a field of a key that is stored as rows.
func (r *Reader) Row(key, field []byte) ([]byte, bool) {
	r.lower = appendRow(r.lower[:0], r.chain, key, field)
	value, found := r.get(key)
	if !found && r.err == nil && len(field) == 0 && isID(key) {
		return r.bundled(key)
	}
	return value, found
}

// Rows yields such a key's fields that are at least from.
func (r *Reader) Rows(key, from []byte, yield func(field, value []byte) bool) {
	if r.inHole(key) {
		return
	}
	if len(from) == 0 && isID(key) {
		if value, found := r.bundled(key); found && !yield(nil, value) {
			return
		}
	}
	r.lower, r.upper = appendRow(r.lower[:0], r.chain, key, from), appendRowsEnd(r.upper[:0], r.chain, key)
	rows, stopped := Span{r.lower, r.upper}, false
	gap, found := firstIn(r.gaps, rows)
	if found {
		rows.To = gap.From
	}
	if r.emptied != nil {
		stopped = r.rowsPastRuns(rows, yield)
	} else if !rows.IsEmpty() {
		passed := r.passed()
		r.seekRows(rows)
		stopped = r.each(func(value []byte) bool { return yield(r.it.Key()[len(r.upper):], value) })
		if r.passed()-passed >= ManyDeleted {
			r.emptied = new(Emptied)
		}
	}
	if found && !stopped {
		r.meet(gapHole(gap.Span))
	}
}

func (r *Reader) seekRows(rows Span) {
	r.it.SetBounds(rows.From, rows.To)
	r.it.SeekPrefixGE(rows.From)
}

// rowsPastRuns is each for a span of one key's rows. It leaps over the runs of deleted rows that it has met before.
func (r *Reader) rowsPastRuns(rows Span, yield func(field, value []byte) bool) (stopped bool) {
	for !rows.IsEmpty() {
		var stretch Stretch
		if stretch, rows = r.emptied.Next(rows, r.passed()); stretch.IsEmpty() {
			continue
		}
		r.seekRows(stretch.Span)
		stopped = r.each(func(value []byte) bool {
			stretch.Reach(r.it.Key(), r.passed())
			return yield(r.it.Key()[len(r.upper):], value)
		})
		if stopped {
			return true
		}
		stretch.Reach(stretch.To, r.passed())
	}
	return false
}

// passed grows with each deleted or replaced row that the Reader steps over.
func (r *Reader) passed() int {
	steps := r.it.Stats().ForwardStepCount
	return steps[pebble.InternalIterCall] - steps[pebble.InterfaceCall]
}

// PassedOver returns how many deleted or replaced rows the Reader has stepped over since the last call.
func (r *Reader) PassedOver() int {
	passed := r.passed()
	r.it.ResetStats()
	return max(passed, 0)
}

func (r *Reader) hasRows(key []byte) (has bool) {
	r.Rows(key, nil, func(_, _ []byte) bool {
		has = true
		return false
	})
	return has
}

// Records yields the keys that have a record and are at least from, with their records.
func (r *Reader) Records(from []byte, yield func(key []byte, stored record.Record) bool) {
	r.records(Span{from, RecordKeys.To}, yield)
}

func (r *Reader) records(keys Span, yield func(key []byte, stored record.Record) bool) {
	r.untilHole(keys, func(keys Span) bool {
		r.it.SetBounds(appendRecordKey(nil, r.chain, keys.From), appendRecordKey(nil, r.chain, keys.To))
		r.it.First()
		return r.each(func(value []byte) bool { return yield(r.it.Key()[prefixLen:], value) })
	})
}

// Keys yields the keys of from's space that are at least from.
func (r *Reader) Keys(from []byte, yield func(key []byte) bool) {
	space := Span{from, []byte{from[0] + 1}}
	if HasRecord(from) {
		r.records(space, func(key []byte, _ record.Record) bool { return yield(key) })
		return
	}
	r.untilHole(space, func(keys Span) bool {
		var key []byte
		ids := r.unbundle(keys)
		defer ids.close()
		yieldID := func(id, _ []byte) bool { return bytes.Equal(id, key) || yield(id) }
		r.it.SetBounds(appendRow(nil, r.chain, keys.From, nil), appendRow(nil, r.chain, keys.To, nil))
		for r.it.First(); r.it.Valid(); r.it.SeekGE(appendRowsEnd(r.lower[:0], r.chain, key)) {
			if key, _ = splitRow(key[:0], r.it.Key()); !ids.upTo(key, yieldID) || !yield(key) {
				return true
			}
		}
		return !r.ok(r.it.Error()) || !ids.upTo(keys.To, yieldID)
	})
}

// AboveTimed is above every key of kv.SpaceTimed.
var AboveTimed = []byte{kv.SpaceTimed + 1}

// LastTimed returns the highest key of kv.SpaceTimed that a row or a bundle stands for, or nil, or AboveTimed if damage may hide it.
func (r *Reader) LastTimed() (key []byte) {
	ids := prefix(sectionIDs, r.chain)
	if r.it.SetBounds(append(ids[:prefixLen:prefixLen], kv.SpaceTimed), append(ids, AboveTimed...)); r.it.Last() {
		key, _ = splitRow(nil, r.it.Key())
	}
	r.ok(r.it.Error())
	if bundled := r.lastBundled(); bytes.Compare(bundled, key) > 0 {
		key = bundled
	}
	if _, hidden := firstIn(r.holes, timedKeys); r.err != nil || hidden {
		return AboveTimed
	}
	return key
}

// Snapshot is a chain's tables as they were when it was taken. Unlike a Reader, it may be kept for long.
type Snapshot struct {
	engine *Engine
	chain  view.ChainID
	pebble *pebble.Snapshot
	holes  holes
	cuts   uint64
	pin    *atomic.Int64 // of the files of IDs
}

// Snapshot does no I/O.
func (e *Engine) Snapshot(chain view.ChainID) *Snapshot {
	s := &Snapshot{engine: e, chain: chain, cuts: e.cuts.Load(), pin: e.ids.pin()}
	s.holes = e.withHoles(func() { s.pebble = e.db.NewSnapshot() }, func() { e.check(s.pebble.Close()) })
	return s
}

// Close ends the Snapshot.
func (s *Snapshot) Close() {
	s.engine.check(s.pebble.Close())
	s.pin.Add(-1)
}

// Fields yields a Put for each field from this one on, in order, whether its key is a record or rows.
// It returns the field that yield refused, from which to go on, or none. To start, give a key of one zero byte.
//
// It stops at damage, with the error of Reader.Err. It has then left out no field before the last that it yielded, or before a Hole or its Gap.
func (s *Snapshot) Fields(from kv.Op, yield func(kv.Op) bool) (next kv.Op, err error) {
	return s.FieldsBefore(AllKeys.To, from, yield)
}

// FieldsBefore is Fields for the keys below end. It does not look past that, where a long run of deleted keys may lie.
func (s *Snapshot) FieldsBefore(end []byte, from kv.Op, yield func(kv.Op) bool) (next kv.Op, err error) {
	return s.walk(end, func([]byte, record.Record) bool { return false }, from, yield)
}

// FieldsExcept is Fields, but leaves out the whole records for which skip returns true.
func (s *Snapshot) FieldsExcept(skip func(key []byte, whole record.Record) bool, from kv.Op, yield func(kv.Op) bool) (next kv.Op, err error) {
	return s.walk(AllKeys.To, skip, from, yield)
}

func (s *Snapshot) walk(end []byte, skip func([]byte, record.Record) bool, from kv.Op, yield func(kv.Op) bool) (next kv.Op, err error) {
	records, rows := s.engine.readFrom(s.pebble, s.chain, nil), s.engine.readFrom(s.pebble, s.chain, s.holes)
	defer records.Close()
	defer rows.Close()
	if err := s.engine.cutSince(s.cuts); err != nil { // Once open, the readers are safe from cuts.
		return next, err
	}
	rows.untilHole(Span{from.Key, end}, func(keys Span) bool {
		return s.fields(records, rows, keys, from.Field, skip, func(op kv.Op) bool {
			if !yield(op) {
				next = kv.Op{Key: bytes.Clone(op.Key), Field: bytes.Clone(op.Field)}
			}
			return next.Key == nil
		})
	})
	return next, cmp.Or(records.err, rows.err)
}

func (s *Snapshot) fields(records, rows *Reader, keys Span, firstField []byte, skip func([]byte, record.Record) bool, yield func(kv.Op) bool) (stopped bool) {
	op := kv.Op{Kind: kv.Put}
	// The stubs and their rows are in the same order, so one pass over each will do.
	yieldRows := func(below []byte) {
		stopped = rows.each(func(value []byte) bool {
			if bytes.Compare(rows.it.Key(), below) >= 0 {
				return false
			}
			op.Key, op.Field = splitRow(op.Key[:0], rows.it.Key())
			op.Value = value
			return yield(op)
		}) && (rows.err != nil || bytes.Compare(rows.it.Key(), below) < 0)
	}
	start := appendRow(nil, s.chain, keys.From, firstField)
	if HasRecord(keys.From) {
		end := prefixEnd(sectionRows, s.chain)
		if HasRecord(keys.To) {
			end = appendRow(nil, s.chain, keys.To, nil)
		}
		rows.it.SetBounds(start, end)
		rows.it.First()
		records.records(keys.within(RecordKeys), func(key []byte, stored record.Record) bool {
			if stored.IsStub() {
				rows.upper = appendRowsEnd(rows.upper[:0], s.chain, key)
				if len(rows.gaps) == 0 {
					yieldRows(rows.upper)
				} else if gap, found := firstIn(rows.gaps, Span{appendRow(nil, s.chain, key, nil), rows.upper}.within(Span{start, rows.upper})); !found {
					yieldRows(rows.upper)
				} else if yieldRows(gap.From); !stopped {
					rows.meet(gapHole(gap.Span))
					stopped = true
				}
			} else if skip(key, stored) {
				return true
			}
			for c := stored.Fields(); !stopped && c.Next(); {
				if !bytes.Equal(key, keys.From) || bytes.Compare(c.Name, firstField) >= 0 {
					stopped = !yield(kv.Op{Kind: kv.Put, Key: key, Field: c.Name, Value: c.Value})
				}
			}
			return !stopped
		})
		stopped, start = stopped || records.err != nil, prefix(sectionIDs, s.chain)
	}
	if !stopped && !HasRecord(keys.To) {
		end := appendRow(nil, s.chain, keys.To, nil)
		rows.it.SetBounds(start, end)
		rows.it.First()
		if len(firstField) > 0 {
			keys.From = after(keys.From)
		}
		ids, yieldAny := rows.unbundle(keys), yield
		defer ids.close()
		yieldID := func(id, value []byte) bool { return yieldAny(kv.Op{Kind: kv.Put, Key: id, Value: value}) }
		yield = func(row kv.Op) bool { return ids.upTo(row.Key, yieldID) && yieldAny(row) }
		yieldRows(end)
		stopped = stopped || !ids.upTo(keys.To, yieldID)
	}
	return stopped
}
