package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A block may hold twenty keys and lie across thousands that other tables hold. If it goes bad and nothing says which
// it had, all of those are in doubt, and a few bad blocks on different nodes put a key in doubt on every one.
// So each table has a file beside it that lists its keys, and a mark by which a cut can read the other tables without it.
//
//	list: the table's mark (8), keys, the sums of sums.go, seal, checksum (4)
//	key:  how much it shares with the one before, and the size of the rest (uvarints), the rest
//	seal: a last key of 0xff and the table's size (8), and then in JSON the ranges that it deletes, if any
//
// All the rows of a key count as one. A list that is missing or bad only makes the holes wider.
const (
	tableSuffix, listSuffix = ".sst", ".keys"

	markName = "picket.mark"
	markLen  = 8

	// The list of a table of up to maxTwiceListed bytes has a copy in a folder of its own, since what takes a table may well
	// take the file beside it. That covers the recent tables, which lie across the most keys of others.
	maxTwiceListed    = 48 << 20
	secondListsSuffix = ".lists"
)

func listPath(table string) string { return strings.TrimSuffix(table, tableSuffix) + listSuffix }

func (e *Engine) secondListPath(table string) string {
	return e.opts.FS.PathJoin(e.opts.Dir+secondListsSuffix, e.opts.FS.PathBase(listPath(table)))
}

// marker gives a table a mark, as a property. Its blocks get none.
// The mark is random, unless the table takes the place of one whose list it is to keep.
type marker struct{ kept string }

func (marker) Name() string                                           { return markName }
func (marker) AddPointKey(pebble.InternalKey, []byte) error           { return nil }
func (marker) AddRangeKeys(sstable.Span) error                        { return nil }
func (marker) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return errors.ErrUnsupported }
func (marker) SupportsSuffixReplacement() bool                        { return false }
func (marker) FinishDataBlock(out []byte) ([]byte, error)             { return out, nil }
func (marker) AddPrevDataBlockToIndexBlock()                          {}
func (marker) FinishIndexBlock(out []byte) ([]byte, error)            { return out, nil }

func (m marker) FinishTable(out []byte) ([]byte, error) {
	if m.kept != "" {
		return append(out, m.kept...), nil
	}
	var mark [markLen]byte
	rand.Read(mark[:])
	return append(out, mark[:]...), nil
}

// markOf returns nothing for a table of an earlier release.
func markOf(table *sstable.Reader) string {
	property := table.UserProperties[markName]
	return property[min(1, len(property)):] // Pebble puts a number of its own first.
}

// without has an iterator pass over the keys of the tables with these marks. Their deletions of ranges still count.
type without []string

func (without) Name() string { return markName }

func (w without) Intersects(mark []byte) (bool, error) { return !slices.Contains(w, string(mark)), nil }

func (w without) SyntheticSuffixIntersects(mark, _ []byte) (bool, error) { return w.Intersects(mark) }

// writeKeyList is for a table that has just been written. It makes no good list of one that was left unfinished.
func (e *Engine) writeKeyList(path string) error {
	err := e.withTable(path, func(table *sstable.Reader, in sstable.ReadableFile) error {
		// A list can be as large as its table. It must not take the room that is kept for compacting that.
		info, err := in.Stat()
		if err != nil || e.opts.Spare()-info.Size()-min(info.Size(), maxTwiceListed) < e.Needs(0) {
			return err
		}
		seal, err := sealFor(table, uint64(info.Size()))
		if err != nil {
			return err
		}
		sums, err := packedSums(table)
		if err != nil {
			return err
		}
		file, err := e.opts.FS.Create(listPath(path), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		out := newSteadyFile(file)
		if err := e.listKeys(table, append(sums, seal...), out); err != nil {
			out.Abort()
			return err
		}
		if err := out.Finish(); err != nil || info.Size() > maxTwiceListed {
			return err
		}
		return vfs.Copy(e.opts.FS, listPath(path), e.secondListPath(path))
	})
	if err != nil && errors.Is(asDamage(err), disk.ErrDamaged) {
		return nil
	}
	return err
}

// deletion is a range of Pebble's keys that a table deletes, as far as they are older than SeqNum.
type deletion struct {
	Span
	SeqNum uint64
}

func sealStart(tableBytes uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{0xff}, tableBytes)
}

func sealFor(table *sstable.Reader, tableBytes uint64) ([]byte, error) {
	deletions, err := deletionsOf(table)
	key := sealStart(tableBytes)
	if err == nil && len(deletions) > 0 {
		var text []byte
		text, err = json.Marshal(deletions)
		key = append(key, text...)
	}
	return append(binary.AppendUvarint([]byte{0}, uint64(len(key))), key...), err
}

// deletionsOf has only the newest deletion of each range. The others are for snapshots, which do not outlast a restart.
func deletionsOf(table *sstable.Reader) (all []deletion, err error) {
	it, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil {
		return nil, err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil; span, err = it.Next() {
		all = append(all, deletion{Span{bytes.Clone(span.Start), bytes.Clone(span.End)}, uint64(span.LargestSeqNum())})
	}
	return all, err
}

func deletesRanges(table *sstable.Reader) (bool, error) {
	deletions, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions != nil {
		deletions.Close()
	}
	return deletions != nil, err
}

func (e *Engine) listKeys(table *sstable.Reader, ending []byte, out *steadyFile) error {
	var sum uint32
	write := func(piece []byte) error {
		sum = crc32.Update(sum, crc32.IEEETable, piece)
		return out.Write(piece)
	}
	err := write([]byte(markOf(table)))
	if keys, found := e.fresh.take(markOf(table)); found {
		err = errors.Join(err, write(keys))
	} else {
		err = errors.Join(err, readKeys(table, write))
	}
	if err = errors.Join(err, write(ending)); err != nil {
		return err
	}
	return out.Write(binary.BigEndian.AppendUint32(nil, sum))
}

// readKeys passes a table's packed keys to write, in pieces.
func readKeys(table *sstable.Reader, write func([]byte) error) error {
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer it.Close()
	var keys keyPacker
	for row := it.First(); row != nil; row = it.Next() {
		if keys.add(row.K.UserKey); len(keys.packed) >= 64<<10 {
			if err := write(keys.packed); err != nil {
				return err
			}
			keys.packed = keys.packed[:0]
		}
	}
	return errors.Join(it.Error(), write(keys.packed))
}

// keyList is a table's list. It has no mark if there is no good one.
type keyList struct {
	mark string
	keys []byte
	// start is how far keys have been dropped from its front, and dropped the last of those.
	start, dropped []byte
}

func (e *Engine) readKeyList(path string) (list keyList) {
	found := e.readBareList(path)
	e.withTable(path, func(table *sstable.Reader, _ sstable.ReadableFile) error {
		if markOf(table) == found.mark {
			list = found
		}
		return nil
	})
	return list
}

// readBareList does not check that the list is this very table's.
func (e *Engine) readBareList(path string) keyList {
	for _, file := range []string{listPath(path), e.secondListPath(path)} {
		data, err := disk.ReadFile(e.opts.FS, file)
		if end := len(data) - 4; err == nil && end >= markLen && crc32.ChecksumIEEE(data[:end]) == binary.BigEndian.Uint32(data[end:]) {
			return keyList{mark: string(data[:markLen]), keys: data[markLen:end]}
		}
	}
	return keyList{}
}

// first returns the first key, in the buffer of the one before, and what follows it.
func (l keyList) first() (key, rest []byte) {
	shared, n := binary.Uvarint(l.keys)
	size, m := binary.Uvarint(l.keys[n:])
	return append(l.dropped[:shared], l.keys[n+m:][:size]...), l.keys[n+m:][size:]
}

// all yields the keys and then the seal, each in the same buffer.
func (l keyList) all(yield func([]byte) bool) {
	for l.dropped = bytes.Clone(l.dropped); len(l.keys) > 0; {
		if l.dropped, l.keys = l.first(); !yield(l.dropped) {
			return
		}
	}
}

// from drops the keys that have nothing at or above one of Pebble's, so that a table with many bad blocks has its list read once.
func (l keyList) from(start []byte) keyList {
	for l.start, l.dropped = start, bytes.Clone(l.dropped); len(l.keys) > 0; {
		// This spoils dropped, but only beyond what the key shares with it.
		key, rest := l.first()
		if bytes.Compare(key, start) >= 0 || key[0] != sectionRecords && bytes.HasPrefix(start, key) {
			break
		}
		l.dropped, l.keys = key, rest
	}
	return l
}

// deletions returns what the seal says, if the list has one for a table of this size.
func (l keyList) deletions(tableBytes uint64) (all []deletion, sealed bool) {
	start := sealStart(tableBytes)
	for key := range l.all {
		if text, isSeal := bytes.CutPrefix(key, start); isSeal {
			sealed = len(text) == 0 || json.Unmarshal(text, &all) == nil
		}
	}
	return all, sealed
}

// within returns a span of Pebble's keys for each key that may have anything in this one, if the allowance has enough for those.
func (l keyList) within(span Span, a *allowance) (keys []Span, ok bool) {
	left := *a
	for key := range l.from(span.From).all {
		if bytes.Compare(key, span.To) >= 0 {
			break
		} else if !left.spend(key) {
			return nil, false
		}
		keys = append(keys, wholeKeys(bytes.Clone(key), key))
	}
	*a = left
	return keys, l.mark != ""
}
