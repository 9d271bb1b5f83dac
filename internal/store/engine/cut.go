package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Pebble cannot compact past a bad block, and would fail every read near it for good. So a damaged table
// is cut out: all that can still be read within its bounds is written to new tables, which take the
// place of those bounds in one step. What could not be read becomes holes. This needs no other node.

// isDamage reports whether err is damage to a table, and if so has that cut out soon. It does not return from any other error.
func (e *Engine) isDamage(err error) bool {
	if err == nil || !pebble.IsCorruptionError(err) {
		e.check(err)
		return false
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		e.suspect(info.Path)
	} else {
		e.unnamed.Store(true)
		e.cutter.Wake()
	}
	return true
}

func (e *Engine) suspect(path string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.suspects[path] = true
	e.cutter.Wake()
}

func (e *Engine) takeSuspects() map[string]bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	suspects := e.suspects
	e.suspects = map[string]bool{}
	return suspects
}

func (e *Engine) cutWhenDue(ctx context.Context) {
	for {
		select {
		case <-e.cutter:
			e.CutOutDamage()
		case <-ctx.Done():
			return
		}
	}
}

// maxUnexplained is how often Pebble may report damage that no table turns out to have.
const maxUnexplained = 100

// CutOutDamage returns once the damage that has been met is gone from the tables.
// A new Reader then meets a Hole there, or nothing wrong. It holds up all write-backs meanwhile.
func (e *Engine) CutOutDamage() {
	searched := e.searchForUnnamed()
	e.cutting.Lock()
	defer e.cutting.Unlock()
	suspects := e.takeSuspects()
	if searched && len(suspects) == 0 {
		if e.unexplained++; e.unexplained > maxUnexplained {
			e.check(disk.Damaged("Pebble keeps finding damage, but every table passes its checks"))
		}
	}
	for path := range suspects {
		for bounds, live := e.boundsOf(path); live && e.mayCut(path, bounds); bounds, live = e.boundsOf(path) {
			lost := e.cutOut(bounds)
			e.unexplained = 0
			e.unnamed.Store(false) // It was most likely this table. If not, Pebble will meet it again.
			e.opts.Damaged(disk.Damaged("table %s is bad, and has been cut out; %d chains have lost keys with it", path, lost.chains()))
		}
	}
	e.cutOutBundles()
}

// searchForUnnamed checks all tables if need be, and reports whether it did. That can take minutes, so it holds up nothing.
func (e *Engine) searchForUnnamed() bool {
	if !e.unnamed.Swap(false) {
		return false
	}
	e.CheckTables(context.Background(), func(int) {})
	return true
}

func (e *Engine) tablePath(t pebble.SSTableInfo) string {
	return e.opts.FS.PathJoin(e.opts.Dir, t.BackingSSTNum.String()+".sst")
}

func (e *Engine) liveTables() []pebble.SSTableInfo {
	levels, err := e.db.SSTables()
	e.check(err)
	return slices.Concat(levels...)
}

// boundsOf returns Pebble's keys of a part of the file that is in use, if there is any.
func (e *Engine) boundsOf(path string) (bounds Span, live bool) {
	for _, t := range e.liveTables() {
		if e.tablePath(t) == path {
			return wholeKeys(t.Smallest.UserKey, t.Largest.UserKey), true
		}
	}
	return bounds, false
}

// wholeKeys returns a span that has both of these keys of Pebble's, and divides no key's rows.
func wholeKeys(first, last []byte) Span {
	end := bytes.Clone(last[:comparer.Split(last)])
	if end[0] != sectionRecords && bytes.HasSuffix(end[min(prefixLen, len(end)):], keyTerminator) {
		end[len(end)-1]++
	} else {
		end = after(end)
	}
	return Span{first[:comparer.Split(first)], end}
}

// cutOut rewrites a span of Pebble's keys, and returns the holes that this leaves. The caller holds cutting.
func (e *Engine) cutOut(span Span) (lost holes) {
	e.Flush() // so that the new tables are not ahead of the checkpoints
	span = e.withDamagedNeighbours(span)
	s := salvage{engine: e, out: e.NewReplacement(0), blockEnds: map[string][][]byte{}, lost: holes{},
		lists: map[string]keyList{}, allowance: e.allowance()}
	e.check(s.replace(span))
	return s.lost
}

// withDamagedNeighbours widens a span until only good tables lie across its ends. Pebble reads those to
// see what is left of them, and takes a bad block for the table's end: it would drop the keys beyond it in silence.
func (e *Engine) withDamagedNeighbours(span Span) Span {
	good := map[string]bool{}
	for widened := true; widened; {
		widened = false
		for _, t := range e.liveTables() {
			bounds, path := wholeKeys(t.Smallest.UserKey, t.Largest.UserKey), e.tablePath(t)
			if both := span.and(bounds); !bounds.within(span).IsEmpty() && !both.equal(span) && !good[path] {
				if good[path] = e.isGood(path); !good[path] {
					span, widened = both, true
				}
			}
		}
	}
	return span
}

// salvage copies what can be read of a span.
type salvage struct {
	engine    *Engine
	out       *Replacement
	tables    tables
	blockEnds map[string][][]byte // by path
	lost      holes

	lists   map[string]keyList // by path
	without without            // the damaged tables that it is reading past
	// opaque has the error of each table that fails every read within its bounds. One such read can take a second.
	opaque []error

	allowance *allowance
}

// allowance bounds the holes of one key each that a cut makes, since all holes are kept in memory and in one file.
type allowance struct{ keys, bytes int }

const (
	alwaysDoubted = 4096     // keys, in each cut
	maxHoleBytes  = 64 << 20 // of all the node's holes: about a million short keys
	holeOverhead  = 32
)

// allowance needs cutting to be held, once Pebble is open.
func (e *Engine) allowance() *allowance {
	// The file takes up to six times as much while it is being replaced.
	a := &allowance{alwaysDoubted, int(min(maxHoleBytes, e.opts.Spare()/16))}
	for _, spans := range e.savedHoles {
		for _, s := range spans {
			a.bytes -= len(s.From) + len(s.To) + holeOverhead
		}
	}
	return a
}

// spend reports whether there was enough for the key.
func (a *allowance) spend(key []byte) bool {
	a.keys, a.bytes = a.keys-1, a.bytes-2*len(key)-holeOverhead
	return a.keys >= 0 || a.bytes >= 0
}

func (s *salvage) replace(span Span) error {
	e := s.engine
	if span.From[0] == sectionCheckpoints {
		span = Span{[]byte{sectionCheckpoints}, []byte{sectionCheckpoints + 1}}
		s.tables.start = span.From
		latest := e.latestCheckpoints()
		for _, chain := range slices.Sorted(maps.Keys(latest)) {
			s.keep(prefix(sectionCheckpoints, chain), e.encodeCheckpoint(latest[chain]))
		}
	} else {
		s.tables.start = span.From
		s.copy(span)
		e.noteLostRecords(s.lost)
		e.addHoles(s.lost)
	}
	e.check(s.out.finishTable(&s.tables, span.To))
	// An excise takes keys from under Pebble's snapshots, and for a moment shows neither the old nor the new to anyone.
	e.cuts.Add(1)
	defer e.cuts.Add(1)
	return e.demand.hurry(func() error {
		_, err := e.db.IngestAndExcise(context.Background(), s.out.paths, nil, nil, pebble.KeyRange{Start: span.From, End: span.To})
		return err
	})
}

func (s *salvage) keep(key, value []byte) { s.engine.check(s.out.set(&s.tables, key, value)) }

func (s *salvage) copy(span Span) {
	for !span.IsEmpty() {
		var err error
		if span.From, err = s.copyUntilDamage(span); !s.engine.isDamage(err) {
			return
		}
		bad := span
		if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
			// Pebble opens a table some way ahead of its first key.
			if before := span.Before(info.Bounds.Start); !before.IsEmpty() {
				s.copy(before)
				span.From = before.To
				continue
			}
			// It also reads on into the next block, so this one may be good.
			end := s.blockEnd(info, span.From)
			if block := span.Before(end); !block.IsEmpty() && !block.equal(span) {
				s.copy(block)
				span.From = block.To
				continue
			}
			if rest := span.Before(after(end)); !rest.IsEmpty() {
				bad = rest
			}
			if !s.isOpaque(err) && s.copyPast(info.Path, bad) {
				span.From = bad.To
				continue
			}
		}
		s.lose(bad)
		span.From = bad.To
	}
}

// isOpaque reports whether the table that has failed cannot be opened, or its deletions of ranges are bad. Nothing can be read past it then.
func (s *salvage) isOpaque(damage error) bool {
	path := pebble.ExtractDataCorruptionInfo(damage).Path
	if slices.ContainsFunc(s.opaque, func(known error) bool { return pebble.ExtractDataCorruptionInfo(known).Path == path }) {
		return true
	}
	err := s.engine.withTable(path, func(table *sstable.Reader, _ sstable.ReadableFile) error {
		_, err := deletesRanges(table)
		return err
	})
	if err != nil {
		s.opaque = append(s.opaque, damage)
	}
	return err != nil
}

// copyPast loses only the keys that a damaged table has in a span, and copies the rest from the other tables. It reports whether it could.
func (s *salvage) copyPast(path string, bad Span) bool {
	list, known := s.lists[path]
	if !known || bytes.Compare(bad.From, list.start) < 0 {
		list = s.engine.readKeyList(path)
	}
	list = list.from(bytes.Clone(bad.From))
	s.lists[path] = list
	keys, ok := list.within(bad, s.allowance)
	if !ok || slices.Contains(s.without, list.mark) { // Its deletions of ranges are bad too.
		return false
	}
	copyBefore := func(key []byte) { // The table has nothing there.
		s.without = append(s.without, list.mark)
		s.copy(bad.Before(key))
		s.without = s.without[:len(s.without)-1]
	}
	// The bad block may be the next, which Pebble reads for as long as it meets only deleted keys. So the keys are tried one by one.
	mayBeGood := true
	for _, key := range keys {
		rest := key.within(bad)
		copyBefore(rest.From)
		if bad.From = rest.To; mayBeGood {
			var err error
			if rest.From, err = s.copyUntilDamage(rest); !s.engine.isDamage(err) {
				continue
			}
			info := pebble.ExtractDataCorruptionInfo(err)
			mayBeGood = info != nil && info.Path != path // Each read that fails takes milliseconds.
		}
		if !rest.IsEmpty() && s.hasRows(key.From) {
			s.keep(key.From, record.Stub)
		} else if !rest.IsEmpty() {
			s.lose(rest)
		}
	}
	copyBefore(bad.To)
	return true
}

// hasRows reports whether one of Pebble's keys is the record of a key that is known to have rows. That can only be a stub.
func (s *salvage) hasRows(recordKey []byte) bool {
	if recordKey[0] != sectionRecords {
		return false
	}
	r := s.engine.Read(view.ChainID(binary.BigEndian.Uint16(recordKey[1:])))
	defer r.Close()
	return r.hasRows(recordKey[prefixLen:]) && r.Err() == nil
}

// copyUntilDamage returns how far it got.
func (s *salvage) copyUntilDamage(span Span) (reached []byte, err error) {
	for _, damage := range s.opaque {
		if bounds := pebble.ExtractDataCorruptionInfo(damage).Bounds; bounds.ContainsUserKey(bytes.Compare, span.From) {
			return span.From, damage
		}
	}
	it, err := s.engine.db.NewIter(&pebble.IterOptions{LowerBound: span.From, UpperBound: span.To,
		PointKeyFilters: []pebble.BlockPropertyFilter{s.without}})
	s.engine.check(err)
	reached = bytes.Clone(span.From)
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			it.Close()
			return reached, err
		}
		s.keep(it.Key(), value)
		reached = append(append(reached[:0], it.Key()...), 0)
	}
	return reached, cmp.Or(it.Error(), it.Close())
}

// blockEnd returns the highest possible key of the damaged table's block that has this one, or if its index cannot tell, of the table.
func (s *salvage) blockEnd(table *pebble.DataCorruptionInfo, key []byte) []byte {
	ends, known := s.blockEnds[table.Path]
	if !known {
		ends, _ = s.engine.readSeparators(table.Path)
		s.blockEnds[table.Path] = ends
	}
	end := table.Bounds.End.Key
	if i, _ := slices.BinarySearchFunc(ends, key, bytes.Compare); i < len(ends) && bytes.Compare(ends[i], end) < 0 {
		end = ends[i]
	}
	return end
}

// lose notes the holes for a span of Pebble's keys.
func (s *salvage) lose(bad Span) {
	for chain, at := range s.engine.checkpointsIn(bad) {
		if at.Seq == 0 && at.Committed == 0 {
			continue // It is known to have no keys.
		}
		for _, section := range dataSections {
			part := bad.within(Span{prefix(section, chain), prefixEnd(section, chain)})
			if part.IsEmpty() {
				continue
			}
			if ids := idsIn(chain, part); !ids.IsEmpty() {
				s.lost[chain] = append(s.lost[chain], ids)
			}
			keys := keysIn(section, chain, part)
			if keys.IsEmpty() {
				continue
			} else if section == sectionRows {
				s.loseStubs(chain, keys, part)
			} else {
				s.lost[chain] = append(s.lost[chain], keys)
			}
		}
	}
}

// checkpointsIn returns those of the chains that may have anything in a span of Pebble's keys.
func (e *Engine) checkpointsIn(span Span) map[view.ChainID]disk.Checkpoint {
	if len(span.From) < prefixLen || !bytes.HasPrefix(span.To, span.From[:prefixLen]) {
		return e.latestCheckpoints()
	}
	chain := view.ChainID(binary.BigEndian.Uint16(span.From[1:]))
	e.mu.Lock()
	defer e.mu.Unlock()
	return map[view.ChainID]disk.Checkpoint{chain: e.latest[chain]}
}

// loseStubs loses what the keys have in these rows. It spares those that have none.
func (s *salvage) loseStubs(chain view.ChainID, keys, rows Span) {
	r := s.engine.Read(chain)
	r.records(keys, func(key []byte, stored record.Record) bool {
		if lost := (Gap{Key: key}).rows(chain).within(rows); stored.IsStub() && !lost.IsEmpty() {
			s.lost[gapsID(chain)] = append(s.lost[gapsID(chain)], Span{bytes.Clone(lost.From), bytes.Clone(lost.To)})
		}
		return true
	})
	err := r.Err()
	r.Close()
	if hole, isHole := err.(Hole); isHole {
		s.loseStubs(chain, Span{hole.To, keys.To}, rows)
	} else if table := pebble.ExtractDataCorruptionInfo(err); table != nil {
		s.engine.cutOut(wholeKeys(table.Bounds.Start, table.Bounds.End.Key))
		s.loseStubs(chain, keys, rows)
	} else if err != nil {
		s.lost[chain] = append(s.lost[chain], keys)
	}
}

// keysIn returns the keys that may have anything in a span of Pebble's keys, which lies within one section of the chain.
func keysIn(section byte, chain view.ChainID, part Span) Span {
	keys := Span{part.From[prefixLen:], AllKeys.To}
	if section != sectionRecords {
		keys.From = keyOfBound(keys.From)
	}
	switch {
	case bytes.Equal(part.To, prefixEnd(section, chain)):
	case section == sectionRecords:
		keys.To = part.To[prefixLen:]
	default:
		keys.To = after(keyOfBound(part.To[prefixLen:]))
	}
	if section == sectionIDs {
		return keys.within(Span{RecordKeys.To, AllKeys.To})
	}
	return keys.within(RecordKeys)
}

// keyOfBound is splitRow for bytes that need not be a whole row.
func keyOfBound(bound []byte) (key []byte) {
	for {
		part, rest, _ := bytes.Cut(bound, []byte{0})
		if key = append(key, part...); len(rest) == 0 || rest[0] != 0xff {
			return key
		}
		key, bound = append(key, 0), rest[1:]
	}
}

// withTable opens a table's file, with no cache between.
func (e *Engine) withTable(path string, use func(*sstable.Reader, sstable.ReadableFile) error) error {
	file, err := e.opts.FS.Open(path)
	if err != nil {
		return err
	}
	file = &readAhead{File: file}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, e.pebble.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	defer table.Close()
	return use(table, file)
}

// readSeparators returns a key for each block of a table, which is at least its last and below the next block's first.
// It fails unless all is good that every read of the table needs.
func (e *Engine) readSeparators(path string) (separators [][]byte, err error) {
	err = e.withTable(path, func(table *sstable.Reader, file sstable.ReadableFile) error {
		if _, err := deletesRanges(table); err != nil {
			return err
		}
		layout, err := table.Layout() // which checks the index's blocks
		if err != nil {
			return err
		}
		for _, handle := range layout.Index {
			block := make([]byte, handle.Length) // Nothing is compressed.
			if _, err := file.ReadAt(block, int64(handle.Offset)); err != nil {
				return err
			}
			var index colblk.IndexIter
			if err := index.Init(comparer, block, sstable.NoTransforms); err != nil {
				return err
			}
			for more := index.First(); more; more = index.Next() {
				separators = append(separators, bytes.Clone(index.Separator()))
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("the index of %s: %w", path, err)
	}
	return separators, nil
}

// isGood reads every block of a table. It does not return if the system refuses.
func (e *Engine) isGood(path string) bool {
	err := e.withTable(path, func(table *sstable.Reader, _ sstable.ReadableFile) error { return checkBlocks(table) })
	if err != nil && !errors.Is(asDamage(err), disk.ErrDamaged) {
		e.check(err)
	}
	return err == nil
}

// checkBlocks adds the value blocks, which Pebble's own check leaves out.
func checkBlocks(table *sstable.Reader) error {
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.ValueBlock {
		block, err := table.ReadValueBlockExternal(context.Background(), handle)
		if err != nil {
			return err
		}
		block.Release()
	}
	return table.ValidateBlockChecksums()
}

// CheckTables reads every block of every table, and every bundle, from its file, and has the damaged ones cut out soon.
// It gives pace the size of each table that it has read.
func (e *Engine) CheckTables(ctx context.Context, pace func(bytes int)) {
	checked := map[string]bool{}
	for _, t := range e.liveTables() {
		path := e.tablePath(t)
		if checked[path] || ctx.Err() != nil {
			continue
		}
		checked[path] = true
		if !e.isGood(path) {
			e.suspect(path) // One that a compaction has removed meanwhile is no longer in use, and so is passed over.
		}
		pace(int(t.Size))
	}
	e.checkBundles(ctx, pace)
}
