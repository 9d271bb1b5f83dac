package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A cut writes anew all that lies within a table's bounds before it frees any, and a small table can lie across all chains.
// If that does not fit, the table is patched: its file is written again without its bad blocks, whose keys become holes.
// That takes only the table's own size. Like any stand-in it is safe only before Pebble is opened, so it costs a restart.

func (e *Engine) uncutPath() string { return e.opts.Dir + ".uncut" }

// mayCut reports whether to cut a table out now. It does not return if the table has to be patched. The caller holds cutting.
func (e *Engine) mayCut(path string, bounds Span) bool {
	tables := e.liveTables()
	i := slices.IndexFunc(tables, func(t pebble.SSTableInfo) bool { return e.tablePath(t) == path })
	need, err := e.db.EstimateDiskUsage(bounds.From, bounds.To)
	if i < 0 || err != nil || int64(need) <= e.opts.Spare() || need <= 2*tables[i].Size {
		return true
	} else if e.isGood(path) { // It is a stand-in, and can stay until a compaction takes it.
		return false
	} else if _, _, err := e.patched(tables[i]); err != nil { // The cut may yet fit, in the rest of the reserve.
		return true
	}
	e.check(disk.WriteTwice(e.opts.FS, e.uncutPath(), e.opts.FS.PathBase(path)))
	e.check(fmt.Errorf("table %s is bad, and there is no room to cut it out; start this node again, which mends it in place", path))
	return false
}

// patchUncut patches the table that mayCut has named, if there is one.
func (e *Engine) patchUncut(tables []pebble.SSTableInfo) error {
	var name string
	if err := disk.ReadEither(e.opts.FS, e.uncutPath(), &name); errors.Is(err, disk.ErrDamaged) { // It is missing, or will be written again.
		return nil
	} else if err != nil {
		return err
	}
	path := e.opts.FS.PathJoin(e.opts.Dir, name)
	if i := slices.IndexFunc(tables, func(t pebble.SSTableInfo) bool { return e.tablePath(t) == path }); i >= 0 {
		if data, lost, err := e.patched(tables[i]); err == nil {
			e.savedHoles = e.savedHoles.with(lost)
			if err := disk.WriteTwice(e.opts.FS, e.holesPath(), e.savedHoles); err != nil {
				return err
			} else if err := disk.ReplaceFile(e.opts.FS, path, data); err != nil {
				return err
			}
			e.opts.Damaged(disk.Damaged("table %s is bad, and has been patched; %d chains have lost keys with it", path, lost.chains()))
		}
	}
	return disk.Remove(e.opts.FS, e.uncutPath())
}

// patched returns a table with all that can be read of this one, and the holes for the rest. It changes nothing.
func (e *Engine) patched(t pebble.SSTableInfo) (data []byte, lost holes, err error) {
	path := e.tablePath(t)
	if section := t.Smallest.UserKey[0]; t.Virtual || section != sectionRecords && section != sectionIDs {
		return nil, nil, errors.New("only a whole table of records or IDs can be patched")
	}
	ends, err := e.readSeparators(path)
	if err != nil {
		return nil, nil, err
	}
	var file objstorage.MemObj
	var bad Spans
	list, options := e.readKeyList(path), e.pebble.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	options.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector { return marker{list.mark} }}
	w := sstable.NewRawWriter(&file, options)
	err = e.withTable(path, func(table *sstable.Reader, _ sstable.ReadableFile) (err error) {
		if bad, err = copyGoodBlocks(w, table, t.Smallest.UserKey, ends); err != nil {
			return err
		}
		return copyRangeDeletions(w, table)
	})
	if err := errors.Join(err, w.Close()); err != nil {
		return nil, nil, err
	}
	s, allowance := salvage{engine: e, lost: holes{}}, e.allowance()
	for _, span := range bad {
		list = list.from(span.From)
		keys, listed := list.within(span, allowance)
		if !listed {
			keys = []Span{span.within(wholeKeys(t.Smallest.UserKey, t.Largest.UserKey))}
		}
		for _, key := range keys {
			s.lose(key)
		}
	}
	return file.Data(), s.lost, nil
}

// copyGoodBlocks returns the spans of Pebble's keys that it has left out. ends are the table's separators.
// One key's versions can lie in two blocks, so each span takes in the keys at both of its ends.
func copyGoodBlocks(w sstable.RawWriter, table *sstable.Reader, from []byte, ends [][]byte) (bad Spans, err error) {
	for len(ends) > 0 {
		it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return nil, err
		}
		var damage error
		for row := it.SeekGE(from, 0); row != nil && damage == nil; row = it.Next() {
			from = append(from[:0:0], row.K.UserKey...)
			var value []byte
			if value, _, damage = row.Value(nil); damage == nil {
				err = errors.Join(err, w.Add(row.K, value, false))
			}
		}
		damage = errors.Join(damage, it.Error())
		if it.Close(); err != nil || damage == nil {
			return bad, err
		} else if !errors.Is(asDamage(damage), disk.ErrDamaged) {
			return nil, damage
		}
		// The block that has this key may have been good, and the next one bad.
		i, _ := slices.BinarySearchFunc(ends, from, bytes.Compare)
		if i < len(ends)-1 && hasKeyFrom(table, from) {
			i++
		}
		i = min(i, len(ends)-1)
		span := wholeKeys(from, ends[i])
		bad, from, ends = append(bad, span), span.To, ends[i+1:]
	}
	return bad, nil
}

// hasKeyFrom reports whether the first key from this one on can be read.
func hasKeyFrom(table *sstable.Reader, key []byte) bool {
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false
	}
	defer it.Close()
	return it.SeekGE(key, 0) != nil
}

func copyRangeDeletions(w sstable.RawWriter, table *sstable.Reader) error {
	it, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil || err != nil {
		return err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil && err == nil; span, err = it.Next() {
		if err := w.EncodeSpan(*span); err != nil {
			return err
		}
	}
	return err
}
