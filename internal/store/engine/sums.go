package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// The list of a table of records also has a sum for each key: the hash of its newest row if that is a whole record, or else 0.
// The sums pass for one key above all others, so the release of format 9 reads past them.
const (
	sumsStart = 0xfe
	sumLen    = 8
)

// SumOf returns the sum of a record.
func SumOf(r record.Record) uint64 {
	if !r.IsWhole() {
		return 0
	}
	return xxhash.Sum64(r)
}

// packedSums returns a table's sums as its list has them, or nothing if it is of another section.
func packedSums(table *sstable.Reader) ([]byte, error) {
	deletions, err := deletionsOf(table)
	if err != nil {
		return nil, err
	}
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer it.Close()
	sums, last := []byte{sumsStart}, []byte(nil)
	for row := it.First(); row != nil; row = it.Next() {
		if row.K.UserKey[0] != sectionRecords {
			return nil, nil
		} else if bytes.Equal(row.K.UserKey, last) {
			continue
		}
		last = append(last[:0], row.K.UserKey...)
		value, _, err := row.Value(nil)
		if err != nil {
			return nil, err
		}
		for len(deletions) > 0 && bytes.Compare(deletions[0].To, last) <= 0 {
			deletions = deletions[1:]
		}
		deleted := len(deletions) > 0 && deletions[0].Has(last) && deletions[0].SeqNum > uint64(row.SeqNum())
		if deleted || row.Kind() != pebble.InternalKeyKindSet && row.Kind() != pebble.InternalKeyKindSetWithDelete {
			value = nil
		}
		sums = binary.BigEndian.AppendUint64(sums, SumOf(value))
	}
	return append(binary.AppendUvarint([]byte{0}, uint64(len(sums))), sums...), it.Error()
}

// sumsOf returns the sums of those of the sorted keys that the list has. They are 0 if it has no sums.
func (l keyList) sumsOf(keys [][]byte) map[string]uint64 {
	places, count := map[string]int{}, 0
	var packed []byte
	for key := range l.all {
		if key[0] == sumsStart {
			packed = key[1:]
			break
		}
		for len(keys) > 0 && bytes.Compare(keys[0], key) < 0 {
			keys = keys[1:]
		}
		if len(keys) > 0 && bytes.Equal(keys[0], key) {
			places[string(key)] = count
		}
		count++
	}
	sums := map[string]uint64{}
	for key, place := range places {
		sums[key] = 0
		if len(packed) == count*sumLen {
			sums[key] = binary.BigEndian.Uint64(packed[place*sumLen:])
		}
	}
	return sums
}

// inReadOrder returns the tables of all levels so that a key's newer rows come first.
func inReadOrder(levels [][]pebble.SSTableInfo) []pebble.SSTableInfo {
	tables := slices.Concat(levels...)
	slices.Reverse(tables[:len(levels[0])])
	return tables
}

// newestSums returns the sums of those of Pebble's keys whose newest row in these tables is known to be a whole record.
// The keys are sorted, and the tables inReadOrder. It reads only their lists.
func (e *Engine) newestSums(tables []pebble.SSTableInfo, keys [][]byte) map[string]uint64 {
	newest, met := map[string]uint64{}, map[string]bool{}
	for _, t := range tables {
		inBounds := slices.DeleteFunc(slices.Clone(keysWithin(t, keys)), func(key []byte) bool { return met[string(key)] })
		if len(inBounds) == 0 {
			continue
		}
		list, deleted, exact := e.readExactList(e.tablePath(t))
		sums := list.sumsOf(inBounds)
		for _, key := range inBounds {
			sum, listed := sums[string(key)]
			met[string(key)] = !exact || listed || deleted.Has(key)
			if exact && sum != 0 {
				newest[string(key)] = sum
			}
		}
	}
	return newest
}

// keysWithin returns those of the sorted keys that lie within a table's bounds.
func keysWithin(t pebble.SSTableInfo, keys [][]byte) [][]byte {
	end := t.Largest.UserKey
	if !t.Largest.IsExclusiveSentinel() {
		end = after(end)
	}
	below := func(bound []byte) int {
		return sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i], bound) >= 0 })
	}
	return keys[below(t.Smallest.UserKey):below(end)]
}

// readExactList returns a table's list and the ranges that it deletes. Those are not exact once the table has been patched.
func (e *Engine) readExactList(path string) (list keyList, deleted Spans, exact bool) {
	info, err := e.opts.FS.Stat(path)
	if err != nil {
		return list, nil, false
	}
	list = e.readKeyList(path)
	deletions, exact := list.deletions(uint64(info.Size()))
	for _, d := range deletions {
		deleted = append(deleted, d.Span)
	}
	return list, deleted, exact
}
